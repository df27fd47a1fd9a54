// Decides whether the disks of stopped nodes have every acknowledged write of a bucket.
#ifndef PAIRKV_BACKUP_RECOVERY_PROOF_H_
#define PAIRKV_BACKUP_RECOVERY_PROOF_H_

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "backup/stored_map.h"
#include "common/disk_origin.h"
#include "persistence/log_recovery.h"

namespace pairkv {

// What a data directory holds besides its log.
struct DiskEvidence {
  DiskOrigin origin;
  std::optional<StoredMap> stored_map;
  int64_t log_modification_unix_time_ms = 0;
};

// The copies of one bucket on all disks.
struct CopyCounts {
  Epoch latest_epoch = 0;
  size_t copy_count = 0;
  size_t latest_epoch_count = 0;  // Of the copies whose last marker is `latest_epoch`.
};

class RecoveryProof {
 public:
  void AddDisk(const RecoveredLog& log, DiskEvidence evidence);
  // It has no buckets if no disk has a StoredMap.
  const ClusterMap& newest_map() const { return newest_map_; }
  // Follows the last AddDisk, and precedes the methods below. `node_count` includes the nodes
  // without a disk.
  void FindDefects(size_t node_count);

  // For each node whose disk may lack writes that it has acknowledged, the reason.
  const std::map<NodeId, std::string_view>& defects() const { return defects_; }
  // Returns "" if the copy of `bucket` with the greatest position has every acknowledged write.
  std::string ExplainDoubt(BucketId bucket, const CopyCounts& counts) const;
  // Returns the time up to which the buckets without a doubt have every acknowledged write, by the
  // nodes' clocks, or 0 if it is not known. No disk shows whether the cluster has run since.
  int64_t GetCompleteUnixTimeMs() const;

 private:
  void AddProcess(const TaggedMember& process);
  bool MayHaveLostWrites(const Member& member) const;
  bool MayBeLost(const Route& route, Epoch latest_epoch) const;

  std::map<NodeId, Incarnation> log_incarnations_;
  std::map<NodeId, std::string_view> defects_;
  std::map<NodeId, int64_t> end_unix_times_ms_;  // When each disk was last in use; 0 if unknown.
  size_t defective_disk_count_ = 0;  // Includes the missing disks of nodes that no map lists.
  bool has_map_of_every_disk_ = true;
  std::vector<NodeId> copied_nodes_;  // They have not run in their directories.
  bool has_original_directory_ = false;
  std::map<std::pair<NodeId, Incarnation>, uint32_t> incarnation_tags_;
  bool has_several_histories_ = false;  // Two disks have different tags for one incarnation.
  ClusterMap newest_map_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_RECOVERY_PROOF_H_
