// Bounds the time that one loop iteration spends on input, and shares it among the connections.
#ifndef PAIRKV_RUNTIME_INPUT_SCHEDULER_H_
#define PAIRKV_RUNTIME_INPUT_SCHEDULER_H_

#include <algorithm>
#include <deque>

#include "policy/transport_tuning.h"
#include "runtime/runtime.h"

namespace pairkv {

// A connection handles its input in time slices. New input gets one at once while the iteration's
// budget lasts. Otherwise, and after a slice that was too short, the connection joins a round-robin
// backlog with a budget of its own, so that new input never waits for the backlog.
class InputScheduler {
 public:
  class Task {
   public:
    virtual ~Task() = default;
    // The task has left the backlog. May destroy it.
    virtual void RunSlice() = 0;
    // These two steps precede RunSlice, and must not change any behavior. Each runs for a group of
    // tasks before the next, so that the cache misses overlap. The first returns the input's size.
    virtual size_t PrefetchSlice() const { return 0; }
    virtual InputPreviewer* PreviewSlice() { return nullptr; }
  };

  InputScheduler(Runtime& runtime, const TransportTuning& tuning)
      : runtime_(runtime), tuning_(tuning) {}

  // Starts the budget for new input, and a slice, at Runtime::GetTime().
  void StartBudget();
  // Starts a slice, or returns false if the budget is used up.
  bool TryStartSlice();
  // Whether TryStartSlice has failed since the last start of a budget.
  bool is_budget_spent() const { return is_budget_spent_; }
  bool IsSliceOver() const { return runtime_.ReadPreciseTime() >= slice_end_time_; }

  // The mean time at which the input that is being passed on reached the host. The loop sets it
  // after each poll, and a connection while it passes input that it has queued.
  Time arrival_time() const { return arrival_time_; }
  void set_arrival_time(Time time) { arrival_time_ = time; }
  Duration GetInputDelay() const {
    return std::max(slice_end_time_ - tuning_.input_slice - arrival_time_, Duration::zero());
  }

  // `task` is not in the backlog.
  void AddToBacklog(Task& task);
  void RemoveFromBacklog(Task& task);

  // The input that all connections hold while they are paused or wait for a slice.
  size_t queued_bytes() const { return queued_bytes_; }
  void ChangeQueuedBytes(size_t old_byte_count, size_t new_byte_count) {
    queued_bytes_ += new_byte_count - old_byte_count;
  }

 private:
  void RunBacklog();
  // Prefetches for the first tasks of the backlog, which is not empty, and returns their number.
  size_t PrefetchGroup();

  Runtime& runtime_;
  const TransportTuning& tuning_;
  Time budget_end_time_ = Time::max();
  Time slice_end_time_ = Time::max();
  bool is_budget_spent_ = false;
  Time arrival_time_{};
  std::deque<Task*> backlog_;
  size_t queued_bytes_ = 0;
  uint64_t& postponed_count_ = runtime_.counters().Get("input_postponements");
  Timer backlog_timer_{runtime_, [this] { RunBacklog(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_INPUT_SCHEDULER_H_
