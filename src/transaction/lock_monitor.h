// Asks for the outcomes of this node's prepared writes when they are overdue.
#ifndef PAIRKV_TRANSACTION_LOCK_MONITOR_H_
#define PAIRKV_TRANSACTION_LOCK_MONITOR_H_

#include <optional>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "policy/query_schedule.h"
#include "transaction/lock_waiters.h"

namespace pairkv {

// It only sends questions: a lock is never released on a timer.
class LockMonitor {
 public:
  LockMonitor(TransactionContext& context, const LockWaiters& lock_waiters)
      : context_(context), lock_waiters_(lock_waiters) {}

  // `evaluation_time_ms` is the Unix time at which the prepare was evaluated.
  void AddLock(BucketId bucket, const PreparedWrite& prepared,
               std::optional<uint64_t> evaluation_time_ms);
  void RemoveLock(const PreparedWrite& prepared);
  Duration GetOldestLockAge() const;

  // Asks the homes about the prepared writes that the last primary of `bucket` left.
  void OnPrimaryStarted(const Bucket& bucket);
  static void OnPrimaryEnded(const Bucket& bucket);
  // These two ask for the outcomes that the failure may have lost.
  void OnRoutesChanged(std::span<const BucketId> buckets);
  void OnPeerReset(NodeId peer);

 private:
  void QueryAffectedOutcomes(absl::FunctionRef<bool(BucketId)> is_affected);
  void QueryOverdueOutcomes();
  void HandleChangedRoutes();

  TransactionContext& context_;
  const LockWaiters& lock_waiters_;
  QuerySchedule schedule_{context_.tuning};
  // Exactly the prepared writes of the buckets of which this node is the primary, oldest first.
  IntrusiveList<const PreparedWrite> locks_;
  absl::flat_hash_set<BucketId> changed_buckets_;
  Timer route_timer_{context_.node.runtime, [this] { HandleChangedRoutes(); }};
  Timer poll_timer_{context_.node.runtime, [this] { QueryOverdueOutcomes(); }};
  Timer failure_timer_{context_.node.runtime, [this] { QueryOverdueOutcomes(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_LOCK_MONITOR_H_
