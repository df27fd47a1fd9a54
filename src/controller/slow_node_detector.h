// Finds the nodes that work, but much more slowly than the others. A trade involves about six
// nodes, so one slow machine delays many trades. See journal/scaling-slow-machines.md.
#ifndef PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_
#define PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_

#include <optional>
#include <string_view>

#include "absl/container/btree_map.h"
#include "common/counters.h"
#include "common/types.h"

namespace pairkv {

// A quarantined node is drained. It cannot show whether it would still be slow under load, so its
// quarantine simply ends, and a repeated one lasts longer.
class SlowNodeDetector {
 public:
  static constexpr int kHeartbeatsPerWindow = 32;

  explicit SlowNodeDetector(Counters& counters) : counters_(counters) {}

  // Starts to watch a node, and forgets its earlier incarnation.
  void AddNode(NodeId node) { nodes_[node] = {}; }
  void RemoveNode(NodeId node) { nodes_.erase(node); }

  // These two take nodes that were added. `sync_age` is that of the node's pending log write.
  void RecordHeartbeat(NodeId node, Duration round_trip, Duration sync_age);
  void RecordBriefEviction(NodeId node, Time now);

  // Compares the nodes if a window of `window_duration` has ended, and ends expired quarantines.
  // Returns true if IsQuarantined has changed for a node.
  bool Update(Time now, Duration window_duration);
  bool IsQuarantined(NodeId node) const;

 private:
  struct NodeState {
    Duration min_round_trip = Duration::max();
    // Of the current window. A delay excludes min_round_trip, so a distant node is not slow.
    Duration delay_sum{};
    int sample_count = 0;
    int slow_window_count = 0;  // Consecutive ones.
    std::optional<Time> brief_eviction_time;
    uint32_t quarantine_count = 0;
    Time quarantine_end_time{};
    bool is_quarantined = false;
  };

  // Returns true if it quarantined a node.
  bool EndWindow(Time now);
  // Returns false if too many nodes are quarantined already.
  bool StartQuarantine(NodeId node, Time now, std::string_view reason);

  Counters& counters_;
  absl::btree_map<NodeId, NodeState> nodes_;
  std::optional<Time> window_start_time_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_SLOW_NODE_DETECTOR_H_
