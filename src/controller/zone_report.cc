#include "controller/zone_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>

#include "common/label.h"

namespace pairkv {
namespace {

struct ZoneTally {
  ZoneSummary summary;
  uint64_t domain_hash = 0;
  uint32_t slow_node_count = 0;
  uint32_t dependent_bucket_count = 0;  // With no complete, current copy outside the zone.
};

// Returns an empty string if the nodes outside `zone` can hold two copies of `data_bytes`.
std::string CheckRemainingNodes(const ZoneTally& zone, const ClusterView& view,
                                const MemoryLedger& memory, int64_t data_bytes) {
  std::map<uint64_t, int64_t> host_capacities;
  for (const NodeId node : view.node_ids) {
    const NodeView& info = view.nodes[node];
    if (info.domain_hash == zone.domain_hash || !info.is_usable || !info.is_responsive) continue;
    // No host holds more than one copy of a bucket.
    int64_t& capacity_bytes = host_capacities[info.host_hash];
    capacity_bytes = std::min(capacity_bytes + memory.GetCapacityBytes(node), data_bytes);
  }
  const auto is_outside = [&](const ZoneLink& link) {
    return link.first != zone.domain_hash && link.second != zone.domain_hash;
  };
  if (std::ranges::any_of(view.cut_zone_links, is_outside))
    return "a link between two other zones is cut";
  if (host_capacities.size() < 2) return "fewer than two hosts outside it are up";
  int64_t total_bytes = 0;
  for (const auto& [host, capacity_bytes] : host_capacities) total_bytes += capacity_bytes;
  if (total_bytes >= 2 * data_bytes) return "";
  return fmt::format("the other nodes have memory for {} of the {} bytes of all copies",
                     total_bytes, 2 * data_bytes);
}

}  // namespace

std::vector<ZoneSummary> SummarizeZones(const ClusterMap& map, const ClusterView& view,
                                        const MemoryLedger& memory,
                                        std::span<const NodeSummary> nodes) {
  std::map<std::string, ZoneTally> zones;
  std::vector<ZoneTally*> node_zones(view.nodes.size());
  for (const NodeInfo& info : map.nodes()) {
    if (info.zone.empty()) continue;
    const NodeView& node = view.nodes[info.node];
    ZoneTally& zone =
        zones.try_emplace(NormalizeLabel(info.zone), ZoneTally{{info.zone}, node.domain_hash})
            .first->second;
    node_zones[info.node] = &zone;
    ++zone.summary.node_count;
    if (node.is_usable) ++zone.summary.up_node_count;
  }
  if (zones.empty()) return {};
  for (const NodeSummary& node : nodes) {
    ZoneTally* zone = node_zones[node.node];
    if (zone != nullptr && !node.slow_reason.empty() &&
        2 * ++zone->slow_node_count > zone->summary.node_count) {
      zone->summary.problem = fmt::format("{} of its nodes are slow; node {}: {}",
                                          zone->slow_node_count, node.node, node.slow_reason);
    }
  }
  for (auto& [name, zone] : zones) {
    std::vector<std::string_view> lost_zones;
    for (const auto& [other_name, other] : zones) {
      if (view.cut_zone_links.contains(
              ZoneLink(std::minmax(zone.domain_hash, other.domain_hash)))) {
        lost_zones.push_back(other.summary.name);
      }
    }
    if (lost_zones.empty()) continue;
    zone.summary.problem =
        fmt::format("it has no working link to zone {}", fmt::join(lost_zones, ", "));
  }

  int64_t data_bytes = 0;
  uint32_t stopped_bucket_count = 0;
  for (const Route& route : map.routes()) {
    data_bytes += memory.GetBucketBytes(route.bucket);
    // The last activated pair has the data, also during a change of epoch.
    const Member& first = route.first_holder;
    const Member& second = route.second_holder;
    const auto is_available = [&](const Member& member) {
      return view.IsLive(member) && view.nodes[member.node].is_responsive;
    };
    const bool has_first = is_available(first);
    const bool has_second = is_available(second) && !route.has_log_only_holder();
    if (!has_first && !has_second) {
      ++stopped_bucket_count;
    } else if (ZoneTally* zone = node_zones[has_first ? first.node : second.node];
               zone != nullptr && (!has_first || !has_second || zone == node_zones[second.node])) {
      ++zone->dependent_bucket_count;
    }
  }

  std::vector<ZoneSummary> summaries;
  for (auto& [name, zone] : zones) {
    const uint32_t bucket_count = zone.dependent_bucket_count + stopped_bucket_count;
    zone.summary.loss_problem =
        bucket_count > 0 ? fmt::format("{} buckets have no complete copy outside it", bucket_count)
                         : CheckRemainingNodes(zone, view, memory, data_bytes);
    summaries.push_back(std::move(zone.summary));
  }
  return summaries;
}

}  // namespace pairkv
