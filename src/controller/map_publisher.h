// Sends the stored map to the nodes: at once to those that must act, and in a sweep to the others.
// See journal/scaling-control-traffic.md.
#ifndef PAIRKV_CONTROLLER_MAP_PUBLISHER_H_
#define PAIRKV_CONTROLLER_MAP_PUBLISHER_H_

#include <deque>
#include <string>

#include "controller/session_server.h"
#include "controller/state_log.h"

namespace pairkv {

class MapPublisher {
 public:
  MapPublisher(Runtime& runtime, const StateLog& log, SessionServer& sessions);

  // Starts sending the changes after `version`, which `node` already has.
  void Subscribe(NodeId node, SessionId session, MapVersion version);
  // Called after every swap. If `is_failover`, or a node has changed, every node is told at once.
  void Publish(bool is_failover);

 private:
  struct Subscriber {
    SessionId session = 0;
    MapVersion version = 0;
    bool is_queued = false;  // In `urgent_nodes_`.
  };

  // Returns true if it sent a message.
  bool SendDelta(Subscriber& subscriber);
  // Sends in this loop iteration unless its bytes are used up, and else in one of the next.
  void SendDeltaSoon(NodeId node, Subscriber& subscriber);
  void ContinueUrgentSends();
  void RequestSweep();
  void ContinueSweep();

  const StateLog& log_;
  SessionServer& sessions_;
  absl::btree_map<NodeId, Subscriber> subscribers_;
  MapVersion published_version_;
  absl::btree_map<MapVersion, std::string> payloads_;  // Up to published_version_, by base version.
  std::deque<NodeId> urgent_nodes_;
  size_t iteration_bytes_ = 0;  // Sent since `urgent_timer_` last ran.
  NodeId next_sweep_node_ = 0;
  size_t remaining_count_ = 0;  // The subscribers that the sweep has yet to visit.
  uint64_t& delta_counter_;
  Timer broadcast_timer_;
  Timer sweep_timer_;
  Timer urgent_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_MAP_PUBLISHER_H_
