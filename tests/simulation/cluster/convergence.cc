#include "tests/simulation/cluster/convergence.h"

#include <map>

#include "persistence/log_format.h"
#include "tests/simulation/cluster/trace.h"

namespace pairkv {
namespace {

template <typename... Arguments>
absl::Status MakeError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InternalError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

absl::Status CheckNodeIsCurrent(SimProgram& program, const ClusterMap& map) {
  if (program.node == nullptr) {
    return MakeError("{} is not running: {}", program.name, program.last_error.ToString());
  }
  const NodeInfo* info = map.FindNode(program.index);
  if (info == nullptr || !info->is_up) return MakeError("{} is not up", program.name);
  if (program.node->GetMap().version() != map.version()) {
    return MakeError("{} has map version {}; expected {}", program.name,
                     program.node->GetMap().version(), map.version());
  }
  return absl::OkStatus();
}

absl::Status CheckFormatVersion(SimProgram& program, uint32_t expected_version) {
  const uint32_t version = GetFormatVersion(program);
  const bool has_marker = program.storage->files().contains(GetVersionMarkerName(version));
  if (version == expected_version && has_marker) return absl::OkStatus();
  return MakeError("{} has format version {} and has_marker={}; expected version {}", program.name,
                   version, has_marker, expected_version);
}

absl::Status CheckCopies(const Route& route, const std::map<NodeId, CopySummary>& copies) {
  if (route.move_source != kNoNode) return MakeError("unfinished move: {}", FormatRoute(route));
  if (route.has_base()) return MakeError("unreleased base: {}", FormatRoute(route));
  for (const auto& [node, copy] : copies) {
    if (node != route.primary.node && node != route.backup.node) {
      return MakeError("extra copy on node{}: {}", node, FormatRoute(route));
    }
    if (copy.prepared_count + copy.outcome_count + copy.result_count > 0) {
      return MakeError("leaked records on node{} (prepared={} outcomes={} results={}): {}", node,
                       copy.prepared_count, copy.outcome_count, copy.result_count,
                       FormatRoute(route));
    }
  }
  if (copies.size() != 2) return MakeError("missing copy: {}", FormatRoute(route));
  const CopySummary& primary = copies.at(route.primary.node);
  const CopySummary& backup = copies.at(route.backup.node);
  if (primary.position != backup.position || primary.digest != backup.digest) {
    return MakeError("unequal copies (index {} and {}, digest {:x} and {:x}): {}",
                     primary.position.index, backup.position.index, primary.digest, backup.digest,
                     FormatRoute(route));
  }
  return absl::OkStatus();
}

}  // namespace

uint32_t GetFormatVersion(SimProgram& program) {
  for (const NodeStatus::Metric& gauge : program.node->GetStatus().gauges) {
    if (gauge.name == "format_version") return static_cast<uint32_t>(gauge.value);
  }
  return 0;
}

absl::Status CheckRouteServes(SimCluster& cluster, const Route& route) {
  if (!route.is_active) return MakeError("inactive bucket: {}", FormatRoute(route));
  for (const Member& member : {route.primary, route.backup}) {
    const SimProgram& program = *cluster.nodes()[member.node];
    const NodeInfo* info = cluster.GetMap().FindNode(member.node);
    if (program.node == nullptr || program.node->GetStatus().member != member || !info->is_up) {
      return MakeError("member {} is gone: {}", program.name, FormatRoute(route));
    }
  }
  if (cluster.nodes()[route.primary.node]->host == cluster.nodes()[route.backup.node]->host) {
    return MakeError("both copies are on one host: {}", FormatRoute(route));
  }
  return absl::OkStatus();
}

absl::Status CheckServing(SimCluster& cluster) {
  const ClusterMap& map = cluster.GetMap();
  if (map.bucket_count() == 0) return MakeError("the cluster has no map");
  for (const Route& route : map.routes()) {
    if (absl::Status status = CheckRouteServes(cluster, route); !status.ok()) return status;
  }
  return absl::OkStatus();
}

absl::Status CheckConverged(SimCluster& cluster) {
  const ClusterMap& map = cluster.GetMap();
  std::vector<std::map<NodeId, CopySummary>> copies(map.bucket_count());
  for (SimProgram* program : cluster.nodes()) {
    if (program->is_retired) continue;
    if (absl::Status status = CheckNodeIsCurrent(*program, map); !status.ok()) return status;
    if (absl::Status status = CheckFormatVersion(*program, cluster.options().max_format_version);
        !status.ok()) {
      return status;
    }
    for (const CopySummary& copy : program->node->SummarizeCopies()) {
      copies.at(copy.bucket)[program->index] = copy;
    }
  }
  for (const Route& route : map.routes()) {
    if (!route.is_active) return CheckRouteServes(cluster, route);
    if (absl::Status status = CheckCopies(route, copies[route.bucket]); !status.ok()) return status;
  }
  return CheckServing(cluster);
}

absl::Status WaitForCheck(SimCluster& cluster, absl::FunctionRef<absl::Status(SimCluster&)> check,
                          Duration timeout) {
  absl::Status status;
  cluster.PollUntil([&] { return (status = check(cluster)).ok(); }, cluster.ScaleTimeout(timeout));
  return status;
}

}  // namespace pairkv
