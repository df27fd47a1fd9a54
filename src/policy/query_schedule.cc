#include "policy/query_schedule.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr int kOverdueFactor = 4;
constexpr int kAveragedLockCount = 32;
constexpr uint32_t kMaxBackoffExponent = 5;

}  // namespace

void QuerySchedule::RecordUnlock(const Lock& lock, Time now) {
  if (lock.has_met_failure) return;
  const Duration duration = std::min(now - lock.prepare_time, tuning_.max_wait);
  mean_lock_duration_ += (duration - mean_lock_duration_) / kAveragedLockCount;
}

bool QuerySchedule::TryStartQuery(Lock& lock, bool has_waiters, Time now) const {
  // The home releases the locks of a queued attempt once it hears of a waiter.
  if (has_waiters && !std::exchange(lock.has_had_waiters, true)) lock.query_count = 0;
  Duration interval = lock.query_count == 0 ? Duration::zero() : tuning_.query_timeout;
  if (!lock.has_met_failure) {
    interval = std::max(kOverdueFactor * mean_lock_duration_,
                        (has_waiters ? 1 : kOverdueFactor) * tuning_.query_timeout);
  }
  if (lock.query_count > 1) interval *= 1 << std::min(lock.query_count - 1, kMaxBackoffExponent);
  const Time start_time = lock.query_count == 0 ? lock.prepare_time : lock.last_query_time;
  if (now - start_time < std::min(interval, tuning_.max_wait)) return false;
  lock.last_query_time = now;
  ++lock.query_count;
  return true;
}

}  // namespace pairkv
