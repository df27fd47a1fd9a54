// Decides which nodes are down and which pairs are cut. See journal/failure-detection.md.
#ifndef PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_
#define PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_view.h"
#include "controller/cut_links.h"
#include "controller/overload_detector.h"
#include "controller/probes.h"
#include "controller/slow_node_detector.h"

namespace pairkv {

class FailureDetector {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Only called for a connected node, and not again until its pong or its next connection.
    virtual void SendPing(NodeId node) = 0;
    // GetDownReason, cut_links, a quarantine or a presumption has changed.
    virtual void OnHealthChange() = 0;
  };

  FailureDetector(Runtime& runtime, Delegate& delegate, bool drains_slow_nodes);

  // Starts to watch a node, or a new incarnation of it.
  void AddNode(const NodeInfo& info);
  void RemoveNode(NodeId node);

  // Each of these takes nodes that were added.
  void ResumeQuarantine(NodeId node) { slow_nodes_.ResumeQuarantine(node, runtime_.GetTime()); }
  void OnConnected(NodeId node);
  void OnDisconnected(NodeId node);
  void OnPong(NodeId node);
  // Every message of a node has a disk report.
  void OnDiskReport(NodeId node, Duration stall_duration, bool has_failed);
  void OnLogPosition(NodeId node, LogPosition position) { nodes_.at(node).log_position = position; }
  void OnSuspectReport(NodeId reporter, NodeId suspect, Duration silence);

  // Returns an empty string for a node that is up.
  std::string_view GetDownReason(NodeId node) const;
  // True if `node` would be evicted but for the suspension of evictions.
  bool IsUnreachable(NodeId node) const;
  bool IsQuarantined(NodeId node) const { return slow_nodes_.IsQuarantined(node); }
  // Fills in the cut links and the health of each node. Sets is_draining for a quarantined node.
  void DescribeHealth(ClusterView& view) const;
  bool is_eviction_suspended() const { return is_suspended_; }

 private:
  // Partners repeat a report every 50 ms.
  static constexpr Duration kReportLifetime = std::chrono::milliseconds(150);
  static constexpr Duration kMinProbeInterval = std::chrono::milliseconds(40);
  // A node that was paused reports one long stall or silence; a real one is reported for longer.
  static constexpr Duration kMinObservation = std::chrono::milliseconds(150);

  struct NodeHealth {
    std::string address;
    std::string_view down_reason;
    Time state_time{};   // When it last went up or down.
    Time stable_time{};  // When it may take part in planned moves.
    uint32_t recent_eviction_count = 0;
    bool is_connected = false;
    bool was_disconnected = false;
    Time last_heard_time{};
    Time last_message_time{};
    NodeProbeTimeout probe_timeout;
    Time next_ping_time{};
    std::optional<Time> ping_time;  // Of the unanswered ping.
    // The first and the last report in the current run of reports by its partners.
    Time first_suspect_time{};
    std::optional<Time> last_suspect_time;
    std::optional<Time> stall_time;  // When it first reported the current disk stall.
    Duration stall_duration{};
    bool has_disk_failed = false;
    bool is_presumed_down = false;
    LogPosition log_position = 0;
    std::unique_ptr<PortProbe> port_probe;
  };
  // A run of reports by one node about another.
  struct Complaint {
    Time first_time{};
    Time last_time{};
    Duration silence{};
  };
  // A ping to a sample of the nodes, which tests that most of the cluster is healthy.
  struct Poll {
    Time start_time{};
    std::vector<NodeId> sample;
    std::optional<Time> eviction_time;  // Set once half of the sample has answered.
  };

  void Tick();
  void Evaluate();
  void Ping(NodeId node, NodeHealth& health);
  void ProbePort(NodeHealth& health);
  Duration GetProbeTimeout(const NodeHealth& health) const;
  bool IsSuspected(const NodeHealth& health) const;
  bool IsResponsive(const NodeHealth& health) const;
  Duration GetSilence(const NodeHealth& health) const;
  std::string_view Diagnose(const NodeHealth& health) const;
  // Lets the copies of a failover start during the probe timeout, if the evidence is strong.
  void UpdatePresumption(NodeId node, NodeHealth& health);
  bool ConfirmClusterHealth();
  void StartPoll();
  void SetDownReason(NodeHealth& health, std::string_view reason);
  // Drops the expired complaints, and returns the links of the others whose ends are both up.
  std::vector<Link> CollectSilentLinks();
  void UpdateCutLinks();
  Duration GetHeartbeatInterval() const;

  Runtime& runtime_;
  Delegate& delegate_;
  const bool drains_slow_nodes_;
  SlowNodeDetector slow_nodes_;
  std::map<NodeId, NodeHealth> nodes_;
  absl::btree_map<std::pair<NodeId, NodeId>, Complaint> complaints_;  // By (suspect, reporter).
  CutLinks cut_links_;
  OverloadDetector overload_;
  ProbeTimeout probe_timeout_;
  std::optional<Poll> poll_;
  bool is_suspended_ = false;
  Time grace_time_;  // Silence before this time does not count.
  Time next_presumption_time_ = Time::min();
  Time last_tick_time_;
  Timer tick_timer_;
  Timer evaluation_timer_;
  Timer immediate_evaluation_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILURE_DETECTOR_H_
