#include "transaction/query_schedule.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kMinIntervalWithoutWaiters = std::chrono::milliseconds(160);
constexpr Duration kMaxInterval = std::chrono::seconds(1);
constexpr int kMeanDurationFactor = 4;
constexpr int kAveragedLockCount = 32;
constexpr uint32_t kMaxBackoffExponent = 5;

}  // namespace

void QuerySchedule::RecordFailure(const PreparedWrite& prepared) {
  prepared.queries = {.has_met_failure = true};
}

void QuerySchedule::RecordUnlock(const PreparedWrite& prepared, Time now) {
  if (prepared.queries.has_met_failure) return;
  const Duration duration = std::min(now - prepared.prepare_time, kMaxInterval);
  mean_lock_duration_ += (duration - mean_lock_duration_) / kAveragedLockCount;
}

bool QuerySchedule::TryStartQuery(const PreparedWrite& prepared, bool has_waiters, Time now) const {
  PreparedWrite::Queries& queries = prepared.queries;
  // The home releases the locks of an attempt that awaits its turn once it hears of a waiter.
  if (has_waiters && !std::exchange(queries.has_had_waiters, true)) queries.count = 0;
  Duration interval = queries.count == 0 ? Duration::zero() : kMinInterval;
  if (!queries.has_met_failure) {
    interval = std::max(kMeanDurationFactor * mean_lock_duration_,
                        has_waiters ? kMinInterval : kMinIntervalWithoutWaiters);
  }
  if (queries.count > 1) interval *= 1 << std::min(queries.count - 1, kMaxBackoffExponent);
  const Time start_time = queries.count == 0 ? prepared.prepare_time : queries.last_time;
  if (now - start_time < std::min(interval, kMaxInterval)) return false;
  queries.last_time = now;
  ++queries.count;
  return true;
}

}  // namespace pairkv
