#include "client/backoff.h"

namespace pairkv {

using std::chrono_literals::operator""ms;

Duration DrawBackoff(Runtime& runtime, Duration base, uint32_t retry_count, Duration limit) {
  const Duration window = std::min(base * (int64_t{1} << std::min(retry_count, 20U)), limit);
  return Duration(runtime.GenerateRandom() % static_cast<uint64_t>(window.count() + 1));
}

Duration DrawConflictBackoff(Runtime& runtime, BackoffPolicy policy, Duration round_trip,
                             uint32_t retry_count) {
  switch (policy) {
    case BackoffPolicy::kNone:
    case BackoffPolicy::kWaitForUnlock:
      return Duration::zero();
    case BackoffPolicy::kExponential:
      return DrawBackoff(runtime, 1ms, retry_count, 128ms);
    case BackoffPolicy::kRoundTrip:
      break;
  }
  return DrawBackoff(runtime, round_trip, retry_count, 8 * round_trip);
}

}  // namespace pairkv
