#include "tests/simulation/cluster/faults.h"

#include <algorithm>
#include <set>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kMaxAddedNodeCount = 2;
// One of the seed addresses of a running client must stay valid.
constexpr size_t kMaxReplacedNodeCount = 2;
// Draining or retiring a node must leave enough hosts for a pair and a failover.
constexpr size_t kMinHostCountToShrink = 4;

std::vector<HostIndex> ListHosts(const std::vector<SimProgram*>& programs) {
  std::vector<HostIndex> hosts;
  hosts.reserve(programs.size());
  for (const SimProgram* program : programs) hosts.push_back(program->host);
  return hosts;
}

}  // namespace

Faults::Faults(SimCluster& cluster, bool allows_lost_buckets)
    : cluster_(cluster),
      simulation_(cluster.simulation()),
      random_(simulation_.random()),
      allows_lost_buckets_(allows_lost_buckets),
      max_duration_(random_.DrawDuration(milliseconds(500), seconds(15))) {}

void Faults::Start() {
  is_running_ = true;
  cluster_.set_frame_hook([this](const SimFrame& frame) { return HandleFrame(frame); });
}

void Faults::HealCluster() {
  simulation_.Trace("== heal");
  is_running_ = false;
  cluster_.set_frame_hook(nullptr);
  for (auto& [id, undo] : std::exchange(undos_, {})) undo();
}

bool Faults::Inject(const FaultKind& kind, SimProgram& target, std::optional<Duration> duration) {
  if (!is_running_ || target.is_retired) return false;
  Callback undo = kind.inject(*this, target);
  if (!undo) return false;
  simulation_.counters().Increment(fmt::format("sim_fault_{}", kind.name));
  ScheduleUndo(fmt::format("{} {}", kind.name, target.name), std::move(undo), duration);
  return true;
}

void Faults::ScheduleStep(Duration delay, Callback step) {
  simulation_.Schedule(delay, [this, step = std::move(step)]() mutable {
    if (is_running_) step();
  });
}

void Faults::ScheduleUndo(std::string description, Callback undo,
                          std::optional<Duration> duration) {
  simulation_.Trace("== fault {}", description);
  RecordPeriod(description);
  const uint64_t id = next_undo_id_++;
  undos_[id] = [this, description = std::move(description), undo = std::move(undo)]() mutable {
    simulation_.Trace("== undo {}", description);
    RecordPeriod("undo " + description);
    undo();
  };
  const Duration min_duration = milliseconds(random_.DrawBool(0.3) ? 1 : 250);
  simulation_.Schedule(duration.value_or(random_.DrawDuration(min_duration, max_duration_)),
                       [this, id] {
                         if (auto entry = undos_.extract(id)) entry.mapped()();
                       });
}

void Faults::RecordPeriod(const std::string& description) {
  periods_.push_back({simulation_.now().count(), simulation_.now().count(), description});
}

FrameAction Faults::HandleFrame(const SimFrame& frame) {
  const auto iterator = std::find_if(triggers_.begin(), triggers_.end(),
                                     [&](const Trigger& item) { return item.matches(frame); });
  if (iterator == triggers_.end()) return FrameAction::kDeliver;
  const Trigger trigger = std::move(*iterator);
  triggers_.erase(iterator);
  simulation_.counters().Increment("sim_frame_triggers");
  if (trigger.action == FrameAction::kHold) {
    ScheduleUndo(
        "hold frames", [this] { cluster_.network().ReleaseHeldFrames(); }, std::nullopt);
  }
  trigger.on_match(cluster_.FindProgram(frame.sender), cluster_.FindProgram(frame.receiver));
  return trigger.action;
}

SimProgram& Faults::DrawPartner(const SimProgram& node) {
  std::vector<SimProgram*> partners;
  for (const Route& route : cluster_.GetMap().routes()) {
    if (route.primary.node == kNoNode || route.backup.node == kNoNode) continue;
    if (route.primary.node == node.index) partners.push_back(cluster_.nodes()[route.backup.node]);
    if (route.backup.node == node.index) partners.push_back(cluster_.nodes()[route.primary.node]);
  }
  return *random_.DrawElement(partners.empty() ? cluster_.nodes() : partners);
}

bool Faults::IsDataLossRepaired() {
  if (!data_loss_) return true;
  const ClusterMap& map = cluster_.GetMap();
  // Until the controller knows of the loss, it may still activate an epoch with the lost copy.
  const NodeInfo* info = map.FindNode(data_loss_->node);
  if (info == nullptr || info->incarnation <= data_loss_->last_incarnation) return false;
  return std::none_of(map.routes().begin(), map.routes().end(), [&](const Route& route) {
    const auto is_lost = [&](const Member& holder) {
      return holder.node == data_loss_->node && holder.incarnation <= data_loss_->last_incarnation;
    };
    return is_lost(route.first_holder) || is_lost(route.second_holder) ||
           is_lost(route.early_backup) ||
           (route.has_log_only_holder() && is_lost(route.base.member));
  });
}

Callback Faults::BlockPaths(const std::vector<HostIndex>& first,
                            const std::vector<HostIndex>& second, bool allows_one_way) {
  const size_t direction = allows_one_way ? random_.DrawIndex(4) : 2;
  std::vector<std::pair<HostIndex, HostIndex>> paths;
  for (const HostIndex first_host : first) {
    for (const HostIndex second_host : second) {
      if (direction != 0) paths.emplace_back(first_host, second_host);
      if (direction != 1) paths.emplace_back(second_host, first_host);
    }
  }
  for (const auto& [sender, receiver] : paths) cluster_.network().BlockPath(sender, receiver);
  return [this, paths = std::move(paths)] {
    for (const auto& [sender, receiver] : paths) cluster_.network().UnblockPath(sender, receiver);
  };
}

Callback Faults::CutPowerOfHosts(std::vector<HostIndex> hosts) {
  for (const HostIndex host : hosts) cluster_.CutPower(host);
  return [this, hosts = std::move(hosts)] {
    for (const HostIndex host : hosts) {
      if (!is_running_ || hosts.size() == 1) {
        cluster_.RestorePower(host);
      } else {
        simulation_.Schedule(random_.DrawDuration(milliseconds(1), seconds(1)),
                             [this, host] { cluster_.RestorePower(host); });
      }
    }
  };
}

std::vector<HostIndex> Faults::ListOtherHosts(const std::vector<HostIndex>& hosts) {
  std::vector<HostIndex> others;
  for (HostIndex host = 0; host < cluster_.network().host_count(); ++host) {
    if (std::find(hosts.begin(), hosts.end(), host) == hosts.end()) others.push_back(host);
  }
  return others;
}

void Faults::RepeatCommand(void (AdminClient::*command)(NodeId, AdminClient::CommandCallback),
                           NodeId node) {
  (cluster_.admin().*command)(node, [this, command, node](const absl::Status& status) {
    simulation_.Trace("== admin command for node{}: {}", node, status.ToString());
    if (status.ok()) return simulation_.counters().Increment("sim_admin_commands");
    simulation_.Schedule(milliseconds(500),
                         [this, command, node] { RepeatCommand(command, node); });
  });
}

Callback Faults::KillProcess(SimProgram& target) {
  if (!target.is_running()) return nullptr;
  cluster_.KillProgram(target);
  return [this, &target] { cluster_.StartProgram(target); };
}

Callback Faults::RestartProcess(SimProgram& target) {
  if (!target.is_running()) return nullptr;
  cluster_.KillProgram(target);
  cluster_.StartProgram(target);
  return DoNothing;
}

Callback Faults::PauseProcess(SimProgram& target) {
  if (!target.is_running() || target.process->is_paused()) return nullptr;
  target.process->Pause(/*freeze_clock=*/random_.DrawBool(0.4));
  return [process = target.process->handle()] {
    if (*process != nullptr) (*process)->Resume();
  };
}

Callback Faults::CutHostPower(SimProgram& target) { return CutPowerOfHosts({target.host}); }

Callback Faults::CutPairPower(SimProgram& target) {
  return target.is_node() ? CutPowerOfHosts({target.host, DrawPartner(target).host}) : nullptr;
}

Callback Faults::CutClusterPower(SimProgram& /*target*/) {
  std::vector<HostIndex> spared_hosts = ListHosts(cluster_.clients());
  spared_hosts.push_back(cluster_.driver().host());
  return CutPowerOfHosts(ListOtherHosts(spared_hosts));
}

Callback Faults::IsolateHost(SimProgram& target) {
  return BlockPaths({target.host}, ListOtherHosts({target.host}), /*allows_one_way=*/true);
}

Callback Faults::IsolateWithClient(SimProgram& target) {
  std::vector<HostIndex> side = {target.host, random_.DrawElement(cluster_.clients())->host};
  if (target.is_node() && random_.DrawBool(0.3)) side.push_back(DrawPartner(target).host);
  return BlockPaths(side, ListOtherHosts(side), /*allows_one_way=*/false);
}

Callback Faults::IsolateFromServers(SimProgram& target) {
  std::vector<HostIndex> reachable_hosts = ListHosts(cluster_.clients());
  reachable_hosts.push_back(target.host);
  return BlockPaths({target.host}, ListOtherHosts(reachable_hosts), /*allows_one_way=*/false);
}

Callback Faults::CutPairLink(SimProgram& target) {
  return BlockPaths({target.host}, {DrawPartner(target).host}, /*allows_one_way=*/true);
}

Callback Faults::CutClientPath(SimProgram& target) {
  if (!target.is_node()) return nullptr;
  std::vector<HostIndex> hosts = {target.host};
  if (random_.DrawBool(0.3)) hosts.push_back(DrawPartner(target).host);
  return BlockPaths({random_.DrawElement(cluster_.clients())->host}, hosts,
                    /*allows_one_way=*/true);
}

Callback Faults::CutControlLinks(SimProgram& target) {
  if (!target.is_node()) {
    return BlockPaths({target.host}, {cluster_.config().host()}, /*allows_one_way=*/true);
  }
  // The node keeps an old map, and so does a client that only reaches this node.
  Callback undo_control = FreezeMap(target);
  if (random_.DrawBool(0.5)) return undo_control;
  Callback undo_client = BlockPaths({random_.DrawElement(cluster_.clients())->host},
                                    ListOtherHosts({target.host}), /*allows_one_way=*/false);
  return [undo_control = std::move(undo_control), undo_client = std::move(undo_client)]() mutable {
    undo_control();
    undo_client();
  };
}

Callback Faults::FreezeMap(SimProgram& target) {
  return BlockPaths({target.host}, ListHosts(cluster_.controllers()), /*allows_one_way=*/true);
}

Callback Faults::CutRandomLinks(SimProgram& /*target*/) {
  const double probability = random_.DrawElement<double>({0.05, 0.15, 0.4});
  std::vector<Callback> undos;
  for (HostIndex first = 0; first < cluster_.network().host_count(); ++first) {
    for (HostIndex second = 0; second < first; ++second) {
      if (!random_.DrawBool(probability)) continue;
      undos.push_back(BlockPaths({first}, {second}, /*allows_one_way=*/true));
    }
  }
  for (SimProgram* node : cluster_.nodes()) {
    if (random_.DrawBool(probability)) undos.push_back(FreezeMap(*node));
  }
  return [undos = std::move(undos)]() mutable {
    for (Callback& undo : undos) undo();
  };
}

Callback Faults::SplitNetwork(SimProgram& /*target*/) {
  std::vector<HostIndex> side = ListOtherHosts({});
  random_.Shuffle(side);
  side.resize(random_.DrawInteger(1, side.size() / 2));
  return BlockPaths(side, ListOtherHosts(side), /*allows_one_way=*/true);
}

std::vector<HostIndex> Faults::ListZoneHosts(const std::string& zone) {
  std::set<HostIndex> hosts;
  for (const auto* group : {&cluster_.nodes(), &cluster_.controllers()}) {
    for (const SimProgram* program : *group) {
      if (program->zone == zone) hosts.insert(program->host);
    }
  }
  return {hosts.begin(), hosts.end()};
}

Callback Faults::CutZonePower(SimProgram& target) {
  return target.zone.empty() ? nullptr : CutPowerOfHosts(ListZoneHosts(target.zone));
}

Callback Faults::IsolateZone(SimProgram& target) {
  if (target.zone.empty()) return nullptr;
  const std::vector<HostIndex> side = ListZoneHosts(target.zone);
  std::vector<HostIndex> others = ListOtherHosts(side);
  if (random_.DrawBool(0.5)) std::erase(others, cluster_.config().host());
  return BlockPaths(side, others, /*allows_one_way=*/true);
}

Callback Faults::CutZoneLink(SimProgram& target) {
  const std::string& other_zone = random_.DrawElement(cluster_.nodes())->zone;
  if (target.zone.empty() || other_zone == target.zone) return nullptr;
  return BlockPaths(ListZoneHosts(target.zone), ListZoneHosts(other_zone), /*allows_one_way=*/true);
}

Callback Faults::SlowZoneDisks(SimProgram& target) {
  if (target.zone.empty()) return nullptr;
  std::vector<Callback> undos;
  for (SimProgram* node : cluster_.nodes()) {
    if (node->zone == target.zone) undos.push_back(SlowDisk(*node));
  }
  return [undos = std::move(undos)]() mutable {
    for (Callback& undo : undos) undo();
  };
}

Callback Faults::ResetConnections(SimProgram& target) {
  cluster_.network().ResetConnections(target.host, random_.DrawBool(0.5) ? 1 : 0.3);
  return DoNothing;
}

Callback Faults::DelayNetwork(SimProgram& /*target*/) {
  cluster_.network().options().delay_probability = random_.DrawElement<double>({0.01, 0.1, 0.5});
  cluster_.network().options().max_delay = random_.DrawDuration(milliseconds(20), seconds(2));
  return [this] { cluster_.network().options() = cluster_.options().network; };
}

Callback Faults::DisturbDatagrams(SimProgram& /*target*/) {
  SimNetworkOptions& options = cluster_.network().options();
  if (!options.uses_datagrams) return nullptr;
  options.datagram_loss_probability = random_.DrawElement<double>({0, 0.01, 0.2, 1});
  options.datagram_duplication_probability = random_.DrawElement<double>({0, 0.05, 0.5});
  options.datagram_reordering_probability = random_.DrawElement<double>({0, 0.02, 0.3});
  options.max_delay = random_.DrawDuration(milliseconds(5), seconds(5));
  return [this] { cluster_.network().options() = cluster_.options().network; };
}

Callback Faults::StepWallClock(SimProgram& target) {
  if (!target.is_running()) return nullptr;
  // Far below the retention of tokens, which is the one promise that depends on this clock.
  const Duration step = random_.DrawDuration(milliseconds(1), seconds(30));
  target.process->StepWallClock(random_.DrawBool(0.5) ? step : -step);
  return DoNothing;
}

Callback Faults::DegradeDisk(SimProgram& target) {
  if (!target.is_node() || target.storage->health() != SimStorage::Health::kHealthy) return nullptr;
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

Callback Faults::SlowDisk(SimProgram& target) {
  if (!target.is_node()) return nullptr;
  target.storage->options().delay_probability = random_.DrawElement<double>({0.1, 1});
  target.storage->options().max_delay = random_.DrawDuration(milliseconds(20), seconds(1));
  return [this, &target] { target.storage->options() = cluster_.options().storage; };
}

Callback Faults::DestroyData(SimProgram& target) {
  if (!target.is_node() || (!allows_lost_buckets_ && !IsDataLossRepaired())) return nullptr;
  cluster_.KillProgram(target);
  if (target.synced_end) target.synced_end.emplace();
  data_loss_ = {target.index, target.last_incarnation};
  // An old disk, or a corrupt last write, cannot always be detected without the other copy.
  const size_t method = allows_lost_buckets_ ? 0 : random_.DrawIndex(3);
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

void Faults::SaveOldDisk(const SimProgram& node) { old_disks_[node.index] = node.storage->files(); }

// The controller may not have stored a log position after that of the copies.
Callback Faults::RestorePair(SimProgram& target) {
  if (!target.is_node() || !allows_lost_buckets_) return nullptr;
  SimProgram& partner = DrawPartner(target);
  SimStorage::Files partner_files;
  if (random_.DrawBool(0.5)) partner_files = partner.storage->files();
  std::vector<std::pair<SimProgram*, SimStorage::Files>> copies = {
      {&target, target.storage->files()}, {&partner, std::move(partner_files)}};
  const Duration max_age = random_.DrawBool(0.75) ? milliseconds(200) : seconds(2);
  Duration age = random_.DrawDuration(milliseconds(1), max_age);
  // Without controllers, no stored position reveals a copy that is old enough to lack writes.
  if (random_.DrawBool(0.5)) {
    age += milliseconds(200);
    for (SimProgram* controller : cluster_.controllers()) {
      Inject({"kill", &Faults::KillProcess}, *controller, age + milliseconds(1));
    }
  }
  ScheduleStep(age, [this, copies = std::move(copies)] {
    // Without a reboot, the synced end also reveals the copy.
    const bool has_rebooted = random_.DrawBool(0.75);
    for (const auto& [node, files] : copies) {
      cluster_.KillProgram(*node);
      node->storage->RestoreFiles(files);
      if (has_rebooted && node->synced_end) node->synced_end.emplace();
      cluster_.StartProgram(*node);
    }
  });
  return DoNothing;
}

Callback Faults::StopConfigService(SimProgram& /*target*/) {
  cluster_.config().SetAvailable(false);
  return [this] { cluster_.config().SetAvailable(true); };
}

Callback Faults::DegradeConfigService(SimProgram& /*target*/) {
  SimConfigOptions& options = cluster_.config().options();
  options.stale_read_probability = random_.DrawElement<double>({0, 0.5, 1});
  options.empty_read_probability = random_.DrawElement<double>({0, 0, 0.3});
  options.error_probability = random_.DrawElement<double>({0, 0.1, 0.5});
  options.max_latency = random_.DrawDuration(milliseconds(5), milliseconds(300));
  return [this] { cluster_.config().options() = cluster_.options().config; };
}

Callback Faults::DrainNode(SimProgram& target) {
  if (!target.is_node() || cluster_.options().host_count < kMinHostCountToShrink ||
      std::exchange(has_reduced_capacity_, true)) {
    return nullptr;
  }
  RepeatCommand(&AdminClient::DrainNode, target.index);
  if (random_.DrawBool(0.5)) return DoNothing;
  return [this, &target] { RepeatCommand(&AdminClient::UndrainNode, target.index); };
}

Callback Faults::AddNode(SimProgram& /*target*/) {
  if (cluster_.nodes().size() >= cluster_.options().node_count + kMaxAddedNodeCount) return nullptr;
  cluster_.AddNode();
  return DoNothing;
}

Callback Faults::RetireNode(SimProgram& target) {
  if (!target.is_node() || cluster_.options().host_count < kMinHostCountToShrink ||
      !IsDataLossRepaired() || std::exchange(has_reduced_capacity_, true)) {
    return nullptr;
  }
  cluster_.KillProgram(target);
  target.is_retired = true;
  data_loss_ = {target.index, target.last_incarnation};
  return [this, &target] { RepeatCommand(&AdminClient::RemoveNode, target.index); };
}

Callback Faults::ReplaceNode(SimProgram& target) {
  if (!target.is_node() || !target.is_running() || !IsDataLossRepaired() ||
      replaced_node_count_ == kMaxReplacedNodeCount) {
    return nullptr;
  }
  ++replaced_node_count_;
  // The replaced process then has unacknowledged batches, which it resends after the partition.
  if (random_.DrawBool(0.7)) Inject({"isolate_with_client", &Faults::IsolateWithClient}, target);
  Callback undo_partition =
      BlockPaths({target.host}, ListHosts(cluster_.controllers()), /*allows_one_way=*/false);
  const NodeInfo* info = cluster_.GetMap().FindNode(target.index);
  const Incarnation issued_incarnation = info != nullptr ? info->incarnation : 0;
  data_loss_ = {target.index,
                std::max(issued_incarnation, cluster_.ReplaceNode(target).last_incarnation)};
  return [this, &target, undo_partition = std::move(undo_partition)]() mutable {
    cluster_.KillProgram(target);
    undo_partition();
  };
}

}  // namespace pairkv
