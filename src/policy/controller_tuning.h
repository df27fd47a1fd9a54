// The policy constants of failure detection and placement. See tuning.h.
#ifndef PAIRKV_POLICY_CONTROLLER_TUNING_H_
#define PAIRKV_POLICY_CONTROLLER_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct ControllerTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CONTROLLER_TUNING_H_
