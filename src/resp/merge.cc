#include "resp/merge.h"

#include <algorithm>

#include "common/prefetch.h"
#include "protocol/keys.h"

namespace pairkv::resp {

bool MergeGroup::TryAddPlan(const Plan& plan) {
  // These depend on the outcome of their own call: a conflict, or versions that are set at the
  // start or that a replay must return.
  const bool needs_own_call = !plan.retry_conflicts || plan.GetWatchCheckCount() > 0 ||
                              (!plan.token.empty() && (!plan.has_writes || plan.reads_versions));
  if (needs_own_call || plan.is_script || !plan.field_patterns.empty() ||
      map_.bucket_count() == 0 ||
      operation_count_ + plan.GetCallOperationCount() > kMaxMergedOperationCount ||
      byte_count_ + plan.byte_count > kMaxMergedBytes ||
      (!plans_.empty() && value_count_ + plan.value_count > max_value_count_)) {
    return false;
  }
  std::optional<BucketId> last_bucket = last_bucket_;
  bool spans_buckets = spans_buckets_ || !plan.token.empty();
  for (const Operation& operation : plan.operations) {
    const BucketId bucket = ComputeBucket(operation.key, map_.bucket_count());
    if (!map_.IsActive(bucket)) return false;
    PrefetchObject(&map_.GetRoute(bucket));  // For the call.
    spans_buckets |= last_bucket.value_or(bucket) != bucket;
    last_bucket = bucket;
  }

  const bool has_writes = has_writes_ || plan.has_writes;
  const bool reads_unwritten_keys =
      reads_unwritten_keys_ ||
      (!plan.has_writes && CountWrittenKeys(plan) < plan.operations.size());
  // All writes of a transaction to a key get one version, which would not identify the value read.
  if (plan.reads_versions && (plan.has_writes || CountWrittenKeys(plan) > 0)) return false;
  // A write across buckets also locks the keys that it reads.
  if (has_writes && spans_buckets && reads_unwritten_keys && read_mode_ == ReadMode::kExclude) {
    return false;
  }
  // The home of a validated call is a bucket without any of its keys.
  if (read_mode_ == ReadMode::kValidate &&
      operation_count_ + plan.GetCallOperationCount() >= map_.bucket_count()) {
    return false;
  }

  if (plan.has_writes && (plans_.empty() || !plans_.back()->has_writes)) ++write_run_count_;
  plans_.push_back(&plan);
  operation_count_ += plan.GetCallOperationCount();
  byte_count_ += plan.byte_count;
  value_count_ += plan.value_count;
  last_bucket_ = last_bucket;
  spans_buckets_ = spans_buckets;
  has_writes_ = has_writes;
  reads_unwritten_keys_ = reads_unwritten_keys;
  return true;
}

bool MergeGroup::ShouldMerge() const {
  if (read_mode_ == ReadMode::kValidate)
    return HasUnrelatedReads() && write_run_count_ >= kMinValidatedWriteRunCount;
  // Across buckets, a commit or a read takes at most as long as two in one bucket.
  return plans_.size() > 1;
}

std::vector<Operation> MergeGroup::CopyOperations() const {
  std::vector<Operation> operations;
  operations.reserve(operation_count_);
  for (const Plan* plan : plans_) {
    operations.insert(operations.end(), plan->operations.begin(), plan->operations.end());
  }
  return operations;
}

std::vector<TokenBlock> MergeGroup::ListTokenBlocks() const {
  std::vector<TokenBlock> blocks;
  size_t index = 0;
  for (const Plan* plan : plans_) {
    if (!plan->token.empty())
      blocks.push_back({plan->token, index, plan->operations.size(), plan->token_options});
    index += plan->operations.size();
  }
  return blocks;
}

size_t MergeGroup::CountWrittenKeys(const Plan& plan) {
  if (!has_writes_) return 0;
  for (; indexed_plan_count_ < plans_.size(); ++indexed_plan_count_) {
    const Plan& earlier = *plans_[indexed_plan_count_];
    if (!earlier.has_writes) continue;
    for (const Operation& operation : earlier.operations) written_keys_.insert(operation.key);
  }
  const auto is_written = [this](const Operation& read) {
    return written_keys_.contains(read.key);
  };
  return static_cast<size_t>(std::ranges::count_if(plan.operations, is_written));
}

}  // namespace pairkv::resp
