// A transaction fails at an operation only if all earlier operations pass at the same instant.
#ifndef PAIRKV_PROTOCOL_FAILURE_ORDER_H_
#define PAIRKV_PROTOCOL_FAILURE_ORDER_H_

#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv {

// The Reply::read_stamp of a participant's failure that the home has seen with all parts locked.
inline constexpr uint64_t kConfirmedFailureStamp = UINT64_MAX;

// Returns true if an operation before `failed_index` is in another bucket, and passes only for some
// values of its key. The failure is then final only at the home, while those keys are locked.
// `error` is kNone for a failed check.
template <typename Operations>
bool DependsOnOtherBucket(const Operations& operations, size_t failed_index, ErrorCode error,
                          size_t bucket_count) {
  // Other errors say nothing about a value.
  if (error > ErrorCode::kOverflow) return false;
  const BucketId failed_bucket = ComputeBucket(operations[failed_index].key, bucket_count);
  for (size_t index = 0; index < failed_index; ++index) {
    const auto& operation = operations[index];
    const bool may_fail = IsCheck(operation.code) ||
                          GetRequiredType(operation.code, operation.flags) != ValueType::kNone;
    if (may_fail && !IsTokenKey(operation.key) &&
        ComputeBucket(operation.key, bucket_count) != failed_bucket) {
      return true;
    }
  }
  return false;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_FAILURE_ORDER_H_
