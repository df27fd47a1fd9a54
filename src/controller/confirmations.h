// The states that the controller cannot tell from an unsafe one, and which therefore wait for the
// operator's `pairkv admin confirm`. See journal/operator-confirmation.md.
#ifndef PAIRKV_CONTROLLER_CONFIRMATIONS_H_
#define PAIRKV_CONTROLLER_CONFIRMATIONS_H_

#include <optional>
#include <vector>

#include "absl/status/status.h"
#include "controller/admin.h"
#include "controller/cluster_state.h"
#include "controller/cluster_view.h"

namespace pairkv {

// Returns `view` as it would be after Confirmation::kDisks.
ClusterView AssumeCurrentDisks(ClusterView view);

// Returns the confirmation that `route`, which has no source in `view`, needs before it can serve
// or be recovered by force. `confirmed_view` is AssumeCurrentDisks(view).
std::optional<Confirmation> FindBucketConfirmation(const ClusterState& state, const Route& route,
                                                   const ClusterView& view,
                                                   const ClusterView& confirmed_view);

// Explains what the operator states with a confirmation that `bucket_count` buckets need.
PendingConfirmation DescribeBucketConfirmation(Confirmation kind, size_t bucket_count,
                                               const ClusterView& view);

// Refuses the forced recovery of a bucket that needs a confirmation first.
absl::Status CheckBucketNeedsNoConfirmation(const ClusterState& state, BucketId bucket,
                                            const ClusterView& view);

// Returns the confirmations that would admit the waiting copies of `copied_nodes`.
std::vector<PendingConfirmation> ListCopyConfirmations(const ClusterState& state,
                                                       const std::vector<NodeId>& copied_nodes);

// Records a confirmation that is pending. A fork gets `random_cluster_id`.
void StoreConfirmation(ClusterState& state, Confirmation kind, ClusterId random_cluster_id);

// Follows the marking of all nodes as unverified.
void BeginColdStart(ClusterState& state);
// Ends the wait of a cold start once enough of the nodes that were up before it have registered.
// Returns true if it has ended now.
bool FinishColdStart(ClusterState& state);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CONFIRMATIONS_H_
