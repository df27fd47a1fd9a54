#include "transaction/token_result_limiter.h"

#include <algorithm>

namespace pairkv {
namespace {

// The measured peak of a node that is the primary of both the home and the token's bucket.
constexpr size_t kPeakBytesPerResultByte = 12;
// For the free blocks between those of the data, which no large buffer can use.
constexpr size_t kFragmentationDivisor = 6;
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(250);

}  // namespace

Verdict TokenResultLimiter::AdmitResults(const Bucket& bucket, size_t result_bytes) {
  if (result_bytes <= kMaxDeferredResultBytes) return {};
  const MemoryLimiter& memory = node_.memory;
  size_t data_bytes = node_.buckets.memory_bytes();
  // A backup reports only whether it has reached its growth limit.
  if (memory.GetGrowthErrors(bucket, /*is_restore=*/true).data != ErrorCode::kNone) {
    data_bytes = std::max(data_bytes, memory.GetGrowthLimitBytes());
  }
  data_bytes += data_bytes / kFragmentationDivisor;
  const size_t limit_bytes = memory.budget().GetBufferBytes(data_bytes) / kPeakBytesPerResultByte;
  if (result_bytes > limit_bytes) return {ReplyCode::kInvalid, ErrorCode::kBucketFull};
  if (const Time now = node_.runtime.GetTime(); now >= interval_end_time_) {
    interval_end_time_ = now + kAdmissionInterval;
    admitted_bytes_ = 0;
  }
  if (admitted_bytes_ + result_bytes > limit_bytes) return {ReplyCode::kOverloaded};
  admitted_bytes_ += result_bytes;
  return {};
}

}  // namespace pairkv
