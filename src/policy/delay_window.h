// Flow control that bounds the time which a sender's data waits in queues.
#ifndef PAIRKV_POLICY_DELAY_WINDOW_H_
#define PAIRKV_POLICY_DELAY_WINDOW_H_

#include <deque>

#include "common/types.h"

namespace pairkv {

// Limits the bytes in flight to those that were completed within the least observed delay plus
// `queue_delay`. By Little's law, they then wait for about `queue_delay` at a bottleneck. Without
// a bottleneck the limit grows exponentially.
class DelayWindow {
 public:
  DelayWindow(size_t min_bytes, Duration queue_delay)
      : min_bytes_(min_bytes), queue_delay_(queue_delay) {}

  void RecordCompletion(size_t byte_count, Time send_time, Time now);
  size_t GetLimit(Time now);
  Duration min_delay() const { return min_delay_; }

 private:
  struct Completion {
    size_t byte_count = 0;
    Time time{};
  };

  size_t min_bytes_;
  Duration queue_delay_;
  Duration min_delay_{};  // Since the last idle period.
  Time last_completion_time_ = Time::min();
  std::deque<Completion> completions_;
  size_t completed_bytes_ = 0;
};

// The sends to one peer that are not complete yet. They complete in order.
class FlightQueue {
 public:
  bool empty() const { return flights_.empty(); }
  size_t size() const { return flights_.size(); }
  size_t byte_count() const { return byte_count_; }

  void Add(size_t byte_count, Time now);
  // Requires that the queue is not empty.
  void CompleteOldest(DelayWindow& window, Time now);
  // Completes the sends that are not among the last `remaining_bytes`.
  void CompleteAllBut(size_t remaining_bytes, DelayWindow& window, Time now);
  // Returns for how long sends have been outstanding without a completion.
  Duration GetStallDuration(Time now) const {
    return empty() ? Duration::zero() : now - progress_time_;
  }
  // Returns the time that `byte_count` bytes take at the recent rate of CompleteAllBut. It is 0 if
  // each such call has emptied the queue, as on a path that is faster than its sender.
  Duration EstimateDrainDuration() const;

 private:
  struct Flight {
    size_t byte_count = 0;
    Time send_time{};
  };

  std::deque<Flight> flights_;
  size_t byte_count_ = 0;
  Time progress_time_{};
  // Decaying sums, whose ratio is the rate of the path.
  size_t busy_bytes_ = 0;
  Duration busy_duration_{};
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_DELAY_WINDOW_H_
