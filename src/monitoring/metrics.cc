#include "monitoring/metrics.h"

#include <openssl/pem.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <optional>

#include "cluster/command_line.h"
#include "cluster/process.h"

namespace pairkv {
namespace {

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Returns the Unix time at which the first certificate of the PEM file at `path` expires.
std::optional<time_t> ReadCertificateExpiry(const std::string& path) {
  if (path.empty()) return std::nullopt;
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  if (file == nullptr) return std::nullopt;
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr), X509_free);
  tm expiry{};
  if (certificate == nullptr ||
      ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return std::nullopt;
  }
  return timegm(&expiry);
}

// Returns the metrics that do not change while the process runs.
MetricSet CollectStartMetrics(const TlsOptions& tls) {
  MetricSet metrics;
  metrics.Add("build_info", "The release of this program", 1,
              {{"version", std::string(GetProgramVersion())}});
  for (const auto& [name, path] :
       {std::pair{"certificate", tls.certificate_file}, {"ca", tls.ca_file}}) {
    if (const std::optional<time_t> expiry = ReadCertificateExpiry(path)) {
      metrics.Add("certificate_expiry_timestamp_seconds", "When the loaded certificate expires",
                  static_cast<double>(*expiry), {{"file", name}});
    }
  }
  return metrics;
}

void AddProcessMetrics(const Counters& counters, MetricSet& metrics) {
  for (const auto& [name, count] : counters.values()) {
    metrics.Add("events_total", "Events since the process started", static_cast<double>(count),
                {{"event", name}});
  }
  for (const auto& [key, histogram] : counters.histograms()) {
    MetricSet::Labels labels;
    for (const auto& [name, value] : key.second) labels.push_back({name, value});
    metrics.AddHistogram(key.first + "_seconds", histogram, std::move(labels));
  }
  const ProcessUsage usage = ReadOwnUsage();
  metrics.Add("process_cpu_seconds_total", "CPU time", usage.cpu_seconds);
  metrics.Add("process_resident_memory_bytes", "Resident memory",
              static_cast<double>(usage.rss_bytes));
}

}  // namespace

prometheus::MetricFamily& MetricSet::GetFamily(const std::string& name, const std::string& help,
                                               prometheus::MetricType type) {
  const std::string full_name = "pairkv_" + name;
  const auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family != families_.end()) return *family;
  return families_.emplace_back(
      prometheus::MetricFamily{.name = full_name, .help = help, .type = type});
}

void MetricSet::Add(const std::string& name, const std::string& help, double value, Labels labels) {
  using prometheus::MetricType;
  GetFamily(name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge)
      .metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
}

void MetricSet::AddHistogram(const std::string& name, const DurationHistogram& histogram,
                             Labels labels) {
  prometheus::ClientMetric::Histogram samples{.sample_sum = ToSeconds(histogram.total_duration())};
  for (size_t index = 0; index < DurationHistogram::kBucketCount; ++index) {
    samples.sample_count += histogram.counts()[index];
    const bool is_last = index + 1 == DurationHistogram::kBucketCount;
    samples.bucket.push_back(
        {samples.sample_count, is_last ? std::numeric_limits<double>::infinity()
                                       : ToSeconds(DurationHistogram::GetUpperBound(index))});
  }
  GetFamily(name, "See docs/monitoring.md", prometheus::MetricType::Histogram)
      .metric.push_back({.label = std::move(labels), .histogram = std::move(samples)});
}

std::string MetricSet::Serialize() const {
  return prometheus::TextSerializer().Serialize(families_);
}

void AddReadyMetric(bool is_ready, MetricSet& metrics) {
  metrics.Add("ready", "1 while /readyz succeeds", is_ready ? 1 : 0);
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
                                     {"waiting", status.waiting_bucket_count},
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
  for (const ZoneSummary& zone : status.zones) {
    metrics.Add("cluster_survives_zone_loss", "1 if every bucket would serve without the zone",
                zone.loss_problem.empty() ? 1 : 0, {{"zone", zone.name}});
  }
  metrics.Add("cluster_pending_confirmations", "The confirmations that `pairkv status` lists",
              static_cast<double>(status.confirmations.size()));
  metrics.Add("cluster_moves", "Planned moves in progress", status.move_count);
  metrics.Add("cluster_map_version", "The version of the map",
              static_cast<double>(status.map_version));
  metrics.Add("cluster_eviction_suspended", "1 while the controller evicts no node",
              status.is_eviction_suspended ? 1 : 0);
  metrics.Add("cluster_failovers_total", "Node failures since the cluster was created",
              static_cast<double>(status.failover_count));
  if (!status.recent_failovers.empty()) {
    metrics.Add("cluster_last_failover_seconds", "From the last eviction until its buckets served",
                ToSeconds(status.recent_failovers.back().duration));
  }
}

void AddDiskMetrics(const std::string& data_directory, MetricSet& metrics) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (error) return;
  metrics.Add("node_disk_bytes", "The size of the data directory's file system",
              static_cast<double>(space.capacity));
  metrics.Add("node_disk_free_bytes", "Its free space", static_cast<double>(space.available));
}

void AddProbeRoute(HttpServer& server, const std::string& path, const std::string& failure_text,
                   const std::function<bool()>& is_passing) {
  server.AddRoute(path, Role::kNone, [=](const HttpServer::Responder& respond) {
    respond(is_passing() ? HttpResponse{200, "ok\n"} : HttpResponse{503, failure_text + "\n"});
  });
}

void AddMonitoringRoutes(HttpServer& server, Runtime& runtime, const TlsOptions& tls,
                         const MonitoredProcess& process) {
  using Responder = HttpServer::Responder;
  AddProbeRoute(server, "/livez", "needs a restart", process.is_live);
  AddProbeRoute(server, "/readyz", "not ready", process.is_ready);
  server.AddRoute(
      "/metrics", Role::kAdmin,
      [&runtime, process, start_metrics = CollectStartMetrics(tls)](const Responder& respond) {
        MetricSet metrics = start_metrics;
        AddReadyMetric(process.is_ready(), metrics);
        process.add_metrics(metrics);
        Counters counters = process.get_thread_counters();
        counters.AddCounters(runtime.counters());
        AddProcessMetrics(counters, metrics);
        respond({200, metrics.Serialize(), kMetricsContentType});
      },
      server.credentials().metrics_password);
}

}  // namespace pairkv
