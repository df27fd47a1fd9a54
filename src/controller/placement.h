// Pure functions that choose the nodes of a new pair. See journal/placement.md.
#ifndef PAIRKV_CONTROLLER_PLACEMENT_H_
#define PAIRKV_CONTROLLER_PLACEMENT_H_

#include <optional>
#include <span>
#include <utility>

#include "absl/functional/function_ref.h"
#include "controller/cluster_view.h"
#include "controller/pair_graph.h"

namespace pairkv {

// Keeps the node with the lowest rank among those offered; the first one among equals.
template <typename Rank>
class BestNode {
 public:
  void Offer(NodeId node, const Rank& rank) {
    if (node_ && !(rank < rank_)) return;
    node_ = node;
    rank_ = rank;
  }
  std::optional<NodeId> node() const { return node_; }

 private:
  std::optional<NodeId> node_;
  Rank rank_{};
};

using NodeFilter = absl::FunctionRef<bool(NodeId)>;

// The bucket copies that a node takes part in at the moment.
struct TransferLoad {
  uint32_t incoming_count = 0;
  bool is_source = false;
};

// Few partners fill the replication batches. See journal/partner-count.md.
inline constexpr uint32_t kDefaultPartnerCount = 8;
// By how much a node or host may exceed its partner count so that an added one finds partners.
inline constexpr uint32_t kPartnerSlack = 2;

// Returns a lower value for the better new partner `target` of `source`. A host with several nodes
// should have as few partner hosts as one with a single node, and each node a partner on each.
size_t RankPartnerHost(const PairGraph& graph, NodeId source, NodeId target);

// Returns a pseudo-random number that breaks ties without favoring low node IDs.
uint64_t HashNodes(NodeId first, NodeId second);

// Returns false if the pair of `source` and `target` should be a last resort: they share a zone, or
// that of `target` is so small that it cannot carry a copy of every bucket.
bool IsPreferredZone(const PairGraph& graph, const ClusterView& view, NodeId source, NodeId target);

// Returns the partner of `source` with the least load among those that pass `filter`.
std::optional<NodeId> ChoosePartner(const PairGraph& graph, const ClusterView& view, NodeId source,
                                    NodeFilter filter);

// As ChoosePartner, for a failover: a bucket waits for the other copies to and from its target, so
// `loads`, which is indexed by node ID, comes before the balance of the cluster.
std::optional<NodeId> ChooseLeastBusyPartner(const PairGraph& graph, const ClusterView& view,
                                             std::span<const TransferLoad> loads, NodeId source,
                                             NodeFilter filter);

// Returns a node that passes `filter` to pair with `source`. It prefers another zone, and then an
// existing partner.
std::optional<NodeId> ChooseTarget(const PairGraph& graph, const ClusterView& view, NodeId source,
                                   NodeFilter filter);

// Returns the primary and the backup for a bucket that has no data yet.
std::optional<std::pair<NodeId, NodeId>> ChooseInitialPair(const PairGraph& graph,
                                                           const ClusterView& view,
                                                           uint32_t partner_count);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_PLACEMENT_H_
