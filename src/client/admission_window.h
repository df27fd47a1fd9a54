// Detects overload, and then limits the running calls of one client. See journal/overload.md.
#ifndef PAIRKV_CLIENT_ADMISSION_WINDOW_H_
#define PAIRKV_CLIENT_ADMISSION_WINDOW_H_

#include <array>

#include "common/types.h"

namespace pairkv {

// Overload is the conjunction of two symptoms: calls arrive faster than they are answered, and the
// answers are slow. A closed loop, a burst or a slow disk has only the second; a failover has the
// first and then the second. Without overload there is no limit.
class AdmissionWindow {
 public:
  // Identifies the interval in which a call took its slot. 0 is no slot.
  using Slot = uint64_t;

  bool is_limiting() const { return is_limiting_; }
  bool is_full() const { return is_limiting_ && used_slot_count_ >= size_; }
  size_t size() const { return size_; }
  // Returns true once the overload has lasted longer than a failover or a closed loop's start.
  bool IsSustained(Time now) const;

  // Call it before the other methods whenever `now` may have changed.
  void AdvanceTime(Time now, size_t pending_count, bool has_deferred_calls) {
    if (now >= min_interval_end_) [[unlikely]] {
      EndIntervalIfDue(now, pending_count, has_deferred_calls);
    }
  }
  void RecordArrival() { ++GetInterval(0).arrival_count; }
  void RecordAnswer(Duration latency);

  // A slot expires after a few intervals, so that a stalled node does not fill the window.
  Slot AcquireSlot();
  void ReleaseSlot(Slot slot);

 private:
  struct Interval {
    Time start_time{};
    size_t arrival_count = 0;
    size_t answer_count = 0;
    size_t queued_count = 0;  // Of the answers, those slower than `unqueued_latency_`.
    size_t used_slot_count = 0;
    Duration latency_sum{};
    Duration unclipped_latency_sum{};
    int64_t weight_sum = 0;
    Duration weighted_latency_sum{};

    Duration GetMeanLatency() const;
    // Weights each call by its latency, because the slowest kind of call is the first to be late.
    Duration GetWeightedLatency() const;
    // Returns true if significantly more calls arrived than were answered.
    bool HasGrown(size_t pending_count, double noise_factor) const;
    // Returns true if the mean latency has risen by `factor`, or cannot rise further.
    bool IsSlowerThan(const Interval& earlier, double factor) const;
  };
  static constexpr size_t kIntervalCount = 32;

  // `age` 0 is the current interval.
  Interval& GetInterval(size_t age) { return intervals_[(interval_index_ - age) % kIntervalCount]; }
  void EndIntervalIfDue(Time now, size_t pending_count, bool has_deferred_calls);
  Interval SumIntervals(size_t first_age, size_t count);
  bool IsBacklogGrowing(Time now, size_t pending_count);
  // In calls per second.
  double GetArrivalRate(Time now);
  bool IsNormalLoad(Time now);
  bool HasOverloadStarted(size_t pending_count);
  void StartLimiting(Time now);
  void Resize(Time now, bool has_deferred_calls);

  std::array<Interval, kIntervalCount> intervals_;
  uint64_t interval_index_ = kIntervalCount;
  Time min_interval_end_{};
  size_t used_slot_count_ = 0;
  Duration base_latency_{};  // The estimated mean latency without queueing.
  // A slower call has queued. It falls to a multiple of the least latency of any call.
  Duration unqueued_latency_ = std::chrono::milliseconds(20);
  double normal_rate_ = 0;  // The last arrival rate that was served promptly.
  Time normal_rate_expiry_time_{};

  // The rest is valid while `is_limiting_`.
  bool is_limiting_ = false;
  size_t size_ = 0;
  size_t min_size_ = 0;
  Time limit_start_time_{};
  uint64_t limit_start_index_ = 0;
  uint64_t decrease_index_ = 0;
  bool has_backlog_grown_ = false;  // In the last complete interval.
  Time base_expiry_time_{};
  size_t probe_count_ = 0;    // Consecutive intervals at `min_size_` with too high a latency.
  Duration probe_latency_{};  // The lowest of them.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_ADMISSION_WINDOW_H_
