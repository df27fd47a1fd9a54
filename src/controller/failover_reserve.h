// A node's own reserve assumes that a failed host's data divides evenly, which it does not
// with large buckets or unequal nodes.
#ifndef PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_
#define PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_

#include <map>

#include "controller/capacity_weights.h"
#include "controller/memory_ledger.h"
#include "controller/pair_graph.h"
#include "policy/growth_limits.h"

namespace pairkv {

// Places the large buckets of each zone or host as its failover would, and returns the limits
// within which they still fit. A node that neither holds nor would receive one has no entry.
std::map<NodeId, GrowthLimits> ComputeGrowthLimits(const ClusterMap& map,
                                                   const MemoryLedger& memory);

// Unless `weights` are equal, limits each node to its share of CapacityWeights::max_data_bytes.
void LimitToShares(const PairGraph& graph, const ClusterView& view, size_t bucket_count,
                   const CapacityWeights& weights, std::map<NodeId, GrowthLimits>& limits);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_
