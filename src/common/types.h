// Scalar types that every module shares.
#ifndef PAIRKV_COMMON_TYPES_H_
#define PAIRKV_COMMON_TYPES_H_

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"

namespace pairkv {

using NodeId = uint32_t;
using BucketId = uint32_t;
using Epoch = uint32_t;
using Incarnation = uint32_t;  // 0 means none.
using ClusterId = uint64_t;    // 0 means not known yet.
using MapVersion = uint64_t;
using LogIndex = uint64_t;     // Counts the entries of one bucket.
using LogPosition = uint64_t;  // Grows with every record of one node's write-ahead log.

inline constexpr NodeId kMaxNodeId = 65'534;
inline constexpr NodeId kNoNode = kMaxNodeId + 1;
inline constexpr size_t kMaxBucketCount = size_t{1} << 18U;

using BucketList = absl::InlinedVector<BucketId, 4>;

using Duration = std::chrono::microseconds;
using Time = std::chrono::microseconds;  // Since an arbitrary origin; monotonic.
using Callback = absl::AnyInvocable<void()>;

// The lowest transfer rate of a healthy peer. The timeout of a large message grows accordingly.
inline constexpr size_t kMinBytesPerMicrosecond = 20;

constexpr int64_t ToMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_TYPES_H_
