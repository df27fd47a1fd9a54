// Answers ControlAgent::ConfirmLiveNodes, which a node calls before it drops outdated copies.
#ifndef PAIRKV_CONTROLLER_LIVENESS_CONFIRMER_H_
#define PAIRKV_CONTROLLER_LIVENESS_CONFIRMER_H_

#include "absl/container/btree_map.h"
#include "controller/session_server.h"
#include "protocol/cluster_map.h"

namespace pairkv {

class LivenessConfirmer {
 public:
  explicit LivenessConfirmer(SessionServer& sessions) : sessions_(sessions) {}

  void SetSession(NodeId node, SessionId session) { nodes_[node] = {session}; }
  // A node has at most one unanswered ping.
  void RecordPing(NodeId node) { nodes_[node].ping_sequence = ++sequence_; }
  void RecordMessage(NodeId node, const control::ToController& message);
  // Answers the requests that arrived before the last answered ping of each node that is up in
  // `map`, which is stored.
  void SendConfirmations(const ClusterMap& map);

 private:
  struct NodeProgress {
    SessionId session = 0;
    uint64_t ping_sequence = 0;
    uint64_t answered_ping_sequence = 0;
    uint64_t request = 0;
    uint64_t request_sequence = 0;
    bool awaits_confirmation = false;
  };

  SessionServer& sessions_;
  uint64_t sequence_ = 0;  // Orders the pings and the requests.
  absl::btree_map<NodeId, NodeProgress> nodes_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_LIVENESS_CONFIRMER_H_
