#include "controller/pair_graph.h"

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

void PairGraph::AddRoute(const Route& route) {
  if (route.epoch == 0) return;
  ++vertices_[route.primary.node].primary_count;
  for (const auto& [node, partner] : ListDirections(route)) {
    ++copy_count_;
    if (++vertices_[node].copy_count == 1) ++holder_count_;
    vertices_[node].partners[partner].insert(route.bucket);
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
    if (iterator->second.empty()) vertex.partners.erase(iterator);
  }
}

size_t PairGraph::GetSharedCount(NodeId first, NodeId second) const {
  const auto iterator = vertices_[first].partners.find(second);
  return iterator == vertices_[first].partners.end() ? 0 : iterator->second.size();
}

}  // namespace pairkv
