// Limits the running calls of one client. See journal/concurrency-limit.md.
#ifndef PAIRKV_POLICY_CONCURRENCY_LIMIT_H_
#define PAIRKV_POLICY_CONCURRENCY_LIMIT_H_

#include <array>
#include <optional>
#include <vector>

#include "policy/client_tuning.h"
#include "policy/closed_loop_probe.h"

namespace pairkv {

// The limit is large and fixed unless the cluster is overloaded: the median call has queued for
// long, that time is rising, and calls arrive faster than they are answered. A closed loop, a slow
// disk and a failover each lack one of these. From then until no call waits any more, the limit
// holds the median latency at a target. Time advances in rounds of about that median.
class ConcurrencyLimit {
 public:
  using Slot = uint64_t;  // The round in which a call started. 0 is no slot.

  // `tuning` outlives the limit. `max_queue_delay` is the latency above which overload may start.
  ConcurrencyLimit(const ConcurrencyTuning& tuning, Duration max_queue_delay)
      : tuning_(tuning), max_queue_delay_(max_queue_delay) {}

  // Returns true while the backlog grows, so that only the newest calls can be on time.
  bool is_overloaded() const { return overload_ && overload_->is_backlog_growing; }
  // Returns true if calls that have waited for long should be refused.
  bool is_overload_sustained() const {
    return overload_ && overload_->is_sustained && !overload_->probe.is_running();
  }
  size_t size() const { return overload_ ? static_cast<size_t>(overload_->size) : max_size_; }
  bool is_full() const { return used_slot_count_ >= size(); }
  Time round_end_time() const { return round_end_time_; }
  // size() is 0 until this has been called.
  void set_node_count(size_t node_count) { max_size_ = node_count * tuning_.max_calls_per_node; }

  // Call it before the other methods whenever `now` may have changed. `wait_duration` is how long
  // the oldest call has waited for a slot, or nullopt if none waits.
  void AdvanceTime(Time now, Time unix_time, std::optional<Duration> wait_duration) {
    if (now >= round_end_time_) [[unlikely]] {
      EndRound(now, unix_time, wait_duration);
    }
  }
  // A waiting call has timed out or has no space. That makes an overload sustained.
  void RecordLostCall() {
    if (is_overloaded()) overload_->is_sustained = true;
  }
  void RecordArrival() {
    ++period_.arrival_count;
    if (overload_) overload_->probe.RecordArrival();
  }
  // `latency` excludes the wait for a slot.
  void RecordAnswer(Duration latency);

  // A slot expires after a few rounds, so calls that wait for a failed pair block no others.
  Slot AcquireSlot();
  void ReleaseSlot(Slot slot);

 private:
  // The time over which arrivals and answers are compared.
  struct Period {
    Time start_time{};
    Duration start_delay{};  // The median latency plus the wait for a slot.
    double arrival_count = 0;
    double answer_count = 0;
  };
  struct Overload {
    bool is_backlog_growing = true;
    bool is_sustained = false;
    double size = 0;
    double min_size = 0;
    Time first_drain_end_time{};
    Time last_wait_time{};
    ClosedLoopProbe probe;
  };
  static constexpr size_t kSlotRoundCount = 6;

  void EndRound(Time now, Time unix_time, std::optional<Duration> wait_duration);
  // Starts or ends the overload. `delay` is as Period::start_delay.
  void DetectOverload(Time now, Duration delay);
  void AdjustSize(Time now, Time unix_time, bool has_waiting_calls);

  const ConcurrencyTuning& tuning_;
  const Duration max_queue_delay_;
  size_t max_size_ = 0;
  Slot round_ = kSlotRoundCount;
  Time round_end_time_{};
  std::array<size_t, kSlotRoundCount> used_slot_counts_{};  // Indexed by round, cyclically.
  size_t used_slot_count_ = 0;
  std::vector<Duration> samples_;  // The latest latencies since `median_latency_` was computed.
  size_t sample_count_ = 0;
  Duration median_latency_{};
  // The least median of the previous and of the current drain interval. The lesser one is the base
  // latency: that of the network and the disks, without queueing.
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};
  int64_t drain_index_ = 0;
  Period period_;
  std::optional<Overload> overload_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CONCURRENCY_LIMIT_H_
