#include "transaction/split_transaction.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "common/key_hash.h"
#include "common/planted_bug.h"
#include "protocol/operation_traits.h"
#include "protocol/relative_ttl.h"
#include "protocol/script_request.h"
#include "store/voted_record.h"

namespace pairkv {
namespace {

// What a participant reserves for the growth of each declared key, unless a run has needed more.
constexpr int64_t kDefaultReservedBytes = 4096;

// A TTL counts from the evaluation, which must not be earlier than the request.
bool IsRepeatable(const OperationView& left, const OperationView& right) {
  return left.TieFields() == right.TieFields() && !DependsOnTime(left);
}

}  // namespace

SplitTransaction::SplitTransaction(BucketId home, std::string_view body,
                                   std::span<const BucketId> buckets, bool unlocks_reads)
    : body_(body) {
  Decoder(body_).Read(operations_);
  if (HasScript(operations_)) {
    script_ = operations_.back();
    operations_.pop_back();
  }
  is_read_only_ = !HasWrites(operations_);
  for (size_t index = 0; index < buckets.size(); ++index) {
    if (buckets[index] == home) continue;
    OperationView& operation = operations_[index];
    if (operation.code == OpCode::kStoreResults) results_bucket_ = buckets[index];
    if (operation.code == OpCode::kGetTtl) operation.flags |= kReturnEvaluationTime;
    if (IsDeclaration(operation.code)) operation.flags |= kReturnRecord;
    if (operation.code == OpCode::kDeclareKey) operation.number = kDefaultReservedBytes;
    needs_commit_time_ |= SetsRelativeTtl(operation);
  }
  GroupByBucket(buckets, order_, parts_);
  if (unlocks_reads) SeparateUnlockedParts();
  const Part* home_part = FindLowerBound(home, /*is_unlocked=*/false);
  home_part_index_ = static_cast<size_t>(home_part - parts_.data());
  if (home_part == parts_.end() || home_part->bucket != home) parts_.insert(home_part, Part{home});
}

std::optional<size_t> SplitTransaction::FindPartIndex(BucketId bucket, bool is_unlocked) const {
  const Part* part = FindLowerBound(bucket, is_unlocked);
  if (part == parts_.end() || part->bucket != bucket || part->is_unlocked != is_unlocked) return {};
  return part - parts_.data();
}

OperationList SplitTransaction::GetOperations(const Part& part, uint32_t end_index) const {
  OperationList operations;
  for (uint32_t index = 0; index < part.size() && GetRequestIndex(part, index) < end_index;
       ++index) {
    operations.push_back(operations_[GetRequestIndex(part, index)]);
  }
  return operations;
}

bool SplitTransaction::HasSamePrepares(const SplitTransaction& earlier) const {
  const auto is_same_part = [&](const Part& part, const Part& earlier_part) {
    return part.bucket == earlier_part.bucket &&
           (&part == &home_part() || IsPlanted(PlantedBug::kReuseChangedVotes) ||
            std::ranges::equal(GetOperations(part), earlier.GetOperations(earlier_part),
                               IsRepeatable));
  };
  return home_part_index_ == earlier.home_part_index_ &&
         std::ranges::equal(parts_, earlier.parts_, is_same_part);
}

CommitDecision SplitTransaction::BuildDecision(const AttemptId& attempt) const {
  CommitDecision decision{attempt, {}, results_bucket_};
  for (const Part& part : parts_) {
    if (&part == &home_part() || part.is_unlocked) continue;
    decision.participants.push_back(part.bucket);
  }
  return decision;
}

void SplitTransaction::SeparateUnlockedParts() {
  absl::flat_hash_set<std::string_view, KeyHash> written_keys;
  written_keys.reserve(operations_.size());
  for (const OperationView& operation : operations_) {
    if (IsWrite(operation.code)) written_keys.insert(operation.key);
  }
  const auto is_written = [&](uint32_t index) {
    return written_keys.contains(operations_[index].key);
  };
  for (const Part& whole : std::exchange(parts_, {})) {
    const auto middle =
        static_cast<uint32_t>(std::stable_partition(order_.begin() + whole.begin,
                                                    order_.begin() + whole.end, is_written) -
                              order_.begin());
    if (whole.begin < middle) parts_.push_back({whole.bucket, whole.begin, middle});
    if (middle < whole.end) parts_.push_back({whole.bucket, middle, whole.end, true});
  }
}

const SplitTransaction::Part* SplitTransaction::FindLowerBound(BucketId bucket,
                                                               bool is_unlocked) const {
  return std::partition_point(parts_.begin(), parts_.end(), [&](const Part& part) {
    return std::pair(part.bucket, part.is_unlocked) < std::pair(bucket, is_unlocked);
  });
}

}  // namespace pairkv
