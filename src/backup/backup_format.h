// The files of a backup directory. See docs/formats.md.
#ifndef PAIRKV_BACKUP_BACKUP_FORMAT_H_
#define PAIRKV_BACKUP_BACKUP_FORMAT_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "snapshot/messages.h"

namespace pairkv {

// This program reads every version from 1 to this one.
inline constexpr uint32_t kBackupFormatVersion = 3;

using BackupNumber = uint32_t;  // Counts the backups of one directory, from 1.

// A range of a data file. It holds a SegmentHeader and then records.
struct SegmentLocation {
  BackupNumber file = 0;  // 0 for no segment.
  uint64_t offset = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  PAIRKV_FIELDS(file)
  PAIRKV_FIELDS_IF(file != 0, offset, byte_count, checksum)
  bool operator==(const SegmentLocation&) const = default;
};

struct SegmentHeader {
  BucketId bucket = 0;
  SegmentLocation parent;  // The segment whose records this one replaces, adds to or deletes.
  PAIRKV_FIELDS(bucket, parent)
};

// The records of one bucket, as a chain of segments.
struct BucketEntry {
  BucketId bucket = 0;
  SegmentLocation head;
  BackupNumber first_file = 0;  // Of the segment without a parent.
  uint32_t delta_count = 0;     // These two count the segments with a parent.
  uint64_t delta_bytes = 0;
  RecordTotals totals;
  ChangeCursor cursor;
  // As in SnapshotSummary, which locates the backup in the feed. It is 0 before version 3, and the
  // manifest stores it after its other fields.
  uint64_t max_version = 0;
  PAIRKV_FIELDS(bucket, head, first_file, delta_count, delta_bytes, totals, cursor)
  bool operator==(const BucketEntry&) const = default;
};

// The records that committed transactions had not yet applied to one bucket at the cut. They take
// precedence over the bucket's segments, in this backup only.
struct BucketOverlay {
  BucketId bucket = 0;
  std::string records;
  PAIRKV_FIELDS(bucket, records)
};

struct DataFileInfo {
  BackupNumber number = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  PAIRKV_FIELDS(number, byte_count, checksum)
  auto operator<=>(const DataFileInfo&) const = default;
};

// A bucket of a backup from node disks, which may lack acknowledged writes.
struct UnprovenBucket {
  BucketId bucket = 0;
  std::string reason;
  PAIRKV_FIELDS(bucket, reason)
};

// A backup exists once its manifest does.
struct BackupManifest {
  BackupNumber number = 0;
  uint64_t id = 0;  // Random.
  // If not 0, `entries` only has those that differ from the previous backup, which has this ID.
  uint64_t parent_id = 0;
  ClusterId cluster_id = 0;
  uint32_t bucket_count = 0;
  int64_t unix_time_ms = 0;  // Also the token time of a bucket without a TokenTime.
  uint64_t user_key_count = 0;
  uint64_t record_bytes = 0;
  uint64_t max_version = 0;
  std::vector<DataFileInfo> data_files;  // Those that the chains may use. The last is its own.
  std::vector<BucketEntry> entries;
  std::vector<BucketOverlay> overlays;
  std::vector<UnprovenBucket> unproven_buckets;
  PAIRKV_FIELDS(number, id, parent_id, cluster_id, bucket_count, unix_time_ms, user_key_count,
                record_bytes, max_version, data_files, entries, overlays, unproven_buckets)
};

std::string FormatDataFileName(BackupNumber number);
std::string FormatManifestFileName(BackupNumber number);
// Returns nullopt unless `name` starts like the file names of a backup.
std::optional<BackupNumber> ParseBackupNumber(std::string_view name);

std::string EncodeManifest(const BackupManifest& manifest);
// Fails with absl::StatusCode::kDataLoss for damage, and kUnimplemented for a later format.
absl::StatusOr<BackupManifest> DecodeManifest(std::string_view bytes);

// The checksum of a data file, which is computed while the file is written.
class FileChecksum {
 public:
  FileChecksum();
  FileChecksum(const FileChecksum&) = delete;
  FileChecksum& operator=(const FileChecksum&) = delete;
  ~FileChecksum();

  void AddBytes(std::string_view bytes);
  uint64_t GetValue() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_FORMAT_H_
