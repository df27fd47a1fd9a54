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

namespace pairkv {

// The samples of one scrape. Every name gets the prefix "pairkv_".
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // A `name` that ends in "_total" is a counter, and any other a gauge.
  void Add(const std::string& name, const std::string& help, double value, Labels labels = {});
  std::string Serialize() const;

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void AddNodeMetrics(const NodeStatus& status, MetricSet& metrics);
// Only the active controller reports the cluster, so that no sample is stale or counted twice.
void AddControllerMetrics(bool is_active, const ClusterStatus& status, MetricSet& metrics);

// Adds the three routes. /metrics also has the counters of `runtime` and the process's usage.
void AddMonitoringRoutes(HttpServer& server, Runtime& runtime, std::function<bool()> is_ready,
                         std::function<void(MetricSet&)> add_metrics);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_METRICS_H_
