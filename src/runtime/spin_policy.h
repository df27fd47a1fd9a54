// Decides how long an event loop polls before it sleeps. That saves the time of a wakeup, and is
// harmful unless the loop has a core to itself. It performs no I/O. See
// journal/backlog-batching.md.
#ifndef PAIRKV_RUNTIME_SPIN_POLICY_H_
#define PAIRKV_RUNTIME_SPIN_POLICY_H_

#include <utility>

#include "common/types.h"

namespace pairkv {

class SpinPolicy {
 public:
  static constexpr Duration kReviewInterval = std::chrono::milliseconds(100);
  static constexpr Duration kContentionBackoff = std::chrono::seconds(10);
  // After a longer sleep, the next input is unlikely to arrive during a spin.
  static constexpr Duration kMaxBusySleep = std::chrono::milliseconds(1);

  explicit SpinPolicy(Duration max_spin) : max_spin_(max_spin) {}

  Duration GetSpinDuration() const {
    return is_allowed_ && is_busy_ ? max_spin_ : Duration::zero();
  }
  void RecordSleep(Duration duration) { is_busy_ = duration <= kMaxBusySleep; }

  bool IsReviewDue(Time now) const {
    return max_spin_ > Duration::zero() && now >= review_time_ + kReviewInterval;
  }
  // `run_queue_time` is the total that the loop's thread has waited for a core, and `is_pinned`
  // whether it may use only one. Without spinning, that time is mostly the latency of wakeups.
  void ReviewCore(Time now, Duration run_queue_time, bool is_pinned) {
    const Duration elapsed = now - std::exchange(review_time_, now);
    const Duration waited = run_queue_time - std::exchange(run_queue_time_, run_queue_time);
    if (is_allowed_ && waited > elapsed / kContentionDivisor)
      backoff_end_time_ = now + kContentionBackoff;
    is_allowed_ = is_pinned && now >= backoff_end_time_;
  }

 private:
  static constexpr int kContentionDivisor = 8;

  const Duration max_spin_;
  bool is_allowed_ = false;
  bool is_busy_ = false;
  Time backoff_end_time_{};
  Time review_time_{};
  Duration run_queue_time_{};  // At `review_time_`.
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_SPIN_POLICY_H_
