#include "node/large_keys.h"

#include <algorithm>
#include <functional>

#include "protocol/keys.h"

namespace pairkv {

std::vector<NodeStatus::Metric> ListLargeKeys(const BucketTable& buckets, size_t max_count) {
  std::vector<const KeyTable::LargeKey*> candidates;
  for (const Bucket* bucket : buckets.ListBuckets()) {
    const KeyTable::LargeKey* largest = bucket->state.table().FindLargestKey();
    if (bucket->primary_epoch != 0 && largest != nullptr) candidates.push_back(largest);
  }
  std::ranges::stable_sort(candidates, std::greater(), &KeyTable::LargeKey::byte_count);
  candidates.resize(std::min(candidates.size(), max_count));
  std::vector<NodeStatus::Metric> keys;
  keys.reserve(candidates.size());
  for (const KeyTable::LargeKey* candidate : candidates) {
    keys.push_back({std::string(UnescapeKey(candidate->key)), candidate->byte_count});
  }
  return keys;
}

}  // namespace pairkv
