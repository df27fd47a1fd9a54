// The policy constants of the RESP front end. See tuning.h.
#ifndef PAIRKV_POLICY_RESP_TUNING_H_
#define PAIRKV_POLICY_RESP_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct RespTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_RESP_TUNING_H_
