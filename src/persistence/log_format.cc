#include "persistence/log_format.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/check.h"
#include "common/format_version.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(BatchHeader) == 56 && std::has_unique_object_representations_v<BatchHeader>);

constexpr size_t kPrefetchBytes = 512;
constexpr std::string_view kSegmentSuffix = ".wal";

uint64_t ComputeHeaderChecksum(const BatchHeader& header, const SegmentName& segment,
                               size_t offset) {
  constexpr size_t kSkippedBytes = sizeof(header.header_checksum);
  return XXH3_64bits_withSeed(reinterpret_cast<const char*>(&header) + kSkippedBytes,
                              sizeof(header) - kSkippedBytes,
                              segment.salt ^ (segment.sequence << 32U) ^ offset);
}

}  // namespace

std::string SegmentName::ToString() const {
  return fmt::format("v{}-{}-{:010}-{:016x}{}", kSegmentFormatVersion, generation, sequence, salt,
                     kSegmentSuffix);
}

absl::StatusOr<std::optional<SegmentName>> ParseSegmentName(std::string_view file_name) {
  if (!file_name.starts_with('v') || !file_name.ends_with(kSegmentSuffix)) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(
      std::string(file_name.substr(1, file_name.size() - 1 - kSegmentSuffix.size())), '-');
  uint32_t version = 0;
  if (!absl::SimpleAtoi(fields[0], &version)) return std::nullopt;
  if (version > kMaxFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the log has format version {}, but this program reads only up to version {}",
                    version, kMaxFormatVersion));
  }
  SegmentName name;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &name.generation) ||
      !absl::SimpleAtoi(fields[2], &name.sequence) || !absl::SimpleHexAtoi(fields[3], &name.salt) ||
      name.ToString() != file_name) {
    return std::nullopt;
  }
  return name;
}

char* WriteRecordHeader(const LogRecord& record, size_t byte_count, char* output) {
  output = WriteVarint(output, static_cast<uint64_t>(record.type));
  return WriteVarint(WriteVarint(output, record.bucket), byte_count);
}

void WriteBatchHeader(BatchHeader header, const SegmentName& segment, size_t offset, char* output) {
  header.header_checksum = ComputeHeaderChecksum(header, segment, offset);
  std::memcpy(output, &header, sizeof(header));
}

AlignedBytes AllocateAlignedBytes(size_t byte_count) {
  AlignedBytes bytes(static_cast<char*>(std::aligned_alloc(kDiskBlockBytes, byte_count)));
  PAIRKV_CHECK(bytes != nullptr, "allocating {} bytes failed", byte_count);
  return bytes;
}

size_t BatchBuilder::AppendRecord(const LogRecord& record) {
  const size_t used_bytes = sizeof(BatchHeader) + header_.payload_bytes;
  const size_t required_bytes = used_bytes + kMaxRecordHeaderBytes + record.bytes.size();
  if (required_bytes > capacity_) {
    capacity_ = RoundUpToBlock(std::max(required_bytes, 2 * capacity_));
    AlignedBytes storage = AllocateAlignedBytes(capacity_);
    if (storage_ != nullptr) std::memcpy(storage.get(), storage_.get(), used_bytes);
    storage_ = std::move(storage);
  }
  char* const start = storage_.get() + used_bytes;
  char* end = WriteRecordHeader(record, record.bytes.size(), start);
  end = std::copy(record.bytes.begin(), record.bytes.end(), end);
  const auto record_bytes = static_cast<size_t>(end - start);
  header_.payload_bytes += record_bytes;
  // The buffer left the cache while the disk read it.
  PrefetchBytes(end, kPrefetchBytes);
  return record_bytes;
}

std::string_view BatchBuilder::Finish(const SegmentName& segment, size_t offset) {
  char* const payload = storage_.get() + sizeof(BatchHeader);
  header_.payload_checksum = XXH3_64bits(payload, header_.payload_bytes);
  WriteBatchHeader(header_, segment, offset, storage_.get());
  std::fill(payload + header_.payload_bytes, storage_.get() + header_.GetPaddedBytes(), 0);
  return {storage_.get(), header_.GetPaddedBytes()};
}

std::optional<BatchHeader> ReadBatchHeader(const SegmentName& segment, std::string_view content,
                                           size_t offset) {
  BatchHeader header;
  if (offset + sizeof(header) > content.size()) return std::nullopt;
  std::memcpy(&header, content.data() + offset, sizeof(header));
  if (header.header_checksum != ComputeHeaderChecksum(header, segment, offset)) return std::nullopt;
  return header;
}

std::optional<std::string_view> ReadBatchPayload(const BatchHeader& header,
                                                 std::string_view content, size_t offset) {
  const std::string_view payload = content.substr(offset + sizeof(header), header.payload_bytes);
  if (payload.size() != header.payload_bytes ||
      XXH3_64bits(payload.data(), payload.size()) != header.payload_checksum) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace pairkv
