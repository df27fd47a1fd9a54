// The policy constants of a node's commit protocol and reads. See tuning.h.
#ifndef PAIRKV_POLICY_TRANSACTION_TUNING_H_
#define PAIRKV_POLICY_TRANSACTION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct TransactionTuning {
  void RandomizeParameters(TuningRandomizer& /*randomizer*/) {}
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TRANSACTION_TUNING_H_
