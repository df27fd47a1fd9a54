// Builds a backup from the disks of stopped nodes, without the controllers' state.
#ifndef PAIRKV_BACKUP_DISK_RECOVERY_H_
#define PAIRKV_BACKUP_DISK_RECOVERY_H_

#include <map>
#include <string>
#include <vector>

#include "backup/backup_writer.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "store/bucket_state.h"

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

  // `name` is for messages.
  absl::StatusOr<DiskSummary> ReadDisk(Disk& disk, const std::string& name);
  // `node_count` is the number of nodes that the cluster had, including those without a disk.
  absl::StatusOr<BackupResult> FinishBackup(size_t node_count);

 private:
  struct BucketCopies {
    CopyPosition best_position;
    size_t copy_count = 0;
    size_t latest_epoch_count = 0;  // Of the copies with the marker of `best_position`.
    std::string sample_key;
  };

  absl::Status AddCopy(BucketId bucket, const BucketState& state);
  absl::StatusOr<uint32_t> InferBucketCount() const;
  // Returns "" if the best of `copies` has every acknowledged write.
  static std::string ExplainDoubt(const BucketCopies& copies, size_t missing_disk_count);

  Runtime& runtime_;
  BackupWriter& writer_;
  ClusterId cluster_id_ = 0;
  std::map<NodeId, std::string> disk_names_;
  std::vector<BucketCopies> buckets_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_DISK_RECOVERY_H_
