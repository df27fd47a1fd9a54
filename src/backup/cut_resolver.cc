#include "backup/cut_resolver.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/planted_bug.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

// Maps each committed attempt to its results.
using CommittedAttempts = std::map<AttemptId, std::string_view>;

// An attempt has committed if any bucket has its decision. One of a single round has also committed
// if every bucket that its home lists has prepared.
CommittedAttempts FindCommittedAttempts(std::span<const SnapshotSummary> summaries) {
  CommittedAttempts committed;
  std::map<AttemptId, size_t> prepared_counts;
  for (const SnapshotSummary& summary : summaries) {
    for (const UndecidedWrite& write : summary.undecided_writes) ++prepared_counts[write.attempt];
    if (IsPlanted(PlantedBug::kCutIgnoresDecisions)) continue;
    for (const CommittedAttempt& outcome : summary.committed_attempts) {
      committed.emplace(outcome.attempt, outcome.results);
    }
  }
  if (IsPlanted(PlantedBug::kCutIgnoresVotes)) return committed;
  for (const SnapshotSummary& summary : summaries) {
    for (const UndecidedWrite& write : summary.undecided_writes) {
      if (write.buckets.size() == prepared_counts[write.attempt] ||
          (IsPlanted(PlantedBug::kCutAppliesPartialVotes) && !write.buckets.empty())) {
        committed.emplace(write.attempt, std::string_view());
      }
    }
  }
  return committed;
}

// Appends the records that `write` leaves. Returns false if it is malformed.
bool ApplyWrite(const UndecidedWrite& write, std::string_view results, ByteBuffer& output,
                int64_t& added_user_key_count) {
  const auto records = ParseRecords(write.records);
  if (!records) return false;
  KeyTable table;
  for (const EncodedRecord& record : *records) {
    record.VisitMutations(
        [&](const Mutation& mutation) { table.Apply(mutation, record.version, {}); });
  }
  added_user_key_count -= static_cast<int64_t>(table.user_key_count());
  Decoder decoder(write.mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    table.Apply(mutation, write.version, results);
  }
  added_user_key_count += static_cast<int64_t>(table.user_key_count());
  for (const EncodedRecord& record : *records) AppendRecordOrTombstone(table, record.key, output);
  return decoder.ok();
}

}  // namespace

absl::StatusOr<CutResolution> ResolveCut(std::span<const SnapshotSummary> summaries) {
  const CommittedAttempts committed = FindCommittedAttempts(summaries);
  CutResolution resolution;
  for (BucketId bucket = 0; bucket < summaries.size(); ++bucket) {
    ByteBuffer records;
    for (const UndecidedWrite& write : summaries[bucket].undecided_writes) {
      const auto outcome = committed.find(write.attempt);
      if (outcome == committed.end()) {
        ++resolution.aborted_write_count;
      } else if (ApplyWrite(write, outcome->second, records, resolution.added_user_key_count)) {
        ++resolution.committed_write_count;
      } else {
        return absl::InternalError(fmt::format("bucket {} has a malformed prepared write", bucket));
      }
    }
    if (!records.empty()) resolution.overlays.push_back({bucket, std::string(records.view())});
  }
  return resolution;
}

}  // namespace pairkv
