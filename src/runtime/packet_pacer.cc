#include "runtime/packet_pacer.h"

#include <utility>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kControlInterval = milliseconds(20);
// The change in an interval whose samples all agree. It is small, because the burst of late
// samples after a stall of the machine is not congestion. It doubles with each further interval
// whose median exceeds kOverloadFactor times the goal, so that a sudden overload does not overflow
// the queue.
constexpr Duration kSpacingStep = milliseconds(1);
constexpr int kMaxStepExponent = 3;
constexpr int kOverloadFactor = 3;
constexpr Duration kLossLifetime = milliseconds(500);
// Send times are multiples of this, so that one wakeup serves many destinations.
constexpr Duration kSendTimeResolution = milliseconds(1);
// A longer route is taken for a queue for one to two of these.
constexpr Duration kRoundTripPeriod = seconds(30);

}  // namespace

void SpacingController::RecordPacket(Time now) {
  ++packet_count_;
  const Duration elapsed = now - start_time_;
  if (elapsed < kControlInterval) return;
  // After an idle period, `spacing_` was not in effect for all of `elapsed`.
  spacing_integral_ += static_cast<uint64_t>(
      spacing_ * std::min(elapsed, 2 * kControlInterval).count() / seconds(1));
  const bool is_overloaded = 2 * very_late_sample_count_ > sample_count_;
  if (packet_count_ * seconds(1) < tuning_.min_spaced_packets_per_second * elapsed ||
      sample_count_ == 0) {
    spacing_ -= kSpacingStep * (elapsed / kControlInterval);
  } else {
    const Duration step = is_overloaded ? kSpacingStep * (1 << step_exponent_) : kSpacingStep;
    spacing_ += step * (2 * late_sample_count_ - sample_count_) / sample_count_;
  }
  step_exponent_ = is_overloaded ? std::min(step_exponent_ + 1, kMaxStepExponent) : 0;
  const Duration limit = now < last_loss_time_ + kLossLifetime ? max_spacing_ : max_spacing_ / 2;
  spacing_ = std::clamp(spacing_, Duration::zero(), limit);
  start_time_ = now;
  packet_count_ = sample_count_ = late_sample_count_ = very_late_sample_count_ = 0;
}

void SpacingController::RecordQueueingDelay(Duration delay) {
  ++sample_count_;
  const Duration goal = tuning_.tolerated_queueing_delay + spacing_ / kGain;
  if (delay > goal) ++late_sample_count_;
  if (delay > kOverloadFactor * goal) ++very_late_sample_count_;
}

Time PacketPacer::GetSendTime(Time now) const {
  return now == last_send_time_ ? now : std::max(now, next_send_time_);
}

void PacketPacer::RecordSend(Time now) {
  if (std::exchange(last_send_time_, now) == now) return;
  controller_.RecordPacket(now);
  // A send that could not wait does not postpone those that are waiting.
  if (now < next_send_time_) return;
  next_send_time_ = now + GetPathSpacing();
  next_send_time_ -= next_send_time_ % kSendTimeResolution;
}

void PacketPacer::RecordRoundTrip(Duration round_trip, Time now) {
  if (now >= period_end_time_) {
    previous_min_round_trip_ = std::exchange(min_round_trip_, Duration::max());
    period_end_time_ = now + kRoundTripPeriod;
  }
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  const Duration delay = round_trip - std::min(min_round_trip_, previous_min_round_trip_);
  controller_.RecordQueueingDelay(delay);
  if (now < next_machine_sample_time_) return;
  next_machine_sample_time_ = now + MachineDelayRecorder::kMinSampleInterval;
  controller_.machine_delay().AddSample(delay);
}

}  // namespace pairkv
