// Risks in a cluster's deployment, which `pairkv status` shows although its health is "ok".
#ifndef PAIRKV_MONITORING_STATUS_WARNINGS_H_
#define PAIRKV_MONITORING_STATUS_WARNINGS_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "protocol/client_messages.h"
#include "protocol/cluster_map.h"

namespace pairkv {

// `map` is empty if no node has sent one.
std::vector<std::string> ListStatusWarnings(
    const ClusterMap& map, const std::vector<absl::StatusOr<NodeStatus>>& node_statuses);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_STATUS_WARNINGS_H_
