// The /metrics, /livez and /readyz routes. See docs/monitoring.md.
#ifndef PAIRKV_MONITORING_METRICS_H_
#define PAIRKV_MONITORING_METRICS_H_

#include <prometheus/metric_family.h>

#include <functional>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "monitoring/http_server.h"
#include "protocol/client_messages.h"
#include "runtime/event_loop.h"

namespace pairkv {

inline constexpr char kMetricsContentType[] = "text/plain; version=0.0.4";

// The samples of one scrape. Every name gets the prefix "pairkv_".
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // A `name` that ends in "_total" is a counter, and any other a gauge.
  void Add(const std::string& name, const std::string& help, double value, Labels labels = {});
  void AddHistogram(const std::string& name, const DurationHistogram& histogram, Labels labels);
  std::string Serialize() const;

 private:
  prometheus::MetricFamily& GetFamily(const std::string& name, const std::string& help,
                                      prometheus::MetricType type);

  std::vector<prometheus::MetricFamily> families_;
};

void AddReadyMetric(bool is_ready, MetricSet& metrics);
void AddNodeMetrics(const NodeStatus& status, MetricSet& metrics);
// Only the active controller reports the cluster, so that no sample is stale or counted twice.
void AddControllerMetrics(bool is_active, const ClusterStatus& status, MetricSet& metrics);

// Adds the size and the free space of the file system of `data_directory`.
void AddDiskMetrics(const std::string& data_directory, MetricSet& metrics);

struct MonitoredProcess {
  std::function<bool()> is_ready;
  std::function<void(MetricSet&)> add_metrics;
  std::function<bool()> is_live = [] { return true; };  // False if only a restart can help.
  // Returns the sums over the other event loops of the process.
  std::function<Counters()> get_thread_counters = [] { return Counters(); };
};

// Adds a route that needs no password, and answers 200 or 503.
void AddProbeRoute(HttpServer& server, const std::string& path, const std::string& failure_text,
                   const std::function<bool()>& is_passing);

// Adds the three routes. /metrics also has the counters of `runtime`, the process's version and
// usage, and the expiry of the certificates that `tls` names now.
void AddMonitoringRoutes(HttpServer& server, Runtime& runtime, const TlsOptions& tls,
                         const MonitoredProcess& process);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_METRICS_H_
