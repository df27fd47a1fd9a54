#include "replication/replicator.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "common/check.h"
#include "common/planted_bug.h"
#include "replication/copy_sender.h"

namespace pairkv {
namespace {

using Waiter = CommitWaiters::Waiter;

constexpr size_t kMaxBatchBytes = size_t{1} << 20U;
constexpr size_t kMaxHeldBatchBytes = size_t{16} << 20U;
constexpr size_t kMaxLinkBytes = size_t{64} << 20U;
constexpr size_t kMaxUnsyncedBytes = size_t{256} << 20U;
// The unacknowledged batches of all links take at most this part of the MemoryPool, of this node
// and of each backup. That bounds their copies in the connections and in the backups.
constexpr size_t kSendWindowDivisor = 16;
constexpr size_t kMinSendWindowBytes = size_t{2} << 20U;
// An entry is in the backup's input, window and log at once, and one more copy is its margin.
constexpr size_t kBackupCopyCount = 4;
constexpr size_t kWaiterOverheadBytes = 256;
constexpr size_t kMaxFreeBatches = 64;
// Of one entry. Larger preimages would delay the other buckets of their link.
constexpr size_t kMaxPreimageBytes = size_t{1} << 20U;
// Preimages up to this size are sent however full the link and the suffixes are.
constexpr size_t kSmallPreimageBytes = 128;
constexpr size_t kMaxIdleBatchBytes = size_t{128} << 10U;

}  // namespace

Replicator::Replicator(NodeContext& context, PeerNetwork& peers,
                       absl::AnyInvocable<void(Bucket&)> on_rejected)
    : context_(context),
      peers_(peers),
      on_rejected_(std::move(on_rejected)),
      batch_counter_(context.runtime.counters().Get("replication_batches")),
      receipt_counter_(context.runtime.counters().Get("replication_receipts")),
      flush_timer_(context.runtime, [this] { FlushDueLinks(); }),
      supervision_timer_(context.runtime, [this] { SuperviseLinks(); }) {}

bool Replicator::IsCommitted(const Bucket& bucket) const {
  const Link& link = GetLink(bucket);
  const PendingBatch& oldest = link.sealed.empty() ? *link.open : *link.sealed.front();
  return bucket.last_batch_sequence < oldest.sequence;
}

bool Replicator::IsLinkOverloaded(const Bucket& bucket) const {
  const size_t pending_bytes = GetPendingBytes(bucket);
  const size_t unsynced_bytes = context_.log.GetUnsyncedBytes();
  return pending_bytes > kMaxLinkBytes || unsynced_bytes > kMaxUnsyncedBytes ||
         account_.pool().ExceedsShare(std::max(pending_bytes, unsynced_bytes),
                                      MemoryAccount::kGuaranteedBytes);
}

Verdict Replicator::AdmitLargeEntry(const Bucket& bucket, size_t byte_count) const {
  const MemoryPool& pool = account_.pool();
  const size_t max_backup_bytes =
      context_.memory.FindBackupPoolBytes(bucket.backup_node).value_or(kUnlimitedMemoryBytes) /
      kBackupCopyCount;
  if (byte_count > std::min(GetMaxMessageBytes(pool, kEntryCopyCount), max_backup_bytes)) {
    return {ReplyCode::kInvalid, ErrorCode::kBucketFull};
  }
  // One batch may hold all pending entries, and is sent whole.
  const size_t pending_bytes = GetPendingBytes(bucket);
  if (byte_count <= GetAdmissibleBytes(pool, pending_bytes, kEntryCopyCount) &&
      byte_count + pending_bytes <= max_backup_bytes) {
    return {};
  }
  context_.CountEvent("large_entries_refused");
  return {ReplyCode::kOverloaded};
}

void Replicator::AddPendingBytes(Bucket& bucket, size_t byte_count) {
  RequestCommit(bucket, byte_count)
      .Add({bucket.id, bucket.primary_epoch}, {},
           [](CommitStatus /*status*/, std::string_view /*payload*/) {});
}

bool Replicator::IsOverloaded(const Bucket& bucket) const {
  return IsLinkOverloaded(bucket) || (bucket.suffix != nullptr && HasLogOnlyBackup(bucket) &&
                                      (bucket.suffix->byte_count() > kMaxLogOnlyBytes ||
                                       !context_.memory.HasRoomForSuffixes(bucket.backup_node)));
}

bool Replicator::HasLogOnlyBackup(const Bucket& bucket) const {
  return bucket.cursor.is_early || context_.map.GetRoute(bucket.id).has_log_only_holder();
}

// Large preimages get half of the space for suffixes, whose exhaustion refuses all requests.
bool Replicator::HasExcessPreimages(const Bucket& bucket, std::string_view mutations) {
  const PreimageTracker* tracker = FindPreimageTracker(bucket);
  if (tracker == nullptr) return false;
  const size_t byte_count = tracker->CountPreimageBytes(bucket.state.table(), mutations);
  return byte_count > kSmallPreimageBytes &&
         (byte_count + GetLink(bucket).item_bytes > kMaxPreimageBytes ||
          bucket.suffix->byte_count() > kMaxLogOnlyBytes / 2 ||
          !context_.memory.HasRoomForPreimages());
}

void Replicator::UpdatePreimageTracker(Bucket& bucket) {
  if (bucket.primary_epoch == 0 || bucket.suffix == nullptr || !HasLogOnlyBackup(bucket)) {
    preimage_trackers_.erase(bucket.id);
    return;
  }
  const auto [tracker, is_new] = preimage_trackers_.try_emplace(bucket.id);
  if (!is_new) return;
  // Until the activation, this node's suffix may start before that of the backup.
  SuffixView suffix = bucket.suffix->view();
  if (bucket.stable_point)
    suffix = suffix.FindPartAfter(bucket.stable_point->position).value_or(suffix);
  auto [mutations, prepared_writes] =
      tracker->second.CoverSuffix(bucket.state, suffix, PreimageTracker::kMaxInitialBytes);
  if (mutations.empty() && prepared_writes.empty()) return;
  AppendPreimages(bucket,
                  {mutations.view(), std::move(prepared_writes),
                   EncodeToString(EntryType::kWrite, WriteEntry{})},
                  Urgency::kImmediate);
}

void Replicator::AppendPreimages(Bucket& bucket, const PreimageEntry& entry, Urgency urgency) {
  context_.CountEvent("preimage_entries");
  AppendToBatch(bucket, entry, urgency);
}

bool Replicator::IsBackupSuspect(const Bucket& bucket) const {
  return peers_.IsSuspected(GetLink(bucket).peer);
}

bool Replicator::ReleaseBatches() {
  if (!std::exchange(are_batches_held_, false)) return false;
  flush_timer_.Defer();
  return true;
}

bool Replicator::StartEpoch(Bucket& bucket, const Route& route) {
  const NodeId peer = route.backup.node;
  if (peer >= links_.size()) links_.resize(peer + 1);
  if (links_[peer] == nullptr) {
    links_[peer] = std::make_unique<Link>();
    links_[peer]->peer = peer;
    ResetLink(*links_[peer]);
    all_links_.push_back(links_[peer].get());
  }
  Link& link = *links_[peer];
  OnBackupRestarted(peer, route.backup.incarnation);
  if (route.backup.incarnation != link.incarnation) return false;
  ++link.bucket_count;
  BucketTable::AttachWindow(bucket, {.window = link.window, .partner = route.backup});
  bucket.primary_epoch = route.epoch;
  bucket.backup_node = peer;
  bucket.primary_start_time = context_.runtime.GetTime();
  bucket.last_batch_sequence = 0;
  return true;
}

void Replicator::EndEpoch(Bucket& bucket) {
  Link& link = GetLink(bucket);
  --link.bucket_count;
  link.has_ended_epochs = true;
  bucket.primary_epoch = 0;
  preimage_trackers_.erase(bucket.id);
  BucketTable::DetachWindow(bucket);
  ReleaseBatches();
  MarkDue(link);
}

void Replicator::OnBackupRestarted(NodeId peer, Incarnation incarnation) {
  Link* link = FindLink(peer);
  if (link == nullptr || incarnation <= link->incarnation) return;
  link->incarnation = incarnation;
  if (link->bucket_count > 0) {
    for (const Bucket* bucket : context_.buckets.ListBuckets()) {
      if (bucket->primary_epoch == 0 || bucket->backup_node != peer) continue;
      context_.CountEvent("epochs_of_restarted_backups");
      on_rejected_(*context_.buckets.Find(bucket->id));
    }
  }
  // The new process has acknowledged none of the batches for the old one.
  ResendBatches(*link);
}

bool Replicator::OnBatchAck(NodeId peer, const BatchAck& ack) {
  Link* link = FindLink(peer);
  if (link == nullptr || link->acked_count == link->sealed.size()) return true;
  PendingBatch& batch = *link->sealed[link->acked_count];
  if (ack.sequence != batch.sequence) return ack.sequence < batch.sequence;
  for (const BucketEpoch& rejected : ack.rejected) {
    if (Bucket* bucket = context_.buckets.FindPrimary(rejected.bucket, rejected.epoch)) {
      context_.CountEvent("epochs_rejected_by_backup");
      on_rejected_(*bucket);
    }
  }
  ack_durations_.RecordDuration(context_.runtime.GetTime() - batch.seal_time);
  batch.mismatched = ack.mismatched;
  context_.memory.SetBackupState(peer, ack.growth_level);
  // An earlier send of the batch may have arrived, although the latest one has failed.
  if (link->sent_count == link->acked_count) {
    ++link->sent_count;
  } else {
    SetUnackedBytes(*link, link->unacked_bytes - batch.block->items().size());
  }
  ++link->acked_count;
  SendBatches(*link);
  CompleteReads(*link, batch);
  CompleteBatches(*link);
  return true;
}

void Replicator::OnReceipt(NodeId peer, const Receipt& receipt) {
  const Link* link = FindLink(peer);
  if (link == nullptr || link->sealed.empty()) return;
  const uint64_t index = receipt.sequence - link->sealed.front()->sequence;
  if (index >= link->sealed.size()) return;
  ++receipt_counter_;
  CompleteReads(*link, *link->sealed[index]);
}

void Replicator::OnPeerReset(NodeId peer) {
  Link* link = FindLink(peer);
  if (link == nullptr || link->bucket_count == 0) return;
  link->needs_resend = true;
  supervision_timer_.Start(context_.tuning.replication.retry_interval);
}

void Replicator::OnDurable() {
  // A callback may start an epoch and so add a link, which invalidates iterators.
  for (size_t index = 0; index < all_links_.size(); ++index) CompleteBatches(*all_links_[index]);
}

void Replicator::ResetLink(Link& link) {
  account_.RemoveBytes(link.retained_bytes - link.item_bytes + link.unacked_bytes);
  link = Link{.peer = link.peer,
              .incarnation = link.incarnation,
              .window = std::make_shared<EntryWindow>(account_.pool()),
              .next_sequence = link.next_sequence};
  link.open = OpenBatch(link);
}

std::unique_ptr<Replicator::PendingBatch> Replicator::OpenBatch(Link& link) {
  std::unique_ptr<PendingBatch> batch;
  if (free_batches_.empty()) {
    batch = std::make_unique<PendingBatch>();
  } else {
    batch = std::move(free_batches_.back());
    free_batches_.pop_back();
  }
  batch->sequence = link.next_sequence++;
  batch->needs_sync = false;
  batch->retained_bytes = 0;
  batch->item_bytes = 0;
  link.last_item = {};
  return batch;
}

CommitWaiters& Replicator::RequestCommit(Bucket& bucket, size_t payload_bytes) {
  RequestConfirmation(bucket);
  Link& link = GetLink(bucket);
  MarkDue(link);
  return RetainWaiter(link, *link.open, payload_bytes);
}

CommitWaiters& Replicator::RequestReadConfirmation(Bucket& bucket, size_t payload_bytes) {
  CommitWaiters& waiters = RequestCommit(bucket, payload_bytes);
  return IsCommitted(bucket) || IsPlanted(PlantedBug::kReceiptCommitsEntries)
             ? GetLink(bucket).open->read_waiters
             : waiters;
}

CommitWaiters& Replicator::RetainWaiter(Link& link, PendingBatch& batch, size_t payload_bytes) {
  const size_t byte_count = payload_bytes + kWaiterOverheadBytes;
  batch.retained_bytes += byte_count;
  link.retained_bytes += byte_count;
  account_.AddBytes(byte_count);
  return batch.waiters;
}

CommitWaiters& Replicator::JoinLastBatch(const Bucket& bucket, size_t payload_bytes) {
  Link& link = GetLink(bucket);
  const size_t age = link.open->sequence - bucket.last_batch_sequence;
  PendingBatch& batch = age == 0 ? *link.open : *link.sealed.at(link.sealed.size() - age);
  if (age == 0) MarkDue(link);
  return RetainWaiter(link, batch, payload_bytes);
}

CommitWaiters& Replicator::RequestLazyCommit(Bucket& bucket) {
  if (IsPlanted(PlantedBug::kUnconfirmedLazyCommit)) RequestConfirmation(bucket);
  Link& link = GetLink(bucket);
  MarkLazy(link);
  return link.lazy_waiters;
}

void Replicator::RequestConfirmation(Bucket& bucket) {
  if (GetLink(bucket).last_item != BucketEpoch{bucket.id, bucket.primary_epoch}) {
    AddItem(bucket, BatchItemType::kConfirm, {});
  }
}

void Replicator::AddItem(Bucket& bucket, BatchItemType type, std::string_view bytes) {
  Link& link = GetLink(bucket);
  SealFullBatch(link);
  const LogIndex index = type == BatchItemType::kConfirm ? 0 : bucket.state.position().index;
  link.window->AddItem({type, bucket.id, bucket.primary_epoch, index, bytes});
  RecordItem(bucket, bytes.size());
}

void Replicator::RecordItem(const Bucket& bucket, size_t byte_count) {
  Link& link = GetLink(bucket);
  link.open->retained_bytes += byte_count;
  link.retained_bytes += byte_count;
  link.open->item_bytes += byte_count;
  link.item_bytes += byte_count;
  link.last_item = {bucket.id, bucket.primary_epoch};
}

void Replicator::RecordEntry(Bucket& bucket, std::string_view entry, Urgency urgency) {
  if (bucket.suffix != nullptr && context_.memory.HasExcessMoveSuffix(bucket))
    bucket.suffix.reset();
  RecordItem(bucket, entry.size());
  Link& link = GetLink(bucket);
  if (entry.starts_with(static_cast<char>(EntryType::kUpload)))
    link.upload_sequence = link.open->sequence;
  if (urgency != Urgency::kLazy) bucket.last_batch_sequence = link.open->sequence;
  if (urgency != Urgency::kImmediate) return MarkLazy(link);
  link.open->needs_sync = true;
  MarkDue(link);
}

void Replicator::SendDigestSlice(Bucket& bucket) {
  AddItem(bucket, BatchItemType::kConfirm, "digest");
  WhenCommitted(bucket, {}, [this](CommitStatus /*status*/, std::string_view /*payload*/) {
    digests_.OnSliceAcknowledged();
  });
}

void Replicator::MarkDue(Link& link) {
  if (std::exchange(link.is_due, true)) return;
  due_links_.push_back(&link);
  flush_timer_.Defer();
}

void Replicator::MarkLazy(Link& link) {
  if (link.lazy_deadline != Time::max()) return;
  link.lazy_deadline = context_.runtime.GetTime() + context_.tuning.replication.max_lazy_sync_delay;
  supervision_timer_.Start(context_.tuning.replication.retry_interval);
}

void Replicator::FlushDueLinks() {
  while (!are_batches_held_ && !due_links_.empty()) {
    Link& link = *due_links_.back();
    due_links_.pop_back();
    link.is_due = false;
    if (link.has_ended_epochs) FailEndedWaiters(link);
    const PendingBatch& open = *link.open;
    if (open.needs_sync || !open.waiters.empty() || !open.read_waiters.empty()) SealBatch(link);
    if (IsPlanted(PlantedBug::kAcknowledgeOneCopy)) CompleteBatches(link);
  }
}

void Replicator::SealFullBatch(Link& link) {
  if (link.window->open_item_bytes() <= (are_batches_held_ ? kMaxHeldBatchBytes : kMaxBatchBytes)) {
    return;
  }
  ReleaseBatches();
  SealBatch(link);
}

void Replicator::SealBatch(Link& link) {
  PAIRKV_CHECK(!are_batches_held_, "sealing a batch for peer={} during a hold", link.peer);
  PendingBatch& batch = *link.sealed.emplace_back(std::exchange(link.open, OpenBatch(link)));
  batch.log_position = 0;
  batch.seal_time = context_.runtime.GetTime();
  // The next batch is probably as large, and its buffers were last used milliseconds ago.
  link.open->waiters.PrefetchSpace(batch.waiters.byte_count());
  link.open->read_waiters.PrefetchSpace(batch.read_waiters.byte_count());
  if (batch.needs_sync) {
    TakeLazyWaiters(link, batch);
    link.lazy_deadline = Time::max();
    context_.log.RequestSync();
    if (!IsPlanted(PlantedBug::kAcknowledgeBeforeSync)) {
      batch.log_position = context_.log.GetAppendedPosition();
    }
  }
  batch.block = link.window->SealBlock();
  ++batch_counter_;
  peers_.ExpectAnswer(link.peer);
  SendBatches(link);
  supervision_timer_.Start(context_.tuning.replication.retry_interval);
}

// The entries of a lazy waiter may have left in an earlier batch, which the backup acknowledged
// from memory. Only the process that received them can confirm their epoch, so `batch` names it
// again.
void Replicator::TakeLazyWaiters(Link& link, PendingBatch& batch) {
  BucketEpoch last_epoch;
  link.lazy_waiters.Visit([&](const Waiter& waiter) {
    const BucketEpoch& epoch = waiter.bucket();
    if (std::exchange(last_epoch, epoch) != epoch &&
        !IsPlanted(PlantedBug::kUnconfirmedLazyCommit)) {
      link.window->AddItem({BatchItemType::kConfirm, epoch.bucket, epoch.epoch});
    }
  });
  batch.waiters.TakeAll(link.lazy_waiters);
}

void Replicator::SendBatches(Link& link) {
  for (; !link.needs_resend && link.sent_count < link.sealed.size(); ++link.sent_count) {
    if (link.unacked_bytes > kMinSendWindowBytes &&
        link.unacked_bytes * kSendWindowDivisor * all_links_.size() >
            std::min(account_.pool().GetCapacityBytes(),
                     context_.memory.FindBackupPoolBytes(link.peer).value_or(0))) {
      return;
    }
    const PendingBatch& batch = *link.sealed[link.sent_count];
    const std::string_view items = batch.block->items();
    uint8_t flags = Batch::kHasIncarnations;
    if (batch.needs_sync) flags |= Batch::kNeedsSync;
    if (!batch.read_waiters.empty()) flags |= Batch::kNeedsReceipt;
    link.needs_resend =
        !peers_.Send(link.peer, Batch{batch.sequence, flags, items, context_.self.incarnation,
                                      link.incarnation, link.stable_sequence});
    link.unannounced_stable_bytes = 0;
    if (link.needs_resend) return;
    SetUnackedBytes(link, link.unacked_bytes + items.size());
  }
}

void Replicator::SetUnackedBytes(Link& link, size_t byte_count) {
  account_.RemoveBytes(std::exchange(link.unacked_bytes, byte_count));
  account_.AddBytes(byte_count);
}

void Replicator::ResendBatches(Link& link) {
  link.needs_resend = false;
  link.sent_count = link.acked_count;
  SetUnackedBytes(link, 0);
  if (link.acked_count == link.sealed.size()) return;
  context_.runtime.counters().Get("batches_resent") += link.sealed.size() - link.acked_count;
  peers_.ExpectAnswer(link.peer);
  SendBatches(link);
}

void Replicator::MarkStable(Link& link, const PendingBatch& batch) {
  link.unannounced_stable_bytes += link.window->TrimRecords(batch.block->end_offset());
  // Until the backup knows that an uploaded value is stable, a failover must send it again.
  if (link.stable_sequence < link.upload_sequence) MarkLazy(link);
  link.stable_sequence = batch.sequence;
  // On a link that then falls idle, one more batch lets the backup free these entries.
  if (link.unannounced_stable_bytes > kMaxIdleBatchBytes) MarkLazy(link);
}

void Replicator::CompleteReads(const Link& link, PendingBatch& batch) {
  batch.read_waiters.Visit([&](const Waiter& waiter) {
    const bool has_ended = link.has_ended_epochs && HasEnded(waiter.bucket());
    waiter.Call(has_ended ? CommitStatus::kEpochEnded : CommitStatus::kCommitted);
  });
  batch.read_waiters.Reset(kMaxIdleBatchBytes);
}

void Replicator::CompleteBatches(Link& link) {
  if (IsPlanted(PlantedBug::kAcknowledgeOneCopy)) {
    for (size_t index = 0; index < link.sealed.size(); ++index) {
      if (link.sealed[index]->log_position > context_.log.GetDurablePosition()) break;
      if (!link.sealed[index]->needs_sync) continue;
      std::exchange(link.sealed[index]->waiters, {}).Visit([](const Waiter& waiter) {
        waiter.Call(CommitStatus::kCommitted);
      });
    }
  }
  while (link.acked_count > 0 &&
         link.sealed.front()->log_position <= context_.log.GetDurablePosition()) {
    std::unique_ptr<PendingBatch> batch = std::move(link.sealed.front());
    link.sealed.pop_front();
    --link.acked_count;
    --link.sent_count;
    account_.RemoveBytes(batch->retained_bytes - batch->item_bytes);
    link.retained_bytes -= batch->retained_bytes;
    link.item_bytes -= batch->item_bytes;
    if (batch->needs_sync) {
      const Duration latency = context_.runtime.GetTime() - batch->seal_time;
      commit_durations_.RecordDuration(latency);
      context_.commit_latency.AddSample(latency);
    }
    if (batch->needs_sync || IsPlanted(PlantedBug::kStableBeforeSync)) MarkStable(link, *batch);
    link.window->ReleaseBlock(std::move(batch->block));
    batch->waiters.Visit([&](const Waiter& waiter) {
      if (link.has_ended_epochs && HasEnded(waiter.bucket())) {
        waiter.Call(CommitStatus::kEpochEnded);
      } else if (absl::c_linear_search(batch->mismatched, waiter.bucket())) {
        waiter.Call(CommitStatus::kMismatched);
      } else {
        waiter.Call(CommitStatus::kCommitted);
      }
    });
    batch->waiters.Reset(kMaxIdleBatchBytes);
    if (free_batches_.size() < kMaxFreeBatches) free_batches_.push_back(std::move(batch));
  }
}

bool Replicator::HasEnded(const BucketEpoch& epoch) const {
  return context_.buckets.FindPrimary(epoch.bucket, epoch.epoch) == nullptr;
}

void Replicator::FailEndedWaiters(Link& link) {
  link.has_ended_epochs = false;
  CommitWaiters ended;
  const auto extract_ended = [&](CommitWaiters& waiters) {
    std::exchange(waiters, {}).Visit([&](const Waiter& waiter) {
      (HasEnded(waiter.bucket()) ? ended : waiters).Add(waiter);
    });
  };
  for (const auto& batch : link.sealed) {
    extract_ended(batch->read_waiters);
    extract_ended(batch->waiters);
  }
  extract_ended(link.open->read_waiters);
  extract_ended(link.open->waiters);
  extract_ended(link.lazy_waiters);
  if (link.bucket_count == 0) ResetLink(link);
  ended.Visit([](const Waiter& waiter) { waiter.Call(CommitStatus::kEpochEnded); });
}

void Replicator::SuperviseLinks() {
  const Time now = context_.runtime.GetTime();
  for (Link* link : all_links_) {
    if (link->bucket_count == 0) continue;
    if (link->needs_resend) ResendBatches(*link);
    if (now >= link->lazy_deadline) {
      link->open->needs_sync = true;
      MarkDue(*link);
    }
    const bool awaits_ack = link->acked_count < link->sealed.size();
    if (awaits_ack || link->lazy_deadline != Time::max()) {
      supervision_timer_.Start(context_.tuning.replication.retry_interval);
    }
  }
}

}  // namespace pairkv
