// Decides when newly started processes are ready, and explains why they are not.
#ifndef PAIRKV_CLUSTER_READINESS_H_
#define PAIRKV_CLUSTER_READINESS_H_

#include <filesystem>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/cluster_probe.h"
#include "cluster/manifest.h"

namespace pairkv {

// Fails if one of `ports` cannot be bound on `host`. Ignores port 0.
absl::Status CheckPortsFree(const std::string& host, const std::vector<uint16_t>& ports);

// Returns true if a TCP connection to `address` succeeds within 1 s, as it does to a paused
// process.
bool AcceptsConnections(const std::string& address);

// Repeats `check` until it returns anything but kUnavailable or kDeadlineExceeded. After
// `timeout`, returns kDeadlineExceeded with its last message.
absl::Status RetryUntilReady(Duration timeout, absl::FunctionRef<absl::Status()> check);

// Returns kAborted with the end of its log if one of `records` has exited.
absl::Status CheckStillRunning(const std::filesystem::path& directory,
                               const std::vector<ProcessRecord>& records);

// Returns the status of each node at `addresses`, or kUnavailable unless all are ready.
absl::StatusOr<std::vector<NodeStatus>> CheckNodesReady(ClusterProbe& probe,
                                                        const std::vector<std::string>& addresses);

// Returns kUnavailable unless the nodes at `addresses` are ready, and all buckets serve in a map
// that has their current incarnations.
absl::Status CheckAllBucketsServe(ClusterProbe& probe, const std::vector<std::string>& addresses);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_READINESS_H_
