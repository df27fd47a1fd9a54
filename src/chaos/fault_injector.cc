#include "chaos/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "absl/strings/str_join.h"
#include "chaos/load_runner.h"
#include "cluster/readiness.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr Duration kRecoveryTimeout = std::chrono::seconds(60);

std::string JoinNames(const std::vector<ProcessRecord>& processes) {
  if (processes.empty()) return "everything";
  return absl::StrJoin(processes, ",", [](std::string* output, const ProcessRecord& process) {
    output->append(process.GetName());
  });
}

}  // namespace

std::vector<FaultInjector::Fault> FaultInjector::GetFaults() {
  return {{"kill", &FaultInjector::KillNode},
          {"pause", &FaultInjector::PauseNode},
          {"empty-disk", &FaultInjector::EmptyDisk},
          {"old-disk", &FaultInjector::RollBackDisk},
          {"kill-several", &FaultInjector::KillSeveralNodes},
          {"controller", &FaultInjector::FailControllers},
          {"etcd", &FaultInjector::FailEtcdMembers},
          {"zone", &FaultInjector::FailZone},
          {"partition", &FaultInjector::IsolateNode},
          {"partition-servers", &FaultInjector::IsolateNodeFromServers},
          {"partition-one-way", &FaultInjector::IsolateNodeOneWay},
          {"partition-link", &FaultInjector::CutLink},
          {"partition-zone", &FaultInjector::CutZoneLinks},
          {"partition-controller", &FaultInjector::IsolateControllers}};
}

std::vector<std::string> FaultInjector::GetFaultNames() {
  std::vector<std::string> names;
  for (const Fault& fault : GetFaults()) names.emplace_back(fault.name);
  return names;
}

bool FaultInjector::NeedsNetworkNamespace(std::string_view fault_name) {
  return fault_name.starts_with("partition");
}

FaultInjector::FaultInjector(LocalCluster& cluster, std::vector<std::string> fault_names,
                             uint64_t seed, Duration max_duration)
    : cluster_(cluster),
      fault_names_(std::move(fault_names)),
      random_(seed),
      max_duration_(max_duration),
      start_us_(ReadHistoryClock()) {}

absl::Status FaultInjector::RunNextFault() {
  if (remaining_names_.empty()) {
    remaining_names_ = fault_names_;
    std::shuffle(remaining_names_.begin(), remaining_names_.end(), random_);
  }
  const std::string name = std::move(remaining_names_.back());
  remaining_names_.pop_back();
  PAIRKV_TRY(Sleep());
  PAIRKV_TRY(CheckAllRunning());
  ++fault_count_;
  for (const Fault& fault : GetFaults()) {
    if (name == fault.name) PAIRKV_TRY((this->*fault.run)());
  }
  const absl::Status recovery = cluster_.WaitUntilServing(kRecoveryTimeout);
  PAIRKV_TRY(CheckAllRunning());
  return recovery;
}

absl::Status FaultInjector::CheckAllRunning() const {
  return CheckStillRunning(cluster_.directory(), GetServersExcept({}));
}

absl::Status FaultInjector::KillNode() {
  return Kill(DrawNode(), [this] { return Sleep(); });
}

absl::Status FaultInjector::PauseNode() {
  return Pause(DrawNode(), [this] { return Sleep(); });
}

absl::Status FaultInjector::EmptyDisk() {
  return RestartWithDisk(DrawNode().front(), &LocalCluster::WipeNodeData);
}

absl::Status FaultInjector::RollBackDisk() {
  const ProcessRecord node = DrawNode().front();
  PAIRKV_TRY(Pause({node}, [&] { return cluster_.SaveNodeData(node.id); }));
  PAIRKV_TRY(Sleep());
  PAIRKV_TRY(cluster_.WaitUntilServing(kRecoveryTimeout));
  return RestartWithDisk(node, &LocalCluster::RestoreNodeData);
}

absl::Status FaultInjector::KillSeveralNodes() {
  const size_t count = random_() % 2 == 0 ? 2 : cluster_.nodes().size();
  return RunOutage("both members of some pairs fail", [&] {
    return Kill(DrawProcesses(cluster_.nodes(), count), [this] { return Sleep(); });
  });
}

absl::Status FaultInjector::IsolateNode() {
  return Cut(DrawNode(), {}, /*is_one_way=*/false, [this] { return Sleep(); });
}

// Clients still reach the node, which must not answer from its stale copies.
absl::Status FaultInjector::IsolateNodeFromServers() {
  const Processes node = DrawNode();
  return Cut(node, GetServersExcept(node), /*is_one_way=*/false, [this] { return Sleep(); });
}

absl::Status FaultInjector::IsolateNodeOneWay() {
  Processes senders = DrawNode();
  Processes receivers;
  if (random_() % 2 == 0) senders.swap(receivers);
  return Cut(senders, receivers, /*is_one_way=*/true, [this] { return Sleep(); });
}

absl::Status FaultInjector::CutLink() {
  const Processes nodes = DrawProcesses(cluster_.nodes(), 2);
  return Cut({nodes[0]}, {nodes[1]}, random_() % 2 == 0, [this] { return Sleep(); });
}

absl::Status FaultInjector::IsolateControllers() {
  const Processes& controllers = cluster_.manifest().controllers;
  const Processes isolated = DrawProcesses(controllers, 1 + random_() % controllers.size());
  return RunOutage("controllers are isolated", [&] {
    return Cut(isolated, {}, /*is_one_way=*/false, [this] { return KillNode(); });
  });
}

absl::Status FaultInjector::FailControllers() {
  return FailControlPlane(cluster_.manifest().controllers);
}

absl::Status FaultInjector::FailEtcdMembers() {
  return FailControlPlane(cluster_.manifest().etcd_members);
}

absl::Status FaultInjector::FailZone() {
  const auto fail = random_() % 2 == 0 ? &FaultInjector::Kill : &FaultInjector::Pause;
  return (this->*fail)(ListZoneServers(random_() % CountZones()), [this] { return Sleep(); });
}

// etcd's members dial from one address, so no filter separates them.
absl::Status FaultInjector::CutZoneLinks() {
  const uint32_t zone = random_() % CountZones();
  const uint32_t other_zone_count = random_() % 2 == 0 ? 1 : CountZones() - 1;
  Processes first = ListZoneServers(zone);
  Processes second;
  for (uint32_t offset = 1; offset <= other_zone_count; ++offset) {
    std::ranges::copy(ListZoneServers((zone + offset) % CountZones()), std::back_inserter(second));
  }
  for (Processes* side : {&first, &second}) {
    std::erase_if(*side, [](const auto& process) { return process.kind == ProcessKind::kEtcd; });
  }
  return Cut(first, second, /*is_one_way=*/false, [this] { return Sleep(); });
}

absl::Status FaultInjector::FailControlPlane(const Processes& members) {
  const Processes faulty_processes = DrawProcesses(members, 1 + random_() % members.size());
  const auto fail = random_() % 2 == 0 ? &FaultInjector::Kill : &FaultInjector::Pause;
  const auto during = random_() % 2 == 0 ? &FaultInjector::KillNode : &FaultInjector::Sleep;
  return RunOutage("the control plane fails", [&] {
    return (this->*fail)(faulty_processes, [&] { return (this->*during)(); });
  });
}

absl::Status FaultInjector::RestartWithDisk(const ProcessRecord& node,
                                            absl::Status (LocalCluster::*replace_data)(NodeId)) {
  return Kill({node}, [&] {
    spdlog::info("{} gets an {} disk", node.GetName(),
                 replace_data == &LocalCluster::WipeNodeData ? "empty" : "old");
    PAIRKV_TRY((cluster_.*replace_data)(node.id));
    return random_() % 2 == 0 ? absl::OkStatus() : Sleep();
  });
}

absl::Status FaultInjector::Kill(const Processes& processes, Action during) {
  PAIRKV_TRY(RunEvent("kill " + JoinNames(processes), [&] {
    // All of them stop before the first has exited.
    for (const ProcessRecord& process : processes) {
      PAIRKV_TRY(cluster_.Signal(process.kind, process.id, SIGSTOP));
    }
    for (const ProcessRecord& process : processes) {
      PAIRKV_TRY(cluster_.Stop(process.kind, process.id, SIGKILL));
    }
    return absl::OkStatus();
  }));
  PAIRKV_TRY(during());
  return RunEvent("start " + JoinNames(processes), [&] {
    for (const ProcessRecord& process : processes) {
      PAIRKV_TRY(cluster_.Start(process.kind, process.id));
    }
    return absl::OkStatus();
  });
}

absl::Status FaultInjector::Pause(const Processes& processes, Action during) {
  const auto signal_all = [&](int signal_number) {
    for (const ProcessRecord& process : processes) {
      PAIRKV_TRY(cluster_.Signal(process.kind, process.id, signal_number));
    }
    return absl::OkStatus();
  };
  PAIRKV_TRY(RunEvent("pause " + JoinNames(processes), [&] { return signal_all(SIGSTOP); }));
  PAIRKV_TRY(during());
  return RunEvent("resume " + JoinNames(processes), [&] { return signal_all(SIGCONT); });
}

absl::Status FaultInjector::Cut(const Processes& senders, const Processes& receivers,
                                bool is_one_way, Action during) {
  absl::StatusOr<Partition> partition;
  PAIRKV_TRY(RunEvent(fmt::format("drop packets {} {} {}", JoinNames(senders),
                                  is_one_way ? "->" : "<->", JoinNames(receivers)),
                      [&] {
                        partition = Partition::Create(senders, receivers, is_one_way);
                        return partition.status();
                      }));
  PAIRKV_TRY(during());
  return RunEvent("heal the network", [&] { return partition->Heal(); });
}

absl::Status FaultInjector::RunEvent(std::string description, Action action) {
  const int64_t start_us = ReadHistoryClock();
  spdlog::info("{:7.1f} s: {}", static_cast<double>(start_us - start_us_) / 1e6, description);
  absl::Status status = action();
  periods_.push_back({start_us, ReadHistoryClock(), std::move(description)});
  return status;
}

absl::Status FaultInjector::RunOutage(std::string description, Action action) {
  return RunEvent(std::move(description), [&] {
    PAIRKV_TRY(action());
    return cluster_.WaitUntilServing(kRecoveryTimeout);
  });
}

// Half of the durations are short, to race with failure detection and repair.
absl::Status FaultInjector::Sleep() {
  const auto limit_us = static_cast<uint64_t>(max_duration_.count()) / (random_() % 2 == 0 ? 8 : 1);
  std::this_thread::sleep_for(Duration(random_() % (limit_us + 1)));
  return absl::OkStatus();
}

FaultInjector::Processes FaultInjector::DrawProcesses(Processes candidates, size_t count) {
  std::shuffle(candidates.begin(), candidates.end(), random_);
  candidates.resize(count);
  return candidates;
}

uint32_t FaultInjector::CountZones() const {
  const uint32_t zone_count = cluster_.manifest().zone_count;
  const auto node_count = static_cast<uint32_t>(cluster_.nodes().size());
  return zone_count == 0 ? node_count : std::min(zone_count, node_count);
}

FaultInjector::Processes FaultInjector::ListZoneServers(uint32_t zone) const {
  Processes servers = GetServersExcept({});
  std::erase_if(servers, [&](const auto& server) { return server.id % CountZones() != zone; });
  return servers;
}

FaultInjector::Processes FaultInjector::GetServersExcept(const Processes& excluded) const {
  const ClusterManifest& manifest = cluster_.manifest();
  Processes servers = manifest.nodes;
  servers.insert(servers.end(), manifest.controllers.begin(), manifest.controllers.end());
  servers.insert(servers.end(), manifest.etcd_members.begin(), manifest.etcd_members.end());
  for (const ProcessRecord& process : excluded) {
    std::erase_if(servers,
                  [&](const ProcessRecord& server) { return server.port == process.port; });
  }
  return servers;
}

}  // namespace pairkv
