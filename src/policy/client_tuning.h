// The policy constants of the client library. See tuning.h.
#ifndef PAIRKV_POLICY_CLIENT_TUNING_H_
#define PAIRKV_POLICY_CLIENT_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct ClientTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CLIENT_TUNING_H_
