#include "resp/group_keys.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::resp {

void GroupKeys::AddPlan(const Plan& plan) {
  if (operation_count_ == 0) {
    for (const Operation& each : plan.operations) first_key_hashes_.push_back(HashBytes(each.key));
  }
  operation_count_ += plan.GetCallOperationCount();
  byte_count_ += plan.byte_count;
  reads_versions_ |= plan.reads_versions;
  const bool needs_claims = plan.has_writes || read_mode_ == MergeGroup::ReadMode::kLock;
  if (needs_claims || validates_reads()) {
    for (const Operation& operation : plan.operations) AddKey(operation.key, needs_claims);
  }
  if (!first_claimed_key_) ++unclaimed_plan_count_;
}

bool GroupKeys::IsBlocked() const {
  return first_claimed_key_ && (needs_locked_key_ || first_claimed_key_->IsLocked(GetHome()));
}

void GroupKeys::AddKey(std::string_view name, bool needs_claim) {
  GroupKey& key =
      (needs_claim ? keys_to_claim_ : validated_keys_).emplace_back(GroupKey{HashBytes(name)});
  if (const uint8_t rate = validates_reads() ? 0 : client_.GetKeyWriteRate(name); rate > 0) {
    key.bucket = ComputeBucket(name, client_.GetMap().bucket_count());
    RecordWriteRate(key.bucket, rate);
  }
  const auto claim = claims_.find(key.hash);
  if (claim == claims_.end()) return;
  if (!first_claimed_key_) first_claimed_key_ = key;
  // Groups that shared a home one after another would starve its waiters.
  needs_locked_key_ |= claim->second.locked_count > 0 || claim->second.has_waiters ||
                       key.bucket != first_claimed_key_->bucket;
}

void GroupKeys::RecordWriteRate(BucketId bucket, uint8_t log2_write_rate) {
  if (bucket != hottest_bucket_) {
    second_rate_ = std::max(second_rate_, std::min(log2_write_rate, max_rate_));
  }
  if (log2_write_rate <= max_rate_) return;
  max_rate_ = log2_write_rate;
  hottest_bucket_ = bucket;
}

}  // namespace pairkv::resp
