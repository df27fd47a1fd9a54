// Injects faults into a local cluster. Every bucket has two copies again before the next fault, and
// only one disk is damaged at a time, so no fault is beyond the promises.
#ifndef PAIRKV_CHAOS_FAULT_INJECTOR_H_
#define PAIRKV_CHAOS_FAULT_INJECTOR_H_

#include <random>

#include "chaos/network_faults.h"
#include "checker/history.h"
#include "cluster/local_cluster.h"

namespace pairkv {

// One thread at a time may use it. Its methods block.
class FaultInjector {
 public:
  static std::vector<std::string> GetFaultNames();
  static bool NeedsNetworkNamespace(std::string_view fault_name);

  // Faults last up to `max_duration`. `fault_names` is a non-empty subset of GetFaultNames().
  FaultInjector(LocalCluster& cluster, std::vector<std::string> fault_names, uint64_t seed,
                Duration max_duration);

  // Injects and repairs the next fault, then waits until every bucket serves. The faults come in
  // random permutations. Fails if a process has exited by itself.
  absl::Status RunNextFault();
  absl::Status CheckAllRunning() const;

  size_t fault_count() const { return fault_count_; }
  std::vector<checker::FaultPeriod> TakePeriods() { return std::exchange(periods_, {}); }

 private:
  using Processes = std::vector<ProcessRecord>;
  using Action = absl::FunctionRef<absl::Status()>;
  struct Fault {
    const char* name;
    absl::Status (FaultInjector::*run)();
  };
  static std::vector<Fault> GetFaults();

  absl::Status KillNode();
  absl::Status PauseNode();
  absl::Status EmptyDisk();
  absl::Status RollBackDisk();
  absl::Status KillSeveralNodes();
  absl::Status IsolateNode();
  absl::Status IsolateNodeFromServers();
  absl::Status IsolateNodeOneWay();
  absl::Status CutLink();
  absl::Status IsolateControllers();
  absl::Status FailControllers();
  absl::Status FailEtcdMembers();
  absl::Status FailZone();
  absl::Status CutZoneLinks();

  // Each of these holds its fault while `during` runs, then repairs it.
  absl::Status Kill(const Processes& processes, Action during);
  absl::Status Pause(const Processes& processes, Action during);
  absl::Status Cut(const Processes& senders, const Processes& receivers, bool is_one_way,
                   Action during);
  absl::Status RestartWithDisk(const ProcessRecord& node,
                               absl::Status (LocalCluster::*replace_data)(NodeId));
  absl::Status FailControlPlane(const Processes& members);

  // Runs `action`, from whose end the outage bound counts.
  absl::Status RunEvent(std::string description, Action action);
  // Runs `action` and waits for recovery. Calls may fail throughout.
  absl::Status RunOutage(std::string description, Action action);
  absl::Status Sleep();
  Processes DrawProcesses(Processes candidates, size_t count);
  Processes DrawNode() { return DrawProcesses(cluster_.nodes(), 1); }
  // Without zones, each node counts as one.
  uint32_t CountZones() const;
  // Controllers and etcd members take turns over the zones, as nodes do.
  Processes ListZoneServers(uint32_t zone) const;
  Processes GetServersExcept(const Processes& excluded) const;

  LocalCluster& cluster_;
  const std::vector<std::string> fault_names_;
  std::vector<std::string> remaining_names_;
  std::mt19937_64 random_;
  const Duration max_duration_;
  const int64_t start_us_;
  size_t fault_count_ = 0;
  std::vector<checker::FaultPeriod> periods_;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_FAULT_INJECTOR_H_
