// Divides the buckets among nodes of unequal memory. See journal/placement-by-capacity.md.
#ifndef PAIRKV_CONTROLLER_CAPACITY_WEIGHTS_H_
#define PAIRKV_CONTROLLER_CAPACITY_WEIGHTS_H_

#include <vector>

#include "controller/cluster_view.h"
#include "controller/memory_ledger.h"

namespace pairkv {

struct CapacityWeights {
  // By node ID, each above 0 and at most 1. Empty if equal shares hold about as much data.
  std::vector<double> weights;
  // The most data, counted once, whose copies fit after the failure of any one zone or host.
  double max_data_bytes = 0;

  bool operator==(const CapacityWeights&) const = default;
  double GetWeight(NodeId node) const { return node < weights.size() ? weights[node] : 1; }
};

// Returns the most equal shares with which the cluster holds nearly as much data as with any
// others. A node without a known limit counts as equal to the largest one.
CapacityWeights ComputeCapacityWeights(const ClusterView& view, const MemoryLedger& memory);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CAPACITY_WEIGHTS_H_
