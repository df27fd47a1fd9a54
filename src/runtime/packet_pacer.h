// Spaces the packets to each remote process while the network is congested, so that each packet
// carries more messages. It performs no I/O. See journal/coalescing.md.
#ifndef PAIRKV_RUNTIME_PACKET_PACER_H_
#define PAIRKV_RUNTIME_PACKET_PACER_H_

#include <algorithm>

#include "common/counters.h"
#include "policy/machine_delay.h"
#include "policy/transport_tuning.h"

namespace pairkv {

// Moves the spacing of one event loop toward kGain times the excess of its median queueing delay
// over the tolerated one. The median ignores a minority of slow peers, which ask for their own
// spacing. The law is proportional, because the delay of a machine that lacks CPU time does not
// fall with the spacing, and an integral law would then drive the spacing to its maximum.
class SpacingController {
 public:
  static constexpr int kGain = 2;

  // A `max_spacing` of 0 disables spacing, also that which a remote process asks for.
  SpacingController(Duration max_spacing, Counters& counters, const TransportTuning& tuning = {})
      : max_spacing_(max_spacing),
        tuning_(tuning),
        spacing_integral_(counters.Get("packet_spacing_integral")),
        machine_delay_(counters) {}

  Duration max_spacing() const { return max_spacing_; }
  Duration spacing() const { return spacing_; }
  MachineDelayRecorder& machine_delay() { return machine_delay_; }

  void RecordPacket(Time now);
  void RecordQueueingDelay(Duration delay);
  // The upper half of the range is only used soon after a loss. It lets a queue that overflows
  // drain, and would only add latency to a slow machine.
  void RecordLoss(Time now) { last_loss_time_ = now; }

 private:
  const Duration max_spacing_;
  const TransportTuning tuning_;
  uint64_t& spacing_integral_;  // Grows by the spacing in microseconds in each second.
  MachineDelayRecorder machine_delay_;
  Duration spacing_{};
  int step_exponent_ = 0;
  Time last_loss_time_ = Time::min();
  // These describe the current interval.
  Time start_time_{};
  int64_t packet_count_ = 0;
  int64_t sample_count_ = 0;
  int64_t late_sample_count_ = 0;
  int64_t very_late_sample_count_ = 0;
};

// The state that the connections to one remote UDP socket share, so that they send together.
class PacketPacer {
 public:
  explicit PacketPacer(SpacingController& controller) : controller_(controller) {}

  bool is_enabled() const { return controller_.max_spacing() > Duration::zero(); }
  Duration GetProcessSpacing() const { return controller_.spacing(); }
  Duration GetPathSpacing() const {
    return std::clamp(remote_spacing_, controller_.spacing(), controller_.max_spacing());
  }
  void set_remote_spacing(Duration spacing) { remote_spacing_ = spacing; }

  // Returns `now`, or the later time until which a send must wait. Sends with the same `now` are
  // in one loop iteration, and share a packet.
  Time GetSendTime(Time now) const;
  void RecordSend(Time now);
  void RecordLoss(Time now) { controller_.RecordLoss(now); }
  void RecordRoundTrip(Duration round_trip, Time now);

 private:
  SpacingController& controller_;
  Duration remote_spacing_{};
  Time last_send_time_ = Time::min();
  Time next_send_time_ = Time::min();
  // The least round trips of the current and of the previous period.
  Duration min_round_trip_ = Duration::max();
  Duration previous_min_round_trip_ = Duration::max();
  Time period_end_time_ = Time::min();
  Time next_machine_sample_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_PACKET_PACER_H_
