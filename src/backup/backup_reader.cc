#include "backup/backup_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"
#include "protocol/standby_marker.h"
#include "snapshot/restore_messages.h"
#include "store/token_time_estimate.h"

namespace pairkv {
namespace {

constexpr uint64_t kReadBytes = uint64_t{1} << 20U;

absl::Status MakeSegmentError(BucketId bucket, const SegmentLocation& location,
                              std::string_view problem) {
  return absl::DataLossError(fmt::format("{}: the segment of bucket {} at offset {} {}",
                                         FormatDataFileName(location.file), bucket, location.offset,
                                         problem));
}

// The retention of a token in an overlay has not run since its prepare.
std::optional<uint64_t> FindTokenTimeMs(const std::vector<EncodedRecord>& records) {
  const auto record = std::ranges::find(records, kTokenTimeKey, &EncodedRecord::key);
  const auto time = record != records.end() ? DecodeTokenTime(record->value) : std::nullopt;
  return time ? std::optional(time->min_prepare_time_ms) : std::nullopt;
}

}  // namespace

void BucketRecords::ReplaceRecords(const std::vector<EncodedRecord>& newer_records) {
  if (newer_records.empty()) return;
  absl::flat_hash_set<std::string_view> keys;
  keys.reserve(newer_records.size());
  for (const EncodedRecord& record : newer_records) keys.insert(record.key);
  std::erase_if(records, [&](const EncodedRecord& record) { return keys.contains(record.key); });
  for (const EncodedRecord& record : newer_records) {
    if (!record.is_tombstone()) records.push_back(record);
  }
}

absl::StatusOr<BucketRecords> ReadSegmentChain(BackupStorage& storage, const BucketEntry& entry) {
  BucketRecords result;
  RecordTotals totals;
  absl::flat_hash_set<std::string_view> newer_keys;
  for (SegmentLocation location = entry.head; location.file != 0;) {
    PAIRKV_TRY_VALUE(bytes, storage.ReadBytes(FormatDataFileName(location.file), location.offset,
                                              location.byte_count));
    if (HashBytes(bytes) != location.checksum) {
      return MakeSegmentError(entry.bucket, location, "has a wrong checksum");
    }
    Decoder decoder(result.segments.emplace_back(std::move(bytes)));
    SegmentHeader header;
    decoder.Read(header);
    const auto records = ParseRecords(decoder.remaining());
    if (!decoder.ok() || header.bucket != entry.bucket || !records) {
      return MakeSegmentError(entry.bucket, location, "is malformed");
    }
    for (const EncodedRecord& record : *records) {
      const bool is_replaced = header.parent.file != 0 ? !newer_keys.insert(record.key).second
                                                       : newer_keys.contains(record.key);
      if (is_replaced || record.is_tombstone()) continue;
      result.records.push_back(record);
      ++totals.record_count;
      totals.user_key_count += IsTokenKey(record.key) ? 0 : 1;
      totals.byte_count += record.bytes.size();
    }
    location = header.parent;
  }
  if (totals != entry.totals) {
    return absl::DataLossError(
        fmt::format("bucket {} has {} records of {} bytes, but its node reported {} of {} bytes",
                    entry.bucket, totals.record_count, totals.byte_count, entry.totals.record_count,
                    entry.totals.byte_count));
  }
  return result;
}

bool HasIncompleteRestore(const std::vector<EncodedRecord>& records) {
  const auto record = std::ranges::find(records, kRestoreStateKey, &EncodedRecord::key);
  RestoreState state;
  return record != records.end() && Decode(record->value, state) && state.is_locked();
}

BackupNumber FindNewestBackup(const BackupStorage::FileSizes& files) {
  BackupNumber newest = 0;
  for (const auto& [name, byte_count] : files) {
    const BackupNumber number = ParseBackupNumber(name).value_or(0);
    if (name == FormatManifestFileName(number)) newest = std::max(newest, number);
  }
  return newest;
}

absl::StatusOr<BackupManifest> ReadManifest(BackupStorage& storage,
                                            const BackupStorage::FileSizes& files,
                                            BackupNumber number) {
  const std::string name = FormatManifestFileName(number);
  const auto file = files.find(name);
  if (file == files.end()) return absl::DataLossError(fmt::format("{} is missing", name));
  PAIRKV_TRY_VALUE(bytes, storage.ReadBytes(name, 0, file->second));
  absl::StatusOr<BackupManifest> manifest = DecodeManifest(bytes);
  if (!manifest.ok()) {
    return absl::Status(manifest.status().code(),
                        fmt::format("{}: {}", name, std::string(manifest.status().message())));
  }
  if (manifest->number == number) return manifest;
  return absl::DataLossError(fmt::format("{} describes backup {}", name, manifest->number));
}

absl::Status CheckDataFileSize(const BackupStorage::FileSizes& files, const DataFileInfo& info) {
  const std::string name = FormatDataFileName(info.number);
  const auto file = files.find(name);
  if (file == files.end()) return absl::DataLossError(fmt::format("{} is missing", name));
  if (file->second == info.byte_count) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} has {} bytes instead of {}", name, file->second, info.byte_count));
}

absl::Status CheckDataFileChecksum(BackupStorage& storage, const DataFileInfo& info,
                                   absl::FunctionRef<void(uint64_t)> on_read) {
  const std::string name = FormatDataFileName(info.number);
  FileChecksum checksum;
  for (uint64_t offset = 0; offset < info.byte_count; offset += kReadBytes) {
    PAIRKV_TRY_VALUE(
        bytes, storage.ReadBytes(name, offset, std::min(kReadBytes, info.byte_count - offset)));
    checksum.AddBytes(bytes);
    on_read(bytes.size());
  }
  if (checksum.GetValue() == info.checksum) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} has a wrong checksum", name));
}

absl::StatusOr<BackupReader> BackupReader::Open(BackupStorage& storage,
                                                std::optional<BackupNumber> number) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  const BackupNumber newest = FindNewestBackup(files);
  if (newest == 0) {
    return absl::NotFoundError(fmt::format("{} has no complete backup", storage.GetPath()));
  }
  if (number && !files.contains(FormatManifestFileName(*number))) {
    return absl::NotFoundError(fmt::format("{} has no complete backup {}; the newest is {}",
                                           storage.GetPath(), *number, newest));
  }
  PAIRKV_TRY_VALUE(manifest, ReadManifest(storage, files, number.value_or(newest)));
  BackupReader reader(storage);
  std::vector<BucketEntry> entries(manifest.bucket_count);
  std::vector<bool> has_entry(manifest.bucket_count);
  for (BackupManifest current = manifest;; ++reader.parent_count_) {
    for (const BucketEntry& entry : current.entries) {
      if (!has_entry[entry.bucket]) entries[entry.bucket] = entry;
      has_entry[entry.bucket] = true;
    }
    if (current.parent_id == 0) break;
    reader.changed_entry_count_ += current.entries.size();
    PAIRKV_TRY_VALUE(parent, ReadManifest(storage, files, current.number - 1));
    if (parent.id != current.parent_id || parent.bucket_count != current.bucket_count) {
      return absl::DataLossError(fmt::format("{} is not the backup that backup {} is based on",
                                             FormatManifestFileName(parent.number),
                                             current.number));
    }
    current = std::move(parent);
  }
  if (std::find(has_entry.begin(), has_entry.end(), false) != has_entry.end()) {
    return absl::DataLossError(fmt::format("backup {} lacks a bucket", manifest.number));
  }
  reader.manifest_ = std::move(manifest);
  reader.manifest_.entries = std::move(entries);
  return reader;
}

absl::StatusOr<BucketRecords> BackupReader::ReadBucket(BucketId bucket) const {
  PAIRKV_TRY_VALUE(result, ReadSegmentChain(*storage_, manifest_.entries[bucket]));
  const auto overlay =
      std::ranges::lower_bound(manifest_.overlays, bucket, {}, &BucketOverlay::bucket);
  const bool has_overlay = overlay != manifest_.overlays.end() && overlay->bucket == bucket;
  const auto overlay_records =
      ParseRecords(has_overlay ? std::string_view(overlay->records) : std::string_view());
  if (!overlay_records) {
    return absl::DataLossError(fmt::format("the overlay of bucket {} is malformed", bucket));
  }
  result.ReplaceRecords(*overlay_records);
  if (apply_later_changes_) PAIRKV_TRY(apply_later_changes_(bucket, result));
  if (manifest_.unproven_buckets.empty() && HasIncompleteRestore(result.records)) {
    return absl::DataLossError(
        fmt::format("{} during an incomplete restore of bucket {}",
                    apply_later_changes_ ? "that time is"
                                         : fmt::format("backup {} was taken", manifest_.number),
                    bucket));
  }
  const std::optional<uint64_t> token_time_ms = FindTokenTimeMs(result.records);
  result.token_time_ms = token_time_ms.value_or(static_cast<uint64_t>(manifest_.unix_time_ms));
  if (!token_time_ms) result.min_token_ttl_ms = kMinAssumedTokenTtlMs;
  std::erase_if(result.records, [](const EncodedRecord& record) {
    return record.key == kRestoreStateKey || record.key == kTokenTimeKey ||
           record.key == kStandbyKey;
  });
  return std::move(result);
}

void BackupReader::AddLaterChanges(LaterChanges changes) {
  manifest_.id = changes.id;
  manifest_.unix_time_ms = changes.unix_time_ms;
  manifest_.max_version = changes.max_version;
  apply_later_changes_ = std::move(changes.apply);
}

std::optional<BackupNumber> BackupReader::FindBackupNumber(uint64_t id) const {
  const BackupStorage::FileSizes files = storage_->ListFiles().value_or(BackupStorage::FileSizes());
  for (const auto& [name, byte_count] : files) {
    const BackupNumber number = ParseBackupNumber(name).value_or(0);
    if (name != FormatManifestFileName(number)) continue;
    const absl::StatusOr<BackupManifest> manifest = ReadManifest(*storage_, files, number);
    if (manifest.ok() && manifest->id == id) return number;
  }
  return std::nullopt;
}

}  // namespace pairkv
