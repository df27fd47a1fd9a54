// A node's own reserve assumes that a failed host's data divides evenly, which large buckets do
// not.
#ifndef PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_
#define PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_

#include <map>

#include "controller/memory_ledger.h"
#include "policy/growth_limits.h"

namespace pairkv {

// Places the large buckets of each zone or host as its failover would, and returns the limits
// within which they still fit. A node that neither holds nor would receive one has no entry.
std::map<NodeId, GrowthLimits> ComputeGrowthLimits(const ClusterMap& map,
                                                   const MemoryLedger& memory);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILOVER_RESERVE_H_
