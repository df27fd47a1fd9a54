#include "monitoring/status_report.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "cluster/status_macros.h"
#include "monitoring/status_warnings.h"

namespace pairkv {
namespace {

using Json = StatusReport;

constexpr size_t kListedKeyCount = 10;
constexpr Duration kControllerTimeout = std::chrono::seconds(2);

// Without a controller, nothing marks a failed node as down in `map`.
ClusterStatus SummarizeMap(const ClusterMap& map, ClusterProbe& probe) {
  std::vector<NodeId> up_nodes;
  for (const NodeInfo& info : map.nodes()) {
    if (info.is_up) up_nodes.push_back(info.node);
  }
  const std::vector<NodeId> failed_nodes = probe.ListUnavailableNodes(map, up_nodes);
  const auto has_failed = [&](NodeId node) {
    return std::ranges::binary_search(failed_nodes, node);
  };
  ClusterStatus status{.cluster_id = map.cluster_id(),
                       .map_version = map.version(),
                       .bucket_count = static_cast<uint32_t>(map.bucket_count())};
  std::map<NodeId, NodeSummary> nodes;
  for (const Route& route : map.routes()) {
    if (route.epoch == 0) {
      ++status.unplaced_bucket_count;
      continue;
    }
    if (has_failed(route.primary.node) || has_failed(route.backup.node)) {
      ++status.waiting_bucket_count;
    } else {
      ++(IsBucketServing(map, route) ? status.serving_bucket_count : status.copying_bucket_count);
    }
    ++nodes[route.primary.node].primary_count;
    ++nodes[route.backup.node].backup_count;
  }
  for (const NodeInfo& info : map.nodes()) {
    if (info.incarnation == 0) continue;
    NodeSummary node = nodes[info.node];
    node.node = info.node;
    node.incarnation = info.incarnation;
    node.state = info.is_up && !has_failed(info.node) ? NodeState::kUp : NodeState::kDown;
    node.address = info.address;
    node.host = info.host;
    status.nodes.push_back(std::move(node));
  }
  return status;
}

absl::StatusOr<ClusterStatus> FetchClusterStatus(ClusterProbe& probe) {
  PAIRKV_TRY_VALUE(controllers, probe.FindControllers());
  const auto admin = AdminClient::Create(probe.loop(), {.controller_addresses = controllers,
                                                        .password = probe.settings().password,
                                                        .timeout = kControllerTimeout});
  auto status = probe.Await<absl::StatusOr<ClusterStatus>>(
      [&](auto done) { admin->GetStatus(std::move(done)); });
  if (status.ok() || absl::IsPermissionDenied(status.status())) return status;
  const absl::StatusOr<ClusterMap> map = probe.FetchMap();
  const std::string problem(status.status().message());
  if (!map.ok())
    return absl::UnavailableError(problem + "; and " + std::string(map.status().message()));
  status = SummarizeMap(*map, probe);
  status->controller_problem = problem;
  return status;
}

// Asks only a node that has just answered, so that a paused one adds no further delay.
ClusterMap FetchAnyMap(ClusterProbe& probe, const std::vector<std::string>& addresses,
                       const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!node_statuses[index].ok() || !node_statuses[index]->is_ready) continue;
    return probe.FetchMap({addresses[index]}).value_or(ClusterMap());
  }
  return {};
}

std::string DescribeProblem(const NodeSummary& node) {
  if (!node.down_reason.empty()) return node.down_reason;
  if (node.cut_peers.empty()) return node.slow_reason;
  return fmt::format("it has no working link to node {}", fmt::join(node.cut_peers, ", "));
}

Json DescribeNode(const NodeSummary& node, const absl::StatusOr<NodeStatus>& status) {
  Json item = {{"id", node.node},
               {"state", GetNodeStateName(node.state)},
               {"address", node.address},
               {"host", node.host},
               {"zone", node.zone.empty() ? Json() : Json(node.zone)},
               {"incarnation", node.incarnation},
               {"primary_buckets", node.primary_count},
               {"backup_buckets", node.backup_count},
               {"partners", node.partner_count},
               {"slow", !node.slow_reason.empty()},
               {"problem", DescribeProblem(node)}};
  if (!status.ok()) {
    if (node.down_reason.empty()) item["problem"] = std::string(status.status().message());
    return item;
  }
  for (const NodeStatus::Metric& gauge : status->gauges) {
    if (!item.contains(gauge.name)) item[gauge.name] = gauge.value;
  }
  for (const NodeStatus::Metric& counter : status->counters) {
    item["counters"][counter.name] = counter.value;
  }
  return item;
}

// Merges `keys` of `node` into `list`, which keeps those with the highest values of `field`.
void MergeKeys(NodeId node, const std::vector<NodeStatus::Metric>& keys, const char* field,
               Json& list) {
  for (const NodeStatus::Metric& key : keys) {
    list.push_back({{"key", absl::CHexEscape(key.name)}, {field, key.value}, {"node", node}});
  }
  std::stable_sort(list.begin(), list.end(), [field](const Json& left, const Json& right) {
    return left[field] > right[field];
  });
  while (list.size() > kListedKeyCount) list.erase(list.size() - 1);
}

Json ListHotKeys(const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  Json hot_keys = Json::array();
  for (const absl::StatusOr<NodeStatus>& status : node_statuses) {
    if (status.ok())
      MergeKeys(status->member.node, status->hot_keys, "writes_per_second", hot_keys);
  }
  return hot_keys;
}

// Asks only nodes that have just answered, so that a paused one adds no further delay.
void CollectKeyStatistics(ClusterProbe& probe, const std::vector<std::string>& addresses,
                          const std::vector<absl::StatusOr<NodeStatus>>& node_statuses,
                          StatusReport& report) {
  constexpr uint64_t kMinFormatVersion = 5;
  std::vector<std::string> asked_addresses;
  std::vector<NodeId> nodes;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const absl::StatusOr<NodeStatus>& status = node_statuses[index];
    if (!status.ok() || GetMetric(status->gauges, "format_version") < kMinFormatVersion) continue;
    asked_addresses.push_back(addresses[index]);
    nodes.push_back(status->member.node);
  }
  if (nodes.empty()) return;
  const auto replies = probe.FetchKeyStatistics(asked_addresses);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (replies[index].ok()) AddKeyStatistics(nodes[index], *replies[index], report);
  }
}

Json SummarizeFeed(const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  uint64_t bucket_count = 0;
  uint64_t used_percent = 0;
  uint64_t oldest_ms = 0;
  for (const absl::StatusOr<NodeStatus>& status : node_statuses) {
    if (!status.ok()) continue;
    bucket_count += GetMetric(status->gauges, "feed_buckets");
    used_percent = std::max(used_percent, GetMetric(status->gauges, "feed_used_percent"));
    oldest_ms = std::max(oldest_ms, GetMetric(status->gauges, "feed_oldest_ms"));
  }
  return {{"buckets", bucket_count}, {"used_percent", used_percent}, {"oldest_ms", oldest_ms}};
}

Json SummarizeUndecided(const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  uint64_t total_count = 0;
  uint64_t oldest_ms = 0;
  Json oldest_node;
  for (const absl::StatusOr<NodeStatus>& status : node_statuses) {
    const uint64_t count = status.ok() ? GetMetric(status->gauges, "prepared_transactions") : 0;
    if (count == 0) continue;
    total_count += count;
    const uint64_t age_ms = GetMetric(status->gauges, "oldest_prepared_ms");
    if (age_ms < oldest_ms) continue;
    oldest_ms = age_ms;
    oldest_node = status->member.node;
  }
  return {{"count", total_count}, {"oldest_ms", oldest_ms}, {"oldest_node", oldest_node}};
}

}  // namespace

StatusReport BuildStatusReport(const ClusterStatus& cluster,
                               const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  const bool has_controller = !cluster.active_controller.empty();
  const bool do_all_serve =
      cluster.bucket_count > 0 && cluster.serving_bucket_count == cluster.bucket_count;
  const bool do_all_answer = std::all_of(node_statuses.begin(), node_statuses.end(),
                                         [](const auto& status) { return status.ok(); });
  const bool has_faulty_node =
      std::ranges::any_of(cluster.nodes,
                          [](const NodeSummary& node) {
                            return node.state == NodeState::kDown || !DescribeProblem(node).empty();
                          }) ||
      !std::ranges::all_of(cluster.zones, &std::string::empty, &ZoneSummary::problem);
  const char* health =
      has_controller && do_all_answer && !has_faulty_node && cluster.confirmations.empty()
          ? "ok"
          : "degraded";
  if (!do_all_serve) health = "unavailable";
  if (!cluster.halt_reason.empty()) health = "halted";
  Json report = {{"health", health},
                 {"halt_reason", cluster.halt_reason},
                 {"cluster_id", fmt::format("{:016x}", cluster.cluster_id)},
                 {"active_controller", has_controller ? Json(cluster.active_controller) : Json()},
                 {"controller_problem", cluster.controller_problem},
                 {"map_version", cluster.map_version},
                 {"format_version", has_controller ? Json(cluster.format_version) : Json()},
                 {"buckets",
                  {{"total", cluster.bucket_count},
                   {"serving", cluster.serving_bucket_count},
                   {"log_only", cluster.log_only_bucket_count},
                   {"copying", cluster.copying_bucket_count},
                   {"one_copy", cluster.one_copy_bucket_count},
                   {"waiting", cluster.waiting_bucket_count},
                   {"lost", cluster.lost_bucket_count},
                   {"unplaced", cluster.unplaced_bucket_count}}},
                 {"moves", cluster.move_count},
                 {"balanced", cluster.is_balanced},
                 {"eviction_suspended", cluster.is_eviction_suspended},
                 {"failover_count", cluster.failover_count},
                 {"undecided_transactions", SummarizeUndecided(node_statuses)},
                 {"feed", SummarizeFeed(node_statuses)},
                 {"hot_keys", ListHotKeys(node_statuses)},
                 {"read_keys", Json::array()},
                 {"contended_keys", Json::array()},
                 {"large_keys", Json::array()},
                 {"recent_failovers", Json::array()},
                 {"confirmations", Json::array()},
                 {"refused_buckets", Json::array()},
                 {"zones", Json::array()},
                 {"nodes", Json::array()}};
  for (const ZoneSummary& zone : cluster.zones) {
    report["zones"].push_back({{"name", zone.name},
                               {"nodes", zone.node_count},
                               {"up_nodes", zone.up_node_count},
                               {"survives_loss", zone.loss_problem.empty()},
                               {"loss_problem", zone.loss_problem},
                               {"problem", zone.problem}});
  }
  for (const FailoverSummary& failover : cluster.recent_failovers) {
    const std::tm start_time = fmt::gmtime(failover.start_unix_time_ms / 1000);
    report["recent_failovers"].push_back({{"time", fmt::format("{:%FT%TZ}", start_time)},
                                          {"node", failover.node},
                                          {"reason", failover.reason},
                                          {"buckets", failover.bucket_count},
                                          {"pending_buckets", failover.pending_bucket_count},
                                          {"duration_ms", ToMilliseconds(failover.duration)}});
  }
  for (const auto& [kind, condition] : cluster.confirmations) {
    report["confirmations"].push_back(
        {{"command", FormatConfirmationCommand(kind)}, {"condition", condition}});
  }
  for (const BucketRefusal& refusal : cluster.refusals) {
    report["refused_buckets"].push_back(
        {{"bucket", refusal.bucket}, {"lost", refusal.is_lost}, {"reason", refusal.reason}});
  }
  for (size_t index = 0; index < cluster.nodes.size(); ++index) {
    report["nodes"].push_back(DescribeNode(cluster.nodes[index], node_statuses[index]));
  }
  return report;
}

void AddKeyStatistics(NodeId node, const KeyStatistics& statistics, StatusReport& report) {
  MergeKeys(node, statistics.read_keys, "reads_per_second", report["read_keys"]);
  MergeKeys(node, statistics.contended_keys, "conflicts_per_second", report["contended_keys"]);
  MergeKeys(node, statistics.large_keys, "bytes", report["large_keys"]);
}

absl::StatusOr<StatusReport> CollectStatusReport(ClusterProbe& probe) {
  PAIRKV_TRY_VALUE(cluster, FetchClusterStatus(probe));
  std::erase_if(cluster.nodes, [](const auto& node) { return node.state == NodeState::kRemoved; });
  std::vector<std::string> addresses;
  addresses.reserve(cluster.nodes.size());
  for (const NodeSummary& node : cluster.nodes) addresses.push_back(node.address);
  const std::vector<absl::StatusOr<NodeStatus>> node_statuses = probe.FetchStatuses(addresses);
  StatusReport report = BuildStatusReport(cluster, node_statuses);
  CollectKeyStatistics(probe, addresses, node_statuses, report);
  report["warnings"] =
      ListStatusWarnings(FetchAnyMap(probe, addresses, node_statuses), node_statuses);
  return report;
}

}  // namespace pairkv
