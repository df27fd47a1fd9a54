// The backup's side of replication: it applies batches and acknowledges them in order.
#ifndef PAIRKV_REPLICATION_BACKUP_H_
#define PAIRKV_REPLICATION_BACKUP_H_

#include <deque>
#include <map>

#include "replication/messages.h"
#include "replication/peer_network.h"

namespace pairkv {

class Backup {
 public:
  Backup(NodeContext& context, PeerNetwork& peers) : context_(context), peers_(peers) {}

  // Returns false if `batch` is malformed.
  bool OnBatch(NodeId peer, const Batch& batch);
  // The primary sends its unacknowledged batches again.
  void OnPeerReset(NodeId peer) { pending_acks_.erase(peer); }
  void OnDurable();

 private:
  struct PendingAck {
    LogPosition log_position = 0;
    BatchAck ack;
  };

  bool HandleItem(const BatchItem& item, BatchAck& ack);
  void SendDurableAcks(NodeId peer, std::deque<PendingAck>& acks);

  NodeContext& context_;
  PeerNetwork& peers_;
  std::map<NodeId, std::deque<PendingAck>> pending_acks_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BACKUP_H_
