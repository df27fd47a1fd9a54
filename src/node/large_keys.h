// The largest keys of a node, for `pairkv status`.
#ifndef PAIRKV_NODE_LARGE_KEYS_H_
#define PAIRKV_NODE_LARGE_KEYS_H_

#include <vector>

#include "protocol/client_messages.h"
#include "replication/bucket_table.h"

namespace pairkv {

// Returns KeyTable::FindLargestKey of the primaries in `buckets`, with its bytes, the largest
// first.
std::vector<NodeStatus::Metric> ListLargeKeys(const BucketTable& buckets, size_t max_count);

}  // namespace pairkv

#endif  // PAIRKV_NODE_LARGE_KEYS_H_
