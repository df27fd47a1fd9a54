// Divides a node's memory limit between its data, the data of a failed host, and its buffers.
// See journal/memory-limit.md.
#ifndef PAIRKV_POLICY_MEMORY_BUDGET_H_
#define PAIRKV_POLICY_MEMORY_BUDGET_H_

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/memory_pool.h"
#include "common/types.h"
#include "pairkv/operation.h"

namespace pairkv {

// The copies of a large message that can exist at once. A result is in the evaluator's buffer,
// which grows by doubling, and awaits its commit. An entry is also in its record, the log's batch,
// the link's window and the connection, and its undo record may be as large.
inline constexpr size_t kResultCopyCount = 3;
inline constexpr size_t kEntryCopyCount = 5;

// Returns the largest message that an owner of `owned_bytes` is admitted now.
inline size_t GetAdmissibleBytes(const MemoryPool& pool, size_t owned_bytes, size_t copy_count) {
  return std::max(pool.GetAvailableBytes(owned_bytes) / copy_count,
                  SubtractSaturating(MemoryAccount::kGuaranteedBytes, owned_bytes));
}
// Returns the largest message that is ever admitted beside the present data. One further copy is
// the margin for other work, without which a message just below the limit would never run.
inline size_t GetMaxMessageBytes(const MemoryPool& pool, size_t copy_count) {
  return pool.GetMaxCapacityBytes() / (copy_count + 1);
}
inline size_t GetMaxResultBytes(const MemoryPool& pool) {
  return std::min(kMaxResultBytes, GetMaxMessageBytes(pool, kResultCopyCount));
}

// Returns the time between two measurements of a process with a limit of `limit_bytes`.
Duration ComputeMeasurementInterval(size_t limit_bytes);

// Buckets differ in size, so a failover cannot fill every node to its capacity.
inline constexpr double kMaxFillRatio = 0.9;

// Which writes may make the data larger. Each level refuses more than the one before it.
enum class GrowthLevel : uint8_t { kAll, kOnlyTokens, kNone };

// The shares of all buckets that one node holds while the cluster is balanced.
struct BucketShares {
  double normal = 0;
  double after_failure = 0;  // Of the other host whose failure adds the most.
};

// `node_counts` has the number of nodes of each host, and the node's own host is at `own_index`.
BucketShares ComputeBucketShares(std::span<const size_t> node_counts, size_t own_index);

// The capacity and the limits apply to the estimated memory of the node's buckets.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}
  static MemoryBudget CreateFromCapacity(size_t capacity_bytes);

  size_t limit_bytes() const { return limit_bytes_; }
  // The controller places no copy beyond this.
  size_t GetCapacityBytes() const;
  // The node accepts no image beyond this, whatever the controller has planned.
  size_t GetReceiveLimitBytes() const { return (GetCapacityBytes() + limit_bytes_) / 2; }
  // Writes stop growing the data here, so that the node could still go from its `current_share` of
  // the buckets to `shares.after_failure`.
  size_t GetGrowthLimitBytes(const BucketShares& shares, double current_share) const;
  // Tokens get more, so that a refused call with a token can store its refusal.
  size_t GetTokenLimitBytes(size_t growth_limit_bytes) const;
  // Returns the `max_preserved_bytes` of an ImageEncoder.
  size_t GetMaxPreservedBytes() const;

 private:
  size_t limit_bytes_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_MEMORY_BUDGET_H_
