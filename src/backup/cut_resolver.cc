#include "backup/cut_resolver.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "absl/container/btree_set.h"
#include "cluster/status_macros.h"
#include "common/planted_bug.h"
#include "protocol/bucket_groups.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

struct CommitRecord {
  std::string_view results;
  CommitTime time;
  std::string_view deferred_mutations;
};
using CommittedAttempts = std::map<AttemptId, CommitRecord>;

// An attempt has committed if any bucket has its decision. One of a single round has also committed
// if every bucket that its home lists has prepared.
CommittedAttempts FindCommittedAttempts(std::span<const SnapshotSummary> summaries) {
  CommittedAttempts committed;
  std::map<AttemptId, size_t> prepared_counts;
  for (const SnapshotSummary& summary : summaries) {
    for (const UndecidedWrite& write : summary.undecided_writes) ++prepared_counts[write.attempt];
    if (IsPlanted(PlantedBug::kCutIgnoresDecisions)) continue;
    for (const CommittedAttempt& outcome : summary.committed_attempts) {
      // Only the decision of the home has the results.
      CommitRecord& commit = committed[outcome.attempt];
      if (commit.results.empty()) commit = {outcome.results, outcome.time};
    }
  }
  if (IsPlanted(PlantedBug::kCutIgnoresVotes)) return committed;
  for (const SnapshotSummary& summary : summaries) {
    for (const UndecidedWrite& write : summary.undecided_writes) {
      if (write.buckets.size() == prepared_counts[write.attempt] ||
          (IsPlanted(PlantedBug::kCutAppliesPartialVotes) && !write.buckets.empty())) {
        committed.emplace(write.attempt, CommitRecord());
      }
    }
  }
  return committed;
}

using SharedResultsByBucket = std::map<std::pair<AttemptId, BucketId>, const SharedResults*>;

SharedResultsByBucket IndexSharedResults(std::span<const SnapshotSummary> summaries) {
  SharedResultsByBucket index;
  for (BucketId bucket = 0; bucket < summaries.size(); ++bucket) {
    for (const SharedResults& shared : summaries[bucket].shared_results)
      index[{shared.attempt, bucket}] = &shared;
  }
  return index;
}

// Adds to `commit` what `write` of `bucket` gets from other buckets. It may refer to `buffer`.
CommitRecord AddSharedResults(CommitRecord commit, const UndecidedWrite& write, BucketId bucket,
                              const SharedResultsByBucket& shared, std::string& buffer) {
  const auto home = shared.find({write.attempt, write.attempt.home});
  if (home == shared.end() || IsPlanted(PlantedBug::kCutIgnoresDeferredWrites)) return commit;
  commit.deferred_mutations = FindDeferredMutations(home->second->deferred_writes, bucket);
  if (write.buckets.empty()) return commit;
  std::vector<Decoder> bucket_results;
  for (const BucketId other : write.buckets) {
    const auto part = shared.find({write.attempt, other});
    bucket_results.emplace_back(part != shared.end() ? part->second->results : std::string_view());
  }
  commit.results = buffer = JoinResults(home->second->result_sources, std::move(bucket_results));
  return commit;
}

// Returns the UndecidedWrite::records of `write`. `content` caches the sorted records of `entry`.
absl::StatusOr<std::string> ReadMutatedRecords(const UndecidedWrite& write, BackupStorage& storage,
                                               const BucketEntry& entry,
                                               std::optional<BucketRecords>& content) {
  if (!write.records.empty() || write.mutations.empty()) return write.records;
  if (!content) {
    PAIRKV_TRY_VALUE(chain, ReadSegmentChain(storage, entry));
    std::ranges::sort(content.emplace(std::move(chain)).records, {}, &EncodedRecord::key);
  }
  absl::btree_set<std::string_view> keys;
  Decoder decoder(write.mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) keys.insert(mutation.key);
  ByteBuffer records;
  for (const std::string_view key : keys) {
    const auto record = std::ranges::lower_bound(content->records, key, {}, &EncodedRecord::key);
    const bool is_present = record != content->records.end() && record->key == key;
    is_present ? records.Append(record->bytes) : AppendTombstone(key, records);
  }
  return std::string(records.view());
}

// Appends the records that `write` leaves. Returns false if it is malformed.
bool ApplyWrite(const UndecidedWrite& write, std::string_view previous_records,
                const CommitRecord& commit, ByteBuffer& output, int64_t& added_user_key_count) {
  const auto records = ParseRecords(previous_records);
  if (!records) return false;
  KeyTable table;
  for (const EncodedRecord& record : *records) {
    record.VisitMutations(
        [&](const Mutation& mutation) { table.Apply(mutation, record.version, {}); });
  }
  added_user_key_count -= static_cast<int64_t>(table.user_key_count());
  const std::string mutations = write.mutations + std::string(commit.deferred_mutations);
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    if (mutation.type == MutationType::kLock) continue;
    table.Apply(commit.time.ResolveExpiry(mutation), write.version, commit.results);
  }
  added_user_key_count += static_cast<int64_t>(table.user_key_count());
  for (const EncodedRecord& record : *records) AppendRecordOrTombstone(table, record.key, output);
  return decoder.ok();
}

}  // namespace

absl::StatusOr<CutResolution> ResolveCut(std::span<const SnapshotSummary> summaries,
                                         BackupStorage& storage,
                                         std::span<const BucketEntry> entries) {
  const CommittedAttempts committed = FindCommittedAttempts(summaries);
  const SharedResultsByBucket shared = IndexSharedResults(summaries);
  CutResolution resolution;
  for (BucketId bucket = 0; bucket < summaries.size(); ++bucket) {
    ByteBuffer records;
    std::optional<BucketRecords> content;
    for (const UndecidedWrite& write : summaries[bucket].undecided_writes) {
      const auto outcome = committed.find(write.attempt);
      if (outcome == committed.end()) {
        ++resolution.aborted_write_count;
        continue;
      }
      PAIRKV_TRY_VALUE(previous, ReadMutatedRecords(write, storage, entries[bucket], content));
      std::string results;
      const CommitRecord commit = AddSharedResults(outcome->second, write, bucket, shared, results);
      if (!ApplyWrite(write, previous, commit, records, resolution.added_user_key_count)) {
        return absl::InternalError(fmt::format("bucket {} has a malformed prepared write", bucket));
      }
      ++resolution.committed_write_count;
    }
    if (!records.empty()) resolution.overlays.push_back({bucket, std::string(records.view())});
  }
  return resolution;
}

}  // namespace pairkv
