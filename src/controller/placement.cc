#include "controller/placement.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace pairkv {
namespace {

// A node of a small zone holds at most this multiple of the mean copy count to separate pairs.
constexpr size_t kMaxZoneLoadFactor = 2;

std::optional<NodeId> ChooseNewPartner(const PairGraph& graph, const ClusterView& view,
                                       NodeId source, NodeFilter filter) {
  BestNode<std::tuple<size_t, size_t, double, uint64_t>> best;
  for (const NodeId node : view.node_ids) {
    if (!view.CanPair(source, node) || !filter(node) || graph.GetSharedCount(source, node) > 0) {
      continue;
    }
    best.Offer(node, {RankPartnerHost(graph, source, node), graph.GetDegree(node),
                      graph.GetLoad(node, 1), HashNodes(source, node)});
  }
  return best.node();
}

}  // namespace

size_t RankPartnerHost(const PairGraph& graph, NodeId source, NodeId target) {
  constexpr size_t kMaxHostDegree = kDefaultPartnerCount + kPartnerSlack;
  if (graph.AreHostsPartners(source, target)) {
    const bool is_duplicate =
        graph.HasPartnerOnHost(source, target) || graph.HasPartnerOnHost(target, source);
    return is_duplicate ? kMaxHostDegree + 1 : 0;
  }
  const size_t degree = graph.GetHostDegree(target);
  const bool has_room =
      degree < kMaxHostDegree && graph.GetHostDegree(source) < kDefaultPartnerCount;
  return (has_room ? 1 : kMaxHostDegree + 2) + degree;
}

uint64_t HashNodes(NodeId first, NodeId second) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  const uint64_t product = (uint64_t{first} << 32U | second) * kMultiplier;
  return (product ^ (product >> 29U)) * kMultiplier;
}

bool IsPreferredZone(const PairGraph& graph, const ClusterView& view, NodeId source,
                     NodeId target) {
  const NodeView& info = view.nodes[target];
  if (!view.has_several_domains) return true;
  return view.nodes[source].domain_hash != info.domain_hash &&
         (!info.has_zone ||
          graph.GetVertex(target).copy_count <= kMaxZoneLoadFactor * graph.GetMeanCopyCount());
}

std::optional<NodeId> ChoosePartner(const PairGraph& graph, const ClusterView& view, NodeId source,
                                    NodeFilter filter) {
  BestNode<std::tuple<double, size_t, uint64_t>> best;
  for (const auto& [partner, buckets] : graph.GetVertex(source).partners) {
    if (!view.CanPair(source, partner) || !filter(partner)) continue;
    best.Offer(partner, {graph.GetLoad(partner, 1), buckets.size(), HashNodes(source, partner)});
  }
  return best.node();
}

std::optional<NodeId> ChooseLeastBusyPartner(const PairGraph& graph, const ClusterView& view,
                                             std::span<const TransferLoad> loads, NodeId source,
                                             NodeFilter filter) {
  const auto get_cost = [&](NodeId node) {
    // Being a source weighs more than one incoming copy and less than two. A slow node
    // needs about four times as long for each.
    const uint32_t cost = 2 * (loads[node].incoming_count + 1) + (loads[node].is_source ? 3 : 0);
    return (view.nodes[node].is_slow ? 4 * cost : cost) / graph.GetVertex(node).weight;
  };
  double min_cost = std::numeric_limits<double>::max();
  for (const auto& [partner, buckets] : graph.GetVertex(source).partners) {
    if (view.CanPair(source, partner) && filter(partner)) {
      min_cost = std::min(min_cost, get_cost(partner));
    }
  }
  return ChoosePartner(graph, view, source,
                       [&](NodeId node) { return get_cost(node) == min_cost && filter(node); });
}

std::optional<NodeId> ChooseTarget(const PairGraph& graph, const ClusterView& view, NodeId source,
                                   NodeFilter filter) {
  const auto is_preferred = [&](NodeId node) {
    return IsPreferredZone(graph, view, source, node) && filter(node);
  };
  for (const NodeFilter current_filter : {NodeFilter(is_preferred), filter}) {
    if (const auto node = ChoosePartner(graph, view, source, current_filter)) return node;
    if (const auto node = ChooseNewPartner(graph, view, source, current_filter)) return node;
  }
  return std::nullopt;
}

std::optional<std::pair<NodeId, NodeId>> ChooseInitialPair(const PairGraph& graph,
                                                           const ClusterView& view,
                                                           uint32_t partner_count) {
  const auto is_eligible = [&](NodeId node) {
    return view.nodes[node].is_usable && !view.nodes[node].is_draining;
  };
  BestNode<std::pair<double, double>> best;
  for (const NodeId node : view.node_ids) {
    const PairGraph::Vertex& vertex = graph.GetVertex(node);
    if (is_eligible(node))
      best.Offer(node, {(vertex.primary_count + 1) / vertex.weight, graph.GetLoad(node)});
  }
  if (!best.node()) return std::nullopt;
  const NodeId primary = *best.node();
  std::optional<NodeId> backup;
  if (graph.GetDegree(primary) < partner_count) {
    backup = ChooseNewPartner(graph, view, primary, [&](NodeId node) {
      return is_eligible(node) && graph.GetDegree(node) < partner_count &&
             IsPreferredZone(graph, view, primary, node);
    });
  }
  if (!backup) backup = ChooseTarget(graph, view, primary, is_eligible);
  if (!backup) return std::nullopt;
  return std::pair(primary, *backup);
}

}  // namespace pairkv
