// Decides which writes and copies fit into the memory of this node and of its backups.
#ifndef PAIRKV_REPLICATION_MEMORY_LIMITER_H_
#define PAIRKV_REPLICATION_MEMORY_LIMITER_H_

#include <functional>
#include <vector>

#include "policy/memory_budget.h"
#include "replication/bucket_table.h"

namespace pairkv {

// Returns the memory of the process without its wholly free pages, or 0 if less than
// `min_resident_bytes` are resident.
using ProcessMemoryMeter = std::function<size_t(size_t min_resident_bytes)>;

class MemoryLimiter {
 public:
  // `meter` may be null.
  MemoryLimiter(Runtime& runtime, const BucketTable& buckets, const ClusterMap& map, NodeId node,
                ProcessMemoryMeter meter);

  void SetLimit(size_t limit_bytes);
  // Computes the reserve for a host's failure from the nodes of the map.
  void UpdateReserve();
  // Records what `backup` has reported as its GetGrowthLevel().
  void SetBackupLevel(NodeId backup, GrowthLevel level);

  const MemoryBudget& budget() const { return budget_; }
  size_t GetGrowthLimitBytes() const;
  GrowthLevel GetGrowthLevel() const;
  // For a write to `bucket`, whose primary is this node.
  GrowthErrors GetGrowthErrors(const Bucket& bucket) const;
  // An image that replaces a complete copy needs only the first, which holds for any small image.
  bool CanBufferImage(size_t image_bytes) const;
  bool HasRoomForImage(size_t image_bytes) const;

 private:
  void UpdateBudget();
  void MeasureOverhead();
  size_t GetDataGrowthLimitBytes() const;
  // Returns true if the process stays within its limit after it allocates `byte_count` more.
  bool HasProcessRoom(size_t byte_count) const;

  const BucketTable& buckets_;
  const ClusterMap& map_;
  const NodeId node_;
  ProcessMemoryMeter meter_;
  Timer meter_timer_;
  // What the process holds beyond its buckets: buffers, and free blocks between live ones.
  size_t overhead_bytes_ = 0;
  MemoryBudget budget_{kUnlimitedMemoryBytes};
  BucketShares shares_;
  size_t min_growth_limit_bytes_ = kUnlimitedMemoryBytes;  // For any number of copies.
  std::vector<GrowthLevel> backup_levels_;                 // By node ID.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_MEMORY_LIMITER_H_
