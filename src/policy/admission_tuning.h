// The policy constants of a node's admission control. See tuning.h.
#ifndef PAIRKV_POLICY_ADMISSION_TUNING_H_
#define PAIRKV_POLICY_ADMISSION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

// See AdmissionController. A trade waits in the queues of about eight nodes.
struct AdmissionTuning {
  // The shortest time over which the queue delay is averaged.
  Duration interval = std::chrono::milliseconds(10);
  // The mean queue delay of a node that limits its clients. A longer one makes larger batches.
  Duration target_delay = std::chrono::milliseconds(4);
  // While the median commit takes longer than this, the target is lower, down to a third.
  Duration slow_commit_latency = std::chrono::milliseconds(22);
  // A mean queue delay above this that does not fall for six intervals is an overload. In a
  // surge of requests, half of it and two intervals suffice.
  Duration overload_delay = std::chrono::milliseconds(16);
  // In an overload, a new request that has waited for longer is refused.
  Duration refusal_delay = std::chrono::milliseconds(40);
  // Fewer requests are not the cause of a queue, so a limit on them would not shorten it.
  int64_t min_requests_per_second = 2000;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(interval, target_delay);
    // The simulator's workload is light.
    randomizer.DrawParameter(overload_delay, Duration::zero(), std::chrono::milliseconds(1));
    randomizer.DrawParameter(refusal_delay, Duration::zero(), std::chrono::milliseconds(1));
    randomizer.DrawParameter(min_requests_per_second, 200, min_requests_per_second);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_ADMISSION_TUNING_H_
