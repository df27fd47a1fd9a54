#include "policy/backlog_monitor.h"

#include <algorithm>
#include <cmath>

namespace pairkv {
namespace {

constexpr Duration kBacklogPeriod = std::chrono::milliseconds(200);
// After this many periods without growth or without a report, an overload has ended.
constexpr int kQuietPeriodCount = 5;
// Without growth, the reported arrivals of a period differ from the completions by about their
// square root.
constexpr double kGrowthNoiseFactor = 3;
constexpr double kGrowthDecayPerPeriod = 1.0 / 8;

// Growth is an overload once it reaches all of these values.
struct GrowthLimit {
  double period_count = 0;
  double growth_period_count = 0;
  double load_factor = 0;  // The arrivals over the normal count. It is 1 after a loss of capacity.
  double backlog_period_count = 0;  // The backlog over the completions of one period.
};
// Most losses of capacity end within three seconds, and a closed loop may grow for one.
constexpr GrowthLimit kGrowthLimits[] = {
    {18, 3, 0, 0}, {7, 6.5, 0, 7.5}, {7, 6.5, 1.25, 0}, {2, 2, 1.25, 3.75}};

}  // namespace

void BacklogMonitor::AddReport(Time now, const CallCounts& counts) {
  if (const Duration elapsed = now - period_start_time_; elapsed >= kBacklogPeriod) {
    if (elapsed < kQuietPeriodCount * kBacklogPeriod) {
      period_.period_count = std::chrono::duration<double>(elapsed) / kBacklogPeriod;
      EndPeriod();
    } else {
      *this = {};
    }
    period_start_time_ = now;
    period_ = {};
  }
  period_.arrival_count += counts.arrival_count;
  period_.completion_count += counts.completion_count;
  period_.normal_count += counts.normal_count;
}

void BacklogMonitor::EndPeriod() {
  if (growth_period_count_ == 0) growth_ = {};
  growth_.arrival_count += period_.arrival_count;
  growth_.completion_count += period_.completion_count;
  growth_.normal_count += period_.normal_count;
  growth_.period_count += period_.period_count;

  const double noise = kGrowthNoiseFactor * std::sqrt(period_.arrival_count);
  if (growth_period_count_ == 0) new_backlog_count_ = std::max(new_backlog_count_, -noise);
  new_backlog_count_ += period_.arrival_count - period_.completion_count;
  if (new_backlog_count_ > noise) {
    new_backlog_count_ = 0;
    periods_since_growth_ = 0;
    growth_period_count_ += period_.period_count;
    is_overloaded_ = is_overloaded_ || IsGrowthTooLong();
    return;
  }
  growth_period_count_ = std::max(growth_period_count_ - kGrowthDecayPerPeriod, 0.0);
  if (++periods_since_growth_ >= kQuietPeriodCount && is_overloaded_) *this = {};
}

bool BacklogMonitor::IsGrowthTooLong() const {
  const double backlog_period_count = (growth_.arrival_count - growth_.completion_count) *
                                      growth_.period_count /
                                      std::max(growth_.completion_count, 1.0);
  return std::ranges::any_of(kGrowthLimits, [&](const GrowthLimit& limit) {
    return growth_.period_count >= limit.period_count &&
           growth_period_count_ >= limit.growth_period_count &&
           growth_.arrival_count >= limit.load_factor * growth_.normal_count &&
           backlog_period_count >= limit.backlog_period_count;
  });
}

}  // namespace pairkv
