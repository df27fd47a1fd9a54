#include "policy/admission_controller.h"

#include <cmath>
#include <utility>

namespace pairkv {
namespace {

// A client learns a new rate with its next reply, which takes about 40 ms if there are a thousand.
// Higher gains oscillate with that lag.
constexpr double kCreditLagSeconds = 0.04;
constexpr double kProportionalGain = 0.16;
constexpr double kIntegralGainPerSecond = 0.6;
// The target delay falls by this share of the commit latency above
// AdmissionTuning::slow_commit_latency.
constexpr double kSlowCommitShare = 0.5;
constexpr double kMinTargetDelayShare = 1.0 / 3;
constexpr double kMaxError = 1.5;
constexpr double kMinError = -1;
// A node's spare capacity is about inversely proportional to its queue delay, and so is the speed
// at which the rate rises below the target.
constexpr double kRiseGainPerSecond = 0.5;
constexpr double kMaxRisePerSecond = 8;
constexpr double kMinDelaySeconds = 1e-6;
constexpr Duration kMaxRiseInterval = std::chrono::milliseconds(200);
// The time constants of the moving averages. Backlogged input is handled in bursts.
constexpr double kDelayAveragingSeconds = 0.02;
constexpr double kSlowDelayAveragingSeconds = 0.06;
constexpr double kSustainedRateAveragingSeconds = 0.3;
constexpr Duration kLoadPeriod = std::chrono::milliseconds(128);
// An overload is a congestion of this many intervals, whose delay is still near its peak.
constexpr int kOverloadIntervalCount = 6;
constexpr double kMinPeakShare = 0.9;
// After a cut the peak decays at this rate, so that a queue which stops shrinking gets another cut.
constexpr double kPeakDecayPerSecond = 3;
// In a surge, the recent requests exceed the sustained rate by those of this time. Its delay and
// its intervals then count several times.
constexpr double kSurgeSeconds = 0.06;
constexpr double kSurgeDelayFactor = 2;
constexpr int kSurgeIntervalWeight = 3;
constexpr double kSurplusAveragingSeconds = 0.2;
// For this long after a shift of the load there is no surge, and an overload needs this many
// intervals. A cut to the earlier rate would make trades late for most of a second.
constexpr Duration kShiftDuration = std::chrono::milliseconds(400);
constexpr int kShiftIntervalCount = 20;
// A congested node starts up to four times as many requests as it can finish, because they arrive
// in large batches and most of their work comes later.
constexpr double kMinRetainedShare = 0.25;
constexpr double kRepeatedCutFactor = 0.7;
// The clients' demand is unknown, and taken for this multiple of what the node can handle.
constexpr double kAssumedDemandFactor = 2;
// A cut below this share of the previous rate is worth a packet to each client.
constexpr double kBroadcastShare = 0.6;
// A limit ends at this multiple of the requests of all clients. At a lower one, a single client may
// still have a backlog, which it would then send at once.
constexpr double kUnlimitedRateFactor = 16;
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
  target_delay_seconds_ = ComputeTargetDelaySeconds();
  period_ = static_cast<uint32_t>(now / kLoadPeriod);
  UpdateAverage(mean_total_rate_, total_rate, seconds / kDelayAveragingSeconds);
  UpdateAverage(mean_delay_rate_, delay_rate, seconds / kDelayAveragingSeconds);
  const bool has_load =
      total_rate > 0 && GetTotalRate() >= static_cast<double>(tuning_.min_requests_per_second);
  const double delay_seconds = has_load ? delay_rate / total_rate : 0;
  mean_delay_seconds_ = has_load ? mean_delay_rate_ / mean_total_rate_ : 0;

  if (ComputeError(delay_seconds) <= kMinError) surplus_count_ = std::min(surplus_count_, 0.0);
  surplus_count_ = surplus_count_ * std::exp(-seconds / kSurplusAveragingSeconds) +
                   (total_rate - sustained_rate_) * seconds;
  UpdateAverage(slow_delay_seconds_, std::min(delay_seconds, target_delay_seconds_),
                seconds / kSlowDelayAveragingSeconds);

  const double old_base_rate = base_rate_;
  if (congestion_.cut_time)
    congestion_.peak_delay_seconds *= std::exp(-kPeakDecayPerSecond * seconds);
  if (DetectOverload(delay_seconds)) CutRate(now);
  if (congestion_.interval_count == 0) {
    UpdateAverage(sustained_rate_, total_rate, seconds / kSustainedRateAveragingSeconds);
  }
  if (base_rate_ == 0) return;
  const bool needs_broadcast = old_base_rate == 0 || base_rate_ < kBroadcastShare * old_base_rate;
  AdjustRate(elapsed, delay_seconds);
  if (needs_broadcast) handler_.BroadcastCredit();
}

// A trade waits for up to two commits, which leave the rest of its latency to the queues.
double AdmissionController::ComputeTargetDelaySeconds() const {
  const double max_seconds = ConvertToSeconds(tuning_.target_delay);
  const double excess_seconds =
      ConvertToSeconds(handler_.GetCommitLatency() - tuning_.slow_commit_latency);
  return std::clamp(max_seconds - kSlowCommitShare * excess_seconds,
                    kMinTargetDelayShare * max_seconds, max_seconds);
}

double AdmissionController::ComputeError(double delay_seconds) const {
  const double ratio = delay_seconds / target_delay_seconds_;
  return std::log(std::max(ratio, std::exp(kMinError)));
}

// A stall of the process leaves a long queue too, but that shrinks within a few intervals.
bool AdmissionController::DetectOverload(double delay_seconds) {
  const bool is_shifting = interval_start_time_ < shift_time_ + kShiftDuration;
  const bool is_surge = !is_shifting && surplus_count_ > kSurgeSeconds * sustained_rate_;
  if ((is_surge ? kSurgeDelayFactor : 1) * mean_delay_seconds_ <=
          ConvertToSeconds(tuning_.overload_delay) ||
      ComputeError(delay_seconds) <= 0) {
    congestion_ = {};
    return false;
  }
  congestion_.interval_count += is_surge ? kSurgeIntervalWeight : 1;
  congestion_.peak_delay_seconds = std::max(congestion_.peak_delay_seconds, mean_delay_seconds_);
  return congestion_.interval_count >=
             (is_shifting ? kShiftIntervalCount : kOverloadIntervalCount) &&
         mean_delay_seconds_ >= kMinPeakShare * congestion_.peak_delay_seconds;
}

// The first cut leaves the load that the node had before, so it costs little if the congestion is
// only a burst.
void AdmissionController::CutRate(Time now) {
  if (congestion_.cut_time) {
    // Only requests that were sent under the last cut can show that it was too small.
    if (ConvertToSeconds(now - *congestion_.cut_time) < mean_delay_seconds_ + kCreditLagSeconds) {
      return;
    }
    sustained_rate_ = kRepeatedCutFactor * std::min(sustained_rate_, mean_total_rate_);
  }
  congestion_.cut_time = now;
  sustained_rate_ = std::max(sustained_rate_, kMinRetainedShare * mean_total_rate_);
  const double fair_rate = std::max(ComputeFairRate(sustained_rate_), kMinCreditRate);
  base_rate_ = base_rate_ == 0 ? fair_rate : std::min(base_rate_, fair_rate);
}

double AdmissionController::ComputeFairRate(double total_rate) const {
  std::vector<uint32_t> counts;
  double total_count = 0;
  for (const ClientLoad& client : handler_.ListClientLoads()) {
    total_count += counts.emplace_back(client.GetRequestCount(period_));
  }
  std::ranges::sort(counts);
  const double demand_per_count = kAssumedDemandFactor * total_rate / std::max(total_count, 1.0);
  double rate = total_rate;
  for (size_t index = 0; index < counts.size(); ++index) {
    rate = total_rate / static_cast<double>(counts.size() - index);
    if (counts[index] * demand_per_count >= rate) break;
    total_rate -= counts[index] * demand_per_count;
  }
  return rate;
}

void AdmissionController::AdjustRate(Duration elapsed, double delay_seconds) {
  const double error = std::min(ComputeError(delay_seconds), kMaxError);
  // After a cut, the queue reflects an earlier rate. If it keeps growing, CutRate cuts again.
  if (!congestion_.cut_time && error > 0) {
    // A stall counts as one interval, since no rate would have prevented it.
    base_rate_ *= std::exp(-kIntegralGainPerSecond * error * ConvertToSeconds(tuning_.interval));
  } else if (!congestion_.cut_time) {
    const double spare_rise =
        kRiseGainPerSecond *
        (target_delay_seconds_ / std::max(slow_delay_seconds_, kMinDelaySeconds) - 1);
    const double rise =
        std::max(-kIntegralGainPerSecond * error, std::min(spare_rise, kMaxRisePerSecond));
    base_rate_ *= std::exp(rise * ConvertToSeconds(std::min(elapsed, kMaxRiseInterval)));
  }
  base_rate_ = std::max(base_rate_, kMinCreditRate);
  if (error < 0 && base_rate_ > kUnlimitedRateFactor * GetTotalRate()) base_rate_ = 0;
  const double factor = std::exp(-kProportionalGain * ComputeError(mean_delay_seconds_));
  rate_ = static_cast<uint32_t>(std::ceil(base_rate_ * factor));
  ++revision_;
}

}  // namespace pairkv
