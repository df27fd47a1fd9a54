#include "store/change_log.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

// The fields that every encoded ChangeRecord starts with.
struct RecordPrefix {
  size_t byte_count = 0;  // Of the record and its size.
  uint64_t applied_version = 0;
  uint64_t time_ms = 0;
};

// Returns nullopt if no record can start at `offset`, which is below the size of `queue`.
std::optional<RecordPrefix> ParseRecordPrefix(const BlockQueue& queue, size_t offset) {
  const size_t remaining_bytes = queue.size() - offset;
  ByteBuffer buffer;
  const std::string_view bytes =
      queue.GetRange(offset, std::min(4 * kMaxVarintBytes, remaining_bytes), buffer);
  Decoder decoder(bytes);
  RecordPrefix prefix;
  decoder.Read(prefix.byte_count);
  if (prefix.byte_count > remaining_bytes) return std::nullopt;
  prefix.byte_count += bytes.size() - decoder.remaining().size();
  ChangeKind kind{};
  const bool is_valid = decoder.Read(kind, prefix.applied_version, prefix.time_ms);
  return is_valid && prefix.byte_count <= remaining_bytes ? std::optional(prefix) : std::nullopt;
}

RecordPrefix ReadRecordPrefix(const BlockQueue& queue, size_t offset) {
  const std::optional<RecordPrefix> prefix = ParseRecordPrefix(queue, offset);
  PAIRKV_CHECK(prefix.has_value(), "malformed change record at offset={} of size={}", offset,
               queue.size());
  return prefix.value_or(RecordPrefix());
}

}  // namespace

void ChangeLog::AppendRecord(ChangeRecord record) {
  const std::string_view mutations = std::exchange(record.mutations, {});
  thread_local ByteBuffer fields;
  fields.Clear();
  Encoder(fields).Write(record);
  std::array<char, kMaxVarintBytes> size{};
  bytes.Append({size.data(), WriteVarint(size.data(), fields.size() + mutations.size())});
  bytes.Append(fields.view());
  bytes.Append(mutations);
}

TrimChangesEntry ChangeLog::BuildTrim(size_t byte_count) const {
  TrimChangesEntry entry{0, header.dropped_version};
  while (entry.byte_count < std::min(byte_count, bytes.size())) {
    const RecordPrefix prefix = ReadRecordPrefix(bytes, entry.byte_count);
    entry = {entry.byte_count + prefix.byte_count, prefix.applied_version};
  }
  return entry;
}

uint64_t ChangeLog::GetOldestTimeMs() const {
  return bytes.empty() ? 0 : ReadRecordPrefix(bytes, 0).time_ms;
}

ChangeScanner::ChangeScanner(const ChangeLog& log, uint64_t offset)
    : log_(&log), end_offset_(offset) {
  Advance();
}

bool ChangeScanner::Advance() {
  const size_t remaining_bytes = log_->GetEnd().offset - end_offset_;
  if (remaining_bytes == 0) return false;
  const RecordPrefix prefix = ParseRecordPrefix(log_->bytes, log_->bytes.size() - remaining_bytes)
                                  .value_or(RecordPrefix{remaining_bytes});
  end_offset_ += prefix.byte_count;
  time_ms_ = std::max(time_ms_, prefix.time_ms);
  return true;
}

}  // namespace pairkv
