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
  const double previous_delay =
      std::exchange(mean_delay_seconds_, has_load ? mean_delay_rate_ / mean_total_rate_ : 0);
  DetectOverload(now);
  if (!is_congested_) {
    UpdateAverage(prompt_rate_, total_rate, seconds / kPromptRateAveragingSeconds);
  }
  // A long queue reflects the rate of long ago. If it keeps growing, DetectOverload lowers the
  // rate.
  const bool is_draining =
      is_congested_ && (mean_delay_seconds_ < previous_delay ||
                        mean_delay_seconds_ > ConvertToSeconds(tuning_.refusal_delay));
  if (base_rate_ != 0) AdjustRate(elapsed, is_draining);
}

void AdmissionController::DetectOverload(Time now) {
  const bool was_congested =
      std::exchange(is_congested_, mean_delay_seconds_ > ConvertToSeconds(tuning_.overload_delay));
  if (was_congested && is_congested_) {
    const Duration duration = now - congestion_start_time_;
    if (duration < 2 * tuning_.interval) return;
    // The queue that a stall has left behind shrinks without a limit.
    if (mean_delay_seconds_ >= congestion_start_delay_seconds_) {
      const double fair_rate = std::max(ComputeFairRate(duration), kMinCreditRate);
      base_rate_ = base_rate_ == 0 ? fair_rate : std::min(base_rate_, fair_rate);
    }
  }
  congestion_start_time_ = now;
  congestion_start_delay_seconds_ = mean_delay_seconds_;
  if (was_congested) congestion_request_counts_.clear();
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

void AdmissionController::AdjustRate(Duration elapsed, bool is_draining) {
  const double ratio = mean_delay_seconds_ / ConvertToSeconds(tuning_.target_delay);
  const double error = std::log(std::clamp(ratio, std::exp(-kMaxError), std::exp(kMaxError)));
  below_target_duration_ = error < 0 ? below_target_duration_ + elapsed : Duration::zero();
  const double gain =
      kIntegralGainPerSecond +
      kGainGrowthPerSecond *
          std::max(ConvertToSeconds(below_target_duration_ - kGainGrowthDelay), 0.0);
  if (!is_draining) base_rate_ *= std::exp(-gain * error * ConvertToSeconds(elapsed));
  base_rate_ = std::max(base_rate_, kMinCreditRate);
  // No client is near a rate that exceeds the requests of all.
  if (error < 0 && base_rate_ > 2 * mean_total_rate_) base_rate_ = 0;
  // A long queue is drained first, since every trade that meets it is late.
  const double drain_factor =
      is_congested_ ? ConvertToSeconds(tuning_.overload_delay) / mean_delay_seconds_ : 1;
  rate_ = static_cast<uint32_t>(std::ceil(base_rate_ * std::exp(-kProportionalGain * error) *
                                          std::max(drain_factor, kMinDrainFactor)));
  ++revision_;
}

}  // namespace pairkv
