// The backup's side of replication: it applies batches and acknowledges them in order.
#ifndef PAIRKV_REPLICATION_BACKUP_H_
#define PAIRKV_REPLICATION_BACKUP_H_

#include <deque>
#include <map>
#include <memory>
#include <utility>

#include "replication/messages.h"
#include "replication/peer_network.h"

namespace pairkv {

class Backup {
 public:
  // Receives a bucket and the encoded PrepareEntry that was just appended to it.
  using PrepareCallback = absl::AnyInvocable<void(BucketId, std::string_view)>;
  // Prefetches for the first kPrefetchItemCount of the encoded items, and changes nothing.
  using PrefetchCallback = absl::AnyInvocable<void(std::string_view items)>;
  // The FramePreviewer covers this many items of a batch, and the PrefetchCallback each further
  // group. With more, the first lines would leave the cache before they are used.
  static constexpr size_t kPrefetchItemCount = 24;

  Backup(NodeContext& context, PeerNetwork& peers, PrepareCallback on_prepared,
         PrefetchCallback prefetch_items)
      : context_(context),
        peers_(peers),
        on_prepared_(std::move(on_prepared)),
        prefetch_items_(std::move(prefetch_items)) {}

  // Returns null unless this node is the backup of `bucket` in `epoch`, and has not fenced it.
  Bucket* FindBucket(BucketId bucket, Epoch epoch) const;
  // Makes this node the backup of `bucket` in the epoch of `route`, or fences that epoch.
  void StartEpoch(Bucket& bucket, const Route& route);
  static void EndEpoch(Bucket& bucket);
  // Returns false if `batch` is malformed.
  bool OnBatch(NodeId peer, const Batch& batch);
  // The primary sends its unacknowledged batches again.
  void OnPeerReset(NodeId peer) { pending_acks_.erase(peer); }
  void OnDurable();

 private:
  struct PendingAck {
    LogPosition log_position = 0;
    BatchAck ack;
    bool has_rejection = false;  // In `ack`, or in one that was pending when it was queued.
  };

  // The entries from one process of a primary.
  struct Link {
    Incarnation incarnation = 0;
    std::shared_ptr<EntryWindow> window;
    std::deque<std::pair<uint64_t, EntryWindow::Offset>> batch_ends;  // With their sequences.
  };

  // Returns null if a later process of that node is known.
  Link* FindLink(const Member& primary);
  std::shared_ptr<EntryWindow> CreateWindow() const;
  void TrimWindow(NodeId peer, const Batch& batch);
  bool HandleItem(const BatchItem& item, BatchAck& ack);
  void SendDurableAcks(NodeId peer, std::deque<PendingAck>& acks);

  NodeContext& context_;
  PeerNetwork& peers_;
  PrepareCallback on_prepared_;
  PrefetchCallback prefetch_items_;
  std::map<NodeId, Link> links_;
  std::map<NodeId, std::deque<PendingAck>> pending_acks_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BACKUP_H_
