#include "monitoring/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

#include "cluster/process.h"

namespace pairkv {

void MetricSet::Add(const std::string& name, const std::string& help, double value, Labels labels) {
  const std::string full_name = "pairkv_" + name;
  auto family = std::find_if(families_.begin(), families_.end(),
                             [&](const auto& other) { return other.name == full_name; });
  if (family == families_.end()) {
    using prometheus::MetricType;
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    family = families_.insert(family, {.name = full_name, .help = help, .type = type});
  }
  family->metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
}

std::string MetricSet::Serialize() const {
  return prometheus::TextSerializer().Serialize(families_);
}

void AddNodeMetrics(const NodeStatus& status, MetricSet& metrics) {
  metrics.Add("node_info", "The identity of this node", 1,
              {{"node", std::to_string(status.member.node)}});
  metrics.Add("node_incarnation", "Grows with each restart", status.member.incarnation);
  for (const NodeStatus::Metric& gauge : status.gauges) {
    std::string name = "node_" + gauge.name;
    auto value = static_cast<double>(gauge.value);
    if (name.ends_with("_ms")) {
      name.replace(name.size() - 2, 2, "seconds");
      value /= 1000;
    }
    metrics.Add(name, "See docs/monitoring.md", value);
  }
  // Keys are not labels: their number is unbounded.
  metrics.Add("node_hottest_key_writes_per_second", "The write rate of the hottest key",
              status.hot_keys.empty() ? 0 : static_cast<double>(status.hot_keys.front().value));
}

void AddControllerMetrics(bool is_active, const ClusterStatus& status, MetricSet& metrics) {
  metrics.Add("controller_active", "1 on the active controller", is_active ? 1 : 0);
  metrics.Add("controller_halted", "1 if etcd has lost confirmed changes",
              status.halt_reason.empty() ? 0 : 1);
  if (!is_active) return;
  for (const auto& [state, count] : {std::pair{"serving", status.serving_bucket_count},
                                     {"copying", status.copying_bucket_count},
                                     {"one_copy", status.one_copy_bucket_count},
                                     {"lost", status.lost_bucket_count},
                                     {"unplaced", status.unplaced_bucket_count}}) {
    metrics.Add("cluster_buckets", "Buckets by state", count, {{"state", state}});
  }
  metrics.Add("cluster_log_only_buckets", "Serving buckets whose backup awaits its image",
              status.log_only_bucket_count);
  for (const NodeState state :
       {NodeState::kUp, NodeState::kDown, NodeState::kDraining, NodeState::kDrained}) {
    const auto count = std::count_if(status.nodes.begin(), status.nodes.end(),
                                     [&](const NodeSummary& node) { return node.state == state; });
    metrics.Add("cluster_nodes", "Nodes by state", static_cast<double>(count),
                {{"state", std::string(GetNodeStateName(state))}});
  }
  metrics.Add("cluster_moves", "Planned moves in progress", status.move_count);
  metrics.Add("cluster_map_version", "The version of the map",
              static_cast<double>(status.map_version));
  metrics.Add("cluster_eviction_suspended", "1 while the controller evicts no node",
              status.is_eviction_suspended ? 1 : 0);
  metrics.Add("cluster_failovers_total", "Node failures since the cluster was created",
              static_cast<double>(status.failover_count));
  if (!status.recent_failovers.empty()) {
    metrics.Add("cluster_last_failover_seconds", "From the last eviction until its buckets served",
                std::chrono::duration<double>(status.recent_failovers.back().duration).count());
  }
}

void AddMonitoringRoutes(HttpServer& server, Runtime& runtime, std::function<bool()> is_ready,
                         std::function<void(MetricSet&)> add_metrics) {
  using Responder = HttpServer::Responder;
  server.AddRoute("/livez", Role::kNone, [](const Responder& respond) { respond({200, "ok\n"}); });
  server.AddRoute("/readyz", Role::kNone, [is_ready](const Responder& respond) {
    respond(is_ready() ? HttpResponse{200, "ok\n"} : HttpResponse{503, "not ready\n"});
  });
  server.AddRoute("/metrics", Role::kAdmin,
                  [&runtime, is_ready = std::move(is_ready),
                   add_metrics = std::move(add_metrics)](const Responder& respond) {
                    MetricSet metrics;
                    metrics.Add("ready", "1 while /readyz succeeds", is_ready() ? 1 : 0);
                    add_metrics(metrics);
                    for (const auto& [name, count] : runtime.counters().values()) {
                      metrics.Add("events_total", "Events since the process started",
                                  static_cast<double>(count), {{"event", name}});
                    }
                    const ProcessUsage usage = ReadOwnUsage();
                    metrics.Add("process_cpu_seconds_total", "CPU time", usage.cpu_seconds);
                    metrics.Add("process_resident_memory_bytes", "Resident memory",
                                static_cast<double>(usage.rss_bytes));
                    respond({200, metrics.Serialize(), "text/plain; version=0.0.4"});
                  });
}

}  // namespace pairkv
