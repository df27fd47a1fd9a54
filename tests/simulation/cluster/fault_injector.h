// Chooses which faults hit a cluster, where and when.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_

#include <vector>

#include "tests/simulation/cluster/faults.h"

namespace pairkv {

enum class FaultProfile : uint8_t {
  kNone,
  // One fault of one node at a time, from which the cluster must fail over within a bound.
  kSingle,
  // Any faults at once, but a disk only loses data once the previous loss has been repaired.
  kOverlapping,
  // Like kOverlapping, but any number of disks are wiped or restored from file copies, so buckets
  // may be lost.
  kDataLoss,
};

// Must outlive the last event of the simulation.
class FaultInjector {
 public:
  FaultInjector(SimCluster& cluster, FaultProfile profile);

  void Start();
  void HealCluster();
  const std::vector<checker::FaultPeriod>& periods() const { return faults_.periods(); }

 private:
  void ScheduleNextFault();
  void InjectFault(SimProgram& target);
  void InjectFaultsAtNextFrame();
  SimProgram& DrawTarget();

  SimCluster& cluster_;
  SimRandom& random_;
  const FaultProfile profile_;
  Faults faults_;
  const Duration mean_interval_;
  std::vector<FaultKind> kinds_;  // Repeated by weight.
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_
