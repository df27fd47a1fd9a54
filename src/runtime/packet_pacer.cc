#include "runtime/packet_pacer.h"

#include <utility>

namespace pairkv {
namespace {

using std::chrono::seconds;

// The step doubles with each further interval whose median exceeds kOverloadFactor times the goal,
// so that a sudden overload does not overflow the queue.
constexpr int kMaxStepExponent = 3;
constexpr int kOverloadFactor = 3;
// A loss raises the limit for the time that this many packets take at the maximum spacing.
constexpr int kPacketCountAfterLoss = 10;

}  // namespace

void SpacingController::RecordPacket(Time now) {
  ++packet_count_;
  const Duration elapsed = now - start_time_;
  if (elapsed < tuning_.spacing_control_interval) return;
  // After an idle period, `spacing_` was not in effect for all of `elapsed`.
  spacing_integral_ += static_cast<uint64_t>(
      spacing_ * std::min(elapsed, 2 * tuning_.spacing_control_interval).count() / seconds(1));
  const bool is_overloaded = 2 * very_late_sample_count_ > sample_count_;
  if (packet_count_ * seconds(1) < tuning_.min_spaced_packets_per_second * elapsed ||
      sample_count_ == 0) {
    spacing_ -= tuning_.spacing_step * (elapsed / tuning_.spacing_control_interval);
  } else {
    const Duration step =
        is_overloaded ? tuning_.spacing_step * (1 << step_exponent_) : tuning_.spacing_step;
    spacing_ += step * (2 * late_sample_count_ - sample_count_) / sample_count_;
  }
  step_exponent_ = is_overloaded ? std::min(step_exponent_ + 1, kMaxStepExponent) : 0;
  const Duration limit = now < last_loss_time_ + kPacketCountAfterLoss * max_spacing_
                             ? max_spacing_
                             : max_spacing_ / 2;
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
  next_send_time_ -= next_send_time_ % controller_.tuning().spacing_step;
}

void PacketPacer::RecordRoundTrip(Duration round_trip, Time now) {
  if (now >= period_end_time_) {
    previous_min_round_trip_ = std::exchange(min_round_trip_, Duration::max());
    period_end_time_ = now + controller_.tuning().base_round_trip_period;
  }
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  controller_.RecordQueueingDelay(round_trip - std::min(min_round_trip_, previous_min_round_trip_));
}

}  // namespace pairkv
