// The share of the buckets for which a node reserves memory. See journal/zones.md.
#ifndef PAIRKV_REPLICATION_RESERVE_SHARES_H_
#define PAIRKV_REPLICATION_RESERVE_SHARES_H_

#include <span>

#include "policy/memory_budget.h"
#include "protocol/cluster_map.h"

namespace pairkv {

// Covers the failure of any one host or zone. `self` is one of `nodes`. A node that is down counts
// too, because the reserve is for its data.
BucketShares ComputeReserveShares(std::span<const NodeInfo> nodes, const NodeInfo& self);

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_RESERVE_SHARES_H_
