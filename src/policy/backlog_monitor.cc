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
  double latency_ms = 0;   // The backlog over the rate of completions.
};
// Most losses of capacity end within three seconds, and a closed loop may grow for one second, to a
// latency of 500 ms. The last limit is close to that: callers of an open loop limit their pending
// calls too, and from then on look like a closed loop.
constexpr GrowthLimit kGrowthLimits[] = {
    {18, 3, 0, 0}, {7, 6.5, 0, 1500}, {7, 6.5, 1.25, 0}, {2, 2, 1.25, 550}};
constexpr double kMinConstantPeriodCount = 6;

}  // namespace

BacklogState BacklogMonitor::GetState(Time now) const {
  return now - period_start_time_ < kQuietPeriodCount * kBacklogPeriod ? state_ : BacklogState{};
}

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
  period_.call_time_ms += counts.call_time_ms;
}

void BacklogMonitor::EndPeriod() {
  if (growth_period_count_ == 0) growth_ = {};
  growth_.arrival_count += period_.arrival_count;
  growth_.completion_count += period_.completion_count;
  growth_.normal_count += period_.normal_count;
  growth_.period_count += period_.period_count;

  const double noise = kGrowthNoiseFactor * std::sqrt(period_.arrival_count);
  UpdateConstantLatency(noise);
  if (growth_period_count_ == 0) new_backlog_count_ = std::max(new_backlog_count_, -noise);
  new_backlog_count_ += period_.arrival_count - period_.completion_count;
  if (new_backlog_count_ > noise) {
    new_backlog_count_ = 0;
    periods_since_growth_ = 0;
    growth_period_count_ += period_.period_count;
    state_.is_overloaded = state_.is_overloaded || IsGrowthTooLong();
    return;
  }
  growth_period_count_ = std::max(growth_period_count_ - kGrowthDecayPerPeriod, 0.0);
  if (++periods_since_growth_ >= kQuietPeriodCount && state_.is_overloaded) *this = {};
}

double BacklogMonitor::ComputeLatencyMs() const {
  return period_.call_time_ms / std::max(period_.completion_count, 1.0);
}

void BacklogMonitor::UpdateConstantLatency(double noise_count) {
  constant_.arrival_count += period_.arrival_count;
  constant_.completion_count += period_.completion_count;
  constant_.period_count += period_.period_count;
  if (std::abs(constant_.arrival_count - constant_.completion_count) > noise_count) constant_ = {};
  state_.constant_latency_ms = constant_.period_count < kMinConstantPeriodCount
                                   ? 0
                                   : static_cast<uint32_t>(std::min(ComputeLatencyMs(), 1e9));
}

bool BacklogMonitor::IsGrowthTooLong() const {
  return std::ranges::any_of(kGrowthLimits, [&](const GrowthLimit& limit) {
    return growth_.period_count >= limit.period_count &&
           growth_period_count_ >= limit.growth_period_count &&
           growth_.arrival_count >= limit.load_factor * growth_.normal_count &&
           ComputeLatencyMs() >= limit.latency_ms;
  });
}

}  // namespace pairkv
