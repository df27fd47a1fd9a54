#include "tests/simulation/cluster/fault_injector.h"

#include <algorithm>

#include "tests/simulation/cluster/convergence.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

const std::vector<MessageType> kTriggerTypes = {
    MessageType::kHello,   MessageType::kRequest,       MessageType::kReply,
    MessageType::kBatch,   MessageType::kBatchAck,      MessageType::kImageChunk,
    MessageType::kCopyEnd, MessageType::kCopyResult,    MessageType::kPrepare,
    MessageType::kVote,    MessageType::kDecision,      MessageType::kDecisionAck,
    MessageType::kControl, MessageType::kDecisionQuery, MessageType::kPartialVote};

}  // namespace

FaultInjector::FaultInjector(SimCluster& cluster, FaultProfile profile)
    : cluster_(cluster),
      simulation_(cluster.simulation()),
      random_(simulation_.random()),
      profile_(profile),
      mean_interval_(random_.DrawDuration(milliseconds(100), milliseconds(1000))),
      max_duration_(random_.DrawDuration(milliseconds(500), seconds(15))) {
  // Each run leaves out some kinds, so that the remaining ones combine more often.
  const double keep_probability = random_.DrawElement<double>({0.25, 0.5, 1});
  while (kinds_.empty()) {
    for (const FaultKind& kind : ListFaultKinds()) {
      if (profile == FaultProfile::kSingle && !kind.is_single_node_fault) continue;
      if (profile != FaultProfile::kDataLoss && kind.inject == &FaultInjector::RestorePair) {
        continue;
      }
      const bool is_required =
          profile == FaultProfile::kDataLoss && kind.inject == &FaultInjector::DestroyData;
      if (is_required || random_.DrawBool(keep_probability)) {
        kinds_.insert(kinds_.end(), kind.weight * (is_required ? 2 : 1), kind);
      }
    }
  }
}

void FaultInjector::Start() {
  if (profile_ == FaultProfile::kNone) return;
  is_running_ = true;
  cluster_.set_frame_hook([this](const SimFrame& frame) { return HandleFrame(frame); });
  ScheduleNextFault();
}

void FaultInjector::HealCluster() {
  simulation_.Trace("== heal");
  is_running_ = false;
  cluster_.set_frame_hook(nullptr);
  for (auto& [id, undo] : std::exchange(undos_, {})) undo();
}

void FaultInjector::ScheduleNextFault() {
  const Duration delay(random_.DrawInteger(0, 2 * static_cast<uint64_t>(mean_interval_.count())));
  simulation_.Schedule(delay, [this] {
    if (!is_running_) return;
    ScheduleNextFault();
    if (random_.DrawBool(0.3)) {
      const SimProgram& node = *random_.DrawElement(cluster_.nodes());
      old_disks_[node.index] = node.storage->files();
    }
    if (profile_ == FaultProfile::kSingle) {
      if (!undos_.empty() || !CheckServing(cluster_).ok()) return;
      return InjectFault(*random_.DrawElement(cluster_.nodes()));
    }
    if (random_.DrawBool(0.5)) return InjectFault(DrawTarget());
    triggers_.push_back({random_.DrawElement(kTriggerTypes),
                         random_.DrawElement<FrameAction>(
                             {FrameAction::kDeliver, FrameAction::kHold, FrameAction::kDrop})});
  });
}

void FaultInjector::InjectFault(SimProgram& target) {
  if (!is_running_ || target.is_retired) return;
  const FaultKind kind = random_.DrawElement(kinds_);
  Callback undo = (this->*kind.inject)(target);
  if (!undo) return;
  simulation_.counters().Increment(fmt::format("sim_fault_{}", kind.name));
  ScheduleUndo(fmt::format("{} {}", kind.name, target.name), std::move(undo));
}

void FaultInjector::ScheduleUndo(std::string description, Callback undo) {
  simulation_.Trace("== fault {}", description);
  RecordPeriod(description);
  const uint64_t id = next_undo_id_++;
  undos_[id] = [this, description = std::move(description), undo = std::move(undo)]() mutable {
    simulation_.Trace("== undo {}", description);
    RecordPeriod("undo " + description);
    undo();
  };
  const Duration min_duration = milliseconds(random_.DrawBool(0.3) ? 1 : 250);
  simulation_.Schedule(random_.DrawDuration(min_duration, max_duration_), [this, id] {
    if (auto entry = undos_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::RecordPeriod(const std::string& description) {
  periods_.push_back({simulation_.now().count(), simulation_.now().count(), description});
}

FrameAction FaultInjector::HandleFrame(const SimFrame& frame) {
  const auto trigger = std::find_if(triggers_.begin(), triggers_.end(),
                                    [&](const Trigger& item) { return item.type == frame.type; });
  if (trigger == triggers_.end()) return FrameAction::kDeliver;
  const FrameAction action = trigger->action;
  triggers_.erase(trigger);
  simulation_.counters().Increment("sim_frame_triggers");
  if (action == FrameAction::kHold) {
    ScheduleUndo("hold frames", [this] { cluster_.network().ReleaseHeldFrames(); });
  }
  for (const std::string_view name : {frame.sender, frame.receiver}) {
    SimProgram* target = cluster_.FindProgram(name);
    if (target == nullptr || random_.DrawBool(0.5)) continue;
    simulation_.Schedule(random_.DrawDuration(Duration(0), milliseconds(2)),
                         [this, target] { InjectFault(*target); });
  }
  return action;
}

SimProgram& FaultInjector::DrawTarget() {
  if (random_.DrawBool(0.75)) return *random_.DrawElement(cluster_.nodes());
  if (random_.DrawBool(0.3)) return *random_.DrawElement(cluster_.clients());
  SimProgram* active = cluster_.FindActiveController();
  return active != nullptr ? *active : *random_.DrawElement(cluster_.controllers());
}

SimProgram& FaultInjector::DrawPartner(const SimProgram& node) {
  std::vector<SimProgram*> partners;
  for (const Route& route : cluster_.GetMap().routes()) {
    if (route.primary.node == kNoNode || route.backup.node == kNoNode) continue;
    if (route.primary.node == node.index) partners.push_back(cluster_.nodes()[route.backup.node]);
    if (route.backup.node == node.index) partners.push_back(cluster_.nodes()[route.primary.node]);
  }
  return *random_.DrawElement(partners.empty() ? cluster_.nodes() : partners);
}

bool FaultInjector::IsDataLossRepaired() {
  if (!data_loss_) return true;
  const ClusterMap& map = cluster_.GetMap();
  // Until the controller knows of the loss, it may still activate an epoch with the lost copy.
  const NodeInfo* info = map.FindNode(data_loss_->node);
  if (info == nullptr || info->incarnation <= data_loss_->last_incarnation) return false;
  return std::none_of(map.routes().begin(), map.routes().end(), [&](const Route& route) {
    const auto is_lost = [&](const Member& holder) {
      return holder.node == data_loss_->node && holder.incarnation <= data_loss_->last_incarnation;
    };
    return is_lost(route.first_holder) || is_lost(route.second_holder);
  });
}

Callback FaultInjector::BlockPaths(const std::vector<HostIndex>& first,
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

Callback FaultInjector::CutPowerOfHosts(std::vector<HostIndex> hosts) {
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

std::vector<HostIndex> FaultInjector::ListOtherHosts(const std::vector<HostIndex>& hosts) {
  std::vector<HostIndex> others;
  for (HostIndex host = 0; host < cluster_.network().host_count(); ++host) {
    if (std::find(hosts.begin(), hosts.end(), host) == hosts.end()) others.push_back(host);
  }
  return others;
}

void FaultInjector::RepeatCommand(void (AdminClient::*command)(NodeId,
                                                               AdminClient::CommandCallback),
                                  NodeId node) {
  (cluster_.admin().*command)(node, [this, command, node](const absl::Status& status) {
    simulation_.Trace("== admin command for node{}: {}", node, status.ToString());
    if (status.ok()) return simulation_.counters().Increment("sim_admin_commands");
    simulation_.Schedule(milliseconds(500),
                         [this, command, node] { RepeatCommand(command, node); });
  });
}

}  // namespace pairkv
