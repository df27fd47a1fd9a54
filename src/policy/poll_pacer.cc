#include "policy/poll_pacer.h"

#include <algorithm>
#include <cmath>

namespace pairkv {
namespace {

// The windows of a cycle in which an active pacer stops, and in which an inactive one paces.
constexpr uint64_t kUnpacedTrialIndex = 0;
constexpr uint64_t kPacedTrialIndex = 12;
constexpr uint64_t kBaselineWindowCount = 10;
constexpr uint64_t kMaxCyclesPerTrial = 8;
// The count of an open-loop load varies like that of a Poisson process.
constexpr double kToleratedStandardDeviations = 2.5;

}  // namespace

void PollPacer::RecordPoll(Time now, int64_t unix_time_ms) {
  last_poll_time_ = now;
  const auto window = static_cast<uint64_t>(unix_time_ms / ToMilliseconds(kWindowDuration));
  if (window == window_) return;
  // The difference is also large after a backward step of the clock.
  if (window - window_ > kWindowsPerCycle) {
    request_counts_ = {};
    is_active_ = is_paced_window_ = false;
    window_ = window;
  }
  while (window_ < window) {
    CompleteWindow();
    request_counts_[++window_ % kWindowsPerCycle] = 0;
    is_paced_window_ = IsPacedWindow();
  }
}

Duration PollPacer::GetPollDelay(Time now) {
  const Duration delay = last_poll_time_ + interval_ - now;
  if (!is_paced_window_ || now < suspension_end_time_ || delay <= Duration::zero()) {
    return Duration::zero();
  }
  ++paced_poll_count_;
  return delay;
}

bool PollPacer::IsPacedWindow() const {
  const uint64_t index = window_ % kWindowsPerCycle;
  if (is_active_) return index != kUnpacedTrialIndex;
  return index == kPacedTrialIndex && window_ / kWindowsPerCycle % cycles_per_trial_ == 0 &&
         HasEnoughRequests();
}

bool PollPacer::HasEnoughRequests() const {
  return GetBaseline(kBaselineWindowCount) * interval_ >=
         tuning_.min_requests_per_paced_poll * kWindowDuration;
}

void PollPacer::CompleteWindow() {
  const uint64_t index = window_ % kWindowsPerCycle;
  if (index != kUnpacedTrialIndex && index != kPacedTrialIndex) return;
  const double count = request_counts_[index];
  const double baseline = GetBaseline(kBaselineWindowCount);
  if (!HasEnoughRequests()) {
    is_active_ = false;
    cycles_per_trial_ = 1;
  } else if (is_active_ && index == kUnpacedTrialIndex) {
    is_active_ = !IsSlowedByPacing(baseline, count);
  } else if (!is_active_ && is_paced_window_) {
    // The last window counts too, because the load may have started during the baseline.
    is_active_ = !IsSlowedByPacing(count, std::max(baseline, GetBaseline(1)));
    cycles_per_trial_ = is_active_ ? 1 : std::min(2 * cycles_per_trial_, kMaxCyclesPerTrial);
  }
}

double PollPacer::GetBaseline(uint64_t window_count) const {
  double sum = 0;
  for (uint64_t age = 1; age <= window_count; ++age) {
    sum += request_counts_[(window_ - age) % kWindowsPerCycle];
  }
  return sum / static_cast<double>(window_count);
}

bool PollPacer::IsSlowedByPacing(double paced_count, double unpaced_count) const {
  return unpaced_count - paced_count > tuning_.tolerated_pacing_slowdown * unpaced_count +
                                           kToleratedStandardDeviations * std::sqrt(unpaced_count);
}

}  // namespace pairkv
