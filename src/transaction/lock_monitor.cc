#include "transaction/lock_monitor.h"

#include <algorithm>

#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {

void LockMonitor::AddLock(BucketId bucket, const AttemptId& attempt, uint64_t evaluation_time_ms) {
  locks_[{bucket, attempt}] = {{context_.GetTime()}, evaluation_time_ms};
  poll_timer_.Start(context_.tuning.query_timeout);
}

std::optional<uint64_t> LockMonitor::FindEvaluationTimeMs(BucketId bucket,
                                                          const AttemptId& attempt) const {
  const auto lock = locks_.find({bucket, attempt});
  return lock == locks_.end() ? std::nullopt : lock->second.evaluation_time_ms;
}

void LockMonitor::RemoveLock(BucketId bucket, const AttemptId& attempt) {
  const auto lock = locks_.find({bucket, attempt});
  PAIRKV_CHECK(lock != locks_.end(), "unmonitored lock in bucket={} of home={} sequence={}", bucket,
               attempt.home, attempt.sequence);
  schedule_.RecordUnlock(lock->second, context_.GetTime());
  locks_.erase(lock);
}

Duration LockMonitor::GetOldestLockAge() const {
  Time oldest_time = context_.GetTime();
  for (const auto& [id, lock] : locks_) oldest_time = std::min(oldest_time, lock.prepare_time);
  return context_.GetTime() - oldest_time;
}

void LockMonitor::OnPrimaryStarted(const Bucket& bucket) {
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    context_.node.CountEvent("prepared_writes_inherited");
    QuerySchedule::RecordFailure(locks_[{bucket.id, attempt}] = {{context_.GetTime()}});
    failure_timer_.Defer();
  }
}

void LockMonitor::OnPrimaryEnded(BucketId bucket) {
  locks_.erase(locks_.lower_bound({bucket, {}}), locks_.lower_bound({bucket + 1, {}}));
}

void LockMonitor::OnRoutesChanged(std::span<const BucketId> buckets) {
  if (locks_.empty()) return;
  changed_buckets_.insert(buckets.begin(), buckets.end());
  route_timer_.Defer();
}

// A failover changes thousands of routes one by one.
void LockMonitor::HandleChangedRoutes() {
  context_.node.CountEvent("lock_scans_after_route_changes");
  const absl::flat_hash_set<BucketId> changed = std::exchange(changed_buckets_, {});
  QueryAffectedOutcomes([&](BucketId bucket) { return changed.contains(bucket); });
}

void LockMonitor::OnPeerReset(NodeId peer) {
  const ClusterMap& map = context_.node.map;
  QueryAffectedOutcomes([&](BucketId bucket) { return map.GetPrimaryNode(bucket) == peer; });
}

// The home of a one-round commit lists the other buckets, and needs their votes.
void LockMonitor::QueryAffectedOutcomes(absl::FunctionRef<bool(BucketId)> is_affected) {
  for (auto& [id, lock] : locks_) {
    const auto& [bucket_id, attempt] = id;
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

void LockMonitor::QueryOverdueOutcomes() {
  const Time now = context_.GetTime();
  for (auto& [id, lock] : locks_) {
    const auto& [bucket, attempt] = id;
    const bool has_waiters = lock_waiters_.HasWaiters(bucket, attempt);
    if (!schedule_.TryStartQuery(lock, has_waiters, now)) {
      continue;
    }
    context_.node.CountEvent("overdue_outcome_queries");
    context_.SendToPrimary(attempt.home, DecisionQuery{attempt, bucket, 0, has_waiters});
    context_.ExpectResponse(attempt.home);
    if (IsPlanted(PlantedBug::kUnlockOnTimer) &&
        now - lock.prepare_time > 2 * context_.tuning.response_timeout) {
      context_.peers.Send(context_.node.self.node, Decision{attempt, bucket, DecisionCode::kAbort});
    }
  }
  if (!locks_.empty()) poll_timer_.Start(context_.tuning.query_timeout);
}

}  // namespace pairkv
