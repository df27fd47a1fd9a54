#include "resp/shared_transaction.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace pairkv::resp {
namespace {

using KeyHashSet = absl::flat_hash_set<uint64_t>;

KeyHashSet CollectHashes(absl::Span<const GroupKey> keys) {
  KeyHashSet hashes(keys.size());
  for (const GroupKey& key : keys) hashes.insert(key.hash);
  return hashes;
}

bool HasAnyHash(const KeyHashSet& set, const GroupKeys::KeyHashes& hashes) {
  return std::ranges::any_of(hashes, [&](uint64_t hash) { return set.contains(hash); });
}

}  // namespace

const std::vector<KeyHashSet>& SharedTransaction::IndexKeys() const {
  while (key_hashes_by_member_.size() < members_.size()) {
    const size_t key_count = members_[key_hashes_by_member_.size()].key_count;
    key_hashes_by_member_.push_back(
        CollectHashes(absl::MakeSpan(keys_to_claim_).subspan(indexed_key_count_, key_count)));
    indexed_key_count_ += key_count;
  }
  return key_hashes_by_member_;
}

bool SharedTransaction::HasAnyKey(const GroupKeys& keys) const {
  return std::ranges::any_of(IndexKeys(), [&](const KeyHashSet& hashes) {
    const auto is_claimed = [&](const GroupKey& key) { return hashes.contains(key.hash); };
    return std::ranges::any_of(keys.keys_to_claim(), is_claimed) ||
           std::ranges::any_of(keys.validated_keys(), is_claimed);
  });
}

bool SharedTransaction::CanAddGroup(const GroupKeys& keys, Duration timeout,
                                    size_t bucket_count) const {
  // An earlier member's write has the same version as every later write of that key.
  if (keys.reads_versions()) return false;
  // The home of a validated call is a bucket without any of its keys.
  const size_t max_operation_count = options_.validates_reads || keys.validates_reads()
                                         ? std::min(kMaxMergedOperationCount, bucket_count - 1)
                                         : kMaxMergedOperationCount;
  // The transaction has its members' shortest timeout, after which its outcome is unknown.
  const auto [min_timeout, max_timeout] = std::minmax(options_.timeout, timeout);
  if (call_operation_count_ + keys.operation_count() > max_operation_count ||
      byte_count_ + keys.byte_count() > kMaxMergedBytes || 4 * min_timeout < 3 * max_timeout) {
    return false;
  }
  const KeyHashSet hashes = CollectHashes(keys.keys_to_claim());
  return std::ranges::all_of(
             members_,
             [&](const Member& member) { return HasAnyHash(hashes, member.first_key_hashes); }) &&
         std::ranges::all_of(IndexKeys(), [&](const KeyHashSet& member_hashes) {
           return HasAnyHash(member_hashes, keys.first_key_hashes());
         });
}

void SharedTransaction::AddGroup(const GroupKeys& keys, std::vector<Operation> operations,
                                 CallOptions options, ResultCallback done) {
  members_.push_back(
      {operations.size(), std::move(done), keys.first_key_hashes(), keys.keys_to_claim().size()});
  std::ranges::copy(keys.keys_to_claim(), std::back_inserter(keys_to_claim_));
  call_operation_count_ += keys.operation_count();
  byte_count_ += keys.byte_count();
  if (members_.size() == 1) {
    home_ = keys.GetHome();
    operations_ = std::move(operations);
    options_ = std::move(options);
    return;
  }
  if (home_ != keys.GetHome()) home_ = kNoHome;
  for (TokenBlock& block : options.token_blocks) {
    block.first_index += operations_.size();
    options_.token_blocks.push_back(std::move(block));
  }
  std::ranges::move(options.pending_write_counts,
                    std::back_inserter(options_.pending_write_counts));
  std::ranges::move(operations, std::back_inserter(operations_));
  options_.timeout = std::min(options_.timeout, options.timeout);
  options_.age = std::max(options_.age, options.age);
  options_.max_age = std::max(options_.max_age, options.max_age);
  options_.retry_conflicts &= options.retry_conflicts;
  options_.validates_reads |= options.validates_reads;
  options_.is_merged = true;
}

void SharedTransaction::DistributeResult(Result result) {
  if (members_.size() == 1) return members_[0].done(std::move(result), /*is_shared=*/false);
  size_t begin = 0;
  for (Member& member : members_) {
    const size_t end = begin + member.operation_count;
    Result part{.outcome = result.outcome, .error = result.error};
    if (result.is_committed()) {
      const auto results = absl::MakeSpan(result.results).subspan(begin, member.operation_count);
      part.results.assign(std::move_iterator(results.begin()), std::move_iterator(results.end()));
    } else if (begin <= result.failed_index && result.failed_index < end) {
      part.failed_index = result.failed_index - begin;
    } else if (HasFailedIndex(result)) {
      part = {.outcome = Outcome::kConflict};
    }
    member.done(std::move(part), /*is_shared=*/true);
    begin = end;
  }
}

}  // namespace pairkv::resp
