// The room that one node leaves so that the large buckets of any failed host fit on other nodes.
#ifndef PAIRKV_POLICY_GROWTH_LIMITS_H_
#define PAIRKV_POLICY_GROWTH_LIMITS_H_

#include <map>

#include "common/types.h"
#include "policy/memory_budget.h"

namespace pairkv {

struct GrowthLimits {
  size_t node_bytes = kUnlimitedMemoryBytes;
  std::map<BucketId, size_t> bucket_bytes;  // Of the node's large buckets.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_GROWTH_LIMITS_H_
