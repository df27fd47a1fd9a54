#include "transaction/attempt.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "common/planted_bug.h"

namespace pairkv {
namespace {

// A TTL counts from the evaluation, which must not be earlier than the request.
bool DependsOnTime(const OperationView& operation) {
  return operation.code == OpCode::kExpire || operation.code == OpCode::kGetTtl ||
         operation.code == OpCode::kStoreResults ||
         (operation.code == OpCode::kSet && operation.number != 0);
}

bool IsRepeatable(const OperationView& left, const OperationView& right) {
  return left.TieFields() == right.TieFields() && !DependsOnTime(left);
}

}  // namespace

Attempt::Attempt(const AttemptId& id, const Caller& caller, std::string_view body,
                 std::span<const BucketId> buckets)
    : id(id), caller(caller), body(body) {
  Decoder(this->body).Read(operations);
  is_read_only = !HasWrites(operations);
  GroupByBucket(buckets, order, parts);
  if (FindPart(id.home) == nullptr) {
    SeparateUnlockedParts();
    const auto is_after_home = [&](const Part& part) { return part.bucket > id.home; };
    parts.insert(std::find_if(parts.begin(), parts.end(), is_after_home), Part{.bucket = id.home});
  }
  missing_vote_count = parts.size() - 1;
  home_part_index = static_cast<size_t>(FindPart(id.home) - parts.data());
  parts[home_part_index].has_voted = true;
}

Attempt::Part* Attempt::FindPart(BucketId bucket, bool is_unlocked) {
  const auto get_key = [](const Part& part) { return std::pair(part.bucket, part.is_unlocked); };
  const std::pair key(bucket, is_unlocked);
  Part* part = std::partition_point(parts.begin(), parts.end(),
                                    [&](const Part& each) { return get_key(each) < key; });
  return part != parts.end() && get_key(*part) == key ? part : nullptr;
}

void Attempt::SeparateUnlockedParts() {
  absl::flat_hash_set<std::string_view, std::hash<std::string_view>> written_keys;
  written_keys.reserve(operations.size());
  for (const OperationView& operation : operations) {
    if (IsWrite(operation.code)) written_keys.insert(operation.key);
  }
  const auto is_written = [&](uint32_t index) {
    return written_keys.contains(operations[index].key);
  };
  for (const Part& whole : std::exchange(parts, {})) {
    const auto middle = static_cast<uint32_t>(
        std::stable_partition(order.begin() + whole.begin, order.begin() + whole.end, is_written) -
        order.begin());
    if (whole.begin < middle) parts.push_back({whole.bucket, whole.begin, middle});
    if (middle == whole.end) continue;
    parts.push_back(
        {.bucket = whole.bucket, .begin = middle, .end = whole.end, .is_unlocked = true});
    needs_validation = true;
  }
}

OperationList Attempt::GetOperations(const Part& part) const {
  OperationList part_operations;
  for (uint32_t position = part.begin; position < part.end; ++position) {
    part_operations.push_back(operations[order[position]]);
  }
  return part_operations;
}

void Attempt::RecordFailure(const Part& part, Verdict verdict, std::string_view failure_body) {
  verdict.failed_index = GetRequestIndex(part, verdict.failed_index);
  if (!failure || verdict.failed_index < failure->verdict.failed_index) {
    failure = Failure{verdict, std::string(failure_body)};
  }
}

bool Attempt::TakeVotes(Attempt& earlier) {
  const auto is_same_part = [&](const Part& part, const Part& earlier_part) {
    if (part.bucket != earlier_part.bucket) return false;
    if (part.bucket == id.home || IsPlanted(PlantedBug::kReuseChangedVotes)) return true;
    const OperationList left = GetOperations(part);
    const OperationList right = earlier.GetOperations(earlier_part);
    return std::equal(left.begin(), left.end(), right.begin(), right.end(), IsRepeatable);
  };
  if (earlier.is_released || earlier.id.home != id.home || earlier.id.epoch != id.epoch ||
      !std::equal(parts.begin(), parts.end(), earlier.parts.begin(), earlier.parts.end(),
                  is_same_part)) {
    return false;
  }
  id = earlier.id;
  missing_vote_count = earlier.missing_vote_count;
  has_inherited_prepares = true;
  for (size_t index = 0; index < parts.size(); ++index) {
    parts[index].node = earlier.parts[index].node;
    parts[index].epoch = earlier.parts[index].epoch;
    parts[index].has_voted = earlier.parts[index].has_voted;
    parts[index].has_primary_synced = earlier.parts[index].has_primary_synced;
    parts[index].has_backup_synced = earlier.parts[index].has_backup_synced;
    parts[index].may_hold_locks = std::exchange(earlier.parts[index].may_hold_locks, false);
    parts[index].results = std::move(earlier.parts[index].results);
  }
  return true;
}

bool Attempt::MergeResults(std::string_view home_results, ByteBuffer& output) const {
  const auto get_results = [&](const Part& part) {
    return part.bucket == id.home ? home_results : std::string_view(part.results);
  };
  return MergeGroupResults(order, parts, get_results, output);
}

CommitDecision Attempt::BuildDecision() const {
  CommitDecision decision{id};
  for (const Part& part : parts) {
    if (part.bucket == id.home || part.is_unlocked) continue;
    decision.participants.push_back(part.bucket);
    for (uint32_t position = part.begin; position < part.end; ++position) {
      if (operations[order[position]].code == OpCode::kStoreResults) {
        decision.results_bucket = part.bucket;
      }
    }
  }
  return decision;
}

}  // namespace pairkv
