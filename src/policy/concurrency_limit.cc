#include "policy/concurrency_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMinSampleCount = 9;
constexpr size_t kMaxSampleCount = 127;
// A period with this many arrivals tells an overload of 20% from chance.
constexpr double kConclusiveArrivalCount = 400;
// Without overload, arrivals exceed answers by about their square root. Growth is this multiple.
constexpr double kNoiseFactor = 2.5;
constexpr double kMinDecreaseFactor = 0.7;  // These two are for one round.
constexpr double kMaxIncreaseFactor = 1.25;
constexpr int kGrowthDivisor = 32;  // Slower growth than this fraction is none.

}  // namespace

void ConcurrencyLimit::RecordAnswer(Duration latency) {
  ++period_.answer_count;
  if (overload_) overload_->probe.RecordAnswer();
  if (samples_.size() < kMaxSampleCount) samples_.emplace_back();
  samples_[sample_count_++ % kMaxSampleCount] = latency;
}

ConcurrencyLimit::Slot ConcurrencyLimit::AcquireSlot() {
  ++used_slot_counts_[round_ % kSlotRoundCount];
  ++used_slot_count_;
  return round_;
}

void ConcurrencyLimit::ReleaseSlot(Slot slot) {
  if (round_ - slot >= kSlotRoundCount) return;
  --used_slot_counts_[slot % kSlotRoundCount];
  --used_slot_count_;
}

void ConcurrencyLimit::EndRound(Time now, Time unix_time, std::optional<Duration> wait_duration) {
  used_slot_count_ -= std::exchange(used_slot_counts_[++round_ % kSlotRoundCount], 0);
  if (samples_.size() >= kMinSampleCount) {
    const auto middle = samples_.begin() + std::ssize(samples_) / 2;
    std::ranges::nth_element(samples_, middle);
    median_latency_ = std::max(*middle, Duration(1));
    samples_.clear();
    sample_count_ = 0;
    if (const int64_t index = unix_time / tuning_.drain_interval;
        std::exchange(drain_index_, index) != index) {
      min_latencies_ = {min_latencies_[1], median_latency_};
    }
    min_latencies_[1] = std::min(min_latencies_[1], median_latency_);
    if (overload_) AdjustSize(now, unix_time, wait_duration.has_value());
    DetectOverload(now, median_latency_ + wait_duration.value_or(Duration::zero()));
  }
  if (overload_ && overload_->probe.DetectClosedLoop(now, overload_->is_sustained, tuning_)) {
    overload_->is_backlog_growing = overload_->is_sustained = false;
    period_ = {now, period_.start_delay};
  }
  round_end_time_ = now + std::clamp(median_latency_, tuning_.target_latency,
                                     tuning_.target_latency + tuning_.observation_period / 4);
}

void ConcurrencyLimit::DetectOverload(Time now, Duration delay) {
  const Duration elapsed = now - period_.start_time;
  const double growth = period_.arrival_count * (1 - 1.0 / kGrowthDivisor) - period_.answer_count;
  const bool is_conclusive =
      elapsed >= tuning_.observation_period &&
      (std::abs(growth) > kNoiseFactor * std::sqrt(period_.arrival_count) ||
       period_.arrival_count >= kConclusiveArrivalCount || elapsed >= tuning_.drain_interval);
  if (overload_) {
    if (!is_conclusive) return;
    overload_->is_backlog_growing = growth > 0;
    overload_->is_sustained &= growth > 0;
    if (now - overload_->last_wait_time > tuning_.drain_interval / 3) overload_.reset();
  } else if (std::min(delay, period_.start_delay) > max_queue_delay_) {
    if (growth > 0 && delay - period_.start_delay > max_queue_delay_ / 4) {
      // Little's law, for the current rate of answers.
      const double size = 1 + period_.answer_count * tuning_.target_latency / elapsed;
      overload_ = {.size = size,
                   .min_size = std::max(1.0, size / 4),
                   .first_drain_end_time = now + 2 * median_latency_,
                   .last_wait_time = now};
    } else if (growth > 0 || !is_conclusive) {
      return;
    }
  }
  period_ = {now, delay};
}

void ConcurrencyLimit::AdjustSize(Time now, Time unix_time, bool has_waiting_calls) {
  Overload& state = *overload_;
  if (has_waiting_calls) state.last_wait_time = now;
  // Clients that share a queue see the base latency only if all of them drain it at the same time.
  const bool is_draining = now < state.first_drain_end_time ||
                           unix_time % tuning_.drain_interval < tuning_.observation_period / 2;
  const Duration base_latency = is_draining ? Duration::zero() : std::ranges::min(min_latencies_);
  const Duration target = std::max(tuning_.target_latency, base_latency * 13 / 10);
  // The square root damps the loop, in which a new size takes effect one round later.
  const double factor = std::sqrt(std::chrono::duration<double>(target) / median_latency_);
  if (factor < 1) {
    state.size = std::max(state.size * std::max(factor, kMinDecreaseFactor), state.min_size);
  } else if (has_waiting_calls) {
    state.size = std::min(state.size * std::min(factor, kMaxIncreaseFactor) + 1,
                          static_cast<double>(max_size_));
  }
}

}  // namespace pairkv
