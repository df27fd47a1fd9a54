// Finds the nodes that work, but much more slowly than the others. A trade involves about six
// nodes, so one slow machine delays many trades. See journal/scaling-slow-machines.md.
#ifndef PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_
#define PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_

#include <optional>
#include <string_view>

#include "absl/container/btree_map.h"
#include "common/counters.h"
#include "common/types.h"
#include "controller/decaying_duration.h"

namespace pairkv {

struct Heartbeat {
  Time time{};
  Duration round_trip{};
  Duration sync_age{};  // Of the node's pending log write.
  LogPosition log_position = 0;
};

// A quarantined node is drained. Without load it can hardly show whether it is still slow, so it is
// released on probation: less evidence quarantines it again, and for longer.
class SlowNodeDetector {
 public:
  explicit SlowNodeDetector(Counters& counters) : counters_(counters) {}

  // Starts to watch a node, and forgets its earlier incarnation.
  void AddNode(NodeId node);
  void RemoveNode(NodeId node) { nodes_.erase(node); }

  // These three take nodes that were added.
  // Continues a quarantine that an earlier controller began, for a full duration.
  void ResumeQuarantine(NodeId node, Time now);
  void RecordHeartbeat(NodeId node, const Heartbeat& heartbeat);
  void RecordBriefEviction(NodeId node, Time now);
  // For a short time, no delay counts against a node, and no quarantine starts or ends.
  void RecordOverload(Time now);

  // Compares the nodes. Returns true if IsQuarantined or NeedsEvacuation has changed for any.
  bool Update(Time now);
  bool IsQuarantined(NodeId node) const;
  // True if `node` is quarantined, and so slow that most requests to it are late anyway.
  bool NeedsEvacuation(NodeId node) const { return nodes_.at(node).needs_evacuation; }
  // True while `node` is slower than the others, whatever the cause, or the cluster is overloaded.
  bool IsSlow(NodeId node) const;
  // Returns by how much the delay of `node` has exceeded the median in about the last 8 s.
  Duration GetRelativeDelay(NodeId node) const;
  // True while more frequent heartbeats would sooner confirm or dispel a suspicion.
  bool NeedsMoreSamples(NodeId node) const;

 private:
  struct NodeState {
    Heartbeat last_heartbeat;
    // A heartbeat's delay excludes this, so a distant node is not slow.
    Duration min_round_trip = Duration::max();
    Duration unlimited_delay{};  // Of the last heartbeat.
    Duration last_delay{};       // The same, unless it far exceeded the one before.
    Duration mean_delay{};       // A moving average.
    Duration relative_delay{};
    // The cumulative sum of its delays minus threshold_, but never negative.
    Duration excess_delay{};
    // Like excess_delay, but without a limit, and only time reduces it. It ranks the slow nodes.
    DecayingDuration<300> penalty;
    std::optional<Time> brief_eviction_time;
    bool is_quarantined = false;
    bool has_severe_delay = false;  // In both of its last two heartbeats.
    bool needs_evacuation = false;
    // Of its latest quarantine.
    Time quarantine_end_time{};
    uint32_t quarantine_count = 0;
  };

  // Of the nodes that are not quarantined.
  Duration ComputePercentile(Duration NodeState::*delay, int64_t percent) const;
  void UpdateThreshold(Time now);
  bool QuarantineSlowestNode(Time now);
  // Returns false if too many nodes are quarantined. A node that `is_urgent` may use a reserve, and
  // then replace one with a much lower penalty.
  bool ReserveQuarantine(NodeId node, Time now, bool is_urgent);
  void StartQuarantine(NodeId node, Time now, Duration min_duration, std::string_view reason);
  void EndQuarantine(NodeId node, Time now);

  Counters& counters_;
  absl::btree_map<NodeId, NodeState> nodes_;
  Duration median_delay_{};
  std::optional<Duration> threshold_;  // Empty while many nodes are slow, and until resume_time_.
  Time overload_start_time_{};
  Time resume_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_
