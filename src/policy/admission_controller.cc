#include "policy/admission_controller.h"

#include <cmath>
#include <utility>
#include <vector>

namespace pairkv {
namespace {

// A client learns a new rate with its next reply, which takes about 40 ms if there are a thousand.
// Higher gains oscillate with that lag.
constexpr double kProportionalGain = 0.08;
constexpr double kIntegralGainPerSecond = 1;
constexpr double kMaxError = 1.5;
// After this long below the target, the overload has probably ended, and the gain starts to grow.
constexpr Duration kGainGrowthDelay = std::chrono::milliseconds(200);
constexpr double kGainGrowthPerSecond = 40;
// The time constants of the moving averages. Backlogged input is handled in bursts.
constexpr double kDelayAveragingSeconds = 0.02;
constexpr double kPromptRateAveragingSeconds = 0.2;
// A congested node starts up to five times as many requests as it can finish, because they arrive
// in large batches and most of their work comes later. These bound the share that it keeps.
constexpr double kMinRetainedShare = 0.2;
constexpr double kMaxRetainedShare = 0.5;
// An overload is a congestion of this many intervals, whose delay is still near its peak.
constexpr int64_t kOverloadIntervalCount = 4;
constexpr double kMinPeakShare = 0.9;
constexpr double kMinDrainFactor = 0.4;
constexpr double kMinCreditRate = 1;

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void UpdateAverage(double& average, double sample, double time_constant_count) {
  average = std::lerp(sample, average, std::exp(-time_constant_count));
}

}  // namespace

void AdmissionController::EndInterval(Time now) {
  const Duration elapsed = now - std::exchange(interval_start_time_, now);
  const double seconds = ConvertToSeconds(elapsed);
  const double total_rate = static_cast<double>(std::exchange(request_count_, 0)) / seconds;
  const double delay_rate = ConvertToSeconds(std::exchange(delay_sum_, {})) / seconds;
  UpdateAverage(mean_total_rate_, total_rate, seconds / kDelayAveragingSeconds);
  UpdateAverage(mean_delay_rate_, delay_rate, seconds / kDelayAveragingSeconds);
  const bool has_load = mean_total_rate_ >= static_cast<double>(tuning_.min_requests_per_second);
  mean_delay_seconds_ = has_load ? mean_delay_rate_ / mean_total_rate_ : 0;
  const double error = ComputeError(has_load && total_rate > 0 ? delay_rate / total_rate : 0);
  DetectOverload(now, error);
  if (congested_interval_count_ == 0) {
    UpdateAverage(prompt_rate_, total_rate, seconds / kPromptRateAveragingSeconds);
  }
  if (base_rate_ != 0) AdjustRate(elapsed, error);
}

double AdmissionController::ComputeError(double delay_seconds) const {
  const double ratio = delay_seconds / ConvertToSeconds(tuning_.target_delay);
  return std::log(std::clamp(ratio, std::exp(-kMaxError), std::exp(kMaxError)));
}

// A stall of the process leaves a long queue too, but that shrinks within a few intervals.
void AdmissionController::DetectOverload(Time now, double error) {
  if (mean_delay_seconds_ <= ConvertToSeconds(tuning_.overload_delay) || error <= 0) {
    if (std::exchange(congested_interval_count_, 0) > 0) congestion_request_counts_.clear();
    return;
  }
  if (congested_interval_count_++ == 0) {
    count_start_time_ = now;
    peak_delay_seconds_ = 0;
  }
  peak_delay_seconds_ = std::max(peak_delay_seconds_, mean_delay_seconds_);
  if (congested_interval_count_ % kOverloadIntervalCount != 0) return;
  if (mean_delay_seconds_ >= kMinPeakShare * peak_delay_seconds_) {
    const double fair_rate = std::max(ComputeFairRate(now - count_start_time_), kMinCreditRate);
    base_rate_ = base_rate_ == 0 ? fair_rate : std::min(base_rate_, fair_rate);
  }
  count_start_time_ = now;
  peak_delay_seconds_ = mean_delay_seconds_;
  congestion_request_counts_.clear();
}

double AdmissionController::ComputeFairRate(Duration duration) const {
  std::vector<uint32_t> counts;
  counts.reserve(congestion_request_counts_.size());
  double remaining_count = 0;
  for (const auto& [session_id, count] : congestion_request_counts_) {
    counts.push_back(count);
    remaining_count += count;
  }
  remaining_count =
      std::clamp(prompt_rate_ * ConvertToSeconds(duration), kMinRetainedShare * remaining_count,
                 kMaxRetainedShare * remaining_count);
  std::ranges::sort(counts);
  double share = 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    share = remaining_count / static_cast<double>(counts.size() - index);
    if (counts[index] >= share) break;
    remaining_count -= counts[index];
  }
  return share / ConvertToSeconds(duration);
}

void AdmissionController::AdjustRate(Duration elapsed, double error) {
  below_target_duration_ =
      error < 0 ? below_target_duration_ + elapsed : below_target_duration_ / 2;
  const double overtime_seconds = ConvertToSeconds(below_target_duration_ - kGainGrowthDelay);
  const double gain = kIntegralGainPerSecond +
                      (error < 0 ? kGainGrowthPerSecond * std::max(overtime_seconds, 0.0) : 0);
  // A long queue reflects the rate of long ago. If it keeps growing, DetectOverload lowers the
  // rate.
  const bool is_congested = congested_interval_count_ >= kOverloadIntervalCount;
  if (!is_congested || mean_delay_seconds_ <= ConvertToSeconds(tuning_.refusal_delay)) {
    // A stall counts as one interval, since no rate would have prevented it.
    const Duration weight = error < 0 ? elapsed : tuning_.interval;
    base_rate_ *= std::exp(-gain * error * ConvertToSeconds(std::min(weight, kGainGrowthDelay)));
  }
  base_rate_ = std::max(base_rate_, kMinCreditRate);
  // No client is near a rate that exceeds the requests of all.
  if (error < 0 && base_rate_ > 2 * mean_total_rate_) base_rate_ = 0;
  // A long queue is drained first, since every trade that meets it is late.
  const double drain_factor =
      is_congested ? ConvertToSeconds(tuning_.overload_delay) / mean_delay_seconds_ : 1;
  const double factor = std::exp(-kProportionalGain * ComputeError(mean_delay_seconds_)) *
                        std::max(drain_factor, kMinDrainFactor);
  rate_ = static_cast<uint32_t>(std::ceil(base_rate_ * factor));
  ++revision_;
}

}  // namespace pairkv
