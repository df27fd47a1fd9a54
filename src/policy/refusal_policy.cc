#include "policy/refusal_policy.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

// After this time without an excess call, the next one belongs to another overload.
constexpr Duration kMaxExcessInterval = std::chrono::seconds(1);
// The callers whose calls were refused before a probe have returned after this time.
constexpr Duration kRepeatDuration = std::chrono::milliseconds(10);
// Growth is this many calls, and this fraction of the unfinished ones.
constexpr size_t kMinGrowthCount = 2;
constexpr size_t kGrowthDivisor = 8;

}  // namespace

void RefusalPolicy::RecordExcessCall(Time now, const CallCounts& counts, size_t unfinished_count,
                                     Duration oldest_wait) {
  if (now - std::exchange(last_excess_time_, now) > kMaxExcessInterval) {
    has_refused_ = false;
    StartPhase(now, /*is_refusing=*/false);
  } else if (const Duration elapsed = now - phase_start_time_;
             elapsed >= tuning_.refusal_duration) {
    // A single caller that repeats its calls has more of them refused than this. With so few, a
    // probe would delay them for long.
    StartPhase(now, is_refusing_ && excess_count_ * tuning_.refusal_delay * 5 / 4 < elapsed);
  }
  if (excess_count_++ == 0) baseline_ = counts;
  if (is_refusing_) return;
  const int64_t growth = (counts - baseline_).GetGrowth();
  if (now - phase_start_time_ < kRepeatDuration) {
    if (growth > 0) baseline_ = counts;
  } else if (std::cmp_greater_equal(growth,
                                    std::max(kMinGrowthCount, unfinished_count / kGrowthDivisor)) &&
             (has_refused_ || oldest_wait > max_queue_delay_)) {
    has_refused_ = true;
    StartPhase(now, /*is_refusing=*/true);
  }
}

void RefusalPolicy::StartPhase(Time now, bool is_refusing) {
  is_refusing_ = is_refusing;
  phase_start_time_ = now;
  excess_count_ = 0;
}

}  // namespace pairkv
