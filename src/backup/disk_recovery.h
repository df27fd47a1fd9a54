// Builds a backup from the disks of stopped nodes, without the controllers' state.
#ifndef PAIRKV_BACKUP_DISK_RECOVERY_H_
#define PAIRKV_BACKUP_DISK_RECOVERY_H_

#include <map>
#include <string>
#include <vector>

#include "backup/backup_writer.h"
#include "backup/recovery_proof.h"
#include "replication/bucket.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace pairkv {

// Takes the copy of each bucket with the greatest position, as the controller does after all nodes
// have restarted. It holds one disk's copies in memory at a time, and changes no disk.
class DiskRecovery {
 public:
  struct DiskSummary {
    NodeId node = kNoNode;  // kNoNode if the log is empty or damaged.
    size_t copy_count = 0;
  };

  // `writer` was opened for a full backup.
  DiskRecovery(Runtime& runtime, BackupWriter& writer) : runtime_(runtime), writer_(writer) {}

  // `disk` stays open until FinishBackup returns. `name` is for messages.
  absl::StatusOr<DiskSummary> ReadDisk(Disk& disk, const std::string& name, DiskEvidence evidence);
  // `node_count` is the number of nodes that the cluster had, including those without a disk.
  absl::StatusOr<BackupResult> FinishBackup(size_t node_count);
  const RecoveryProof& proof() const { return proof_; }

 private:
  struct BucketCopies : CopyCounts {
    bool HasUnusedSuffix() const {
      return !has_gap && suffix != nullptr && suffix->end() > stored_position;
    }

    CopyPosition stored_position;       // Of the state in the backup.
    std::unique_ptr<LogSuffix> suffix;  // The log-only copy with the greatest position.
    std::vector<Disk*> complete_disks;  // Those with a complete copy.
    std::string sample_key;
    bool has_incomplete_restore = false;
    bool has_gap = false;  // The stored state has `suffix`, but lacks entries before it.
  };

  absl::Status AddCopy(Disk& disk, Bucket& bucket);
  absl::Status StoreState(BucketId bucket, BucketState& state);
  // Reads the disks again whose copies a log-only copy with a greater position may continue.
  // With `allows_gap`, each suffix is applied to the greatest copy instead, or to an empty bucket.
  absl::Status ApplySuffixes(bool allows_gap);
  absl::Status StoreStateWithGap(BucketId bucket, BucketState& state);
  absl::StatusOr<uint32_t> InferBucketCount() const;
  // Returns "" if the stored state of `bucket` has every acknowledged write.
  std::string ExplainDoubt(BucketId bucket) const;

  Runtime& runtime_;
  BackupWriter& writer_;
  ClusterId cluster_id_ = 0;
  std::map<NodeId, std::string> disk_names_;
  std::vector<Disk*> disks_;
  std::vector<BucketCopies> buckets_;
  RecoveryProof proof_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_DISK_RECOVERY_H_
