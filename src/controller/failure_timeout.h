// How long a suspected node may stay silent. See journal/quorum-detection.md.
#ifndef PAIRKV_CONTROLLER_FAILURE_TIMEOUT_H_
#define PAIRKV_CONTROLLER_FAILURE_TIMEOUT_H_

#include "absl/container/btree_map.h"
#include "policy/controller_tuning.h"

namespace pairkv {

// The timeout grows with the median node's delay, with recent wrong verdicts, and with the number
// of independent faults that the reports imply. Each of these is a sign of an overload.
class FailureTimeout {
 public:
  struct Sample {
    Time time{};
    Duration elapsed{};  // Since the previous sample.
    size_t node_count = 0;
    size_t fault_count = 0;
    bool replaces_fault_count = false;  // The earlier counts were of one fault.
  };

  // `tuning` outlives the timeout.
  explicit FailureTimeout(const ControllerTuning& tuning) : tuning_(tuning) {}

  void RemoveNode(NodeId node) { longest_stalls_.erase(node); }
  // A node that is not slow has answered a ping after `round_trip`, at `now`. Each heartbeat is a
  // RecordStall, and may be one of the other two.
  void RecordStall(NodeId node, Duration round_trip, Time now);
  void RecordAnswerBeforeVerdict(Duration round_trip);
  void RecordWrongVerdict(Duration round_trip);
  void SetMedianDelay(Duration delay) { base_ = tuning_.failure_timeout.ToDuration(delay); }
  void Update(const Sample& sample);

  // A longer stall is a failure, and no reason to wait longer.
  Duration max_stall() const { return tuning_.failure_timeout.max / 2; }
  Duration value() const { return value_; }
  Duration base() const { return base_; }
  double fault_count() const { return fault_count_; }

 private:
  struct Stall {
    Duration duration{};
    Time end_time{};
  };

  // Forgets old stalls, and returns the limit that the others set for the backoff.
  Duration UpdateCommonStall(const Sample& sample);

  const ControllerTuning& tuning_;
  absl::btree_map<NodeId, Stall> longest_stalls_;
  Duration base_ = tuning_.failure_timeout.min;  // From the median delay.
  Duration backoff_{};                           // From wrong verdicts.
  double fault_count_ = 1;
  Duration value_ = base_;  // (base_ + backoff_) * the weighted fault_count_.
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILURE_TIMEOUT_H_
