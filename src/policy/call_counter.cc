#include "policy/call_counter.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace pairkv {
namespace {
// Random arrivals change the backlog by about their square root, and by less than this share of
// that in one window of five.
constexpr double kConstantNoiseShare = 0.25;
constexpr uint32_t kMinConclusiveArrivalCount = 16;
}  // namespace

CallCounts CallCounter::GetCounts(Time now) const {
  const double normal_count = window_normal_count_ + normal_rate_ * GetWindowSeconds(now);
  return {counts_.arrival_count, counts_.completion_count,
          static_cast<uint32_t>(std::llround(normal_count))};
}

double CallCounter::GetWindowSeconds(Time now) const {
  return std::chrono::duration<double>(now - window_start_time_).count();
}

void CallCounter::EndWindow(Time now) {
  const CallCounts change = counts_ - std::exchange(window_counts_, counts_);
  const double seconds = GetWindowSeconds(now);
  window_start_time_ = now;
  window_normal_count_ += normal_rate_ * seconds;
  if (!std::exchange(has_window_limit_, false)) {
    normal_rate_ = std::exchange(
        next_normal_rate_, std::midpoint(next_normal_rate_, change.completion_count / seconds));
  }
  const bool is_constant = change.arrival_count >= kMinConclusiveArrivalCount &&
                           static_cast<double>(std::abs(peak_growth_ - last_peak_growth_)) <
                               kConstantNoiseShare * std::sqrt(change.arrival_count);
  constant_window_count_ =
      is_constant ? std::min(constant_window_count_ + 1, kClosedLoopWindowCount) : 0;
  last_peak_growth_ = std::exchange(peak_growth_, 0) - change.GetGrowth();
}

}  // namespace pairkv
