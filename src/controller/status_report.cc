#include "controller/status_report.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>

#include "agent/messages.h"
#include "controller/confirmations.h"
#include "controller/source_selection.h"

namespace pairkv {
namespace {

constexpr size_t kMaxRefusalCount = 1000;

std::array<NodeId, 7> ListInvolvedNodes(const Route& route) {
  return {route.primary.node,
          route.backup.node,
          route.first_holder.node,
          route.second_holder.node,
          route.move_target.node,
          route.early_backup.node,
          route.has_log_only_holder() ? route.base.member.node : kNoNode};
}

// What the buckets without a source wait for.
struct BucketWaits {
  absl::btree_set<NodeId> nodes;
  std::map<Confirmation, size_t> bucket_counts;
};

void CountBucket(const ClusterState& state, const Route& route, const ClusterView& view,
                 const ClusterView& confirmed_view, ClusterStatus& status, BucketWaits& waits) {
  const Epoch activated_epoch = state.GetActivatedEpoch(route.bucket);
  if (HasMove(route)) ++status.move_count;
  const bool needs_cut_link = view.NeedsCutLink(route);
  if (view.HasLiveMembers(route) && !needs_cut_link &&
      (route.is_active || FindCurrentSource(route, view))) {
    ++(route.is_active ? status.serving_bucket_count : status.copying_bucket_count);
    if (route.is_active && route.has_log_only_holder()) ++status.log_only_bucket_count;
    return;
  }
  if (activated_epoch == 0) {
    ++status.unplaced_bucket_count;
    return;
  }
  const SourceList sources = ListSources(route, activated_epoch, view);
  const std::optional<NodeId> awaited_node =
      sources.empty() ? FindAwaitedNode(route, activated_epoch, view) : std::nullopt;
  const std::optional<Confirmation> confirmation =
      sources.empty() ? FindBucketConfirmation(state, route, view, confirmed_view) : std::nullopt;
  if (confirmation) ++waits.bucket_counts[*confirmation];
  const bool is_waiting = awaited_node || confirmation == Confirmation::kDisks;
  const bool is_lost = sources.empty() && !is_waiting;
  if (is_waiting) {
    ++status.waiting_bucket_count;
    if (awaited_node) waits.nodes.insert(*awaited_node);
    // Any of these may have the last copy.
    for (const Member& member :
         {route.first_holder, route.second_holder, route.early_backup, route.base.member}) {
      if (member.node == kNoNode) continue;
      const NodeView& node = view.nodes[member.node];
      if (!node.is_usable && !node.is_removed) waits.nodes.insert(member.node);
    }
  } else {
    ++(is_lost ? status.lost_bucket_count : status.one_copy_bucket_count);
  }
  // Other refusals must not hide the lost buckets, which `recover-bucket --all-lost` reads here.
  if ((is_lost ? status.lost_bucket_count : status.refusals.size()) > kMaxRefusalCount) return;
  std::string reason = sources.empty()
                           ? DescribeMissingSource(route, activated_epoch, view)
                           : fmt::format(
                                 "node {} has the only copy, and no node on another host is "
                                 "available with memory for the second",
                                 sources[0].node);
  if (needs_cut_link && !sources.empty()) {
    reason = fmt::format("a link of node {} is cut, and no other pair is available",
                         route.source().node);
  }
  if (awaited_node) reason = fmt::format("it waits for node {}; {}", *awaited_node, reason);
  if (confirmation) reason += fmt::format("; see `{}`", FormatConfirmationCommand(*confirmation));
  status.refusals.push_back({route.bucket, is_lost, std::move(reason)});
}

NodeState GetNodeState(const NodeView& node, bool is_involved) {
  if (node.is_removed) return NodeState::kRemoved;
  if (node.is_draining && !is_involved) return NodeState::kDrained;
  if (!node.is_usable) return NodeState::kDown;
  return node.is_draining ? NodeState::kDraining : NodeState::kUp;
}

}  // namespace

std::string_view GetNodeStateName(NodeState state) {
  constexpr std::array<std::string_view, 5> kNames = {"up", "down", "draining", "drained",
                                                      "removed"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

bool IsInvolved(const Route& route, NodeId node) {
  const auto nodes = ListInvolvedNodes(route);
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

ClusterStatus SummarizeCluster(const ClusterState& state, const ClusterView& view,
                               const PairGraph& graph) {
  const ClusterMap& map = state.map();
  ClusterStatus status{.cluster_id = map.cluster_id(),
                       .map_version = map.version(),
                       .bucket_count = static_cast<uint32_t>(map.bucket_count()),
                       .failover_count = state.failover_count(),
                       .format_version = state.format().active_version};
  std::vector<NodeSummary> nodes(map.nodes().size());
  std::vector<bool> is_involved(nodes.size());
  const ClusterView confirmed_view = AssumeCurrentDisks(view);
  BucketWaits waits;
  for (const Route& route : map.routes()) {
    CountBucket(state, route, view, confirmed_view, status, waits);
    if (route.epoch == 0) continue;
    ++nodes[route.primary.node].primary_count;
    ++nodes[route.backup.node].backup_count;
    for (const NodeId node : ListInvolvedNodes(route)) {
      if (node != kNoNode) is_involved[node] = true;
    }
  }
  for (const auto& [first, second] : view.cut_links) {
    if (!view.nodes[first].is_usable || !view.nodes[second].is_usable) continue;
    nodes[first].cut_peers.push_back(second);
    nodes[second].cut_peers.push_back(first);
  }
  status.awaited_nodes.assign(waits.nodes.begin(), waits.nodes.end());
  for (const auto& [kind, bucket_count] : waits.bucket_counts) {
    status.confirmations.push_back(DescribeBucketConfirmation(kind, bucket_count, view));
  }
  std::stable_partition(status.refusals.begin(), status.refusals.end(),
                        [](const BucketRefusal& refusal) { return refusal.is_lost; });
  status.refusals.resize(std::min(status.refusals.size(), kMaxRefusalCount));
  for (const NodeInfo& info : map.nodes()) {
    if (info.incarnation == 0) continue;
    NodeSummary& node = status.nodes.emplace_back(nodes[info.node]);
    node.node = info.node;
    node.incarnation = info.incarnation;
    node.state = GetNodeState(view.nodes[info.node], is_involved[info.node]);
    node.address = info.address;
    node.host = info.host;
    node.zone = info.zone;
    const control::NodeRecord* record = state.FindRecord(info.node);
    node.is_drained_until_restart = record != nullptr && record->drained_incarnation() != 0;
    node.partner_count = static_cast<uint32_t>(graph.GetDegree(info.node));
  }
  return status;
}

absl::Status CheckSafeToStop(const ClusterMap& map, const ClusterView& view, NodeId node) {
  absl::btree_set<NodeId> partners;
  for (const Route& route : map.routes()) {
    if (!IsInvolved(route, node)) continue;
    if (!view.IsServing(route) || route.has_log_only_holder()) {
      return absl::FailedPreconditionError(
          fmt::format("bucket {} of node {} does not have two copies now", route.bucket, node));
    }
    if (route.primary.node == node) partners.insert(route.backup.node);
    if (route.backup.node == node) partners.insert(route.primary.node);
  }
  for (const NodeId partner : partners) {
    if (!view.nodes[partner].is_responsive) {
      return absl::FailedPreconditionError(
          fmt::format("node {}, a partner of node {}, does not respond", partner, node));
    }
  }
  return absl::OkStatus();
}

control::StatusReport EncodeStatus(const ClusterStatus& status) {
  control::StatusReport report;
  report.set_active_controller(status.active_controller);
  report.set_cluster_id(status.cluster_id);
  report.set_map_version(status.map_version);
  report.set_bucket_count(status.bucket_count);
  report.set_serving_bucket_count(status.serving_bucket_count);
  report.set_log_only_bucket_count(status.log_only_bucket_count);
  report.set_copying_bucket_count(status.copying_bucket_count);
  report.set_one_copy_bucket_count(status.one_copy_bucket_count);
  report.set_waiting_bucket_count(status.waiting_bucket_count);
  report.mutable_awaited_nodes()->Add(status.awaited_nodes.begin(), status.awaited_nodes.end());
  report.set_lost_bucket_count(status.lost_bucket_count);
  report.set_unplaced_bucket_count(status.unplaced_bucket_count);
  report.set_move_count(status.move_count);
  report.set_is_balanced(status.is_balanced);
  report.set_is_eviction_suspended(status.is_eviction_suspended);
  report.set_failover_count(status.failover_count);
  report.set_halt_reason(status.halt_reason);
  report.set_cluster_format_version(status.format_version);
  for (const NodeSummary& node : status.nodes) {
    control::StatusReport::Node& entry = *report.add_nodes();
    entry.set_node(node.node);
    entry.set_incarnation(node.incarnation);
    entry.set_state(static_cast<uint32_t>(node.state));
    entry.set_address(node.address);
    entry.set_host(node.host);
    entry.set_zone(node.zone);
    entry.set_is_drained_until_restart(node.is_drained_until_restart);
    entry.set_primary_count(node.primary_count);
    entry.set_backup_count(node.backup_count);
    entry.set_partner_count(node.partner_count);
    entry.set_down_reason(node.down_reason);
    entry.set_slow_reason(node.slow_reason);
    entry.mutable_cut_peers()->Add(node.cut_peers.begin(), node.cut_peers.end());
  }
  for (const ZoneSummary& zone : status.zones) {
    control::StatusReport::Zone& entry = *report.add_zones();
    entry.set_name(zone.name);
    entry.set_node_count(zone.node_count);
    entry.set_up_node_count(zone.up_node_count);
    entry.set_loss_problem(zone.loss_problem);
    entry.set_problem(zone.problem);
  }
  for (const BucketRefusal& refusal : status.refusals) {
    control::StatusReport::Refusal& entry = *report.add_refusals();
    entry.set_bucket(refusal.bucket);
    entry.set_is_lost(refusal.is_lost);
    entry.set_reason(refusal.reason);
  }
  for (const FailoverSummary& failover : status.recent_failovers) {
    control::StatusReport::Failover& entry = *report.add_recent_failovers();
    entry.set_node(failover.node);
    entry.set_reason(failover.reason);
    entry.set_start_unix_time_ms(failover.start_unix_time_ms);
    entry.set_bucket_count(failover.bucket_count);
    entry.set_pending_bucket_count(failover.pending_bucket_count);
    entry.set_duration_us(failover.duration.count());
  }
  for (const auto& [kind, condition] : status.confirmations) {
    control::StatusReport::Confirmation& entry = *report.add_confirmations();
    entry.set_kind(static_cast<uint32_t>(kind));
    entry.set_condition(condition);
  }
  return report;
}

ClusterStatus DecodeStatus(const control::StatusReport& report) {
  ClusterStatus status{.active_controller = report.active_controller(),
                       .cluster_id = report.cluster_id(),
                       .map_version = report.map_version(),
                       .bucket_count = report.bucket_count(),
                       .serving_bucket_count = report.serving_bucket_count(),
                       .log_only_bucket_count = report.log_only_bucket_count(),
                       .copying_bucket_count = report.copying_bucket_count(),
                       .one_copy_bucket_count = report.one_copy_bucket_count(),
                       .waiting_bucket_count = report.waiting_bucket_count(),
                       .lost_bucket_count = report.lost_bucket_count(),
                       .unplaced_bucket_count = report.unplaced_bucket_count(),
                       .move_count = report.move_count(),
                       .is_balanced = report.is_balanced(),
                       .is_eviction_suspended = report.is_eviction_suspended(),
                       .failover_count = report.failover_count(),
                       .halt_reason = report.halt_reason(),
                       .format_version = DecodeFormatVersion(report.cluster_format_version())};
  status.awaited_nodes.assign(report.awaited_nodes().begin(), report.awaited_nodes().end());
  for (const auto& node : report.nodes()) {
    status.nodes.push_back({node.node(),
                            node.incarnation(),
                            static_cast<NodeState>(node.state()),
                            node.address(),
                            node.host(),
                            node.primary_count(),
                            node.backup_count(),
                            node.partner_count(),
                            node.down_reason(),
                            node.slow_reason(),
                            {node.cut_peers().begin(), node.cut_peers().end()},
                            node.zone(),
                            node.is_drained_until_restart()});
  }
  for (const auto& zone : report.zones()) {
    status.zones.push_back({zone.name(), zone.node_count(), zone.up_node_count(),
                            zone.loss_problem(), zone.problem()});
  }
  for (const auto& entry : report.confirmations()) {
    status.confirmations.push_back({static_cast<Confirmation>(entry.kind()), entry.condition()});
  }
  for (const auto& refusal : report.refusals()) {
    status.refusals.push_back({refusal.bucket(), refusal.is_lost(), refusal.reason()});
  }
  for (const auto& failover : report.recent_failovers()) {
    status.recent_failovers.push_back(
        {failover.node(), failover.reason(), failover.start_unix_time_ms(), failover.bucket_count(),
         failover.pending_bucket_count(), Duration(failover.duration_us())});
  }
  return status;
}

}  // namespace pairkv
