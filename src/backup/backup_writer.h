// Adds one backup to a directory.
#ifndef PAIRKV_BACKUP_BACKUP_WRITER_H_
#define PAIRKV_BACKUP_BACKUP_WRITER_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/backup_reader.h"

namespace pairkv {

struct BackupResult {
  BackupManifest manifest;
  uint64_t stored_bytes = 0;         // Of the two new files.
  size_t committed_write_count = 0;  // These two are as in CutResolution.
  size_t aborted_write_count = 0;
};

class BackupWriter {
 public:
  // Removes the files of an interrupted backup. With `is_full`, or if a file of the previous backup
  // is damaged, the new one uses no earlier file. `storage` outlives the writer.
  static absl::StatusOr<std::unique_ptr<BackupWriter>> Open(BackupStorage& storage, bool is_full);

  explicit BackupWriter(BackupStorage& storage) : storage_(storage) {}
  BackupWriter(const BackupWriter&) = delete;
  BackupWriter& operator=(const BackupWriter&) = delete;
  // Removes the data file unless Finish has succeeded.
  ~BackupWriter();

  // Why the previous backup cannot be the base of this one; OK if it can, or if there is none.
  const absl::Status& base_status() const { return base_status_; }
  uint64_t stored_bytes() const { return data_bytes_; }

  // Precedes the methods below. For a full backup, a later call may raise `bucket_count`. Fails if
  // the directory has the backups of another cluster.
  absl::Status SetCluster(ClusterId cluster_id, uint32_t bucket_count);
  // Returns the position to which the next delta of `bucket` must refer, if it may be a delta.
  ChangeCursor GetDeltaBase(BucketId bucket) const;
  // A later call for the same `bucket` replaces the earlier one.
  absl::Status AddBucket(BucketId bucket, bool is_delta, std::string_view records,
                         SnapshotSummary summary);
  // Decides the prepared transactions and writes the manifest. The last AddBucket calls of all
  // buckets form one cut.
  absl::StatusOr<BackupResult> Finish(uint64_t id, int64_t unix_time_ms,
                                      std::vector<UnprovenBucket> unproven_buckets = {});

 private:
  absl::Status OpenPreviousBackup(const BackupStorage::FileSizes& files, bool is_full);
  // Returns the records that turn the chain of `entry` into `records`, or nullopt if the chain
  // should start anew.
  std::optional<std::string> ComputeDelta(const BucketEntry& entry, std::string_view records);
  absl::Status AppendSegment(BucketEntry& entry, std::string_view records);
  void FillEntries(BackupManifest& manifest) const;

  BackupStorage& storage_;
  BackupNumber number_ = 0;
  std::optional<BackupReader> base_;
  absl::Status base_status_;
  ClusterId cluster_id_ = 0;
  std::vector<BucketEntry> entries_;
  std::vector<SnapshotSummary> summaries_;
  uint64_t data_bytes_ = 0;
  FileChecksum data_checksum_;
  bool has_unfinished_file_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_WRITER_H_
