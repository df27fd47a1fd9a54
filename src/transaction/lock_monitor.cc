#include "transaction/lock_monitor.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {

void LockMonitor::AddLock(BucketId bucket, const PreparedWrite& prepared,
                          std::optional<uint64_t> evaluation_time_ms) {
  PreparedWrite::Monitoring& monitoring = prepared.monitoring;
  monitoring.bucket = bucket;
  monitoring.schedule = {context_.GetTime()};
  monitoring.evaluation_time_ms = evaluation_time_ms;
  locks_.PushBack(monitoring.hook);
  poll_timer_.Start(context_.tuning.query_timeout);
}

void LockMonitor::RemoveLock(const PreparedWrite& prepared) {
  PAIRKV_CHECK(prepared.monitoring.hook.is_linked(), "unmonitored lock of home={} sequence={}",
               prepared.entry.attempt.home, prepared.entry.attempt.sequence);
  schedule_.RecordUnlock(prepared.monitoring.schedule, context_.GetTime());
  prepared.monitoring.hook.Unlink();
}

Duration LockMonitor::GetOldestLockAge() const {
  if (locks_.empty()) return Duration::zero();
  return context_.GetTime() - locks_.front()->monitoring.schedule.prepare_time;
}

void LockMonitor::OnPrimaryStarted(const Bucket& bucket) {
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    context_.node.CountEvent("prepared_writes_inherited");
    AddLock(bucket.id, prepared, std::nullopt);
    QuerySchedule::RecordFailure(prepared.monitoring.schedule);
    failure_timer_.Defer();
  }
}

void LockMonitor::OnPrimaryEnded(const Bucket& bucket) {
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    prepared.monitoring.hook.Unlink();
  }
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
  locks_.ForEach([&](const PreparedWrite& prepared) {
    const PrepareEntry& entry = prepared.entry;
    PAIRKV_CHECK(context_.node.buckets.FindPrimary(prepared.monitoring.bucket) != nullptr,
                 "monitored lock without a primary in bucket={}", prepared.monitoring.bucket);
    if (is_affected(entry.attempt.home) || std::ranges::any_of(entry.buckets, is_affected)) {
      QuerySchedule::RecordFailure(prepared.monitoring.schedule);
      failure_timer_.Defer();
    }
  });
}

void LockMonitor::QueryOverdueOutcomes() {
  const Time now = context_.GetTime();
  std::vector<std::tuple<BucketId, AttemptId, bool, Time>> queries;
  locks_.ForEach([&](const PreparedWrite& prepared) {
    PreparedWrite::Monitoring& lock = prepared.monitoring;
    const AttemptId& attempt = prepared.entry.attempt;
    const bool has_waiters = lock_waiters_.HasWaiters(lock.bucket, attempt);
    if (schedule_.TryStartQuery(lock.schedule, has_waiters, now)) {
      queries.emplace_back(lock.bucket, attempt, has_waiters, lock.schedule.prepare_time);
    }
  });
  std::sort(queries.begin(), queries.end());  // The answers then visit each bucket once.
  for (const auto& [bucket, attempt, has_waiters, prepare_time] : queries) {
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
