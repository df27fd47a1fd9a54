// What the threads of one restore share. Every method is thread-safe.
#ifndef PAIRKV_BACKUP_RESTORE_JOB_H_
#define PAIRKV_BACKUP_RESTORE_JOB_H_

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "backup/backup_format.h"
#include "snapshot/restore_messages.h"

namespace pairkv {

struct RestoreProgress {
  bool is_resumed = false;
  size_t first_bucket = 0;  // Of the backup. The checkpoint of an earlier run.
  size_t restored_bucket_count = 0;
  uint64_t written_bytes = 0;
};

// Hands out the buckets of the backup in order, and tracks how many are wholly restored.
class RestoreJob {
 public:
  // `random` chooses the version offset.
  RestoreJob(const BackupManifest& manifest, uint64_t random);

  // Its `restored_bucket_count` is that of the last checkpoint.
  RestoreState GetState() const;
  RestoreProgress GetProgress() const;

  // Continues the interrupted restore that has left `state`. Precedes TakeNextBucket. No bucket is
  // skipped, because the cluster may have lost records since the checkpoint.
  void ResumeRestore(const RestoreState& state);
  // Whether `target_bucket`, of the cluster, has acknowledged a write of this run.
  bool HasWritten(BucketId target_bucket) const;
  // Records an acknowledged write. `was_empty` describes `target_bucket` before that write. Returns
  // false if it was also empty before another one.
  bool RecordWrite(BucketId target_bucket, bool was_empty);
  // Returns nullopt if there is none left, or after CancelRestore.
  std::optional<BucketId> TakeNextBucket();
  // All records of `bucket` are committed. Returns true if GetState should be stored as a
  // checkpoint.
  bool FinishBucket(BucketId bucket, uint64_t written_bytes);
  void CancelRestore();

 private:
  const uint32_t bucket_count_;
  mutable std::mutex mutex_;
  RestoreState state_;
  RestoreProgress progress_;
  BucketId next_bucket_ = 0;
  std::set<BucketId> unfinished_buckets_;          // Before `next_bucket_`.
  std::map<BucketId, size_t> empty_reply_counts_;  // For each written bucket of the cluster.
  bool is_cancelled_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_RESTORE_JOB_H_
