// The rules for issuing incarnations and for trusting a restarted node's disk.
#ifndef PAIRKV_CONTROLLER_REGISTRATION_H_
#define PAIRKV_CONTROLLER_REGISTRATION_H_

#include <string_view>

#include "absl/status/status.h"
#include "controller/cluster_state.h"

namespace pairkv {

inline constexpr size_t kMaxLabelBytes = 255;  // Of an address or a host label.

// Returns the reason to refuse `registration`. kDataLoss means that the node has seen changes
// which `state` lacks, and kUnavailable that the node should keep running and try again.
absl::Status CheckRegistration(const ClusterState& state,
                               const control::Registration& registration);

// Gives the process of `registration`, which has passed CheckRegistration, the next incarnation.
// Returns an empty string if its disk checks out, and otherwise what the disk is.
std::string_view IssueIncarnation(ClusterState& state, const control::Registration& registration);

// Refuses a node whose program does not read `format`, or whose process serves in a format below
// kMinWritableFormatVersion.
absl::Status CheckNodeFormat(const ClusterFormat& format,
                             const control::Registration& registration);

void StoreFilesId(ClusterState& state, const control::Registration& registration);

// Returns true if `node` has not registered since the whole cluster appeared to restart.
bool IsUnverified(const ClusterState& state, NodeId node);

// Returns true for a new process with copied data files, and with another address or list of
// controllers than the node's last one. It may be meant to run beside its original.
bool IsUnconfirmedCopy(const ClusterState& state, const control::Registration& registration);

// Returns true if the node has its original files, address and list of controllers. The store that
// it reaches is then not that of a copy of the cluster.
bool IsRestartInPlace(const ClusterState& state, const control::Registration& registration);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_REGISTRATION_H_
