#include "snapshot/bucket_snapshot.h"

#include <utility>

#include "common/planted_bug.h"
#include "snapshot/change_tracker.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

constexpr size_t kMaxSmallSummaryBytes = size_t{4} << 20U;

const Record* FindRecord(const KeyTable& table, std::string_view key) {
  return table.records().Find(key, table.records().HashKey(key));
}

}  // namespace

SnapshotSummary SummarizeBucket(const BucketState& state) {
  const KeyTable& table = state.table();
  SnapshotSummary summary{
      {table.records().size(), table.user_key_count(), table.encoded_byte_count()},
      table.ToClientVersion(state.position().index)};
  for (const auto& [attempt, prepared] : state.prepared_writes()) {
    const PrepareEntry& entry = prepared.entry;
    summary.undecided_writes.push_back(
        {attempt, entry.buckets, prepared.index, std::string(entry.mutations)});
    // Release 0.2.1 would misread a MutationType::kLock, and refuses a summary with shared results.
    if (entry.result_sources.empty() && prepared.reserved_bytes == 0) continue;
    summary.shared_results.push_back(
        {attempt, std::string(entry.result.results), std::string(entry.result_sources)});
  }
  for (const auto& [attempt, outcome] : state.outcomes()) {
    const CommitDecision& decision = outcome.decision;
    const std::string part_results = attempt.is_one_round() ? outcome.results : "";
    summary.committed_attempts.push_back(
        {attempt, attempt.is_one_round() ? "" : outcome.results, decision.time});
    if (part_results.empty() && decision.deferred_writes.empty()) continue;
    summary.shared_results.push_back({attempt, part_results, {}, decision.deferred_writes});
  }
  return summary;
}

std::shared_ptr<BucketSnapshot> BucketSnapshot::Create(BucketState& state, uint64_t new_tracker_id,
                                                       SnapshotBudget& budget) {
  auto snapshot = std::make_shared<BucketSnapshot>(budget);
  snapshot->summary_ = SummarizeBucket(state);
  snapshot->summary_.cursor =
      ChangeTracker::StartTracking(state, new_tracker_id).AttachSnapshot(snapshot);
  return snapshot;
}

bool BucketSnapshot::IsReadable(const BucketState& state) const {
  const ChangeTracker* tracker = ChangeTracker::FindTracker(state);
  return !is_lost_ && tracker != nullptr && tracker->id() == summary_.cursor.tracker_id;
}

void BucketSnapshot::StartReading(const BucketState& state, ChangeCursor base) {
  if (std::exchange(has_started_, true)) return;
  const auto keys = ChangeTracker::FindTracker(state)->FindChangedKeys(base, summary_.cursor);
  is_delta_ = keys.has_value();
  changed_keys_ = keys.value_or("");
  unread_changed_keys_ = changed_keys_;
  has_small_summary_ = AddMutatedRecords(state.table()) && summary_.shared_results.empty();
}

bool BucketSnapshot::AddMutatedRecords(const KeyTable& table) {
  size_t byte_count = 0;
  for (const CommittedAttempt& attempt : summary_.committed_attempts) {
    byte_count += sizeof(attempt) + attempt.results.size();
  }
  for (UndecidedWrite& write : summary_.undecided_writes) {
    byte_count += sizeof(write) + write.mutations.size();
    ByteBuffer records;
    absl::flat_hash_set<std::string_view> keys;
    Decoder decoder(write.mutations);
    for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
      if (byte_count + records.size() > kMaxSmallSummaryBytes) return false;
      if (keys.insert(mutation.key).second) AppendRecord(table, mutation.key, records);
    }
    write.records = records.view();
    byte_count += records.size();
  }
  return byte_count <= kMaxSmallSummaryBytes;
}

void BucketSnapshot::AppendRecord(const KeyTable& table, std::string_view key,
                                  ByteBuffer& output) const {
  if (const auto preserved = preserved_records_.find(key); preserved == preserved_records_.end()) {
    AppendRecordOrTombstone(table, key, output);
  } else if (!preserved->second.AppendRecord(FindRecord(table, key), output)) {
    AppendTombstone(key, output);
  }
}

bool BucketSnapshot::ReadRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output) {
  return is_delta_ ? ReadChangedRecords(table, max_bytes, output)
                   : ReadAllRecords(table, max_bytes, output);
}

bool BucketSnapshot::ReadChangedRecords(const KeyTable& table, size_t max_bytes,
                                        ByteBuffer& output) {
  Decoder decoder(unread_changed_keys_);
  for (std::string_view key; output.size() < max_bytes && !decoder.empty() && decoder.Read(key);) {
    if (read_changed_keys_.insert(key).second) AppendRecord(table, key, output);
  }
  unread_changed_keys_ = decoder.remaining();
  return decoder.empty();
}

bool BucketSnapshot::ReadAllRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output) {
  while (output.size() < max_bytes && !scan_cursor_.is_at_end) {
    table.records().Scan(scan_cursor_, [&](const Record& record) {
      // OnKeyChanging ignores a key that the scan has passed, so its difference would go stale.
      if (const auto preserved = preserved_records_.find(record.GetKey());
          preserved == preserved_records_.end()) {
        EncodeRecord(record, output);
      } else {
        preserved->second.AppendRecord(&record, output);
        preserved_records_.erase(preserved);
      }
      return output.size() < max_bytes;
    });
  }
  while (output.size() < max_bytes && !preserved_records_.empty()) {
    const auto& [key, preserved] = *preserved_records_.begin();
    preserved.AppendRecord(FindRecord(table, key), output);
    preserved_records_.erase(preserved_records_.begin());
  }
  return scan_cursor_.is_at_end && preserved_records_.empty();
}

void BucketSnapshot::OnKeyChanging(const KeyTable& table, const Mutation& mutation) {
  const std::string_view key = mutation.key;
  const uint64_t hash = table.records().HashKey(key);
  if (is_lost_ || scan_cursor_.HasPassed(hash) || IsPlanted(PlantedBug::kSnapshotSeesLaterWrites)) {
    return;
  }
  const Record* record = table.records().Find(key, hash);
  budget_.used_bytes -= preserved_bytes_;
  auto preserved = preserved_records_.find(key);
  if (preserved == preserved_records_.end()) {
    preserved = preserved_records_.emplace(key, PreservedRecord(record)).first;
    preserved_bytes_ += sizeof(*preserved) + key.size();
  } else {
    preserved_bytes_ -= preserved->second.byte_count();
  }
  preserved->second.PrepareMutation(record, mutation);
  preserved_bytes_ += preserved->second.byte_count();
  budget_.used_bytes += preserved_bytes_;
  if (budget_.used_bytes <= budget_.max_bytes) return;
  is_lost_ = true;
  preserved_records_.clear();
  budget_.used_bytes -= std::exchange(preserved_bytes_, 0);
}

}  // namespace pairkv
