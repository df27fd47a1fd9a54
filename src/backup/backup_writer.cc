#include "backup/backup_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "backup/cut_resolver.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kMaxParentManifestCount = 100;
constexpr const char* kTemporaryManifestName = "manifest.tmp";

// A bucket is stored whole again when its deltas exceed it, which bounds the work of a restore. The
// limits vary by up to a factor of 2 between buckets, so that they do not all reach them at once.
bool IsChainTooLong(const BucketEntry& entry) {
  constexpr uint64_t kMinDeltaBytes = 4096;
  constexpr uint64_t kMaxDeltaCount = 128;
  const auto vary_limit = [&](uint64_t limit) { return limit + limit * (entry.bucket % 16) / 16; };
  return entry.delta_count >= vary_limit(kMaxDeltaCount) ||
         entry.delta_bytes >= vary_limit(std::max(entry.totals.byte_count, kMinDeltaBytes));
}

}  // namespace

absl::StatusOr<std::unique_ptr<BackupWriter>> BackupWriter::Open(BackupStorage& storage,
                                                                 bool is_full) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  auto writer = std::make_unique<BackupWriter>(storage);
  writer->number_ = FindNewestBackup(files) + 1;
  if (writer->number_ > 1) {
    writer->base_status_ = writer->OpenPreviousBackup(files, is_full);
    if (!writer->base_status_.ok() && !absl::IsDataLoss(writer->base_status_)) {
      return writer->base_status_;
    }
  }
  const std::string data_name = FormatDataFileName(writer->number_);
  for (const std::string& name : {data_name, std::string(kTemporaryManifestName)}) {
    if (files.contains(name)) PAIRKV_TRY(storage.RemoveFile(name));
  }
  PAIRKV_TRY(storage.AppendBytes(data_name, {}));
  writer->has_unfinished_file_ = true;
  return writer;
}

BackupWriter::~BackupWriter() {
  if (has_unfinished_file_) storage_.RemoveFile(FormatDataFileName(number_)).IgnoreError();
}

absl::Status BackupWriter::OpenPreviousBackup(const BackupStorage::FileSizes& files, bool is_full) {
  PAIRKV_TRY_VALUE(previous, BackupReader::Open(storage_, number_ - 1));
  cluster_id_ = previous.manifest().cluster_id;
  if (is_full) return absl::OkStatus();
  for (const DataFileInfo& info : previous.manifest().data_files) {
    PAIRKV_TRY(CheckDataFileSize(files, info));
    PAIRKV_TRY(CheckDataFileChecksum(storage_, info, [](uint64_t /*byte_count*/) {}));
  }
  base_ = std::move(previous);
  return absl::OkStatus();
}

absl::Status BackupWriter::SetCluster(ClusterId cluster_id, uint32_t bucket_count) {
  if (cluster_id_ != 0 && cluster_id != cluster_id_) {
    return absl::FailedPreconditionError(fmt::format(
        "{} has the backups of cluster {:016x}; use another directory for cluster {:016x}",
        storage_.GetPath(), cluster_id_, cluster_id));
  }
  cluster_id_ = cluster_id;
  if (base_ && base_->manifest().bucket_count != bucket_count) base_.reset();
  if (base_ && entries_.empty()) entries_ = base_->manifest().entries;
  while (entries_.size() < bucket_count)
    entries_.push_back({static_cast<BucketId>(entries_.size())});
  summaries_.resize(entries_.size());
  return absl::OkStatus();
}

ChangeCursor BackupWriter::GetDeltaBase(BucketId bucket) const {
  return IsChainTooLong(entries_[bucket]) ? ChangeCursor() : entries_[bucket].cursor;
}

absl::Status BackupWriter::AddBucket(BucketId bucket, bool is_delta, std::string_view records,
                                     SnapshotSummary summary) {
  BucketEntry& entry = entries_[bucket];
  const std::optional<std::string> delta = is_delta ? std::nullopt : ComputeDelta(entry, records);
  if (!is_delta && !delta) entry = {bucket};
  PAIRKV_TRY(AppendSegment(entry, delta ? *delta : records));
  entry.totals = summary.totals;
  entry.cursor = summary.cursor;
  entry.max_version = summary.max_version;
  summaries_[bucket] = std::move(summary);
  return absl::OkStatus();
}

std::optional<std::string> BackupWriter::ComputeDelta(const BucketEntry& entry,
                                                      std::string_view records) {
  if (entry.head.file == 0 || IsChainTooLong(entry)) return std::nullopt;
  const absl::StatusOr<BucketRecords> previous = ReadSegmentChain(storage_, entry);
  const auto current = ParseRecords(records);
  if (!previous.ok() || !current) return std::nullopt;
  absl::flat_hash_map<std::string_view, std::string_view> unmatched;
  unmatched.reserve(previous->records.size());
  for (const EncodedRecord& record : previous->records) unmatched.emplace(record.key, record.bytes);
  ByteBuffer delta;
  for (const EncodedRecord& record : *current) {
    const auto match = unmatched.extract(record.key);
    if (match.empty() || match.mapped() != record.bytes) delta.Append(record.bytes);
  }
  for (const EncodedRecord& record : previous->records) {
    if (unmatched.contains(record.key)) AppendTombstone(record.key, delta);
  }
  return delta.size() < records.size() ? std::optional(std::string(delta.view())) : std::nullopt;
}

absl::Status BackupWriter::AppendSegment(BucketEntry& entry, std::string_view records) {
  if (records.empty()) return absl::OkStatus();
  std::string segment = EncodeToString(SegmentHeader{entry.bucket, entry.head});
  segment.append(records);
  PAIRKV_TRY(storage_.AppendBytes(FormatDataFileName(number_), segment));
  if (entry.head.file == 0) {
    entry.first_file = number_;
  } else {
    ++entry.delta_count;
    entry.delta_bytes += segment.size();
  }
  entry.head = {number_, data_bytes_, segment.size(), HashBytes(segment)};
  data_bytes_ += segment.size();
  data_checksum_.AddBytes(segment);
  return absl::OkStatus();
}

void BackupWriter::FillEntries(BackupManifest& manifest) const {
  BackupNumber first_file = number_;
  for (const BucketEntry& entry : entries_) {
    if (entry.head.file != 0) first_file = std::min(first_file, entry.first_file);
    if (base_ && entry != base_->manifest().entries[entry.bucket])
      manifest.entries.push_back(entry);
  }
  if (base_) {
    for (const DataFileInfo& info : base_->manifest().data_files) {
      if (info.number >= first_file && info.byte_count > 0) manifest.data_files.push_back(info);
    }
  }
  manifest.data_files.push_back({number_, data_bytes_, data_checksum_.GetValue()});
  if (base_ && base_->parent_count() < kMaxParentManifestCount &&
      base_->changed_entry_count() + manifest.entries.size() < entries_.size()) {
    manifest.parent_id = base_->manifest().id;
  } else {
    manifest.entries = entries_;
  }
}

absl::StatusOr<BackupResult> BackupWriter::Finish(uint64_t id, int64_t unix_time_ms,
                                                  std::vector<UnprovenBucket> unproven_buckets) {
  PAIRKV_TRY_VALUE(resolution, ResolveCut(summaries_, storage_, entries_));
  BackupManifest manifest{.number = number_,
                          .id = id | 1U,
                          .cluster_id = cluster_id_,
                          .bucket_count = static_cast<uint32_t>(entries_.size()),
                          .unix_time_ms = unix_time_ms,
                          .overlays = std::move(resolution.overlays),
                          .unproven_buckets = std::move(unproven_buckets)};
  for (const SnapshotSummary& summary : summaries_) {
    manifest.user_key_count += summary.totals.user_key_count;
    manifest.record_bytes += summary.totals.byte_count;
    manifest.max_version = std::max(manifest.max_version, summary.max_version);
  }
  manifest.user_key_count += static_cast<uint64_t>(resolution.added_user_key_count);
  FillEntries(manifest);
  const std::string encoded = EncodeManifest(manifest);
  PAIRKV_TRY(storage_.SyncFile(FormatDataFileName(number_)));
  PAIRKV_TRY(storage_.AppendBytes(kTemporaryManifestName, encoded));
  PAIRKV_TRY(storage_.SyncFile(kTemporaryManifestName));
  has_unfinished_file_ = false;  // A rename that fails may have taken effect.
  PAIRKV_TRY(storage_.RenameFile(kTemporaryManifestName, FormatManifestFileName(number_)));
  return BackupResult{std::move(manifest), data_bytes_ + encoded.size(),
                      resolution.committed_write_count, resolution.aborted_write_count};
}

}  // namespace pairkv
