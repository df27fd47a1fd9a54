// The primary's side of replication: it appends entries, and tells when they are committed.
#ifndef PAIRKV_REPLICATION_REPLICATOR_H_
#define PAIRKV_REPLICATION_REPLICATOR_H_

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "replication/commit_waiters.h"
#include "replication/digest_queue.h"
#include "replication/messages.h"
#include "replication/peer_network.h"
#include "replication/preimage_entry.h"
#include "replication/preimage_tracker.h"
#include "store/evaluator.h"

namespace pairkv {

enum class Urgency {
  kImmediate,
  // Shares the next sync, or starts one after a delay. Only for entries whose loss a later primary
  // repairs by itself, because readers do not wait for them.
  kLazy,
  // As kLazy, but even unconfirmed reads wait until the backup has received it. For an entry that
  // is wrong if this primary has been replaced.
  kLazyUntilRead,
};

// All buckets with the same backup share one link. Its batches are acknowledged in order, so a
// callback only waits for one batch, and no bucket tracks a commit index.
class Replicator {
 public:
  // `on_rejected` is told of a bucket whose backup has left the primary's epoch.
  Replicator(NodeContext& context, PeerNetwork& peers,
             absl::AnyInvocable<void(Bucket&)> on_rejected);

  // Applies `entry` at once, and sends it to the backup. This node is the bucket's primary.
  template <typename Entry>
  void Append(Bucket& bucket, const Entry& entry, Urgency urgency = Urgency::kImmediate) {
    if (PreimageTracker* tracker = FindPreimageTracker(bucket)) [[unlikely]] {
      if (const ByteBuffer preimages = tracker->CoverEntry(bucket.state, entry);
          !preimages.empty()) {
        return AppendPreimages(bucket, {preimages.view(), {}, EncodeToString(Entry::kType, entry)},
                               urgency);
      }
    }
    AppendToBatch(bucket, entry, urgency);
  }
  // Precedes the first entry of new work, if that has `byte_count` bytes. Refuses with kOverloaded
  // if its copies do not fit into the MemoryPool now, and with kBucketFull if they never do.
  Verdict AdmitEntry(const Bucket& bucket, size_t byte_count) const {
    return byte_count <= kSmallMessageBytes ? Verdict() : AdmitLargeEntry(bucket, byte_count);
  }
  // Returns the size of the entries and results that wait for a commit on the link of `bucket`.
  size_t GetPendingBytes(const Bucket& bucket) const { return GetLink(bucket).retained_bytes; }
  // Counts `byte_count` as pending until the next commit of `bucket`.
  void AddPendingBytes(Bucket& bucket, size_t byte_count);
  // Returns true if a write with `mutations` must wait, because a log-only backup lacks the values
  // that it changes, and they are too large to send now.
  bool HasExcessPreimages(const Bucket& bucket, std::string_view mutations);
  // Must be called when this node has become the primary of `bucket`, and after each later change
  // of its active route.
  void UpdatePreimageTracker(Bucket& bucket);

  // Calls `done` with a copy of `payload` once the bucket's immediate entries are durable on both
  // members, and the backup has confirmed the epoch in an exchange that starts after this call.
  void WhenCommitted(Bucket& bucket, std::string_view payload, const CommitCallback auto& done) {
    RequestCommit(bucket, payload.size()).Add({bucket.id, bucket.primary_epoch}, payload, done);
  }
  // As WhenCommitted, but if IsCommitted is true, it waits for no sync, and may therefore overtake
  // earlier callbacks. See journal/read-receipts.md.
  void WhenReadConfirmed(Bucket& bucket, std::string_view payload,
                         const CommitCallback auto& done) {
    RequestReadConfirmation(bucket, payload.size())
        .Add({bucket.id, bucket.primary_epoch}, payload, done);
  }
  // As WhenCommitted without the confirmation, so it needs no further batch. IsCommitted is false.
  void WhenEntriesCommitted(Bucket& bucket, std::string_view payload,
                            const CommitCallback auto& done) {
    JoinLastBatch(bucket, payload.size()).Add({bucket.id, bucket.primary_epoch}, payload, done);
  }
  // As WhenCommitted, for lazy entries too.
  void WhenCommittedLazily(Bucket& bucket, const CommitCallback auto& done) {
    RequestLazyCommit(bucket).Add({bucket.id, bucket.primary_epoch}, {}, done);
  }
  // As WhenCommitted, and has the backup compare its copy once both have computed their digests.
  // A log-only backup cannot, which counts as CommitStatus::kEpochEnded.
  void CompareCopies(Bucket& bucket, const CommitCallback auto& done) {
    digests_.Add(bucket, [this, done](Bucket* ready) {
      if (ready == nullptr || HasLogOnlyBackup(*ready)) return done(CommitStatus::kEpochEnded, {});
      AddItem(*ready, BatchItemType::kDigest, EncodeToString(ready->state.ComputeDigest()));
      WhenCommitted(*ready, {}, done);
    });
  }
  // Returns true if every immediate entry of `bucket` is durable on both members.
  bool IsCommitted(const Bucket& bucket) const;
  // Returns true if new requests for `bucket` should be refused.
  bool IsOverloaded(const Bucket& bucket) const;
  // As IsOverloaded, without the limit of a log-only backup's suffix.
  bool IsLinkOverloaded(const Bucket& bucket) const;
  bool IsBackupSuspect(const Bucket& bucket) const;

  // HoldBatches keeps later entries and confirmations from every backup, so that none of them
  // commits. ReleaseBatches ends that, and returns false if the hold had already ended, which it
  // does when an epoch ends or a batch grows too large. See journal/backup.md.
  void HoldBatches() { are_batches_held_ = true; }
  bool ReleaseBatches();

  // Makes this node the primary of `bucket` in the epoch of `route`, or ends that. Callbacks of an
  // ended epoch run later in the loop iteration. StartEpoch returns false, and does nothing, if
  // the backup is known to have restarted.
  [[nodiscard]] bool StartEpoch(Bucket& bucket, const Route& route);
  void EndEpoch(Bucket& bucket);

  // Returns false if `ack` skips a batch.
  bool OnBatchAck(NodeId peer, const BatchAck& ack);
  void OnReceipt(NodeId peer, const Receipt& receipt);
  void OnBackupRestarted(NodeId peer, Incarnation incarnation);
  void OnPeerReset(NodeId peer);
  void OnDurable();

 private:
  struct PendingBatch {
    uint64_t sequence = 0;
    bool needs_sync = false;
    LogPosition log_position = 0;
    Time seal_time{};
    size_t retained_bytes = 0;
    size_t item_bytes = 0;  // `retained_bytes` without the waiters and their results.
    std::shared_ptr<EntryWindow::Block> block;  // Null until the batch is sealed.
    CommitWaiters waiters;
    CommitWaiters read_waiters;  // They need only the Receipt or the BatchAck.
    std::vector<BucketEpoch> mismatched;
  };
  struct Link {
    NodeId peer = kNoNode;
    Incarnation incarnation = 0;  // Of the backup in the epochs of all `bucket_count` buckets.
    size_t bucket_count = 0;
    std::shared_ptr<EntryWindow> window;  // Its open block has the items of `open`.
    uint64_t stable_sequence = 0;
    uint64_t upload_sequence = 0;         // Of the last batch with a part of an upload.
    size_t unannounced_stable_bytes = 0;  // That the backup still retains in its window.
    std::unique_ptr<PendingBatch> open;
    BucketEpoch last_item;  // Of `open`; a confirmation right after it would be redundant.
    // Sealed, in order. The first `acked_count` only wait for the local disk.
    std::deque<std::unique_ptr<PendingBatch>> sealed;
    size_t acked_count = 0;
    size_t sent_count = 0;     // At least `acked_count`. The others wait for the send window.
    size_t unacked_bytes = 0;  // Of the items of the batches between these two counts.
    size_t retained_bytes = 0;
    size_t item_bytes = 0;  // `retained_bytes` without the waiters and their results.
    uint64_t next_sequence = 1;
    CommitWaiters lazy_waiters;
    Time lazy_deadline = Time::max();
    bool is_due = false;  // In due_links_.
    bool needs_resend = false;
    bool has_ended_epochs = false;
  };

  Link& GetLink(const Bucket& bucket) const { return *links_[bucket.backup_node]; }
  Link* FindLink(NodeId peer) const { return peer < links_.size() ? links_[peer].get() : nullptr; }
  // Drops all batches and entries of `link`.
  void ResetLink(Link& link);
  Verdict AdmitLargeEntry(const Bucket& bucket, size_t byte_count) const;
  CommitWaiters& RetainWaiter(Link& link, PendingBatch& batch, size_t payload_bytes);
  std::unique_ptr<PendingBatch> OpenBatch(Link& link);
  // These four return the queue for a new waiter.
  CommitWaiters& RequestReadConfirmation(Bucket& bucket, size_t payload_bytes);
  CommitWaiters& RequestCommit(Bucket& bucket, size_t payload_bytes);
  CommitWaiters& JoinLastBatch(const Bucket& bucket, size_t payload_bytes);
  CommitWaiters& RequestLazyCommit(Bucket& bucket);
  void RequestConfirmation(Bucket& bucket);
  void AddItem(Bucket& bucket, BatchItemType type, std::string_view bytes);
  void AppendToBatch(Bucket& bucket, const auto& entry, Urgency urgency) {
    SealFullBatch(GetLink(bucket));
    RecordEntry(bucket, context_.buckets.AppendLocal(bucket, entry), urgency);
  }
  // These two follow an addition to the window.
  void RecordEntry(Bucket& bucket, std::string_view entry, Urgency urgency);
  void RecordItem(const Bucket& bucket, size_t byte_count);
  void AppendPreimages(Bucket& bucket, const PreimageEntry& entry, Urgency urgency);
  // Returns null unless the backup is log-only.
  PreimageTracker* FindPreimageTracker(const Bucket& bucket) {
    if (bucket.suffix == nullptr) return nullptr;
    const auto tracker = preimage_trackers_.find(bucket.id);
    return tracker != preimage_trackers_.end() ? &tracker->second : nullptr;
  }
  // Has the backup compute one slice of its digest.
  void SendDigestSlice(Bucket& bucket);
  void MarkDue(Link& link);
  void MarkLazy(Link& link);
  void FlushDueLinks();
  void SealFullBatch(Link& link);
  void SealBatch(Link& link);
  static void TakeLazyWaiters(Link& link, PendingBatch& batch);
  // Sends the sealed batches that fit into the link's send window.
  void SendBatches(Link& link);
  void SetUnackedBytes(Link& link, size_t byte_count);
  void ResendBatches(Link& link);
  void CompleteReads(const Link& link, PendingBatch& batch);
  void CompleteBatches(Link& link);
  void MarkStable(Link& link, const PendingBatch& batch);
  bool HasLogOnlyBackup(const Bucket& bucket) const;
  bool HasEnded(const BucketEpoch& epoch) const;
  void FailEndedWaiters(Link& link);
  void SuperviseLinks();

  NodeContext& context_;
  PeerNetwork& peers_;
  // The waiters of all links, and their unacknowledged batches, which a connection may still hold.
  MemoryAccount account_{context_.runtime.memory_pool()};
  absl::AnyInvocable<void(Bucket&)> on_rejected_;
  std::vector<std::unique_ptr<Link>> links_;  // By node ID.
  std::vector<Link*> all_links_;
  std::vector<Link*> due_links_;
  std::vector<std::unique_ptr<PendingBatch>> free_batches_;
  std::map<BucketId, PreimageTracker> preimage_trackers_;
  bool are_batches_held_ = false;
  uint64_t& batch_counter_;
  // From the seal of a batch until its BatchAck, and until the commit of one that needs a sync.
  DurationHistogram& ack_durations_ = context_.runtime.counters().GetHistogram("replication_ack");
  DurationHistogram& commit_durations_ =
      context_.runtime.counters().GetHistogram("replication_commit");
  uint64_t& receipt_counter_;
  Timer flush_timer_;
  Timer supervision_timer_;
  DigestQueue digests_{context_, [this](Bucket& bucket) { SendDigestSlice(bucket); }};
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_REPLICATOR_H_
