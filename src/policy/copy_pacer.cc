#include "policy/copy_pacer.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kDelayInterval = std::chrono::milliseconds(10);
// This many bytes pause the copies for the excess of the queue delay. Sending and installing them
// takes about 0.25 ms of CPU time.
constexpr int64_t kBytesPerPause = int64_t{32} << 10U;
// Bytes that were in flight, or that requests waited for, pause the copies for no longer.
constexpr Duration kMaxTotalPause = std::chrono::milliseconds(400);

}  // namespace

void CopyPacer::StartInterval(Time now) {
  mean_delay_ =
      std::exchange(delay_sum_, {}) / std::max<int64_t>(std::exchange(request_count_, 0), 1);
  if (!HasRequests(now)) mean_delay_ = {};
  interval_end_time_ = now + kDelayInterval;
}

// An overloaded loop may take several intervals for one iteration.
bool CopyPacer::HasRequests(Time now) const {
  return now < interval_end_time_ + kDelayInterval + std::min(2 * mean_delay_, kMaxTotalPause);
}

Time CopyPacer::ChargeBytes(Time now, Time resume_time, size_t byte_count) const {
  const Duration excess_delay = HasRequests(now)
                                    ? std::clamp(mean_delay_ - tuning_.tolerated_request_delay,
                                                 Duration::zero(), tuning_.max_chunk_pause)
                                    : Duration::zero();
  return std::min(
      std::max(now, resume_time) + excess_delay * static_cast<int64_t>(byte_count) / kBytesPerPause,
      now + kMaxTotalPause);
}

}  // namespace pairkv
