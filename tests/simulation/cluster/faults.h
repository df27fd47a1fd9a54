// The elementary faults of a simulated cluster, and the record of those that are active.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_FAULTS_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_FAULTS_H_

#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "checker/history.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

class Faults;

struct FaultKind {
  std::string_view name;
  // Returns the callback that undoes the fault, or null if the fault is not possible now.
  std::function<Callback(Faults&, SimProgram& target)> inject;
};

// The undo callback of a fault that ends by itself.
inline void DoNothing() {}

// Must outlive the last event of the simulation.
class Faults {
 public:
  // Fires once, on the next frame that `matches`.
  struct Trigger {
    std::function<bool(const SimFrame&)> matches;
    FrameAction action = FrameAction::kDeliver;
    // Runs inside the sender's callback, so it injects through ScheduleStep. An argument is null
    // for a process that is not a SimProgram.
    std::function<void(SimProgram* sender, SimProgram* receiver)> on_match;
  };

  // Without `allows_lost_buckets`, a disk only loses data once the previous loss is repaired.
  Faults(SimCluster& cluster, bool allows_lost_buckets);

  SimCluster& cluster() { return cluster_; }
  SimRandom& random() { return random_; }
  bool has_lost_disk() const { return data_loss_.has_value(); }
  bool has_active_fault() const { return !undos_.empty(); }
  // Returns false while a bucket counts on a copy that the last data loss has destroyed.
  bool IsDataLossRepaired();
  // The time of each injection and of each repair.
  const std::vector<checker::FaultPeriod>& periods() const { return periods_; }

  void Start();
  // Undoes every fault, and injects no more.
  void HealCluster();
  // Undoes the fault after `duration`, by default a random one. Returns false if it was impossible.
  bool Inject(const FaultKind& kind, SimProgram& target,
              std::optional<Duration> duration = std::nullopt);
  // Runs `step` after `delay`, unless the cluster has been healed by then.
  void ScheduleStep(Duration delay, Callback step);
  void AddTrigger(Trigger trigger) { triggers_.push_back(std::move(trigger)); }
  // DestroyData may roll the disk of `node` back to its current content.
  void SaveOldDisk(const SimProgram& node);
  SimProgram& DrawPartner(const SimProgram& node);

  // Each of these is a FaultKind::inject.
  Callback KillProcess(SimProgram& target);
  Callback RestartProcess(SimProgram& target);
  Callback PauseProcess(SimProgram& target);
  Callback CutHostPower(SimProgram& target);
  Callback CutPairPower(SimProgram& target);
  Callback CutClusterPower(SimProgram& target);
  Callback IsolateHost(SimProgram& target);
  Callback IsolateWithClient(SimProgram& target);
  Callback IsolateFromServers(SimProgram& target);
  Callback CutPairLink(SimProgram& target);
  // Cuts a client from `target` and perhaps its partner, so that it needs a relay.
  Callback CutClientPath(SimProgram& target);
  Callback CutControlLinks(SimProgram& target);
  // Cuts `target` from the controllers only.
  Callback FreezeMap(SimProgram& target);
  // A partition that is not transitive, so that its processes keep different maps.
  Callback CutRandomLinks(SimProgram& target);
  Callback SplitNetwork(SimProgram& target);
  // These four affect the zone of `target`, with its controller.
  Callback CutZonePower(SimProgram& target);
  // The zone's controller may still reach the configuration store.
  Callback IsolateZone(SimProgram& target);
  Callback CutZoneLink(SimProgram& target);
  Callback SlowZoneDisks(SimProgram& target);
  Callback ResetConnections(SimProgram& target);
  Callback DelayNetwork(SimProgram& target);
  Callback DisturbDatagrams(SimProgram& target);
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
  // Cuts `target` from the controllers, and starts a successor while its process still runs.
  Callback ReplaceNode(SimProgram& target);

 private:
  struct DataLoss {
    NodeId node;
    Incarnation last_incarnation;
  };

  void ScheduleUndo(std::string description, Callback undo, std::optional<Duration> duration);
  void RecordPeriod(const std::string& description);
  FrameAction HandleFrame(const SimFrame& frame);
  Callback BlockPaths(const std::vector<HostIndex>& first, const std::vector<HostIndex>& second,
                      bool allows_one_way);
  Callback CutPowerOfHosts(std::vector<HostIndex> hosts);
  std::vector<HostIndex> ListOtherHosts(const std::vector<HostIndex>& hosts);
  std::vector<HostIndex> ListZoneHosts(const std::string& zone);
  void RepeatCommand(void (AdminClient::*command)(NodeId, AdminClient::CommandCallback),
                     NodeId node);

  SimCluster& cluster_;
  Simulation& simulation_;
  SimRandom& random_;
  const bool allows_lost_buckets_;
  const Duration max_duration_;
  bool is_running_ = false;
  uint64_t next_undo_id_ = 0;
  std::map<uint64_t, Callback> undos_;
  std::vector<Trigger> triggers_;
  std::vector<checker::FaultPeriod> periods_;
  std::map<NodeId, SimStorage::Files> old_disks_;
  std::optional<DataLoss> data_loss_;
  bool has_reduced_capacity_ = false;
  size_t replaced_node_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_FAULTS_H_
