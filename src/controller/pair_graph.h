// An index of the routes by node and by pair. A planned move counts as already finished.
#ifndef PAIRKV_CONTROLLER_PAIR_GRAPH_H_
#define PAIRKV_CONTROLLER_PAIR_GRAPH_H_

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "protocol/cluster_map.h"

namespace pairkv {

inline bool HasMove(const Route& route) { return route.move_target.node != kNoNode; }

class PairGraph {
 public:
  using BucketSet = absl::btree_set<BucketId>;
  struct Vertex {
    uint32_t copy_count = 0;
    uint32_t primary_count = 0;
    absl::btree_map<NodeId, BucketSet> partners;  // No set is empty.
  };

  explicit PairGraph(const ClusterMap& map);

  // Makes GetVertex valid for every node ID below `node_limit`.
  void AddNodes(size_t node_limit);
  void AddRoute(const Route& route);
  void RemoveRoute(const Route& route);

  bool HasVertex(NodeId node) const { return node < vertices_.size(); }
  const Vertex& GetVertex(NodeId node) const { return vertices_[node]; }
  size_t GetDegree(NodeId node) const { return vertices_[node].partners.size(); }
  size_t GetSharedCount(NodeId first, NodeId second) const;
  // Of the nodes that have a copy, rounded up.
  size_t GetMeanCopyCount() const {
    return holder_count_ == 0 ? 0 : (copy_count_ + holder_count_ - 1) / holder_count_;
  }

 private:
  std::vector<Vertex> vertices_;
  size_t copy_count_ = 0;    // Of all vertices.
  size_t holder_count_ = 0;  // The vertices with a copy.
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_PAIR_GRAPH_H_
