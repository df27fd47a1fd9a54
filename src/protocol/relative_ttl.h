// Writes whose effect depends on the time of their evaluation.
#ifndef PAIRKV_PROTOCOL_RELATIVE_TTL_H_
#define PAIRKV_PROTOCOL_RELATIVE_TTL_H_

#include <optional>
#include <span>

#include "common/types.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv {

// Returns true if `operations` give relative TTLs to user keys of several buckets, which must then
// count from one time. `buckets` has the bucket of each operation.
template <typename Operations>
bool NeedsCommonTtlStart(const Operations& operations, std::span<const BucketId> buckets) {
  std::optional<BucketId> first_bucket;
  for (size_t index = 0; index < buckets.size(); ++index) {
    const auto& operation = operations[index];
    if ((operation.code != OpCode::kSet && !IsExpire(operation.code)) || operation.number <= 0 ||
        (operation.flags & kAbsoluteTime) != 0 || IsTokenKey(operation.key)) {
      continue;
    }
    if (first_bucket.value_or(buckets[index]) != buckets[index]) return true;
    first_bucket = buckets[index];
  }
  return false;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_RELATIVE_TTL_H_
