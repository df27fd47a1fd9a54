#include "transaction/lock_monitor.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {

void LockMonitor::AddLock(BucketId bucket, const AttemptId& attempt) {
  ResetLock(bucket, attempt);
  poll_timer_.Start(context_.tuning.query_timeout);
}

void LockMonitor::RemoveLock(BucketId bucket, const AttemptId& attempt) {
  auto& locks = locks_[bucket];
  auto* const lock = std::ranges::find(locks, attempt, &AttemptLock::first);
  PAIRKV_CHECK(lock != locks.end(), "unmonitored lock in bucket={} of home={} sequence={}", bucket,
               attempt.home, attempt.sequence);
  schedule_.RecordUnlock(lock->second, context_.GetTime());
  *lock = locks.back();
  locks.pop_back();
  if (locks.empty()) locks_.erase(bucket);
}

Duration LockMonitor::GetOldestLockAge() const {
  Time oldest_time = context_.GetTime();
  for (const auto& [bucket, locks] : locks_) {
    for (const auto& [attempt, lock] : locks) {
      oldest_time = std::min(oldest_time, lock.prepare_time);
    }
  }
  return context_.GetTime() - oldest_time;
}

void LockMonitor::OnPrimaryStarted(const Bucket& bucket) {
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    context_.node.CountEvent("prepared_writes_inherited");
    QuerySchedule::RecordFailure(ResetLock(bucket.id, attempt));
    failure_timer_.Defer();
  }
}

void LockMonitor::OnPrimaryEnded(BucketId bucket) { locks_.erase(bucket); }

void LockMonitor::OnRoutesChanged(std::span<const BucketId> buckets) {
  if (locks_.empty()) return;
  const absl::flat_hash_set<BucketId> changed(buckets.begin(), buckets.end());
  QueryAffectedOutcomes([&](BucketId bucket) { return changed.contains(bucket); });
}

void LockMonitor::OnPeerReset(NodeId peer) {
  const ClusterMap& map = context_.node.map;
  QueryAffectedOutcomes([&](BucketId bucket) { return map.GetPrimaryNode(bucket) == peer; });
}

QuerySchedule::Lock& LockMonitor::ResetLock(BucketId bucket, const AttemptId& attempt) {
  auto& locks = locks_[bucket];
  auto* lock = std::ranges::find(locks, attempt, &AttemptLock::first);
  if (lock == locks.end()) lock = &locks.emplace_back();
  *lock = {attempt, {context_.GetTime()}};
  return lock->second;
}

// The home of a one-round commit lists the other buckets, and needs their votes.
void LockMonitor::QueryAffectedOutcomes(absl::FunctionRef<bool(BucketId)> is_affected) {
  for (auto& [bucket_id, locks] : locks_) {
    for (auto& [attempt, lock] : locks) {
      const Bucket* bucket = context_.node.buckets.FindPrimary(bucket_id);
      const PreparedWrite* prepared = bucket ? bucket->state.FindPreparedWrite(attempt) : nullptr;
      PAIRKV_CHECK(prepared != nullptr, "no prepared write in bucket={} of home={} sequence={}",
                   bucket_id, attempt.home, attempt.sequence);
      if (is_affected(attempt.home) || std::ranges::any_of(prepared->entry.buckets, is_affected)) {
        QuerySchedule::RecordFailure(lock);
        failure_timer_.Defer();
      }
    }
  }
}

void LockMonitor::QueryOverdueOutcomes() {
  const Time now = context_.GetTime();
  std::vector<std::tuple<BucketId, AttemptId, Time>> overdue_locks;
  for (auto& [bucket, locks] : locks_) {
    for (auto& [attempt, lock] : locks) {
      if (schedule_.TryStartQuery(lock, lock_waiters_.HasWaiters(bucket, attempt), now)) {
        overdue_locks.emplace_back(bucket, attempt, lock.prepare_time);
      }
    }
  }
  // The order of locks_ differs between two runs of one simulator seed.
  std::ranges::sort(overdue_locks);
  for (const auto& [bucket, attempt, prepare_time] : overdue_locks) {
    const bool has_waiters = lock_waiters_.HasWaiters(bucket, attempt);
    context_.node.CountEvent("overdue_outcome_queries");
    context_.SendToPrimary(attempt.home, DecisionQuery{attempt, bucket, 0, has_waiters});
    context_.ExpectResponse(attempt.home);
    if (IsPlanted(PlantedBug::kUnlockOnTimer) &&
        now - prepare_time > 2 * context_.tuning.response_timeout) {
      context_.peers.Send(context_.node.self.node, Decision{attempt, bucket, DecisionCode::kAbort});
    }
  }
  if (!locks_.empty()) poll_timer_.Start(context_.tuning.query_timeout);
}

}  // namespace pairkv
