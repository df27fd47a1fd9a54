#include "client/admission_window.h"

#include <algorithm>
#include <cmath>

namespace pairkv {
namespace {

constexpr Duration kMinInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxInterval = std::chrono::milliseconds(250);
constexpr size_t kMinArrivalsPerInterval = 16;
// A client with few calls looks further back for growth, up to kSustainedDuration.
constexpr size_t kMinGrowthIntervalCount = 6;
constexpr size_t kMinGrowthArrivalCount = 1000;
// In a steady state the backlog fluctuates by about its square root. Growth must exceed these
// multiples of that.
constexpr double kNoiseFactor = 2.5;
constexpr double kStrictNoiseFactor = 4;
constexpr size_t kRateIntervalCount = 12;
constexpr double kMaxNormalRateFactor = 1.5;
constexpr Duration kNormalRateLifetime = std::chrono::seconds(10);
// Timeouts and full queues keep latency from rising much further.
constexpr Duration kSaturatedLatency = std::chrono::milliseconds(500);
constexpr size_t kSlotIntervalCount = 4;
// Keeps a few calls that waited for a failover or a hot key from dominating the mean.
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(250);
constexpr Duration kOverloadLatency = std::chrono::milliseconds(50);
constexpr size_t kOverloadIntervalCount = 3;
// For the weighted latency of one call. A trade takes two to three times that, and has to finish
// within 100 ms.
constexpr Duration kTargetLatency = std::chrono::milliseconds(25);
constexpr Duration kMaxWeight = 2 * kTargetLatency;
constexpr int kQueuedLatencyFactor = 8;  // Times the least latency.
constexpr Duration kSustainedDuration = std::chrono::milliseconds(1500);
constexpr Duration kBaseLatencyLifetime = std::chrono::seconds(10);
constexpr Duration kMaxBaseLatencyIncrease = std::chrono::milliseconds(1);  // For each interval.
// Long enough for the other clients to reach their smallest size too. If one mistook their queue
// for its base latency, each would raise the limit of the next.
constexpr size_t kProbeIntervalCount = 8;
constexpr size_t kMinSize = 1;

}  // namespace

Duration AdmissionWindow::Interval::GetMeanLatency() const {
  return answer_count == 0 ? Duration::zero() : latency_sum / static_cast<int64_t>(answer_count);
}

Duration AdmissionWindow::Interval::GetWeightedLatency() const {
  return weight_sum == 0 ? Duration::zero() : weighted_latency_sum / weight_sum;
}

bool AdmissionWindow::Interval::HasGrown(size_t pending_count, double noise_factor) const {
  const auto noise =
      static_cast<size_t>(noise_factor * std::sqrt(static_cast<double>(pending_count)));
  return arrival_count > answer_count + arrival_count / 32 + noise;
}

bool AdmissionWindow::Interval::IsSlowerThan(const Interval& earlier, double factor) const {
  if (answer_count == 0 || earlier.answer_count == 0) return false;
  const auto latency = unclipped_latency_sum / answer_count;
  return latency > kSaturatedLatency ||
         latency > earlier.unclipped_latency_sum / earlier.answer_count * factor;
}

bool AdmissionWindow::IsSustained(Time now) const {
  return is_limiting_ && has_backlog_grown_ && probe_count_ == 0 &&
         now - limit_start_time_ >= kSustainedDuration &&
         interval_index_ - limit_start_index_ > kMinGrowthIntervalCount;
}

void AdmissionWindow::RecordAnswer(Duration latency) {
  Interval& current = GetInterval(0);
  ++current.answer_count;
  current.unclipped_latency_sum += latency;
  unqueued_latency_ = std::min(unqueued_latency_, kQueuedLatencyFactor * latency);
  if (latency > unqueued_latency_) ++current.queued_count;
  const Duration sample = std::min(latency, kMaxLatencySample);
  const int64_t weight = std::min(latency, kMaxWeight).count();
  current.latency_sum += sample;
  current.weight_sum += weight;
  current.weighted_latency_sum += weight * sample;
}

AdmissionWindow::Slot AdmissionWindow::AcquireSlot() {
  ++GetInterval(0).used_slot_count;
  ++used_slot_count_;
  return interval_index_;
}

void AdmissionWindow::ReleaseSlot(Slot slot) {
  if (interval_index_ - slot >= kSlotIntervalCount) return;
  --GetInterval(interval_index_ - slot).used_slot_count;
  --used_slot_count_;
}

void AdmissionWindow::EndIntervalIfDue(Time now, size_t pending_count, bool has_deferred_calls) {
  const Interval ended = GetInterval(0);
  if (ended.arrival_count < kMinArrivalsPerInterval && now - ended.start_time < kMaxInterval)
    return;
  has_backlog_grown_ = ended.arrival_count > ended.answer_count;
  if (!IsBacklogGrowing(now, pending_count)) {
    is_limiting_ = false;
    if (ended.answer_count > 0) {
      base_latency_ = std::min(ended.GetMeanLatency(), base_latency_ + kMaxBaseLatencyIncrease);
      if (ended.GetMeanLatency() <= kOverloadLatency) {
        normal_rate_ = GetArrivalRate(now);
        normal_rate_expiry_time_ = now + kNormalRateLifetime;
      }
    }
  } else if (is_limiting_) {
    Resize(now, has_deferred_calls);
  } else if (!IsNormalLoad(now) && HasOverloadStarted(pending_count)) {
    StartLimiting(now);
  }
  ++interval_index_;
  used_slot_count_ -= GetInterval(kSlotIntervalCount).used_slot_count;
  GetInterval(0) = {.start_time = now};
  // The effect of a new size shows only after the calls of the old one have finished.
  min_interval_end_ =
      now + (is_limiting_ ? std::clamp(ended.GetMeanLatency(), kMinInterval, kMaxInterval)
                          : kMinInterval);
}

AdmissionWindow::Interval AdmissionWindow::SumIntervals(size_t first_age, size_t count) {
  Interval sum;
  for (size_t age = first_age; age < first_age + count; ++age) {
    const Interval& interval = GetInterval(age);
    sum.arrival_count += interval.arrival_count;
    sum.answer_count += interval.answer_count;
    sum.latency_sum += interval.latency_sum;
    sum.unclipped_latency_sum += interval.unclipped_latency_sum;
  }
  return sum;
}

bool AdmissionWindow::IsBacklogGrowing(Time now, size_t pending_count) {
  size_t count = kMinGrowthIntervalCount;
  while (count < kIntervalCount && SumIntervals(0, count).arrival_count < kMinGrowthArrivalCount &&
         now - GetInterval(count).start_time <= kSustainedDuration) {
    ++count;
  }
  return SumIntervals(0, count).HasGrown(pending_count, kNoiseFactor);
}

double AdmissionWindow::GetArrivalRate(Time now) {
  return static_cast<double>(SumIntervals(0, kRateIntervalCount).arrival_count) /
         std::chrono::duration<double>(now - GetInterval(kRateIntervalCount - 1).start_time)
             .count();
}

// A load that was just served well has only met a failover or a slow phase. Without a limit the
// batches grow and the cluster catches up; with one, the backlog could sustain itself.
bool AdmissionWindow::IsNormalLoad(Time now) {
  return now < normal_rate_expiry_time_ &&
         GetArrivalRate(now) <= kMaxNormalRateFactor * normal_rate_;
}

// Requiring growth in two consecutive periods excludes a burst. Requiring rising latency excludes
// a backlog that has only moved here from the other clients of a closed loop. The burst that starts
// such a loop has both for a moment, so a short period needs more growth, and a long one needs
// latency that is still rising.
bool AdmissionWindow::HasOverloadStarted(size_t pending_count) {
  for (size_t age = 0; age < kOverloadIntervalCount; ++age) {
    const Interval& interval = GetInterval(age);
    if (interval.GetMeanLatency() <= kOverloadLatency ||
        interval.arrival_count <= interval.answer_count)
      return false;
  }
  for (size_t count = kOverloadIntervalCount; 2 * count <= kIntervalCount; count *= 2) {
    const Interval newer = SumIntervals(0, count);
    const Interval older = SumIntervals(count, count);
    const double noise_factor =
        count <= kMinGrowthIntervalCount ? kStrictNoiseFactor : kNoiseFactor;
    const size_t half = count / 2;
    if (newer.HasGrown(pending_count, noise_factor) &&
        older.HasGrown(pending_count, kNoiseFactor) && newer.IsSlowerThan(older, 9.0 / 8) &&
        SumIntervals(0, half).IsSlowerThan(SumIntervals(half, count - half), 17.0 / 16)) {
      return true;
    }
  }
  return false;
}

void AdmissionWindow::StartLimiting(Time now) {
  is_limiting_ = true;
  probe_count_ = 0;
  limit_start_time_ = now;
  limit_start_index_ = decrease_index_ = interval_index_;
  base_expiry_time_ = now + kBaseLatencyLifetime;
  // Little's law, for the current rate of answers.
  size_ = kMinSize + static_cast<size_t>(static_cast<int64_t>(GetInterval(0).answer_count) *
                                         kTargetLatency / (now - GetInterval(0).start_time));
  min_size_ = std::max(kMinSize, size_ / 6);
}

// Latency that remains at the smallest size is not queueing, but the network or the disk. The
// window may add half of it, so that throughput does not collapse when the target is out of reach.
void AdmissionWindow::Resize(Time now, bool has_deferred_calls) {
  const Interval& ended = GetInterval(0);
  if (ended.answer_count == 0 || interval_index_ == decrease_index_ + 1) return;
  const Duration latency = ended.GetWeightedLatency();
  base_latency_ = now < base_expiry_time_ ? std::min(base_latency_, latency) : Duration::zero();
  const Duration limit = std::max(kTargetLatency, base_latency_ + base_latency_ / 2);
  // A minority of slow nodes raises the mean too, but a smaller window would not lower that.
  const bool is_queueing = latency > limit && 2 * ended.queued_count > ended.answer_count;
  if (!is_queueing || size_ > min_size_) probe_count_ = 0;
  if (!is_queueing) {
    if (has_deferred_calls) size_ += 1 + (latency < limit * 3 / 4 ? size_ / 3 : size_ / 10);
  } else if (size_ > min_size_) {
    size_ = std::max(min_size_, size_ * 3 / 4);
    decrease_index_ = interval_index_;
  } else {
    probe_latency_ = probe_count_ == 0 ? latency : std::min(probe_latency_, latency);
    if (++probe_count_ < kProbeIntervalCount) return;
    probe_count_ = 0;
    base_latency_ = probe_latency_;
    base_expiry_time_ = now + kBaseLatencyLifetime;
  }
}

}  // namespace pairkv
