// Injects random faults into a cluster, and undoes each after a random time.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "checker/history.h"
#include "tests/simulation/cluster/sim_cluster.h"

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
  // Undoes every fault, and injects no more.
  void HealCluster();
  // With FaultProfile::kSingle, the time of each injection and of each repair.
  const std::vector<checker::FaultPeriod>& periods() const { return periods_; }

 private:
  // A fault returns the callback that undoes it, or null if it is not possible now.
  using Fault = Callback (FaultInjector::*)(SimProgram& target);
  struct FaultKind {
    std::string_view name;
    Fault inject;
    size_t weight;
    bool is_single_node_fault = false;
  };
  // Acts on the next frame of `type`, and then on its sender or receiver.
  struct Trigger {
    MessageType type;
    FrameAction action;
  };
  struct DataLoss {
    NodeId node;
    Incarnation last_incarnation;
  };

  void ScheduleNextFault();
  void InjectFault(SimProgram& target);
  void ScheduleUndo(std::string description, Callback undo);
  void RecordPeriod(const std::string& description);
  FrameAction HandleFrame(const SimFrame& frame);
  SimProgram& DrawTarget();
  SimProgram& DrawPartner(const SimProgram& node);
  bool IsDataLossRepaired();
  Callback BlockPaths(const std::vector<HostIndex>& first, const std::vector<HostIndex>& second,
                      bool allows_one_way);
  Callback CutPowerOfHosts(std::vector<HostIndex> hosts);
  std::vector<HostIndex> ListOtherHosts(const std::vector<HostIndex>& hosts);
  void RepeatCommand(void (AdminClient::*command)(NodeId, AdminClient::CommandCallback),
                     NodeId node);

  // fault_kinds.cc
  static std::vector<FaultKind> ListFaultKinds();
  Callback KillProcess(SimProgram& target);
  Callback PauseProcess(SimProgram& target);
  Callback CutHostPower(SimProgram& target);
  Callback CutPairPower(SimProgram& target);
  Callback CutClusterPower(SimProgram& target);
  Callback IsolateHost(SimProgram& target);
  Callback IsolateWithClient(SimProgram& target);
  Callback CutPairLink(SimProgram& target);
  Callback CutControlLinks(SimProgram& target);
  Callback SplitNetwork(SimProgram& target);
  Callback ResetConnections(SimProgram& target);
  Callback DelayNetwork(SimProgram& target);
  Callback StepWallClock(SimProgram& target);
  Callback DegradeDisk(SimProgram& target);
  Callback SlowDisk(SimProgram& target);
  Callback DestroyData(SimProgram& target);
  Callback RestorePair(SimProgram& target);
  Callback StopConfigService(SimProgram& target);
  Callback DegradeConfigService(SimProgram& target);
  Callback DrainNode(SimProgram& target);
  Callback AddNode(SimProgram& target);
  Callback RetireNode(SimProgram& target);

  SimCluster& cluster_;
  Simulation& simulation_;
  SimRandom& random_;
  const FaultProfile profile_;
  const Duration mean_interval_;
  const Duration max_duration_;
  std::vector<FaultKind> kinds_;  // Repeated by weight.
  bool is_running_ = false;
  uint64_t next_undo_id_ = 0;
  std::map<uint64_t, Callback> undos_;
  std::vector<Trigger> triggers_;
  std::vector<checker::FaultPeriod> periods_;
  std::map<NodeId, SimStorage::Files> old_disks_;
  std::optional<DataLoss> data_loss_;
  bool has_reduced_capacity_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_INJECTOR_H_
