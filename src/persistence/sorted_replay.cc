#include "persistence/sorted_replay.h"

#include <fmt/format.h>

namespace pairkv {
namespace {

// Bounds the memory of the replay. A segment of the main job has about as many.
constexpr size_t kMaxAddedEntryCount = size_t{1} << 18U;

}  // namespace

absl::Status MakeRecordError(BucketId bucket, LogPosition position) {
  return absl::DataLossError(
      fmt::format("the log record of bucket {} at position {} is malformed", bucket, position));
}

void SortedReplay::AddRecord(const LogRecord& record, LogPosition position) {
  const auto [slot, is_new] =
      bucket_indexes_.try_emplace(record.bucket, static_cast<uint32_t>(buckets_.size()));
  if (is_new) buckets_.push_back({record.bucket});
  BucketProgress& progress = buckets_[slot->second];
  if (record.type != RecordType::kEntry) {
    if (!is_new) delegate_.DropBucket(record.bucket);
    progress = {.bucket = record.bucket, .first_index = static_cast<uint32_t>(added_.size())};
    if (record.type == RecordType::kImage && !delegate_.RestoreImage(record.bucket, record.bytes)) {
      progress.malformed_position = position;
    }
  } else if (!progress.malformed_position) {
    ++progress.added_count;
    added_.push_back({record.bytes, position, slot->second});
    if (added_.size() == kMaxAddedEntryCount) ReplayAddedRecords();
  }
}

// A counting sort.
void SortedReplay::ReplayAddedRecords() {
  uint32_t entry_count = 0;
  for (BucketProgress& progress : buckets_) {
    progress.sorted_offset = std::exchange(entry_count, entry_count + progress.added_count);
  }
  sorted_entries_.resize(entry_count);
  sorted_positions_.resize(entry_count);
  for (size_t index = 0; index < added_.size(); ++index) {
    BucketProgress& progress = buckets_[added_[index].bucket_index];
    if (index < progress.first_index) continue;
    sorted_entries_[progress.sorted_offset] = added_[index].bytes;
    sorted_positions_[progress.sorted_offset++] = added_[index].position;
  }
  added_.clear();

  for (BucketProgress& progress : buckets_) {
    progress.first_index = 0;
    const size_t added_count = std::exchange(progress.added_count, 0);
    if (added_count == 0) continue;
    const size_t offset = progress.sorted_offset - added_count;
    const size_t valid_count = delegate_.ReplayEntries(
        progress.bucket, std::span(sorted_entries_).subspan(offset, added_count));
    if (valid_count < added_count) {
      progress.malformed_position = sorted_positions_[offset + valid_count];
    }
  }
}

void SortedReplay::DropAllBuckets() {
  for (const BucketProgress& progress : buckets_) delegate_.DropBucket(progress.bucket);
}

absl::Status SortedReplay::GetFirstError() const {
  for (const BucketProgress& progress : buckets_) {
    if (progress.malformed_position) {
      return MakeRecordError(progress.bucket, *progress.malformed_position);
    }
  }
  return absl::OkStatus();
}

}  // namespace pairkv
