// The policy constants of the transport. See tuning.h.
#ifndef PAIRKV_POLICY_TRANSPORT_TUNING_H_
#define PAIRKV_POLICY_TRANSPORT_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct TransportTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TRANSPORT_TUNING_H_
