// Connects a node's PeerMonitor, and its clients' reports, to the map and to the controller.
#ifndef PAIRKV_NODE_LIVENESS_REPORTER_H_
#define PAIRKV_NODE_LIVENESS_REPORTER_H_

#include <array>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "policy/peer_monitor.h"
#include "protocol/liveness_messages.h"
#include "replication/peer_network.h"

namespace pairkv {

class LivenessReporter final : private PeerMonitor::Delegate {
 public:
  // The constructor does not use `peers`.
  LivenessReporter(NodeContext& context, PeerNetwork& peers);

  PeerMonitor& monitor() { return monitor_; }

  void OnRoutesChanged(std::span<const BucketId> buckets);
  void OnPing(NodeId peer, const PeerPing& ping);
  void OnPong(const PeerPong& pong);
  // The client of `session_id`, one of `session_count`, gets no answer from `bucket`'s primary.
  void OnUnreachableReport(BucketId bucket, uint64_t session_id, size_t session_count);

 private:
  // The other member of a bucket's pair, and the target of its move; kNoNode if there is none.
  using BucketPartners = std::array<NodeId, 2>;
  struct ClientReports {
    Time start_time{};
    absl::btree_set<uint64_t> session_ids;
  };

  void SendPing(NodeId peer) override;
  void OnSuspicionStart(NodeId peer, Duration unanswered_duration) override;
  void OnSuspicionEnd(NodeId peer) override;

  BucketPartners GetPartners(const Route& route) const;
  void AddSharedBuckets(const BucketPartners& partners, int count);

  NodeContext& context_;
  PeerNetwork& peers_;
  PeerMonitor monitor_;
  MapVersion map_version_ = 0;                   // From which the monitor has the incarnations.
  std::vector<BucketPartners> bucket_partners_;  // By bucket ID.
  absl::btree_map<NodeId, int> shared_bucket_counts_;
  absl::btree_map<NodeId, ClientReports> client_reports_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_LIVENESS_REPORTER_H_
