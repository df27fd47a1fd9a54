// The state of a whole cluster, gathered from the active controller and from every node.
#ifndef PAIRKV_MONITORING_STATUS_REPORT_H_
#define PAIRKV_MONITORING_STATUS_REPORT_H_

#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/cluster_probe.h"
#include "controller/admin.h"

namespace pairkv {

// The output of `pairkv status --json`; docs/monitoring.md lists the fields.
using StatusReport = nlohmann::ordered_json;

// Blocks for a few seconds at most. If no controller answers, the report has what nodes know.
absl::StatusOr<StatusReport> CollectStatusReport(ClusterProbe& probe);

// `node_statuses` is parallel to `cluster.nodes`.
StatusReport BuildStatusReport(const ClusterStatus& cluster,
                               const std::vector<absl::StatusOr<NodeStatus>>& node_statuses);
// `report` is from BuildStatusReport.
void AddKeyStatistics(NodeId node, const KeyStatistics& statistics, StatusReport& report);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_STATUS_REPORT_H_
