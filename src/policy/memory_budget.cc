#include "policy/memory_budget.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace pairkv {
namespace {

// A fifth of the limit is for the MemoryPool and for the allocator's free blocks.
constexpr size_t kOverheadDivisor = 5;

// Returns the share of a node whose host has `own_count` nodes. The largest other host has
// `max_other_count`, and all of them together `other_count`.
double ComputeShare(size_t own_count, size_t max_other_count, size_t other_count) {
  const size_t total_count = own_count + other_count;
  // No host holds both copies of a bucket, so one with most of the nodes holds one of each.
  if (2 * own_count > total_count) return 1.0 / static_cast<double>(own_count);
  if (2 * max_other_count > total_count) {
    return 1.0 / static_cast<double>(total_count - max_other_count);
  }
  return 2.0 / static_cast<double>(total_count);
}

}  // namespace

BucketShares ComputeBucketShares(std::span<const size_t> node_counts, size_t own_index) {
  const size_t own_count = node_counts[own_index];
  std::vector<size_t> others(node_counts.begin(), node_counts.end());
  others.erase(others.begin() + static_cast<ptrdiff_t>(own_index));
  std::ranges::sort(others, std::greater());
  const size_t other_count = std::reduce(others.begin(), others.end());
  const double normal = ComputeShare(own_count, others.empty() ? 0 : others[0], other_count);
  // With two hosts, a failure moves nothing.
  if (others.size() < 2) return {normal, normal};
  return {normal, std::max(ComputeShare(own_count, others[1], other_count - others[0]),
                           ComputeShare(own_count, others[0], other_count - others[1]))};
}

// A measurement visits every page of the heap, so a larger process measures less often.
Duration ComputeMeasurementInterval(size_t limit_bytes) {
  constexpr size_t kBytesPerInterval = size_t{512} << 20U;
  return std::chrono::milliseconds(100 * (1 + limit_bytes / kBytesPerInterval));
}

MemoryBudget MemoryBudget::CreateFromCapacity(size_t capacity_bytes) {
  return MemoryBudget(std::min(4 * capacity_bytes, (capacity_bytes + kProcessOverheadBytes) *
                                                       kOverheadDivisor / (kOverheadDivisor - 1)));
}

size_t MemoryBudget::GetCapacityBytes() const {
  const size_t overhead_bytes = kProcessOverheadBytes + limit_bytes_ / kOverheadDivisor;
  return limit_bytes_ - std::min(overhead_bytes, limit_bytes_ / 4 * 3);
}

size_t MemoryBudget::GetGrowthLimitBytes(const BucketShares& shares, double current_share) const {
  // A node with more than its normal share is using the reserve for what it was kept for.
  const double share = std::max(current_share, shares.normal);
  const double ratio = share < shares.after_failure ? share / shares.after_failure : 1;
  return static_cast<size_t>(static_cast<double>(GetCapacityBytes()) * kMaxFillRatio * ratio);
}

size_t MemoryBudget::GetMaxPreservedBytes() const {
  return std::max(limit_bytes_, kMinProcessLimitBytes) / 8;
}

size_t MemoryBudget::GetTokenLimitBytes(size_t growth_limit_bytes) const {
  return (growth_limit_bytes + GetReceiveLimitBytes()) / 2;
}

}  // namespace pairkv
