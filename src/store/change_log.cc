#include "store/change_log.h"

#include <algorithm>
#include <array>
#include <optional>

#include "common/check.h"

namespace pairkv {
namespace {

// The fields that every encoded ChangeRecord starts with.
struct RecordPrefix {
  size_t byte_count = 0;  // Of the record and its size.
  uint64_t applied_version = 0;
  uint64_t time_ms = 0;
};

// `remaining_bytes` follow `next`. Returns nullopt if no record can start there.
std::optional<RecordPrefix> ParseRecordPrefix(const absl::Cord::CharIterator& next,
                                              size_t remaining_bytes) {
  std::array<char, 4 * kMaxVarintBytes> buffer{};
  const absl::string_view chunk = absl::Cord::ChunkRemaining(next);
  std::string_view bytes(chunk.data(), chunk.size());
  if (bytes.size() < buffer.size()) {
    bytes = {buffer.data(), std::min(buffer.size(), remaining_bytes)};
    std::copy_n(next, bytes.size(), buffer.begin());
  }
  Decoder decoder(bytes);
  RecordPrefix prefix;
  decoder.Read(prefix.byte_count);
  if (prefix.byte_count > remaining_bytes) return std::nullopt;
  prefix.byte_count += bytes.size() - decoder.remaining().size();
  ChangeKind kind{};
  const bool is_valid = decoder.Read(kind, prefix.applied_version, prefix.time_ms);
  return is_valid && prefix.byte_count <= remaining_bytes ? std::optional(prefix) : std::nullopt;
}

RecordPrefix ReadRecordPrefix(const absl::Cord::CharIterator& next, size_t remaining_bytes) {
  const std::optional<RecordPrefix> prefix = ParseRecordPrefix(next, remaining_bytes);
  PAIRKV_CHECK(prefix.has_value(), "malformed change record with remaining_bytes={}",
               remaining_bytes);
  return prefix.value_or(RecordPrefix());
}

}  // namespace

void ChangeLog::AppendRecord(const ChangeRecord& record) {
  ByteBuffer buffer;
  buffer.Reserve(record.mutations.size() + 16 * kMaxVarintBytes);
  buffer.Commit(kMaxVarintBytes);
  Encoder(buffer).Write(record);
  // The size goes right before the record, so that one append copies both.
  std::array<char, kMaxVarintBytes> size{};
  char* const size_end = WriteVarint(size.data(), buffer.size() - kMaxVarintBytes);
  char* const start = std::copy_backward(size.data(), size_end, buffer.data() + kMaxVarintBytes);
  bytes.Append(
      absl::string_view(start, static_cast<size_t>(buffer.data() + buffer.size() - start)));
}

TrimChangesEntry ChangeLog::BuildTrim(size_t byte_count) const {
  TrimChangesEntry entry{0, header.dropped_version};
  absl::Cord::CharIterator next = bytes.char_begin();
  while (entry.byte_count < std::min(byte_count, bytes.size())) {
    const RecordPrefix prefix = ReadRecordPrefix(next, bytes.size() - entry.byte_count);
    absl::Cord::Advance(&next, prefix.byte_count);
    entry = {entry.byte_count + prefix.byte_count, prefix.applied_version};
  }
  return entry;
}

uint64_t ChangeLog::GetOldestTimeMs() const {
  return bytes.empty() ? 0 : ReadRecordPrefix(bytes.char_begin(), bytes.size()).time_ms;
}

ChangeScanner::ChangeScanner(const ChangeLog& log, uint64_t offset)
    : next_(log.bytes.char_begin()), end_offset_(offset), log_end_offset_(log.GetEnd().offset) {
  if (offset < log_end_offset_) absl::Cord::Advance(&next_, offset - log.header.start.offset);
  Advance();
}

bool ChangeScanner::Advance() {
  const size_t remaining_bytes = log_end_offset_ - end_offset_;
  if (remaining_bytes == 0) return false;
  const RecordPrefix prefix =
      ParseRecordPrefix(next_, remaining_bytes).value_or(RecordPrefix{remaining_bytes});
  absl::Cord::Advance(&next_, prefix.byte_count);
  end_offset_ += prefix.byte_count;
  time_ms_ = std::max(time_ms_, prefix.time_ms);
  return true;
}

}  // namespace pairkv
