// Decides which writes and copies fit into the memory of this node and of its backups.
#ifndef PAIRKV_REPLICATION_MEMORY_LIMITER_H_
#define PAIRKV_REPLICATION_MEMORY_LIMITER_H_

#include <functional>
#include <map>
#include <vector>

#include "policy/growth_limits.h"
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
  // `limits` may change later, and outlives each use of this object.
  void SetControllerLimits(const GrowthLimits& limits) { controller_limits_ = &limits; }
  // Returns BatchAck::growth_level: the GrowthLevel, flags for large suffixes and for a move that
  // is behind, and MemoryPool::GetMaxCapacityBytes.
  uint64_t EncodeBackupState() const;
  void SetBackupState(NodeId backup, uint64_t state);
  // Returns the capacity of the MemoryPool of `backup`, or nothing until its first BatchAck.
  std::optional<size_t> FindBackupPoolBytes(NodeId backup) const;

  const MemoryBudget& budget() const { return budget_; }
  size_t GetGrowthLimitBytes() const;
  GrowthLevel GetGrowthLevel() const;
  // For a write to `bucket`, whose primary is this node.
  // A restore ignores the controller's limit for the bucket, which more nodes would not raise.
  GrowthErrors GetGrowthErrors(const Bucket& bucket, bool is_restore = false) const;
  // Whether an image may start to arrive, beside others of `pending_bytes` that are not installed
  // yet. That holds for any small image.
  bool CanBufferImage(size_t image_bytes, size_t pending_bytes) const;
  // Whether an image that has arrived may become a further copy.
  bool HasRoomForImage(size_t image_bytes, bool is_base_image) const;

  // The unit of the limits on suffixes and stored results.
  size_t GetQueueLimitBytes() const;
  // Refreshes the sizes of the suffixes, unless they are recent.
  void CountSuffixBytes() const;
  // Whether the entries that are kept for all log-only copies are within their limit, and those on
  // `backup` within this primary's share, which applies while that node has many.
  bool HasRoomForSuffixes(NodeId backup) const;
  // Whether those entries are within half of their limit.
  bool HasRoomForPreimages() const;
  // Whether `bucket` keeps entries for the target of a move, and all such entries exceed their
  // limit.
  bool HasExcessMoveSuffix(const Bucket& bucket) const;
  // This node's move of `bucket` is behind while its suffix exceeds `max_bytes`. The limit expires
  // unless the move's progress renews it.
  void SetBacklogLimit(BucketId bucket, size_t max_bytes);
  void ClearBacklogLimit(BucketId bucket) { backlog_limits_.erase(bucket); }
  // Whether the writes of `bucket`, whose primary is this node, should wait for its move.
  bool IsMoveBehind(const Bucket& bucket) const;
  // The limit on the stored results of `bucket`, whose primary is this node. It falls to an equal
  // share of the node's limit while that is exceeded, or while the backup has no memory left.
  size_t GetResultLimitBytes(const Bucket& bucket) const;

 private:
  struct BacklogLimit {
    size_t max_bytes = 0;
    Time expiry_time{};
  };

  bool ExceedsBacklogLimit(BucketId bucket) const;
  void UpdateBudget();
  void MeasureOverhead();
  bool HasMoveSuffix(const Bucket& bucket) const;
  uint64_t GetBackupState(NodeId backup) const {
    return backup < backup_states_.size() ? backup_states_[backup].value_or(0) : 0;
  }
  size_t GetDataGrowthLimitBytes() const;
  GrowthLevel GetBackupLevel(const Bucket& bucket) const;
  // Returns true if the process stays within its limit after it allocates `byte_count` more.
  bool HasProcessRoom(size_t byte_count) const;
  bool IsSmallImage(size_t image_bytes) const;

  Runtime& runtime_;
  const BucketTable& buckets_;
  const ClusterMap& map_;
  const NodeId node_;
  ProcessMemoryMeter meter_;
  Timer meter_timer_;
  // What the process holds beyond its buckets: buffers, and free blocks between live ones.
  size_t overhead_bytes_ = 0;
  // These three are cached until `suffix_count_time_`.
  mutable size_t suffix_bytes_ = 0;
  mutable size_t move_suffix_bytes_ = 0;
  mutable std::vector<NodeId> full_backups_;
  mutable Time suffix_count_time_{};
  std::map<BucketId, BacklogLimit> backlog_limits_;
  MemoryBudget budget_{kUnlimitedMemoryBytes};
  BucketShares shares_;
  const GrowthLimits no_limits_;
  const GrowthLimits* controller_limits_ = &no_limits_;
  size_t min_growth_limit_bytes_ = kUnlimitedMemoryBytes;  // For any number of copies.
  std::vector<std::optional<uint64_t>> backup_states_;     // By node ID.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_MEMORY_LIMITER_H_
