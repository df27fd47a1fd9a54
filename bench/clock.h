// The clock of measurements. Runtime::GetTime may be cached, which would hide the generator's lag.
#ifndef PAIRKV_BENCH_CLOCK_H_
#define PAIRKV_BENCH_CLOCK_H_

#include <chrono>

#include "common/types.h"

namespace pairkv::bench {

using Clock = std::chrono::steady_clock;

// The result is negative before `origin`.
inline Duration GetTimeSince(Clock::time_point origin) {
  return std::chrono::duration_cast<Duration>(Clock::now() - origin);
}
inline Duration GetUnixTime() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}
inline Clock::time_point ConvertUnixTime(int64_t unix_ms) {
  return Clock::now() + (std::chrono::milliseconds(unix_ms) - GetUnixTime());
}
constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_CLOCK_H_
