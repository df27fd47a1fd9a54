#include "controller/pair_graph.h"

#include <algorithm>
#include <array>
#include <utility>

namespace pairkv {
namespace {

// Returns the pair of `route` in both directions.
std::array<std::pair<NodeId, NodeId>, 2> ListDirections(const Route& route) {
  const NodeId first = HasMove(route) ? route.move_source : route.primary.node;
  const NodeId second = HasMove(route) ? route.move_target.node : route.backup.node;
  return {{{first, second}, {second, first}}};
}

}  // namespace

PairGraph::PairGraph(const ClusterMap& map) : vertices_(map.nodes().size()) {
  for (const Route& route : map.routes()) AddRoute(route);
}

void PairGraph::AddNodes(size_t node_limit) {
  if (node_limit > vertices_.size()) vertices_.resize(node_limit);
}

void PairGraph::SetHost(NodeId node, uint64_t host) {
  Vertex& vertex = vertices_[node];
  if (vertex.host == host) return;
  for (const auto& [partner, buckets] : vertex.partners) {
    const uint64_t partner_host = vertices_[partner].host;
    for (const auto& [own_host, count] : {std::pair(vertex.host, -1), std::pair(host, 1)}) {
      CountHostPair(own_host, partner_host, count);
      CountHostPair(partner_host, own_host, count);
    }
  }
  vertex.host = host;
}

void PairGraph::CountHostPair(uint64_t host, uint64_t partner_host, int count) {
  auto& counts = host_pair_counts_[host];
  if ((counts[partner_host] += count) == 0) counts.erase(partner_host);
}

void PairGraph::ChangeRoute(const Route& old_route, const Route& new_route) {
  if (old_route.epoch != 0 && old_route.primary.node == new_route.primary.node &&
      ListDirections(old_route) == ListDirections(new_route)) {
    return;
  }
  RemoveRoute(old_route);
  AddRoute(new_route);
}

void PairGraph::AddRoute(const Route& route) {
  if (route.epoch == 0) return;
  ++vertices_[route.primary.node].primary_count;
  for (const auto& [node, partner] : ListDirections(route)) {
    ++copy_count_;
    if (++vertices_[node].copy_count == 1) ++holder_count_;
    BucketSet& buckets = vertices_[node].partners[partner];
    if (buckets.empty()) CountHostPair(vertices_[node].host, vertices_[partner].host, 1);
    buckets.insert(route.bucket);
  }
}

void PairGraph::RemoveRoute(const Route& route) {
  if (route.epoch == 0) return;
  --vertices_[route.primary.node].primary_count;
  for (const auto& [node, partner] : ListDirections(route)) {
    Vertex& vertex = vertices_[node];
    --copy_count_;
    if (--vertex.copy_count == 0) --holder_count_;
    const auto iterator = vertex.partners.find(partner);
    iterator->second.erase(route.bucket);
    if (!iterator->second.empty()) continue;
    vertex.partners.erase(iterator);
    CountHostPair(vertex.host, vertices_[partner].host, -1);
  }
}

size_t PairGraph::GetHostDegree(NodeId node) const {
  const auto counts = host_pair_counts_.find(vertices_[node].host);
  return counts == host_pair_counts_.end() ? 0 : counts->second.size();
}

bool PairGraph::AreHostsPartners(NodeId first, NodeId second) const {
  const auto counts = host_pair_counts_.find(vertices_[first].host);
  return counts != host_pair_counts_.end() && counts->second.contains(vertices_[second].host);
}

bool PairGraph::HasPartnerOnHost(NodeId node, NodeId other) const {
  return std::ranges::any_of(vertices_[node].partners, [&](const auto& entry) {
    return vertices_[entry.first].host == vertices_[other].host;
  });
}

size_t PairGraph::GetSharedCount(NodeId first, NodeId second) const {
  const auto iterator = vertices_[first].partners.find(second);
  return iterator == vertices_[first].partners.end() ? 0 : iterator->second.size();
}

}  // namespace pairkv
