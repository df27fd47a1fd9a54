// The components that serve buckets, and the events that pass between them.
#ifndef PAIRKV_NODE_DATA_PLANE_H_
#define PAIRKV_NODE_DATA_PLANE_H_

#include <memory>
#include <span>

#include "node/client_sessions.h"
#include "node/liveness_reporter.h"
#include "node/prefetcher.h"
#include "node/relay.h"
#include "node/value_uploader.h"
#include "node/write_throttle.h"
#include "replication/backup.h"
#include "replication/copy_receiver.h"
#include "replication/view_changer.h"
#include "snapshot/snapshot_server.h"
#include "transaction/transaction_layer.h"

namespace pairkv {

// Exists from the moment that the node has an incarnation and a map.
class DataPlane final : private PeerNetwork::Handler,
                        private ViewChanger::Observer,
                        private ClientSessions::Handler {
 public:
  DataPlane(NodeContext& context, absl::AnyInvocable<NodeStatus()> get_status);

  // Takes over an accepted, open channel.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnRoutesChanged(std::span<const BucketId> buckets);
  void OnDurable();
  void BeginShutdown(Callback on_idle) { sessions_.BeginShutdown(std::move(on_idle)); }

  size_t client_count() const { return sessions_.size(); }
  size_t copy_count() const { return copy_sender_.copy_count(); }
  Duration GetOldestLockAge() const { return transactions_.GetOldestLockAge(); }
  WriteRateTracker& write_rate_tracker() { return transactions_.write_rate_tracker(); }

 private:
  bool OnPeerMessage(NodeId peer, MessageType type, std::string_view payload) override;
  void OnPeerReset(NodeId peer) override;
  void OnPrimaryStarted(Bucket& bucket) override {
    sessions_.OnPrimaryStarted();
    transactions_.OnPrimaryStarted(bucket);
  }
  void OnPrimaryEnded(BucketId bucket) override { transactions_.OnPrimaryEnded(bucket); }
  void OnRequest(const Caller& caller, const Request& request) override;
  void OnUnreachableReport(BucketId bucket, uint64_t session_id) override {
    liveness_.OnUnreachableReport(bucket, session_id, sessions_.size());
  }
  NodeStatus GetStatus() override { return get_status_(); }
  KeyStatistics CollectKeyStatistics() override;

  void RunRequest(const Caller& caller, const Request& request);
  bool OnLargePrepare(NodeId peer, std::string_view payload);

  NodeContext& context_;
  absl::AnyInvocable<NodeStatus()> get_status_;
  Prefetcher prefetcher_;
  LivenessReporter liveness_{context_, peers_};
  PeerNetwork peers_;
  Replicator replicator_;
  Backup backup_;
  CopySender copy_sender_;
  CopyReceiver copy_receiver_;
  ViewChanger view_changer_;
  SnapshotServer snapshot_server_{context_, replicator_, copy_sender_};
  ClientSessions sessions_;
  Relay relay_{context_};
  TransactionLayer transactions_;
  ValueUploader uploader_{context_, replicator_};
  WriteThrottle throttle_{context_, replicator_,
                          [this](const Caller& caller, const Request& request) {
                            // Closing a session fences its requests.
                            if (sessions_.IsConnected(caller)) RunRequest(caller, request);
                          }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_DATA_PLANE_H_
