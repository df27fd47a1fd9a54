// An index of the routes by node and by pair. A planned move counts as already finished.
#ifndef PAIRKV_CONTROLLER_PAIR_GRAPH_H_
#define PAIRKV_CONTROLLER_PAIR_GRAPH_H_

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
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
    uint64_t host = 0;                            // As NodeView::host_hash.
    double weight = 1;                            // See CapacityWeights.
  };

  explicit PairGraph(const ClusterMap& map);

  // Makes GetVertex valid for every node ID below `node_limit`.
  void AddNodes(size_t node_limit);
  void SetHost(NodeId node, uint64_t host);
  void SetWeight(NodeId node, double weight) { vertices_[node].weight = weight; }
  void ChangeRoute(const Route& old_route, const Route& new_route);

  bool HasVertex(NodeId node) const { return node < vertices_.size(); }
  const Vertex& GetVertex(NodeId node) const { return vertices_[node]; }
  size_t GetDegree(NodeId node) const { return vertices_[node].partners.size(); }
  size_t GetSharedCount(NodeId first, NodeId second) const;
  // Returns the copy count of a node of weight 1 that is as full as `node` with `added_count` more.
  double GetLoad(NodeId node, int added_count = 0) const {
    return (static_cast<double>(vertices_[node].copy_count) + added_count) / vertices_[node].weight;
  }
  // These two are about the hosts of the nodes.
  size_t GetHostDegree(NodeId node) const;
  bool AreHostsPartners(NodeId first, NodeId second) const;
  // Returns true if `node` has a partner on the host of `other`.
  bool HasPartnerOnHost(NodeId node, NodeId other) const;
  // Of the nodes that have a copy, rounded up.
  size_t GetMeanCopyCount() const {
    return holder_count_ == 0 ? 0 : (copy_count_ + holder_count_ - 1) / holder_count_;
  }

 private:
  void AddRoute(const Route& route);
  void RemoveRoute(const Route& route);
  // Changes the number of pairs from `host` to `partner_host` by `count`.
  void CountHostPair(uint64_t host, uint64_t partner_host, int count);

  std::vector<Vertex> vertices_;
  // The entries of Vertex::partners, by the hosts of both nodes. No count is 0.
  absl::flat_hash_map<uint64_t, absl::flat_hash_map<uint64_t, int>> host_pair_counts_;
  size_t copy_count_ = 0;    // Of all vertices.
  size_t holder_count_ = 0;  // The vertices with a copy.
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_PAIR_GRAPH_H_
