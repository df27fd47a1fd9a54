#include "replication/bucket_table.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/check.h"
#include "common/format_version.h"
#include "common/planted_bug.h"
#include "replication/gap_replay.h"
#include "replication/local_record.h"
#include "replication/preimage_entry.h"
#include "store/image_encoder.h"

namespace pairkv {
namespace {

// If both members restart, either may lack the other's last entries. Without them it would need an
// image, and a large one does not fit beside the copy that it replaces. So a replay keeps between
// this many bytes of them and twice as many.
size_t GetRestartSuffixBytes(const Bucket& bucket, const MemoryPool& pool) {
  const size_t image_bytes = bucket.state.GetImageBytes();
  return image_bytes > pool.limit_bytes() / 16 ? image_bytes / 32 : 0;
}

std::unique_ptr<LogSuffix> BuildSuffix(const Bucket& bucket,
                                       std::span<const EntryWindow::Record> last_records) {
  auto suffix = std::make_unique<LogSuffix>(
      CopyPosition{bucket.position().marker_epoch, bucket.position().index - last_records.size()});
  for (const EntryWindow::Record& record : last_records) {
    PAIRKV_CHECK(suffix->AppendEntry(record.entry), "bucket={}", bucket.id);
  }
  return suffix;
}

// Returns the record of the last entries that the partner may lack, or "" if there are none.
std::string EncodeLastEntries(const Bucket& bucket, size_t max_bytes) {
  if (max_bytes == 0) return {};
  std::unique_ptr<LogSuffix> window_suffix;
  std::optional<SuffixView> suffix;
  if (bucket.cursor.window != nullptr) {
    const auto records = bucket.cursor.window->ListRecords(bucket.cursor.last_offset);
    size_t count = 0;
    for (size_t byte_count = 0; count < records.size(); ++count) {
      byte_count += records[records.size() - 1 - count].entry.size();
      if (byte_count > max_bytes) break;
    }
    window_suffix = BuildSuffix(bucket, std::span(records).last(count));
    suffix = window_suffix->view();
  } else if (bucket.suffix != nullptr) {
    suffix = bucket.suffix->view().GetLastPart(max_bytes);
  }
  if (!suffix || suffix->entries.empty()) return {};
  return EncodeToString(LocalRecordType::kLastEntries, suffix->start, suffix->entries);
}

bool SetLastEntries(Bucket& bucket, SuffixView suffix) {
  if (bucket.is_log_only || suffix.ComputeEnd() != bucket.position()) return false;
  bucket.suffix = std::make_unique<LogSuffix>(suffix.start);
  bucket.stable_point = {.position = suffix.start};
  bucket.max_suffix_bytes = kMaxSuffixBytes;
  while (const std::optional<std::string_view> entry = suffix.PopEntry()) {
    if (!bucket.suffix->AppendEntry(*entry)) return false;
  }
  return true;
}

// The result shares the memory of `undo_records`.
absl::Cord EncodeUndoRecords(LocalRecordType type, std::span<const absl::Cord> undo_records) {
  absl::Cord record(EncodeToString(type));
  for (const absl::Cord& undo_record : undo_records) {
    record.Append(EncodeToString(undo_record.size()));
    record.Append(undo_record);
  }
  return record;
}

std::optional<std::vector<std::string_view>> DecodeUndoRecords(std::string_view bytes) {
  std::vector<std::string_view> undo_records;
  for (Decoder decoder(bytes); !decoder.empty();) {
    if (!decoder.Read(undo_records.emplace_back()) || !IsValidUndoRecord(undo_records.back())) {
      return std::nullopt;
    }
  }
  return undo_records;
}

std::string EncodeSuffixRecord(const SuffixView& suffix) {
  return EncodeToString(LocalRecordType::kSuffix, suffix.start).append(suffix.entries);
}

void AddUndoRecord(std::vector<absl::Cord>& undo_records, absl::Cord prefix,
                   std::string_view suffix = {}) {
  prefix.Append(absl::string_view(suffix.data(), suffix.size()));
  if (prefix.empty()) return undo_records.clear();
  undo_records.push_back(std::move(prefix));
}

std::vector<absl::Cord> ListUndoRecords(const Bucket& bucket) {
  if (bucket.cursor.last_offset == 0) return bucket.undo_records;
  std::vector<absl::Cord> undo_records;
  for (const auto& record : bucket.cursor.window->ListRecords(bucket.cursor.last_offset)) {
    AddUndoRecord(undo_records, record.undo_record);
  }
  return undo_records;
}

bool IsForcedMarker(std::string_view entry) {
  MarkerEntry marker;
  return entry.starts_with(static_cast<char>(EntryType::kMarker)) &&
         Decode(entry.substr(1), marker) && marker.is_forced;
}

// Returns an upper bound of the number of entries that the node may still have to take back.
LogIndex CountRevocableEntries(Bucket& bucket) {
  WindowCursor& cursor = bucket.cursor;
  if (cursor.window == nullptr) return bucket.undo_records.size();
  const LogIndex index = bucket.state.position().index;
  if (!cursor.window->Contains(cursor.checkpoint_offset)) {
    cursor.stable_index =
        cursor.window->Contains(cursor.last_offset) ? cursor.checkpoint_index : index;
    cursor.checkpoint_index = index + 1;
    cursor.checkpoint_offset = cursor.window->end_offset();
  }
  return index - cursor.stable_index;
}

}  // namespace

std::vector<const Bucket*> BucketTable::ListBuckets() const {
  std::vector<const Bucket*> buckets;
  for (const auto& bucket : buckets_) {
    if (bucket != nullptr) buckets.push_back(bucket.get());
  }
  return buckets;
}

Bucket* BucketTable::Restore(BucketId id, std::string_view image) {
  const std::unique_ptr<BucketState> state = BucketState::DecodeImage(image);
  return state == nullptr || id >= kMaxBucketCount ? nullptr : &Replace(id, std::move(*state));
}

void BucketTable::Discard(BucketId id) {
  if (Find(id) == nullptr) return;
  totals_.SubtractState(buckets_[id]->state);
  --copy_count_;
  buckets_[id].reset();
}

bool BucketTable::Replay(Bucket& bucket, std::string_view record, bool needs_undo_record) {
  if (!IsLocalRecord(record)) return ReplayEntry(bucket, record, /*is_revocable=*/false);
  Decoder decoder(record.substr(1));
  switch (static_cast<LocalRecordType>(record.front())) {
    case LocalRecordType::kRevocableEntry: {
      size_t kept_count = 0;
      if (!decoder.Read(kept_count)) return false;
      if (IsPlanted(PlantedBug::kReplayForgetsUndo)) kept_count = 0;
      std::vector<absl::Cord>& records = bucket.undo_records;
      records.erase(records.begin(),
                    records.end() - static_cast<ptrdiff_t>(std::min(kept_count, records.size())));
      return ReplayEntry(bucket, decoder.remaining(),
                         needs_undo_record && !IsPlanted(PlantedBug::kReplayForgetsUndo));
    }
    case LocalRecordType::kUndoRecords: {
      auto records = DecodeUndoRecords(decoder.remaining());
      if (!records) return false;
      bucket.undo_records.clear();
      for (const std::string_view bytes : *records) AddUndoRecord(bucket.undo_records, {}, bytes);
      return true;
    }
    case LocalRecordType::kLastEntries: {
      SuffixView suffix;
      if (!decoder.Read(suffix.start, suffix.entries) || !SetLastEntries(bucket, suffix)) {
        return false;
      }
      return decoder.empty() ||
             (decoder.remaining().front() == static_cast<char>(LocalRecordType::kUndoRecords) &&
              Replay(bucket, decoder.remaining()));
    }
    case LocalRecordType::kRollback:
      return RevertEntries(bucket, decoder.remaining());
    case LocalRecordType::kLargeRollback: {
      size_t entry_count = 0;
      return Decode(decoder.remaining(), entry_count) && RevertLastEntries(bucket, entry_count);
    }
    case LocalRecordType::kSuffix: {
      CopyPosition start;
      return decoder.Read(start) && ReplaceBySuffix(bucket.id, {start, decoder.remaining()});
    }
    case LocalRecordType::kSuffixAfterGap: {
      Epoch epoch = 0;
      CopyPosition start;
      return decoder.Read(epoch, start) &&
             ApplySuffixAfterGap(bucket, {start, decoder.remaining()}, epoch);
    }
    case LocalRecordType::kBaseImage: {
      const std::unique_ptr<BucketState> state = BucketState::DecodeImage(decoder.remaining());
      return state != nullptr && CompleteCopy(bucket, std::move(*state));
    }
  }
  return false;
}

bool BucketTable::ReplayEntry(Bucket& bucket, std::string_view entry, bool is_revocable) {
  if (bucket.is_log_only) return ApplyEntry(bucket, entry, is_revocable);
  const size_t max_bytes = 2 * GetRestartSuffixBytes(bucket, pool_);
  if (entry.size() + kMaxVarintBytes > max_bytes / 2) {
    bucket.suffix.reset();
  } else {
    RetainSuffix(bucket, max_bytes);
    if (bucket.suffix->byte_count() + entry.size() + kMaxVarintBytes > max_bytes) {
      bucket.suffix->TrimEntries(bucket.suffix->view().GetLastPart(max_bytes / 2).start);
    }
  }
  if (!ApplyEntry(bucket, entry, is_revocable)) return false;
  bucket.stable_point.reset();
  if (bucket.suffix != nullptr) bucket.stable_point = {.position = bucket.suffix->view().start};
  return true;
}

std::unique_ptr<ImageSource> BucketTable::StartImage(const Bucket& bucket,
                                                     size_t max_preserved_bytes) const {
  // The state of a log-only bucket is replaced without a record that ends the image.
  return std::make_unique<ImageEncoder>(bucket.is_log_only ? empty_state_ : bucket.state, pool_,
                                        max_preserved_bytes);
}

absl::Cord BucketTable::EncodeImageTrailer(const Bucket& bucket, uint32_t format_version) const {
  if (bucket.is_log_only) return absl::Cord(EncodeSuffixRecord(bucket.suffix->view()));
  const std::vector<absl::Cord> undo_records = ListUndoRecords(bucket);
  absl::Cord trailer(format_version >= kVersion5FormatVersion
                         ? EncodeLastEntries(bucket, GetRestartSuffixBytes(bucket, pool_))
                         : "");
  if (!undo_records.empty() && !IsPlanted(PlantedBug::kCompactionForgetsUndo)) {
    trailer.Append(EncodeUndoRecords(LocalRecordType::kUndoRecords, undo_records));
  }
  return trailer;
}

bool BucketTable::Append(Bucket& bucket, std::string_view entry) {
  if (!ApplyEntry(bucket, entry, /*is_revocable=*/false)) return false;
  log_->AppendEntry(bucket.id, entry);
  return true;
}

size_t BucketTable::StartLocalRecord(Bucket& bucket) {
  record_buffer_.Reset(kMaxIdleBufferBytes);
  Encoder(record_buffer_).Write(LocalRecordType::kRevocableEntry, CountRevocableEntries(bucket));
  return record_buffer_.size();
}

std::string_view BucketTable::FinishLocalRecord(Bucket& bucket, size_t header_bytes) {
  const std::string_view entry = record_buffer_.view().substr(header_bytes);
  PAIRKV_CHECK(!bucket.is_log_only && ApplyEntry(bucket, entry, /*is_revocable=*/true),
               "invalid local entry in bucket={} epoch={} is_log_only={}", bucket.id,
               bucket.position().marker_epoch, bucket.is_log_only);
  log_->AppendEntry(bucket.id, record_buffer_.view());
  return entry;
}

bool BucketTable::ApplyEntry(Bucket& bucket, std::string_view entry, bool is_revocable) {
  undo_buffer_.Clear();
  absl::Cord undo_prefix;
  if (bucket.is_log_only) {
    if (!bucket.suffix->AppendEntry(entry)) return false;
  } else {
    const bool has_undo_record = is_revocable && !IsForcedMarker(entry);
    totals_.SubtractState(bucket.state);
    const bool is_valid = bucket.state.Apply(
        StripPreimages(entry), has_undo_record ? &undo_buffer_ : nullptr, &undo_prefix);
    totals_.AddState(bucket.state);
    if (!is_valid) return false;
    if (bucket.suffix != nullptr && (!bucket.suffix->AppendEntry(entry) ||
                                     bucket.suffix->byte_count() > bucket.max_suffix_bytes)) {
      bucket.suffix.reset();
    }
  }
  WindowCursor& cursor = bucket.cursor;
  if (cursor.window == nullptr) {
    AddUndoRecord(bucket.undo_records, std::move(undo_prefix), undo_buffer_.view());
  } else {
    const BatchItem item{BatchItemType::kEntry, bucket.id, bucket.primary_epoch,
                         bucket.position().index, entry};
    cursor.last_offset = cursor.window->AddRecord(cursor.last_offset, item, std::move(undo_prefix),
                                                  undo_buffer_.view());
  }
  return true;
}

void BucketTable::RollBack(Bucket& bucket, size_t entry_count) {
  if (entry_count == 0) return;
  PAIRKV_CHECK(bucket.cursor.window == nullptr && entry_count <= bucket.undo_records.size(),
               "bucket={} entry_count={} revocable_count={}", bucket.id, entry_count,
               bucket.undo_records.size());
  // The record holds the undo records themselves, so its replay needs no earlier record.
  // Large ones would not fit in memory a second time.
  constexpr size_t kMaxCopiedBytes = size_t{4} << 20U;
  const auto undo_records = std::span<const absl::Cord>(bucket.undo_records).last(entry_count);
  size_t byte_count = 0;
  for (const absl::Cord& undo_record : undo_records) byte_count += undo_record.size();
  // The trailer of an image would keep the undo records allocated beside the restored values.
  if (byte_count > kMaxCopiedBytes) log_->CancelCompaction(bucket.id);
  const std::string record =
      byte_count > kMaxCopiedBytes
          ? EncodeToString(LocalRecordType::kLargeRollback, entry_count)
          : std::string(EncodeUndoRecords(LocalRecordType::kRollback, undo_records));
  PAIRKV_CHECK(Replay(bucket, record), "invalid undo record in bucket={} index={}", bucket.id,
               bucket.position().index);
  log_->AppendEntry(bucket.id, record);
}

bool BucketTable::RevertLastEntries(Bucket& bucket, size_t entry_count) {
  if (bucket.is_log_only || entry_count > bucket.undo_records.size()) return false;
  bucket.suffix.reset();
  for (; entry_count > 0; --entry_count) {
    totals_.SubtractState(bucket.state);
    const bool is_valid = bucket.state.RevertInSlices(std::move(bucket.undo_records.back()));
    totals_.AddState(bucket.state);
    bucket.undo_records.pop_back();
    if (!is_valid) return false;
  }
  return true;
}

bool BucketTable::RevertEntries(Bucket& bucket, std::string_view undo_records) {
  auto records = DecodeUndoRecords(undo_records);
  if (!records || bucket.is_log_only) return false;
  bucket.suffix.reset();
  for (; !records->empty(); records->pop_back()) {
    totals_.SubtractState(bucket.state);
    const bool is_valid = bucket.state.Revert(records->back());
    totals_.AddState(bucket.state);
    if (!is_valid) return false;
    if (!bucket.undo_records.empty()) bucket.undo_records.pop_back();
  }
  return true;
}

void BucketTable::AttachWindow(Bucket& bucket, WindowCursor cursor) {
  PAIRKV_CHECK(bucket.cursor.window == nullptr, "bucket={} already has a window", bucket.id);
  bucket.cursor = std::move(cursor);
}

void BucketTable::DetachWindow(Bucket& bucket) {
  bucket.undo_records = ListUndoRecords(bucket);
  const WindowCursor cursor = std::exchange(bucket.cursor, {});
  if (bucket.is_log_only || cursor.is_early ||
      !(cursor.is_activation_known || cursor.last_offset != 0))
    return;
  std::vector<EntryWindow::Record> records = cursor.window->ListRecords(cursor.last_offset);
  if (IsPlanted(PlantedBug::kSuffixStartsAtOwnPosition)) records.clear();
  const CopyPosition start{bucket.position().marker_epoch,
                           bucket.position().index - records.size()};
  if (!bucket.FindSuffix(start)) bucket.suffix = BuildSuffix(bucket, records);
  RetainSuffix(bucket, kMaxSuffixBytes);
  bucket.stable_point = {cursor.partner, start};
}

void BucketTable::RetainSuffix(Bucket& bucket, size_t max_bytes) {
  if (bucket.suffix == nullptr) bucket.suffix = std::make_unique<LogSuffix>(bucket.position());
  bucket.max_suffix_bytes = max_bytes;
}

Bucket& BucketTable::CreateEmpty(BucketId id) {
  ByteBuffer image;
  BucketState().EncodeImage(image);
  log_->AppendImage(id, image.view());
  return Replace(id, BucketState());
}

Bucket& BucketTable::InstallSuffix(BucketId id, const SuffixView& suffix) {
  // One record replaces an earlier suffix, which a crash must not lose without the new one.
  if (Find(id) == nullptr || !Find(id)->is_log_only) CreateEmpty(id);
  PAIRKV_CHECK(ReplaceBySuffix(id, suffix), "malformed suffix of bucket={}", id);
  log_->AppendEntry(id, EncodeSuffixRecord(suffix));
  return *Find(id);
}

bool BucketTable::ReplaceBySuffix(BucketId id, SuffixView suffix) {
  Bucket& bucket = Replace(id, BucketState());
  bucket.is_log_only = true;
  bucket.suffix = std::make_unique<LogSuffix>(suffix.start);
  while (const std::optional<std::string_view> entry = suffix.PopEntry()) {
    if (!bucket.suffix->AppendEntry(*entry)) return false;
  }
  return suffix.entries.empty();
}

void BucketTable::AppendSuffixAfterGap(Bucket& bucket, const SuffixView& suffix, Epoch epoch) {
  const std::string record =
      EncodeToString(LocalRecordType::kSuffixAfterGap, epoch, suffix.start).append(suffix.entries);
  PAIRKV_CHECK(Replay(bucket, record), "bucket={} epoch={}", bucket.id, epoch);
  log_->AppendEntry(bucket.id, record);
}

bool BucketTable::ApplySuffixAfterGap(Bucket& bucket, SuffixView suffix, Epoch epoch) {
  bucket.is_log_only = false;
  bucket.suffix.reset();
  bucket.stable_point.reset();
  totals_.SubtractState(bucket.state);
  ReplayAcrossGap(suffix, bucket.state);
  totals_.AddState(bucket.state);
  return ApplyEntry(bucket,
                    EncodeToString(EntryType::kMarker, MarkerEntry{epoch, /*is_forced=*/true}),
                    /*is_revocable=*/false);
}

void BucketTable::Drop(BucketId id) {
  totals_.SubtractState(buckets_[id]->state);
  --copy_count_;
  FreeLater(std::move(buckets_[id]->state));
  buckets_[id].reset();
  log_->AppendDrop(id);
}

Bucket& BucketTable::Replace(BucketId id, BucketState state) {
  if (id >= buckets_.size()) buckets_.resize(id + 1);
  if (buckets_[id] == nullptr) {
    buckets_[id] = std::make_unique<Bucket>();
    ++copy_count_;
  }
  Bucket& bucket = *buckets_[id];
  PAIRKV_CHECK(bucket.primary_epoch == 0 && bucket.backup_epoch == 0,
               "replacing bucket={} in primary_epoch={} backup_epoch={}", id, bucket.primary_epoch,
               bucket.backup_epoch);
  totals_.SubtractState(bucket.state);
  totals_.AddState(state);
  bucket.id = id;
  bucket.is_log_only = false;
  bucket.suffix.reset();
  bucket.undo_records.clear();
  bucket.stable_point.reset();
  FreeLater(std::exchange(bucket.state, std::move(state)));
  return bucket;
}

bool BucketTable::CompleteCopy(Bucket& bucket, BucketState state) {
  std::optional<SuffixView> part =
      bucket.is_log_only ? bucket.FindSuffix(state.position()) : std::nullopt;
  if (!part) return false;
  while (const std::optional<std::string_view> entry = part->PopEntry()) {
    if (!state.Apply(StripPreimages(*entry))) return false;
  }
  totals_.AddState(state);
  bucket.state = std::move(state);
  bucket.is_log_only = false;
  bucket.suffix.reset();
  return true;
}

void BucketTable::FreeRetainedStates() {
  for (BucketState& state : std::exchange(retained_states_, {})) FreeLater(std::move(state));
}

void BucketTable::FreeLater(BucketState state) {
  if (state.key_observer() != nullptr && state.key_observer()->IsStateNeeded()) {
    return retained_states_.push_back(std::move(state));
  }
  if (state.table().element_count() == 0) return;
  unfreed_states_.push_back(std::move(state));
  free_timer_.Start(Duration::zero());
}

void BucketTable::FreeSlice() {
  constexpr size_t kSliceElementCount = 4096;
  for (size_t element_count = 0; element_count < kSliceElementCount && !unfreed_states_.empty();) {
    BucketState& state = unfreed_states_.front();
    element_count += state.table().element_count();
    if (state.FreeSlice(kSliceElementCount)) unfreed_states_.pop_front();
  }
  if (!unfreed_states_.empty()) free_timer_.Start(Duration::zero());
}

}  // namespace pairkv
