// Decides when a busy event loop sleeps before it polls, so that one wakeup serves more events.
#ifndef PAIRKV_RUNTIME_POLL_MODERATOR_H_
#define PAIRKV_RUNTIME_POLL_MODERATOR_H_

#include <algorithm>

#include "common/types.h"

namespace pairkv {

class PollModerator {
 public:
  // An `interval` of 0 disables moderation.
  explicit PollModerator(Duration interval) : interval_(interval) {}

  // Returns how long to sleep before the next poll.
  Duration GetSleepDuration(Time now) const {
    if (!is_busy_ || now < suspension_end_) return Duration::zero();
    return std::max(Duration::zero(), last_poll_time_ + interval_ - now);
  }

  void RecordPoll(Time now, size_t event_count, bool has_slept) {
    is_busy_ = has_slept || (event_count > 0 && now - last_poll_time_ < interval_);
    last_poll_time_ = now;
    if (!has_slept) return;
    // A few sequential callers also keep the loop busy, but a sleep only delays them.
    surplus_event_count_ =
        std::min(kMaxSurplusEventCount,
                 surplus_event_count_ + static_cast<int64_t>(event_count) - kMinEventsPerSleep);
    if (surplus_event_count_ >= 0) return;
    surplus_event_count_ = 0;
    suspension_end_ = now + kSuspensionIntervalCount * interval_;
  }

 private:
  static constexpr int64_t kMinEventsPerSleep = 2;
  static constexpr int64_t kMaxSurplusEventCount = 8;
  static constexpr int kSuspensionIntervalCount = 50;

  Duration interval_;
  Time last_poll_time_{};
  Time suspension_end_{};
  int64_t surplus_event_count_ = 0;
  bool is_busy_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_POLL_MODERATOR_H_
