#include "tests/simulation/cluster/fault_injector.h"

#include <algorithm>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/fault_sequences.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

struct WeightedKind {
  FaultKind kind;
  size_t weight;
  bool is_single_node_fault = false;
};

// journal/simulator.md describes them.
std::vector<WeightedKind> ListFaultKinds() {
  return {
      {{"kill", &Faults::KillProcess}, 6, true},
      {{"pause", &Faults::PauseProcess}, 6, true},
      {{"restart", &Faults::RestartProcess}, 3, true},
      {{"host_power_loss", &Faults::CutHostPower}, 4, true},
      {{"pair_power_loss", &Faults::CutPairPower}, 2},
      {{"cluster_power_loss", &Faults::CutClusterPower}, 1},
      {{"isolate_host", &Faults::IsolateHost}, 3, true},
      {{"isolate_with_client", &Faults::IsolateWithClient}, 9},
      {{"isolate_from_servers", &Faults::IsolateFromServers}, 2},
      {{"cut_pair_link", &Faults::CutPairLink}, 3},
      {{"cut_client_path", &Faults::CutClientPath}, 4},
      {{"cut_control_links", &Faults::CutControlLinks}, 3},
      {{"cut_random_links", &Faults::CutRandomLinks}, 4},
      {{"split_network", &Faults::SplitNetwork}, 2},
      {{"zone_power_loss", &Faults::CutZonePower}, 3},
      {{"isolate_zone", &Faults::IsolateZone}, 4},
      {{"cut_zone_link", &Faults::CutZoneLink}, 6},
      {{"slow_zone", &Faults::SlowZoneDisks}, 3},
      {{"reset_connections", &Faults::ResetConnections}, 4, true},
      {{"delay_network", &Faults::DelayNetwork}, 2},
      {{"disturb_datagrams", &Faults::DisturbDatagrams}, 4},
      {{"step_wall_clock", &Faults::StepWallClock}, 1, true},
      {{"degrade_disk", &Faults::DegradeDisk}, 3, true},
      {{"slow_disk", &Faults::SlowDisk}, 2},
      {{"destroy_data", &Faults::DestroyData}, 6, true},
      {{"restore_pair", &Faults::RestorePair}, 30},
      {{"config_outage", &Faults::StopConfigService}, 1},
      {{"degrade_config", &Faults::DegradeConfigService}, 2},
      {{"drain_node", &Faults::DrainNode}, 2, true},
      {{"add_node", &Faults::AddNode}, 1, true},
      {{"retire_node", &Faults::RetireNode}, 1},
      {{"replace_node", &Faults::ReplaceNode}, 4},
      {{"restart_behind_stale_node", RestartPeerOfStaleNode}, 8},
      {{"restart_with_lazy_entry", RestartBackupWithLazyEntry}, 8},
      {{"fault_after_failover", InjectFaultAfterFailover}, 10},
      {{"lose_bucket_after_failover", DestroyHoldersAfterFailover}, 30},
      {{"flap", FlapNode}, 4},
      {{"restart_pair_of_early_epoch", RestartPairOfEarlyEpoch}, 6},
  };
}

}  // namespace

FaultInjector::FaultInjector(SimCluster& cluster, FaultProfile profile)
    : cluster_(cluster),
      random_(cluster.simulation().random()),
      profile_(profile),
      faults_(cluster, /*allows_lost_buckets=*/profile == FaultProfile::kDataLoss),
      mean_interval_(random_.DrawDuration(milliseconds(100), milliseconds(1000))) {
  // Each run leaves out some kinds, so that the remaining ones combine more often.
  const double keep_probability = random_.DrawElement<double>({0.1, 0.25, 0.5, 1});
  while (kinds_.empty()) {
    for (const auto& [kind, weight, is_single_node_fault] : ListFaultKinds()) {
      if (profile == FaultProfile::kSingle && !is_single_node_fault) continue;
      const bool loses_buckets =
          kind.name == "restore_pair" || kind.name == "lose_bucket_after_failover";
      if (profile != FaultProfile::kDataLoss && loses_buckets) continue;
      const bool is_required = profile == FaultProfile::kDataLoss && kind.name == "destroy_data";
      if (is_required || random_.DrawBool(keep_probability)) {
        kinds_.insert(kinds_.end(), weight * (is_required ? 2 : 1), kind);
      }
    }
  }
}

void FaultInjector::Start() {
  if (profile_ == FaultProfile::kNone) return;
  faults_.Start();
  ScheduleNextFault();
}

void FaultInjector::HealCluster() {
  faults_.HealCluster();
  // A stopped node is about to restart.
  const bool has_unproven_restart =
      std::any_of(cluster_.nodes().begin(), cluster_.nodes().end(), [](const SimProgram* node) {
        return node->has_unproven_restart || (!node->is_running() && node->HasUnprovenLog());
      });
  // Any other run must recover without an operator.
  if ((faults_.has_lost_disk() && has_unproven_restart && profile_ != FaultProfile::kSingle) ||
      profile_ == FaultProfile::kDataLoss) {
    cluster_.StartDiskConfirmations();
  }
}

void FaultInjector::ScheduleNextFault() {
  const Duration delay(random_.DrawInteger(0, 2 * static_cast<uint64_t>(mean_interval_.count())));
  faults_.ScheduleStep(delay, [this] {
    ScheduleNextFault();
    if (random_.DrawBool(0.3)) faults_.SaveOldDisk(*random_.DrawElement(cluster_.nodes()));
    if (profile_ == FaultProfile::kSingle) {
      // A bucket with a log-only backup serves before its lost copy is replaced.
      if (faults_.has_active_fault() || !faults_.IsDataLossRepaired() ||
          !CheckServing(cluster_).ok())
        return;
      return InjectFault(*random_.DrawElement(cluster_.nodes()));
    }
    if (random_.DrawBool(0.5)) return InjectFault(DrawTarget());
    InjectFaultsAtNextFrame();
  });
}

void FaultInjector::InjectFault(SimProgram& target) {
  faults_.Inject(random_.DrawElement(kinds_), target);
}

void FaultInjector::InjectFaultsAtNextFrame() {
  faults_.AddTrigger({.matches = [type = DrawTriggerType(random_)](
                                     const SimFrame& frame) { return frame.type == type; },
                      .action = random_.DrawElement<FrameAction>(
                          {FrameAction::kDeliver, FrameAction::kHold, FrameAction::kDrop}),
                      .on_match =
                          [this](SimProgram* sender, SimProgram* receiver) {
                            for (SimProgram* target : {sender, receiver}) {
                              if (target == nullptr || random_.DrawBool(0.5)) continue;
                              faults_.ScheduleStep(
                                  random_.DrawDuration(Duration(0), milliseconds(2)),
                                  [this, target] { InjectFault(*target); });
                            }
                          }});
}

SimProgram& FaultInjector::DrawTarget() {
  if (random_.DrawBool(0.75)) return *random_.DrawElement(cluster_.nodes());
  if (random_.DrawBool(0.3)) return *random_.DrawElement(cluster_.clients());
  SimProgram* active = cluster_.FindActiveController();
  return active != nullptr ? *active : *random_.DrawElement(cluster_.controllers());
}

}  // namespace pairkv
