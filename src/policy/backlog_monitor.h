// Decides what a client does with the calls that exceed its credit. See journal/admission.md.
#ifndef PAIRKV_POLICY_BACKLOG_MONITOR_H_
#define PAIRKV_POLICY_BACKLOG_MONITOR_H_

#include "policy/client_tuning.h"

namespace pairkv {

// A closed loop of callers and a bulk of calls can wait for credit, because their number does not
// grow. Only a backlog that keeps growing is refused. The monitor compares arrivals and completions
// in periods that last until the counts are conclusive, which takes longer in a smaller client.
class BacklogMonitor {
 public:
  // `tuning` outlives the monitor. No backlog that is younger than `max_queue_delay` is refused.
  BacklogMonitor(const CreditTuning& tuning, Duration max_queue_delay)
      : tuning_(tuning), max_queue_delay_(max_queue_delay) {}

  bool is_constant() const { return state_ == State::kConstant; }
  // Also true before the growth is conclusive.
  bool IsProbablyGrowing() const;
  bool is_refusing() const { return state_ == State::kRefusing; }

  void RecordArrival() {
    ++arrival_count_;
    ++backlog_arrival_count_;
  }
  // For each call that ends, unless it is refused.
  void RecordCompletion(Time now) {
    ++completion_count_;
    ++window_completion_count_;
    if (now - window_start_time_ >= kRateWindow) [[unlikely]] {
      EndWindow(now);
    }
  }
  // A new call has found no credit.
  void RecordExcessCall(Time now) { excess_time_ = now; }
  // A new call has found no space.
  void RecordLostCall(Time now) {
    if (state_ == State::kGrowing) StartRefusing(now);
  }
  // Call it whenever a call meets a limit. `oldest_wait` is of the `waiting_count` calls.
  void UpdateState(Time now, size_t waiting_count, Duration oldest_wait);

 private:
  enum class State : uint8_t {
    kUndecided,  // Or shrinking.
    kConstant,
    kGrowing,
    kRefusing,
    // Callers that repeat a refused call look like an open loop, so refusals last only for
    // `refusal_duration`. They resume at once if the backlog grows after those callers have
    // returned.
    kAwaitingRepeats,
    kConfirmingGrowth,
  };

  static constexpr Duration kRateWindow = std::chrono::milliseconds(250);

  void EndWindow(Time now);
  // Returns true if the backlog is young, and the calls arrive no faster than they were served
  // before it. Its cause is then a loss of capacity, and most of those end within seconds.
  bool IsCapacityLoss(Time now) const;
  void StartRefusing(Time now);
  void StartPeriod(State state, Time now);

  const CreditTuning& tuning_;
  const Duration max_queue_delay_;
  State state_ = State::kUndecided;
  Time update_time_{};
  Time excess_time_{};
  Time refusal_end_time_{};
  Time period_start_time_{};
  int64_t arrival_count_ = 0;  // These two are of the period.
  int64_t completion_count_ = 0;

  Time window_start_time_{};
  int64_t window_completion_count_ = 0;
  bool has_window_backlog_ = false;
  double last_rate_ = 0;    // The completions per second of the last window.
  double normal_rate_ = 0;  // Their average over the windows without a backlog, since any refusal.
  Time backlog_start_time_{};
  int64_t backlog_arrival_count_ = 0;  // Since then.
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_BACKLOG_MONITOR_H_
