#include "client/admission_window.h"

#include <algorithm>
#include <cmath>

namespace pairkv {
namespace {

constexpr Duration kMinInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxInterval = std::chrono::milliseconds(250);
constexpr size_t kMinArrivalsPerInterval = 16;
constexpr size_t kSlotIntervalCount = 4;
// Keeps a few calls that waited for a failover or a hot key from dominating the mean.
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(250);
constexpr Duration kOverloadLatency = std::chrono::milliseconds(50);
constexpr size_t kOverloadIntervalCount = 3;
// For one call. A trade takes about three times the mean, and has to finish within 100 ms.
constexpr Duration kTargetLatency = std::chrono::milliseconds(25);
constexpr Duration kSustainedDuration = std::chrono::milliseconds(1500);
constexpr Duration kBaseLatencyLifetime = std::chrono::seconds(10);
constexpr Duration kMaxBaseLatencyIncrease = std::chrono::milliseconds(1);  // For each interval.
constexpr size_t kMinSize = 2;

}  // namespace

Duration AdmissionWindow::Interval::GetMeanLatency() const {
  return answer_count == 0 ? Duration::zero() : latency_sum / static_cast<int64_t>(answer_count);
}

bool AdmissionWindow::IsSustained(Time now) const {
  return is_limiting_ && has_backlog_grown_ && now - limit_start_time_ >= kSustainedDuration &&
         interval_index_ - limit_start_index_ > kIntervalCount;
}

void AdmissionWindow::RecordAnswer(Duration latency) {
  Interval& current = GetInterval(0);
  ++current.answer_count;
  current.latency_sum += std::min(latency, kMaxLatencySample);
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

void AdmissionWindow::EndIntervalIfDue(Time now, bool has_deferred_calls) {
  const Interval ended = GetInterval(0);
  if (ended.arrival_count < kMinArrivalsPerInterval && now - interval_start_ < kMaxInterval) return;
  has_backlog_grown_ = ended.arrival_count > ended.answer_count;
  if (!IsBacklogGrowing()) {
    is_limiting_ = false;
    if (ended.answer_count > 0) {
      base_latency_ = std::min(ended.GetMeanLatency(), base_latency_ + kMaxBaseLatencyIncrease);
    }
  } else if (is_limiting_) {
    Resize(now, has_deferred_calls);
  } else {
    size_t age = 0;
    while (age < kOverloadIntervalCount && IsSlowAndGrowing(age)) ++age;
    if (age == kOverloadIntervalCount) StartLimiting(now);
  }
  ++interval_index_;
  used_slot_count_ -= GetInterval(kSlotIntervalCount).used_slot_count;
  GetInterval(0) = {};
  interval_start_ = now;
  // The effect of a new size shows only after the calls of the old one have finished.
  min_interval_end_ =
      now + (is_limiting_ ? std::clamp(ended.GetMeanLatency(), kMinInterval, kMaxInterval)
                          : kMinInterval);
}

bool AdmissionWindow::IsBacklogGrowing() const {
  double arrival_count = 0;
  double answer_count = 0;
  for (const Interval& interval : intervals_) {
    arrival_count += static_cast<double>(interval.arrival_count);
    answer_count += static_cast<double>(interval.answer_count);
  }
  // The second term is two standard deviations of Poisson arrivals.
  return arrival_count - answer_count > arrival_count / 20 + 2 * std::sqrt(arrival_count);
}

bool AdmissionWindow::IsSlowAndGrowing(size_t age) {
  const Interval& interval = GetInterval(age);
  return interval.arrival_count > interval.answer_count &&
         interval.GetMeanLatency() > kOverloadLatency;
}

void AdmissionWindow::StartLimiting(Time now) {
  is_limiting_ = true;
  limit_start_time_ = now;
  limit_start_index_ = decrease_index_ = interval_index_;
  base_expiry_time_ = now + kBaseLatencyLifetime;
  // Little's law, for the current rate of answers.
  size_ = kMinSize + static_cast<size_t>(static_cast<int64_t>(GetInterval(0).answer_count) *
                                         kTargetLatency / (now - interval_start_));
  min_size_ = std::max(kMinSize, size_ / 6);
}

// Latency that remains at the smallest size is not queueing, but the network or the disk. The
// window may add half of it, so that throughput does not collapse when the target is out of reach.
void AdmissionWindow::Resize(Time now, bool has_deferred_calls) {
  const Interval& ended = GetInterval(0);
  if (ended.answer_count == 0 || interval_index_ == decrease_index_ + 1) return;
  const Duration latency = ended.GetMeanLatency();
  base_latency_ = now < base_expiry_time_ ? std::min(base_latency_, latency) : Duration::zero();
  const Duration limit = std::max(kTargetLatency, base_latency_ + base_latency_ / 2);
  if (latency <= limit) {
    if (has_deferred_calls) size_ += 1 + (latency < limit * 3 / 4 ? size_ / 3 : size_ / 10);
  } else if (size_ > min_size_) {
    size_ = std::max(min_size_, size_ * 3 / 4);
    decrease_index_ = interval_index_;
  } else {
    base_latency_ = latency;
    base_expiry_time_ = now + kBaseLatencyLifetime;
  }
}

}  // namespace pairkv
