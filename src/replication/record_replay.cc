#include "replication/record_replay.h"

#include "replication/local_record.h"

namespace pairkv {
namespace {

// The cache misses of one group of records overlap. A larger one would not stay in the cache.
constexpr size_t kReplayGroupSize = 48;
constexpr size_t kReplayGroupBytes = size_t{64} << 10U;
constexpr size_t kMaxReplayKeyCount = 512;

struct LoggedEntry {
  std::string_view entry;
  size_t revocable_count = 0;  // Of the preceding entries.
};

// Returns nullopt for the other local records, which may need any undo record.
std::optional<LoggedEntry> ParseLoggedEntry(std::string_view record) {
  if (!IsLocalRecord(record)) return LoggedEntry{record};
  Decoder decoder(record);
  LocalRecordType type{};
  size_t revocable_count = 0;
  if (!decoder.Read(type, revocable_count) || type != LocalRecordType::kRevocableEntry) {
    return std::nullopt;
  }
  return LoggedEntry{decoder.remaining(), revocable_count};
}

// Returns the index of the first of `records` whose undo record may be used or may remain.
size_t FindFirstRevocableRecord(std::span<const std::string_view> records) {
  size_t first_index = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const std::optional<LoggedEntry> logged = ParseLoggedEntry(records[index]);
    if (!logged) break;
    first_index = std::max(first_index, index - std::min(index, logged->revocable_count));
  }
  return first_index;
}

// Returns the mutations of a write or a prepare, and none for another entry.
std::string_view FindLoggedMutations(std::string_view record) {
  Decoder decoder(ParseLoggedEntry(record).value_or(LoggedEntry{}).entry);
  EntryType type{};
  decoder.Read(type);
  PrepareEntry prepare;
  if (type == EntryType::kWrite) decoder.Read(prepare.mutations);
  if (type == EntryType::kPrepare) decoder.Read(prepare.attempt, prepare.keys, prepare.mutations);
  return prepare.mutations;
}

// Each loop reads what the previous one has requested.
void PrefetchWrittenKeys(const RecordSet& keys, std::span<const std::string_view> records) {
  absl::InlinedVector<uint64_t, kMaxReplayKeyCount> hashes;
  for (const std::string_view record : records) {
    Decoder decoder(FindLoggedMutations(record));
    for (Mutation mutation;
         hashes.size() < kMaxReplayKeyCount && !decoder.empty() && decoder.Read(mutation);) {
      keys.PrefetchSlot(hashes.emplace_back(keys.HashKey(mutation.key)));
    }
  }
  absl::InlinedVector<const Record*, kMaxReplayKeyCount> found;
  for (const uint64_t hash : hashes) {
    if (const Record* record = keys.PrefetchRecord(hash)) found.push_back(record);
  }
  for (const Record* record : found) record->PrefetchRemainder();
}

// Returns the first records, at least one, and starts to load them.
std::span<const std::string_view> PrefetchGroup(std::span<const std::string_view> records) {
  size_t count = 0;
  for (size_t byte_count = 0;
       count < std::min(kReplayGroupSize, records.size()) && byte_count < kReplayGroupBytes;
       byte_count += records[count++].size()) {
    PrefetchBytes(records[count].data(), std::min(records[count].size(), kReplayGroupBytes));
  }
  return records.first(count);
}

}  // namespace

size_t ReplayRecords(BucketTable& buckets, BucketId id, std::span<const std::string_view> records) {
  Bucket* bucket = buckets.Find(id);
  if (bucket == nullptr) return 0;
  for (size_t offset = 0; offset < records.size();) {
    const std::span<const std::string_view> group = PrefetchGroup(records.subspan(offset));
    const size_t first_revocable_index = FindFirstRevocableRecord(group);
    PrefetchWrittenKeys(bucket->state.table().records(), group);
    for (size_t index = 0; index < group.size(); ++index) {
      if (!buckets.Replay(*bucket, group[index], index >= first_revocable_index)) {
        return offset + index;
      }
    }
    offset += group.size();
  }
  return records.size();
}

}  // namespace pairkv
