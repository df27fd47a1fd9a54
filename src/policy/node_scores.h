// One score for each node, which measures how much more it delays requests than the others do.
// See journal/node-score.md.
#ifndef PAIRKV_POLICY_NODE_SCORES_H_
#define PAIRKV_POLICY_NODE_SCORES_H_

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "policy/controller_tuning.h"

namespace pairkv {

struct Heartbeat {
  Time time{};
  Duration round_trip{};
  // The age of the node's pending log write, plus the time that its partners had already waited.
  Duration other_delay{};
  LogPosition log_position = 0;
  // The node's own copies explain this much of `round_trip`, and would delay any node as much.
  Duration copy_queue_delay{};
  uint64_t pending_image_bytes = 0;  // For which its log write may wait.
  Duration missed_delay{};           // The partners' part of `other_delay`.
  uint64_t request_count = 0;        // Since the node started.
  // The node's median queueing delay to other processes since it last reported one. Unlike
  // `round_trip`, it omits the delays of the controller's machine. Absent on loopback.
  std::optional<Duration> machine_delay = std::nullopt;
};

// A score is the integral of the node's delay above a threshold, and falls at a constant rate. At 1
// the node is slow. It is then excluded from holding buckets, if the limit allows, until the score
// is 0 again. The threshold follows the delays of the other nodes, so an overload raises no score.
class NodeScores {
 public:
  enum class DelayKind : uint8_t { kNone, kAnswers, kLogWrites, kPackets };

  struct Node {
    double score = 0;
    bool is_excluded = false;
    uint64_t domain = 0;  // Identifies its zone, or else its host.
    bool has_zone = false;
    // No server can verify a client's report, so reports have a score that excludes no node.
    double client_report_score = 0;
    // From a `client_report_score` of 1 until it is 0.
    bool is_unreachable_by_clients = false;
    // A heartbeat's delay is its round trip above this one, plus its other_delay.
    Duration min_round_trip = Duration::max();
    Duration last_delay{};
    Duration mean_delay{};     // Of the last few heartbeats.
    Duration mean_sync_age{};  // The part of `mean_delay` for which its log writes were pending.
    // From the last heartbeat that raised the score. An excluded node may have no delay.
    Duration slow_delay{};
    DelayKind slow_delay_kind = DelayKind::kNone;
    double requests_per_second = 0;         // Of the last few heartbeats.
    Duration relative_delay{};              // Above the median node's, over several seconds.
    Duration mean_machine_delay{};          // Of the last few reports.
    Time machine_delay_time = Time::min();  // Of the last report.
    Heartbeat last_heartbeat;
    Duration peak_other_delay{};  // Decays within seconds.
    Time client_report_end_time = Time::min();
    // Each is set to a second after a heartbeat: one that was late, and one whose log had grown.
    Time stall_end_time = Time::min();
    Time write_end_time = Time::min();

    bool HasHighScore() const { return is_excluded || score >= 1; }
    bool IsSlow() const { return HasHighScore() || is_unreachable_by_clients; }
  };

  // `tuning` outlives the scores. Unless `allows_exclusion`, a slow node keeps its buckets.
  NodeScores(const ControllerTuning& tuning, bool allows_exclusion)
      : tuning_(tuning), allows_exclusion_(allows_exclusion) {}

  // A positive `excluded_score` continues an earlier exclusion of `node`.
  void AddNode(NodeId node, double excluded_score);
  void RemoveNode(NodeId node) { nodes_.erase(node); }

  // Each `node` below was added.
  const Node& GetNode(NodeId node) const { return nodes_.at(node); }
  void SetDomain(NodeId node, uint64_t domain, bool has_zone);
  // Returns an empty string unless `node` is slow.
  std::string DescribeSlowness(NodeId node) const;
  // Unless `is_scored`, `heartbeat` only updates the node's delays.
  void RecordHeartbeat(NodeId node, const Heartbeat& heartbeat, bool is_scored);
  // The process of `node` answers again after it was evicted.
  void RecordReturn(NodeId node) { RaiseScore(node, tuning_.eviction_score); }
  // Many clients cannot reach `node`, so its next heartbeats raise its client_report_score.
  void RecordClientReport(NodeId node, Time now);
  // Returns true while more frequent heartbeats would sooner show whether `node` is slow.
  bool NeedsMoreSamples(NodeId node) const;

  // Lowers the scores by `elapsed`, and sets the threshold from the current `delays` of the nodes
  // that hold buckets.
  void UpdateScores(Duration elapsed, std::vector<Duration> delays);
  // A large zone would set that threshold itself, so it is also compared with the other zones.
  // `delays` has one value for each of `nodes`.
  void UpdateZoneThresholds(std::span<const NodeId> nodes, std::span<const Duration> delays);
  int64_t GetExclusionLimit() const {
    return std::max<int64_t>(std::ssize(nodes_) / tuning_.nodes_per_exclusion, 1);
  }
  Duration median_delay() const { return median_delay_; }
  // Returns true if IsSlow or is_excluded of any node has changed since the previous call.
  bool TakeChange() { return std::exchange(has_changed_, false); }

 private:
  struct Zone {
    Duration threshold{};
    bool is_dispensable = false;  // Most nodes are outside it, in at least two other domains.
  };

  Duration GetThreshold(const Node& state) const;
  // Returns true if `state` is in a dispensable zone of which most nodes have a high score.
  bool IsInSlowZone(const Node& state) const;
  void UpdateMedianRequestRate();
  // Returns the score that the machine delay in the last heartbeat of `state` adds.
  double RecordMachineDelay(Node& state) const;
  void UpdateMachineThreshold();
  void RaiseScore(NodeId node, double increment);
  void RaiseClientReportScore(Node& state, Duration elapsed, bool is_busy);
  // Returns the score that a heartbeat with `delay` adds, `elapsed` after the previous one.
  double ComputeIncrement(Duration delay, Duration threshold, Duration elapsed) const;
  void UpdateSyncThreshold(Duration elapsed);
  // Returns false if the limit is reached, and every excluded node was slow too recently to make
  // room for one with `score`.
  bool ReserveExclusion(double score);

  const ControllerTuning& tuning_;
  const bool allows_exclusion_;
  absl::btree_map<NodeId, Node> nodes_;
  absl::btree_map<uint64_t, Zone> large_zones_;  // Those with more nodes than the exclusion limit.
  double median_requests_per_second_ = 0;
  Duration median_delay_{};
  Duration threshold_ = Duration::max();
  Duration machine_threshold_ = Duration::max();
  Duration sync_threshold_{};  // A pending sync of this age is normal among the nodes that write.
  bool has_changed_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_NODE_SCORES_H_
