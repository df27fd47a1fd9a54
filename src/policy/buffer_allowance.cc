#include "policy/buffer_allowance.h"

#include <algorithm>

#include "policy/memory_budget.h"

namespace pairkv {
namespace {

// A node has a pool for RESP and one for native clients. The other half is for spare capacity, and
// for the copies of the messages in progress.
constexpr size_t kFreeMemoryDivisor = 4;
constexpr size_t kMinLimitBytes = size_t{16} << 20U;
constexpr Duration kMinMeasurementInterval = std::chrono::milliseconds(100);
// A measurement visits every page of the heap, so the interval is a multiple of its duration.
constexpr int kMeasurementIntervalFactor = 100;

}  // namespace

size_t BufferAllowance::ComputeLimitBytes(size_t buffered_bytes, size_t max_bytes,
                                          size_t process_limit_bytes) {
  if (buffered_bytes > kMinLimitBytes / 4 && measure_process_memory_ &&
      runtime_.GetTime() >= next_measurement_time_) {
    const Time start_time = runtime_.ReadPreciseTime();
    const size_t total_bytes = std::max(process_limit_bytes, kMinProcessLimitBytes);
    const size_t used_bytes = measure_process_memory_(
        total_bytes - kFreeMemoryDivisor * std::min(max_bytes, total_bytes / kFreeMemoryDivisor));
    const size_t available_bytes =
        total_bytes + buffered_bytes - std::min(used_bytes, total_bytes + buffered_bytes);
    limit_bytes_ = std::max(available_bytes / kFreeMemoryDivisor, kMinLimitBytes);
    const Duration duration = runtime_.ReadPreciseTime() - start_time;
    next_measurement_time_ =
        start_time + std::max(kMinMeasurementInterval, kMeasurementIntervalFactor * duration);
  }
  return std::min(limit_bytes_, max_bytes);
}

}  // namespace pairkv
