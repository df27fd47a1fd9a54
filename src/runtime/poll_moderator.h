// Decides when the loop of a busy client polls at an interval, instead of being woken by each
// reply, as a network card moderates its interrupts. It performs no I/O. See
// journal/client-wakeups.md.
#ifndef PAIRKV_RUNTIME_POLL_MODERATOR_H_
#define PAIRKV_RUNTIME_POLL_MODERATOR_H_

#include <algorithm>
#include <utility>

#include "common/types.h"

namespace pairkv {

class PollModerator {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(20);
  // The interval is at most the mean round trip divided by this, and a reply waits for half of it.
  // It must also hold one reply on average, so a loop with fewer requests in flight has none.
  static constexpr int kRoundTripDivisor = 5;
  // A longer interval would save few further wakeups.
  static constexpr int kMaxRepliesPerInterval = 3;
  // After this many intervals without a reply, the loop watches its sockets until the next one.
  static constexpr int kMaxSilentIntervalCount = 8;

  explicit PollModerator(Duration max_interval) : max_interval_(max_interval) {}

  void RecordReply(Time now, Duration round_trip) {
    last_reply_time_ = now;
    round_trip_sum_ += round_trip;
    ++reply_count_;
    if (now < window_start_time_ + kWindow) return;
    const int64_t reply_count = std::exchange(reply_count_, 0);
    const Duration mean_gap = (now - std::exchange(window_start_time_, now)) / reply_count;
    const Duration mean_round_trip = std::exchange(round_trip_sum_, {}) / reply_count;
    interval_ = std::min(
        {max_interval_, mean_round_trip / kRoundTripDivisor, kMaxRepliesPerInterval * mean_gap});
    if (interval_ < mean_gap) interval_ = Duration::zero();
  }

  // Returns the time from one poll to the next, or 0 if input should wake the loop.
  Duration GetInterval(Time now) const {
    const bool has_replies = now < last_reply_time_ + kMaxSilentIntervalCount * interval_;
    return has_replies ? interval_ : Duration::zero();
  }

 private:
  const Duration max_interval_;
  Duration interval_{};
  Time last_reply_time_{};
  Time window_start_time_{};
  Duration round_trip_sum_{};  // Since `window_start_time_`, as is the next.
  int64_t reply_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_POLL_MODERATOR_H_
