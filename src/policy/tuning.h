// Every policy constant, with one member for each part of the system.
//
// Code that reads these values may only delay, refuse or choose between safe paths. No value can
// cause a wrong answer, so the simulator draws them at random.
#ifndef PAIRKV_POLICY_TUNING_H_
#define PAIRKV_POLICY_TUNING_H_

#include "policy/admission_tuning.h"
#include "policy/client_tuning.h"
#include "policy/controller_tuning.h"
#include "policy/planner_tuning.h"
#include "policy/replication_tuning.h"
#include "policy/resp_tuning.h"
#include "policy/transaction_tuning.h"
#include "policy/transport_tuning.h"

namespace pairkv {

struct Tuning {
  AdmissionTuning admission;
  ClientTuning client;
  ControllerTuning controller;
  PlannerTuning planner;
  ReplicationTuning replication;
  RespTuning resp;
  TransactionTuning transaction;
  TransportTuning transport;
};

// Returns the default values, changed by the RandomizeParameters of each part. `generate_random`
// returns 64 uniform bits.
Tuning GenerateRandomTuning(absl::FunctionRef<uint64_t()> generate_random);

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TUNING_H_
