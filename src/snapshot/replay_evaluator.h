// Evaluates the writes with which `pairkv standby` changes a bucket.
#ifndef PAIRKV_SNAPSHOT_REPLAY_EVALUATOR_H_
#define PAIRKV_SNAPSHOT_REPLAY_EVALUATOR_H_

#include <optional>
#include <string>

#include "protocol/standby_marker.h"
#include "replication/node_context.h"
#include "store/evaluator.h"

namespace pairkv {

// Returns true if `operations` are one bucket's part of a RequestKind::kStandby.
inline bool IsReplay(OperationSpan operations) {
  return operations.size() == 1 && operations[0].code == OpCode::kReplay;
}

// Returns the bucket of each operation, or nullopt unless they are a RequestKind::kStandby.
std::optional<BucketList> FindReplayBuckets(OperationSpan operations, size_t bucket_count);
StandbyReport InspectStandby(const KeyTable& table);
// Returns a key that `replay` writes and that has a lock.
std::optional<std::string_view> FindLockedReplayKey(const BucketState& state,
                                                    const OperationView& replay);
// The result refers to `replay` and `buffer`.
Evaluation EvaluateReplay(const NodeContext& node, const Bucket& bucket,
                          const OperationView& replay, std::string& buffer);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_REPLAY_EVALUATOR_H_
