// The policy constants of the controller's planner. See tuning.h.
#ifndef PAIRKV_POLICY_PLANNER_TUNING_H_
#define PAIRKV_POLICY_PLANNER_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct PlannerTuning {
  // These two double with each consecutive attempt.
  Duration copy_timeout = std::chrono::seconds(4);
  Duration broken_epoch_delay = std::chrono::milliseconds(20);
  // The first placement, and planned moves, wait this long for nodes that may be starting.
  Duration start_up_timeout = std::chrono::seconds(10);
  // A failover blocks new planned moves for at most this long.
  Duration failover_priority_duration = std::chrono::seconds(2);
  // Nodes on one machine divide its memory once they know of each other. So the shares of the nodes
  // follow their capacities only after this long.
  Duration capacity_report_delay = std::chrono::milliseconds(500);
  // After this long, the entries that a base lacks are rarely much smaller than an image.
  Duration base_retention = std::chrono::minutes(5);

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(copy_timeout, broken_epoch_delay, failover_priority_duration);
    randomizer.DrawParameter(base_retention, Duration::zero(), std::chrono::seconds(10));
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_PLANNER_TUNING_H_
