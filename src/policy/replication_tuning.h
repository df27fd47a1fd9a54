// The policy constants of replication and bucket copies. See tuning.h.
#ifndef PAIRKV_POLICY_REPLICATION_TUNING_H_
#define PAIRKV_POLICY_REPLICATION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct ReplicationTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_REPLICATION_TUNING_H_
