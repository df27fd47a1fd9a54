// The faults of FaultInjector. docs/simulator.md lists them.
#include <algorithm>

#include "tests/simulation/cluster/fault_injector.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kMaxAddedNodeCount = 2;
// Draining or retiring a node must leave enough hosts for a pair and a failover.
constexpr size_t kMinHostCountToShrink = 4;

void DoNothing() {}

// A history needs the result of every call, so clients are paused and cut off but never killed.
bool IsClient(const SimProgram& program) { return program.kind == SimProgram::Kind::kClient; }
bool IsNode(const SimProgram& program) { return program.kind == SimProgram::Kind::kNode; }

std::vector<HostIndex> ListHosts(const std::vector<SimProgram*>& programs) {
  std::vector<HostIndex> hosts;
  hosts.reserve(programs.size());
  for (const SimProgram* program : programs) hosts.push_back(program->host);
  return hosts;
}

}  // namespace

std::vector<FaultInjector::FaultKind> FaultInjector::ListFaultKinds() {
  return {
      {"kill", &FaultInjector::KillProcess, 6, true},
      {"pause", &FaultInjector::PauseProcess, 6, true},
      {"host_power_loss", &FaultInjector::CutHostPower, 4, true},
      {"pair_power_loss", &FaultInjector::CutPairPower, 2},
      {"cluster_power_loss", &FaultInjector::CutClusterPower, 1},
      {"isolate_host", &FaultInjector::IsolateHost, 3, true},
      {"isolate_with_client", &FaultInjector::IsolateWithClient, 3},
      {"cut_pair_link", &FaultInjector::CutPairLink, 3},
      {"cut_control_links", &FaultInjector::CutControlLinks, 3},
      {"split_network", &FaultInjector::SplitNetwork, 2},
      {"reset_connections", &FaultInjector::ResetConnections, 4, true},
      {"delay_network", &FaultInjector::DelayNetwork, 2},
      {"step_wall_clock", &FaultInjector::StepWallClock, 1, true},
      {"degrade_disk", &FaultInjector::DegradeDisk, 3, true},
      {"slow_disk", &FaultInjector::SlowDisk, 2},
      {"destroy_data", &FaultInjector::DestroyData, 6, true},
      {"restore_pair", &FaultInjector::RestorePair, 6},
      {"config_outage", &FaultInjector::StopConfigService, 1},
      {"degrade_config", &FaultInjector::DegradeConfigService, 2},
      {"drain_node", &FaultInjector::DrainNode, 2, true},
      {"add_node", &FaultInjector::AddNode, 1, true},
      {"retire_node", &FaultInjector::RetireNode, 1},
  };
}

Callback FaultInjector::KillProcess(SimProgram& target) {
  if (IsClient(target) || !target.is_running()) return nullptr;
  cluster_.KillProgram(target);
  return [this, &target] { cluster_.StartProgram(target); };
}

Callback FaultInjector::PauseProcess(SimProgram& target) {
  if (!target.is_running() || target.process->is_paused()) return nullptr;
  target.process->Pause(/*freeze_clock=*/random_.DrawBool(0.4));
  return [process = target.process->handle()] {
    if (*process != nullptr) (*process)->Resume();
  };
}

Callback FaultInjector::CutHostPower(SimProgram& target) {
  return IsClient(target) ? nullptr : CutPowerOfHosts({target.host});
}

Callback FaultInjector::CutPairPower(SimProgram& target) {
  return IsNode(target) ? CutPowerOfHosts({target.host, DrawPartner(target).host}) : nullptr;
}

Callback FaultInjector::CutClusterPower(SimProgram& /*target*/) {
  std::vector<HostIndex> spared_hosts = ListHosts(cluster_.clients());
  spared_hosts.push_back(cluster_.driver().host());
  return CutPowerOfHosts(ListOtherHosts(spared_hosts));
}

Callback FaultInjector::IsolateHost(SimProgram& target) {
  return BlockPaths({target.host}, ListOtherHosts({target.host}), /*allows_one_way=*/true);
}

Callback FaultInjector::IsolateWithClient(SimProgram& target) {
  std::vector<HostIndex> side = {target.host, random_.DrawElement(cluster_.clients())->host};
  if (IsNode(target) && random_.DrawBool(0.3)) side.push_back(DrawPartner(target).host);
  return BlockPaths(side, ListOtherHosts(side), /*allows_one_way=*/false);
}

Callback FaultInjector::CutPairLink(SimProgram& target) {
  return BlockPaths({target.host}, {DrawPartner(target).host}, /*allows_one_way=*/true);
}

Callback FaultInjector::CutControlLinks(SimProgram& target) {
  if (!IsNode(target)) {
    return BlockPaths({target.host}, {cluster_.config().host()}, /*allows_one_way=*/true);
  }
  // The node keeps an old map, and so does a client that only reaches this node.
  Callback undo_control =
      BlockPaths({target.host}, ListHosts(cluster_.controllers()), /*allows_one_way=*/true);
  if (random_.DrawBool(0.5)) return undo_control;
  Callback undo_client = BlockPaths({random_.DrawElement(cluster_.clients())->host},
                                    ListOtherHosts({target.host}), /*allows_one_way=*/false);
  return [undo_control = std::move(undo_control), undo_client = std::move(undo_client)]() mutable {
    undo_control();
    undo_client();
  };
}

Callback FaultInjector::SplitNetwork(SimProgram& /*target*/) {
  std::vector<HostIndex> side = ListOtherHosts({});
  random_.Shuffle(side);
  side.resize(random_.DrawInteger(1, side.size() / 2));
  return BlockPaths(side, ListOtherHosts(side), /*allows_one_way=*/true);
}

Callback FaultInjector::ResetConnections(SimProgram& target) {
  cluster_.network().ResetConnections(target.host, random_.DrawBool(0.5) ? 1 : 0.3);
  return DoNothing;
}

Callback FaultInjector::DelayNetwork(SimProgram& /*target*/) {
  cluster_.network().options().delay_probability = random_.DrawElement<double>({0.01, 0.1, 0.5});
  cluster_.network().options().max_delay = random_.DrawDuration(milliseconds(20), seconds(2));
  return [this] { cluster_.network().options() = cluster_.options().network; };
}

Callback FaultInjector::StepWallClock(SimProgram& target) {
  if (!target.is_running()) return nullptr;
  // Far below the retention of tokens, which is the one promise that depends on this clock.
  const Duration step = random_.DrawDuration(milliseconds(1), seconds(30));
  target.process->StepWallClock(random_.DrawBool(0.5) ? step : -step);
  return DoNothing;
}

Callback FaultInjector::DegradeDisk(SimProgram& target) {
  if (!IsNode(target) || target.storage->health() != SimStorage::Health::kHealthy) return nullptr;
  const auto health = random_.DrawElement<SimStorage::Health>(
      {SimStorage::Health::kStalled, SimStorage::Health::kFull, SimStorage::Health::kFailing});
  target.storage->SetHealth(health);
  return [this, &target, health] {
    target.storage->SetHealth(SimStorage::Health::kHealthy);
    if (health == SimStorage::Health::kStalled) return;
    // A log that has failed stays failed, so the operator restarts the node after the repair.
    cluster_.KillProgram(target);
    cluster_.StartProgram(target);
  };
}

Callback FaultInjector::SlowDisk(SimProgram& target) {
  if (!IsNode(target)) return nullptr;
  target.storage->options().delay_probability = random_.DrawElement<double>({0.1, 1});
  target.storage->options().max_delay = random_.DrawDuration(milliseconds(20), seconds(1));
  return [this, &target] { target.storage->options() = cluster_.options().storage; };
}

Callback FaultInjector::DestroyData(SimProgram& target) {
  const bool is_unlimited = profile_ == FaultProfile::kDataLoss;
  if (!IsNode(target) || (!is_unlimited && !IsDataLossRepaired())) return nullptr;
  cluster_.KillProgram(target);
  data_loss_ = {target.index, target.last_incarnation};
  // An old disk, or a corrupt last write, cannot always be detected without the other copy.
  const size_t method = is_unlimited ? 0 : random_.DrawIndex(3);
  if (method == 1 && old_disks_.contains(target.index)) {
    simulation_.counters().Increment("sim_old_disks");
    target.storage->files() = old_disks_[target.index];
  } else if (method == 2 && target.storage->CorruptByte()) {
    simulation_.counters().Increment("sim_corrupt_disks");
  } else {
    simulation_.counters().Increment("sim_empty_disks");
    target.storage->files().clear();
  }
  return [this, &target] { cluster_.StartProgram(target); };
}

// The copies are so recent that the controller may not have stored a later log position.
Callback FaultInjector::RestorePair(SimProgram& target) {
  if (!IsNode(target)) return nullptr;
  SimProgram& partner = DrawPartner(target);
  SimStorage::Files partner_files;
  if (random_.DrawBool(0.5)) partner_files = partner.storage->files();
  std::vector<std::pair<SimProgram*, SimStorage::Files>> copies = {
      {&target, target.storage->files()}, {&partner, std::move(partner_files)}};
  simulation_.Schedule(random_.DrawDuration(milliseconds(1), seconds(2)),
                       [this, copies = std::move(copies)] {
                         if (!is_running_) return;
                         for (const auto& [node, files] : copies) {
                           cluster_.KillProgram(*node);
                           node->storage->RestoreFiles(files);
                           cluster_.StartProgram(*node);
                         }
                       });
  return DoNothing;
}

Callback FaultInjector::StopConfigService(SimProgram& /*target*/) {
  cluster_.config().SetAvailable(false);
  return [this] { cluster_.config().SetAvailable(true); };
}

Callback FaultInjector::DegradeConfigService(SimProgram& /*target*/) {
  SimConfigOptions& options = cluster_.config().options();
  options.stale_read_probability = random_.DrawElement<double>({0, 0.5, 1});
  options.empty_read_probability = random_.DrawElement<double>({0, 0, 0.3});
  options.error_probability = random_.DrawElement<double>({0, 0.1, 0.5});
  options.max_latency = random_.DrawDuration(milliseconds(5), milliseconds(300));
  return [this] { cluster_.config().options() = cluster_.options().config; };
}

Callback FaultInjector::DrainNode(SimProgram& target) {
  if (!IsNode(target) || cluster_.options().host_count < kMinHostCountToShrink ||
      std::exchange(has_reduced_capacity_, true)) {
    return nullptr;
  }
  RepeatCommand(&AdminClient::DrainNode, target.index);
  if (random_.DrawBool(0.5)) return DoNothing;
  return [this, &target] { RepeatCommand(&AdminClient::UndrainNode, target.index); };
}

Callback FaultInjector::AddNode(SimProgram& /*target*/) {
  if (cluster_.nodes().size() >= cluster_.options().node_count + kMaxAddedNodeCount) return nullptr;
  cluster_.AddNode();
  return DoNothing;
}

Callback FaultInjector::RetireNode(SimProgram& target) {
  if (!IsNode(target) || cluster_.options().host_count < kMinHostCountToShrink ||
      !IsDataLossRepaired() || std::exchange(has_reduced_capacity_, true)) {
    return nullptr;
  }
  cluster_.KillProgram(target);
  target.is_retired = true;
  data_loss_ = {target.index, target.last_incarnation};
  return [this, &target] { RepeatCommand(&AdminClient::RemoveNode, target.index); };
}

}  // namespace pairkv
