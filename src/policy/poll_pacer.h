// Decides whether an event loop waits between its polls, so that several messages share a wakeup,
// a sync and a packet. It performs no I/O. See docs/transport.md and journal/poll-pacing.md.
#ifndef PAIRKV_POLICY_POLL_PACER_H_
#define PAIRKV_POLICY_POLL_PACER_H_

#include <algorithm>
#include <array>

#include "common/counters.h"
#include "policy/transport_tuning.h"

namespace pairkv {

// The wait adds latency. That costs an open-loop load nothing else, but it slows callers that send
// their next request after a reply. Only an experiment tells the two apart, so once in each cycle
// the pacer does the opposite for one window, and compares the request rates. Windows follow the
// wall clock, so that all nodes of a cluster make the same experiment at the same time.
class PollPacer {
 public:
  // An `interval` of 0 disables pacing.
  PollPacer(Duration interval, const TransportTuning& tuning, Counters& counters)
      : interval_(interval), tuning_(tuning), paced_poll_count_(counters.Get("paced_polls")) {}

  bool is_enabled() const { return interval_ > Duration::zero(); }

  // Precedes the RecordRequest calls of each loop iteration.
  void RecordPoll(Time now, int64_t unix_time_ms);
  void RecordRequest() { ++request_counts_[window_ % kWindowsPerCycle]; }
  // Lets the loop poll without waiting for `duration`, and for at least one interval.
  void Suspend(Time now, Duration duration = {}) {
    suspension_end_time_ = std::max(suspension_end_time_, now + std::max(duration, interval_));
  }
  // Returns how long the loop should sleep before its next poll.
  Duration GetPollDelay(Time now);

 private:
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(40);
  static constexpr uint64_t kWindowsPerCycle = 25;

  bool IsPacedWindow() const;
  bool HasEnoughRequests() const;
  // Evaluates window_, which has ended.
  void CompleteWindow();
  // Returns the mean request count of the `window_count` windows before window_.
  double GetBaseline(uint64_t window_count) const;
  bool IsSlowedByPacing(double paced_count, double unpaced_count) const;

  const Duration interval_;
  const TransportTuning tuning_;
  uint64_t& paced_poll_count_;
  uint64_t window_ = 0;  // Counted from the Unix epoch.
  std::array<uint32_t, kWindowsPerCycle> request_counts_{};
  bool is_active_ = false;
  bool is_paced_window_ = false;
  uint64_t cycles_per_trial_ = 1;  // While inactive. A power of two, so that nodes agree.
  Time last_poll_time_{};
  Time suspension_end_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_POLL_PACER_H_
