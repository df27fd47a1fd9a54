// The policy constants of the transport. See tuning.h.
#ifndef PAIRKV_POLICY_TRANSPORT_TUNING_H_
#define PAIRKV_POLICY_TRANSPORT_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct TransportTuning {
  // The time that one loop iteration spends on the new input of ordinary connections, and again on
  // their backlog. One connection gets `input_slice` of it at a time.
  Duration input_budget = std::chrono::milliseconds(4);
  Duration input_slice = std::chrono::milliseconds(1);
  // A connection to a host name uses the name's last addresses if its lookup takes longer.
  Duration max_lookup_wait = std::chrono::milliseconds(20);
  // Packets are spaced while the median queueing delay exceeds this, unless the process sends fewer
  // than `min_spaced_packets_per_second`, and so is not the cause of the queue.
  Duration tolerated_queueing_delay = std::chrono::milliseconds(8);
  int64_t min_spaced_packets_per_second = 2000;
  // A larger frame may go in the background, in fragments of `fragment_bytes`. Their window lets
  // them delay other frames by about `background_queueing_delay`.
  size_t max_small_frame_bytes = size_t{128} << 10U;
  size_t fragment_bytes = size_t{16} << 10U;
  Duration background_queueing_delay = std::chrono::milliseconds(4);
  // When a node returns, a channel to it that has had no input for this long is dialed again.
  Duration stalled_channel_timeout = std::chrono::milliseconds(200);

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(input_budget, input_slice, background_queueing_delay,
                               stalled_channel_timeout);
    // The frames of the simulator's workload are short.
    randomizer.DrawParameter(max_small_frame_bytes, 16, 400);
    randomizer.DrawParameter(fragment_bytes, 64, 4096);
    randomizer.DrawParameter(tolerated_queueing_delay, Duration::zero(), tolerated_queueing_delay);
    randomizer.DrawParameter(min_spaced_packets_per_second, 0, min_spaced_packets_per_second);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TRANSPORT_TUNING_H_
