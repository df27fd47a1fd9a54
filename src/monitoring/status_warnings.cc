#include "monitoring/status_warnings.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_probe.h"
#include "cluster/cpu_limit.h"
#include "cluster/security_options.h"
#include "common/label.h"

namespace pairkv {
namespace {

// Host labels cannot tell: `cluster up` gives each node its own, so that one machine suffices.
size_t CountSingleMachineBuckets(const ClusterMap& map) {
  const auto find_machine = [&](NodeId node) {
    const NodeInfo* info = map.FindNode(node);
    const std::string host = info == nullptr ? "" : NormalizeLabel(GetAddressHost(info->address));
    return IsLoopbackHost(host) ? "localhost" : host;
  };
  return std::ranges::count_if(map.routes(), [&](const Route& route) {
    const std::string machine = find_machine(route.primary.node);
    return !machine.empty() && machine == find_machine(route.backup.node);
  });
}

}  // namespace

std::vector<std::string> ListStatusWarnings(
    const ClusterMap& map, const std::vector<absl::StatusOr<NodeStatus>>& node_statuses) {
  std::vector<std::string> warnings;
  if (const size_t bucket_count = CountSingleMachineBuckets(map); bucket_count > 0) {
    warnings.push_back(
        fmt::format("{} of {} buckets have both copies on one machine, and do not survive its loss",
                    bucket_count, map.bucket_count()));
  }
  std::vector<NodeId> limited_nodes;
  for (const absl::StatusOr<NodeStatus>& status : node_statuses) {
    if (status.ok() && GetMetric(status->counters, kCpuLimitCounter) > 0) {
      limited_nodes.push_back(status->member.node);
    }
  }
  if (!limited_nodes.empty()) {
    warnings.push_back(
        fmt::format("a CPU limit can pause node {} long enough for a failover; remove the limit",
                    fmt::join(limited_nodes, ", ")));
  }
  return warnings;
}

}  // namespace pairkv
