#include "replication/backup.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/planted_bug.h"

namespace pairkv {

Bucket* Backup::FindBucket(BucketId bucket, Epoch epoch) const {
  Bucket* found = context_.buckets.Find(bucket);
  return found != nullptr && epoch != 0 && found->backup_epoch == epoch ? found : nullptr;
}

void Backup::StartEpoch(Bucket& bucket, const Route& route) {
  bucket.backup_epoch = route.epoch;
  const Link* link = FindLink(route.primary);
  BucketTable::AttachWindow(bucket, {.window = link != nullptr ? link->window : CreateWindow(),
                                     .partner = route.primary});
}

void Backup::EndEpoch(Bucket& bucket) {
  bucket.backup_epoch = 0;
  BucketTable::DetachWindow(bucket);
}

// The buckets of a primary's earlier process keep their window, which its successor must not trim.
Backup::Link* Backup::FindLink(const Member& primary) {
  Link& link = links_[primary.node];
  if (link.window == nullptr || primary.incarnation > link.incarnation)
    link = {primary.incarnation, CreateWindow()};
  return link.incarnation == primary.incarnation ? &link : nullptr;
}

std::shared_ptr<EntryWindow> Backup::CreateWindow() const {
  return std::make_shared<EntryWindow>(context_.runtime.memory_pool());
}

void Backup::TrimWindow(NodeId peer, const Batch& batch) {
  Link* link = FindLink({peer, batch.primary_incarnation});
  if (link == nullptr) return;
  const uint64_t stable_sequence = batch.stable_sequence;
  auto& ends = link->batch_ends;
  for (; !ends.empty() && ends.front().first <= stable_sequence; ends.pop_front()) {
    link->window->TrimRecords(ends.front().second);
  }
  const EntryWindow::Offset end_offset = link->window->end_offset();
  if (link->window->Contains(end_offset - 1) &&
      (ends.empty() || ends.back().second != end_offset)) {
    link->window->ReleaseBlock(link->window->SealBlock());
    ends.emplace_back(batch.sequence, end_offset);
  }
}

bool Backup::OnBatch(NodeId peer, const Batch& batch) {
  if (batch.backup_incarnation != context_.self.incarnation &&
      !IsPlanted(PlantedBug::kUnconfirmedLazyCommit)) {
    peers_.Send(peer, BackupRestarted{context_.self.incarnation});
    return true;
  }
  PendingAck pending{0, {batch.sequence}};
  Decoder decoder(batch.items);
  BatchItem item;
  for (size_t index = 0; !decoder.empty(); ++index) {
    if (index > 0 && index % kPrefetchItemCount == 0) prefetch_items_(decoder.remaining());
    if (!decoder.Read(item) || !HandleItem(item, pending.ack)) return false;
  }
  TrimWindow(peer, batch);
  if (batch.needs_sync()) {
    context_.log.RequestSync();
    if (!IsPlanted(PlantedBug::kAcknowledgeBeforeSync)) {
      pending.log_position = context_.log.GetAppendedPosition();
    }
  }
  std::deque<PendingAck>& acks = pending_acks_[peer];
  pending.has_rejection =
      !pending.ack.rejected.empty() || (!acks.empty() && acks.back().has_rejection);
  acks.push_back(std::move(pending));
  SendDurableAcks(peer, acks);
  if (batch.needs_receipt() && !acks.empty() &&
      (!acks.back().has_rejection || IsPlanted(PlantedBug::kReceiptIgnoresRejection))) {
    peers_.Send(peer, Receipt{batch.sequence});
  }
  return true;
}

void Backup::OnDurable() {
  for (auto& [peer, acks] : pending_acks_) SendDurableAcks(peer, acks);
}

bool Backup::HandleItem(const BatchItem& item, BatchAck& ack) {
  Bucket* bucket = FindBucket(item.bucket, item.epoch);
  const BucketEpoch bucket_epoch{item.bucket, item.epoch};
  if (bucket == nullptr || item.number > bucket->position().index + 1) {
    if (IsPlanted(PlantedBug::kNoSealing)) return true;
    if (ack.rejected.empty() || ack.rejected.back() != bucket_epoch) {
      ack.rejected.push_back(bucket_epoch);
    }
    return true;
  }
  const LogIndex index = bucket->position().index;
  switch (item.type) {
    case BatchItemType::kEntry:
      // An entry that is already applied was sent again after a reset.
      if (item.number <= index) return true;
      if (!context_.buckets.Append(*bucket, item.bytes)) return false;
      if (bucket->is_log_only) context_.memory.CountSuffixBytes();
      if (bucket->suffix != nullptr && context_.memory.HasExcessMoveSuffix(*bucket))
        bucket->suffix.reset();
      if (static_cast<EntryType>(item.bytes.front()) == EntryType::kPrepare)
        on_prepared_(item.bucket, item.bytes);
      return true;
    case BatchItemType::kConfirm:
      if (!item.bytes.empty()) bucket->state.AdvanceDigest();
      return true;
    case BatchItemType::kDigest:
      if (item.number != index || bucket->is_log_only) {
        // After a reset the copy may be past the digest's index, and cannot be compared.
        ack.rejected.push_back(bucket_epoch);
      } else if (item.bytes != EncodeToString(bucket->state.ComputeDigest())) {
        spdlog::error("the copies of bucket {} differ at epoch {} index {}", item.bucket,
                      item.epoch, index);
        ack.mismatched.push_back(bucket_epoch);
      }
      return true;
  }
  return false;
}

void Backup::SendDurableAcks(NodeId peer, std::deque<PendingAck>& acks) {
  while (!acks.empty() && acks.front().log_position <= context_.log.GetDurablePosition()) {
    acks.front().ack.growth_level = context_.memory.EncodeBackupState();
    peers_.Send(peer, acks.front().ack);
    acks.pop_front();
  }
}

}  // namespace pairkv
