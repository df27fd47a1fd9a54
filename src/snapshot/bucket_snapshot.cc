#include "snapshot/bucket_snapshot.h"

#include <utility>

#include "common/planted_bug.h"
#include "snapshot/change_tracker.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

constexpr size_t kMaxSmallSummaryBytes = size_t{4} << 20U;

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
  }
  for (const auto& [attempt, outcome] : state.outcomes()) {
    summary.committed_attempts.push_back({attempt, outcome.results});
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
  has_small_summary_ = AddMutatedRecords(state.table());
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
  } else if (preserved->second.empty()) {
    AppendTombstone(key, output);
  } else {
    output.Append(preserved->second);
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
      if (!preserved_records_.contains(record.GetKey())) EncodeRecord(record, output);
      return output.size() < max_bytes;
    });
  }
  while (output.size() < max_bytes && !preserved_records_.empty()) {
    output.Append(preserved_records_.begin()->second);
    preserved_records_.erase(preserved_records_.begin());
  }
  return scan_cursor_.is_at_end && preserved_records_.empty();
}

void BucketSnapshot::OnKeyChanging(const KeyTable& table, std::string_view key) {
  const uint64_t hash = table.records().HashKey(key);
  if (is_lost_ || scan_cursor_.HasPassed(hash) || preserved_records_.contains(key) ||
      IsPlanted(PlantedBug::kSnapshotSeesLaterWrites)) {
    return;
  }
  ByteBuffer encoded;
  if (const Record* record = table.records().Find(key, hash)) EncodeRecord(*record, encoded);
  preserved_records_.emplace(key, encoded.view());
  const size_t byte_count = 2 * sizeof(std::string) + key.size() + encoded.size();
  preserved_bytes_ += byte_count;
  budget_.used_bytes += byte_count;
  if (budget_.used_bytes <= budget_.max_bytes) return;
  is_lost_ = true;
  preserved_records_.clear();
  budget_.used_bytes -= std::exchange(preserved_bytes_, 0);
}

}  // namespace pairkv
