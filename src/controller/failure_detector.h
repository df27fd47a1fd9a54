// Pings the nodes, and decides which are down. See journal/quorum-detection.md.
#ifndef PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_
#define PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "controller/failure_timeout.h"
#include "controller/reachability.h"
#include "policy/node_scores.h"
#include "runtime/runtime.h"

namespace pairkv {

// A verdict only starts a view change, which is safe whether or not the node runs.
class FailureDetector {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Only called for a connected node, and not again until its pong or its next connection.
    virtual void SendPing(NodeId node) = 0;
    // Pings the StallResponder of `node`, if it has one.
    virtual void ProbeProcess(NodeId /*node*/) {}
    virtual size_t CountPartners(NodeId node) const = 0;
    virtual std::vector<NodeId> ListPartners(NodeId /*node*/) const { return {}; }
    virtual bool IsDraining(NodeId /*node*/) const { return false; }
    // GetDownReason, IsExcluded or another result of DescribeHealth has changed.
    virtual void OnHealthChange() = 0;
  };

  // One message of a node.
  struct NodeReport {
    bool is_pong = false;
    Duration sync_age{};
    bool has_disk_failed = false;
    LogPosition log_position = 0;
    // Every node that the sender suspects, with the age of its first unanswered ping.
    std::vector<std::pair<NodeId, Duration>> suspects;
    std::vector<NodeId> nodes_unreachable_by_clients;
    Duration
        copy_queue_delay{};  // For which the report may have waited behind the sender's copies.
    uint64_t pending_image_bytes = 0;
    uint64_t request_count = 0;                            // Since the sender started.
    std::optional<Duration> machine_delay = std::nullopt;  // See Heartbeat.
  };

  // `tuning` outlives the detector.
  FailureDetector(Runtime& runtime, const ControllerTuning& tuning, bool drains_slow_nodes,
                  Delegate& delegate);

  // Starts to watch a node, or a new incarnation of it. `is_excluded` continues an earlier
  // controller's exclusion.
  void AddNode(const NodeInfo& info, bool is_excluded);
  void RemoveNode(NodeId node);

  // Each `node` below was added.
  void SetLabels(const NodeInfo& info);
  void SetConnected(NodeId node, bool is_connected);
  void RecordReport(NodeId node, const NodeReport& report);
  void RecordProbeAnswer(NodeId node) { nodes_.at(node).is_process_running = true; }
  bool IsConnected(NodeId node) const { return nodes_.at(node).is_connected; }
  // Since its pending ping, or else since it lost its connection or was added without one.
  Duration GetSilenceDuration(NodeId node) const;
  bool IsSuspectedByResponsiveNode(NodeId node) const;
  bool IsExcluded(NodeId node) const { return scores_.GetNode(node).is_excluded; }
  // Returns an empty string unless `node` is slow.
  std::string DescribeSlowness(NodeId node) const;

  // Returns an empty string for a node that is up.
  std::string_view GetDownReason(NodeId node) const;
  // True if `node` does not answer, and is only up because evictions are suspended.
  bool IsUnreachable(NodeId node) const;
  // Fills in the cut links and the health of each node.
  void DescribeHealth(ClusterView& view) const;
  // In which each node that answers gets another ping.
  Duration GetPingInterval() const;
  // Likewise while the node reports a suspect, so that it notices the loss of this controller soon.
  Duration GetReporterPingInterval() const { return tuning_.heartbeat_interval; }
  // True while most nodes do not answer, which suggests a fault of this controller's network.
  bool is_eviction_suspended() const { return is_suspended_ || is_majority_silent_; }

 private:
  // When a node is down unless it answers first.
  struct Verdict {
    Time time = Time::max();
    std::string_view reason;
  };

  void AdvanceClock();
  void RecordPong(NodeId node, NodeHealth& health, const NodeReport& report);
  void ScoreHeartbeat(NodeId node, const NodeHealth& health, const NodeReport& report,
                      Time ping_time);
  bool IsReadyToReturn(const NodeHealth& health) const;
  void EvaluateNodes();
  // Returns the least time between two evaluations.
  Duration GetEvaluationSpacing() const;
  void RequestEvaluation();
  // Returns false if the silence of `node` is no evidence about this controller's own network.
  bool IsSampled(NodeId node, const NodeHealth& health) const;
  // Returns the sampled nodes that are up, of which no zone or host has more than half.
  std::vector<NodeId> ListSampledNodes() const;
  void UpdateMajoritySilence();
  void UpdateTimeout(Duration elapsed);
  void SendPingIfDue(NodeId node, NodeHealth& health, bool is_suspected);
  size_t GetQuorum(NodeId node) const;
  Verdict PredictVerdict(NodeId node, std::span<const Suspicion> suspicions) const;
  // Returns the time before which a node that may still run gets no verdict.
  Time GetEarliestVerdictTime(const NodeHealth& health,
                              std::span<const Suspicion> suspicions) const;
  void SetDownReason(NodeHealth& health, std::string_view reason);
  bool IsResponsive(const NodeHealth& health) const {
    return health.IsResponsive(now_, timeout_.value());
  }

  Runtime& runtime_;
  const ControllerTuning& tuning_;
  const bool drains_slow_nodes_;
  Delegate& delegate_;
  NodeScores scores_;
  HealthTable nodes_;
  Reachability reachability_{nodes_, tuning_, runtime_.counters()};
  FailureTimeout timeout_{tuning_};
  // Every time in this class is on a clock that omits the stalls of this process.
  Time now_;
  Duration own_stall_duration_{};
  Time last_evaluation_time_;
  Time next_evaluation_time_;
  bool is_majority_connected_ = false;
  bool is_suspended_ = false;
  Time suspension_end_time_;  // No timeout starts earlier.
  // Unless `is_suspended_`, most of the silent nodes share a zone or host, which may have failed.
  bool is_majority_silent_ = false;
  Time majority_silence_start_time_{};
  Time majority_silence_end_time_ = Time::min();
  Timer evaluation_timer_;
  Timer immediate_evaluation_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_
