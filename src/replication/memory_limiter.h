// Decides which writes and copies fit into the memory of this node and of its backups.
#ifndef PAIRKV_REPLICATION_MEMORY_LIMITER_H_
#define PAIRKV_REPLICATION_MEMORY_LIMITER_H_

#include <vector>

#include "policy/memory_budget.h"
#include "replication/bucket_table.h"

namespace pairkv {

class MemoryLimiter {
 public:
  MemoryLimiter(const BucketTable& buckets, const ClusterMap& map, NodeId node)
      : buckets_(buckets), map_(map), node_(node) {}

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

  const BucketTable& buckets_;
  const ClusterMap& map_;
  const NodeId node_;
  MemoryBudget budget_{kUnlimitedMemoryBytes};
  BucketShares shares_;
  size_t min_growth_limit_bytes_ = kUnlimitedMemoryBytes;  // Whatever copies the node has.
  std::vector<GrowthLevel> backup_levels_;                 // By node ID.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_MEMORY_LIMITER_H_
