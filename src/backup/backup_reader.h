// Reads and checks one backup of a directory.
#ifndef PAIRKV_BACKUP_BACKUP_READER_H_
#define PAIRKV_BACKUP_BACKUP_READER_H_

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "backup/backup_format.h"
#include "backup/backup_storage.h"
#include "snapshot/encoded_record.h"

namespace pairkv {

struct BucketRecords {
  std::deque<std::string> segments;    // What `records` borrow from.
  std::vector<EncodedRecord> records;  // One for each key, without tombstones.
  // From BackupReader::ReadBucket: the time of the backup on the clock of the tokens' expiry times.
  uint64_t token_time_ms = 0;
  uint64_t min_token_ttl_ms = 1;  // Higher if `token_time_ms` may include outages.

  // Replaces the records of the keys in `newer_records`, or deletes them for a tombstone.
  void ReplaceRecords(const std::vector<EncodedRecord>& newer_records);
};

// Merges the chain of `entry`, and checks it against the checksums and against `entry.totals`.
absl::StatusOr<BucketRecords> ReadSegmentChain(BackupStorage& storage, const BucketEntry& entry);

// Whether `records` are from a bucket with RestoreStage::kLocked, and so lack keys.
bool HasIncompleteRestore(const std::vector<EncodedRecord>& records);

// Returns the number of the newest manifest in `files`, or 0.
BackupNumber FindNewestBackup(const BackupStorage::FileSizes& files);
absl::StatusOr<BackupManifest> ReadManifest(BackupStorage& storage,
                                            const BackupStorage::FileSizes& files,
                                            BackupNumber number);
// Checks that the data file exists with the size in `info`. It reads no data.
absl::Status CheckDataFileSize(const BackupStorage::FileSizes& files, const DataFileInfo& info);
// Reads the whole data file. `on_read` receives the size of each part.
absl::Status CheckDataFileChecksum(BackupStorage& storage, const DataFileInfo& info,
                                   absl::FunctionRef<void(uint64_t)> on_read);

// Changes that follow a backup, and what they make of the BackupManifest fields of the same names.
struct LaterChanges {
  uint64_t id = 0;
  int64_t unix_time_ms = 0;
  uint64_t max_version = 0;
  std::function<absl::Status(BucketId, BucketRecords&)> apply;  // Thread-safe.
};

class BackupReader {
 public:
  // Without `number`, opens the newest backup, and fails if that is damaged. `storage` outlives the
  // reader.
  static absl::StatusOr<BackupReader> Open(BackupStorage& storage,
                                           std::optional<BackupNumber> number);

  // Its `entries` has one element for each bucket, in order.
  const BackupManifest& manifest() const { return manifest_; }
  // The number of entries in the parent manifests and this one, except the first.
  size_t changed_entry_count() const { return changed_entry_count_; }
  size_t parent_count() const { return parent_count_; }

  // Returns the keys and tokens of `bucket`, with its overlay. The records borrow from the reader.
  // It is thread-safe if BackupStorage::ReadBytes is.
  absl::StatusOr<BucketRecords> ReadBucket(BucketId bucket) const;
  // Makes the reader describe and return the state after `changes`.
  void AddLaterChanges(LaterChanges changes);
  // Searches the readable manifests of the directory for BackupManifest::id.
  std::optional<BackupNumber> FindBackupNumber(uint64_t id) const;

 private:
  explicit BackupReader(BackupStorage& storage) : storage_(&storage) {}

  BackupStorage* storage_;
  BackupManifest manifest_;
  size_t changed_entry_count_ = 0;
  size_t parent_count_ = 0;
  std::function<absl::Status(BucketId, BucketRecords&)> apply_later_changes_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_READER_H_
