// Retry delays. See journal/conflict-backoff.md.
#ifndef PAIRKV_CLIENT_BACKOFF_H_
#define PAIRKV_CLIENT_BACKOFF_H_

#include <algorithm>

#include "runtime/runtime.h"

namespace pairkv {

// Returns a uniform delay from 0 to min(`base` * 2^`retry_count`, `limit`).
inline Duration DrawBackoff(Runtime& runtime, Duration base, uint32_t retry_count, Duration limit) {
  const Duration window = std::min(base * (int64_t{1} << std::min(retry_count, 20U)), limit);
  return Duration(runtime.GenerateRandom() % static_cast<uint64_t>(window.count() + 1));
}

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_BACKOFF_H_
