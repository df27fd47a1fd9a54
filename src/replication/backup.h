// The backup's side of replication: it applies batches and acknowledges them in order.
#ifndef PAIRKV_REPLICATION_BACKUP_H_
#define PAIRKV_REPLICATION_BACKUP_H_

#include <deque>
#include <map>
#include <utility>

#include "replication/messages.h"
#include "replication/peer_network.h"

namespace pairkv {

class Backup {
 public:
  // Receives a bucket and the encoded PrepareEntry that was just appended to it.
  using PrepareCallback = absl::AnyInvocable<void(BucketId, std::string_view)>;

  Backup(NodeContext& context, PeerNetwork& peers, PrepareCallback on_prepared)
      : context_(context), peers_(peers), on_prepared_(std::move(on_prepared)) {}

  // Returns null unless this node is the backup of `bucket` in `epoch`, and has not fenced it.
  Bucket* FindBucket(BucketId bucket, Epoch epoch) const;
  // Returns false if `batch` is malformed.
  bool OnBatch(NodeId peer, const Batch& batch);
  // The primary sends its unacknowledged batches again.
  void OnPeerReset(NodeId peer) { pending_acks_.erase(peer); }
  void OnDurable();
  // A backup awaits nothing from its primary, so only a client can tell that it should be sending.
  void OnStallReport(BucketId bucket);

 private:
  struct PendingAck {
    LogPosition log_position = 0;
    BatchAck ack;
  };

  bool HandleItem(const BatchItem& item, BatchAck& ack);
  void SendDurableAcks(NodeId peer, std::deque<PendingAck>& acks);

  NodeContext& context_;
  PeerNetwork& peers_;
  PrepareCallback on_prepared_;
  std::map<NodeId, std::deque<PendingAck>> pending_acks_;
  std::map<NodeId, Time> quiet_start_times_;  // Of the last batch from, or report on, a primary.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BACKUP_H_
