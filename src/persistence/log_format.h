// The on-disk format of the write-ahead log. See docs/formats.md.
#ifndef PAIRKV_PERSISTENCE_LOG_FORMAT_H_
#define PAIRKV_PERSISTENCE_LOG_FORMAT_H_

#include <cstdlib>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/format_version.h"
#include "persistence/write_ahead_log.h"

namespace pairkv {

inline constexpr uint32_t kSegmentFormatVersion = 1;

constexpr size_t RoundUpToBlock(size_t byte_count) {
  return (byte_count + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

struct SegmentName {
  uint64_t generation = 0;  // Grows when a damaged log is replaced.
  uint64_t sequence = 0;    // Consecutive from 1 within a generation.
  uint64_t salt = 0;        // Random, so that no earlier content of the file passes a checksum.

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const SegmentName&) const = default;
  std::string ToString() const;
};

// Returns nullopt for a file that is not a segment, and an error for an unknown format version.
absl::StatusOr<std::optional<SegmentName>> ParseSegmentName(std::string_view file_name);

// Begins each batch, which is the whole records of one Disk::Write.
struct BatchHeader {
  uint64_t header_checksum = 0;  // Of the fields below.
  uint64_t payload_checksum = 0;
  LogPosition start_position = 0;     // The total size of all earlier records.
  LogPosition retained_position = 0;  // Recovery needs no record that starts before this.
  ClusterId cluster_id = 0;
  NodeId node = 0;
  Incarnation incarnation = 0;
  uint32_t payload_bytes = 0;
  uint32_t incarnation_tag = 0;

  LogPosition GetEndPosition() const { return start_position + payload_bytes; }
  size_t GetPaddedBytes() const { return RoundUpToBlock(sizeof(BatchHeader) + payload_bytes); }
};

enum class RecordType : uint8_t { kEntry, kImage, kDrop, kIdentity };

struct LogRecord {
  RecordType type = RecordType::kEntry;
  BucketId bucket = 0;
  std::string_view bytes;
  PAIRKV_FIELDS(type, bucket, bytes)
};

inline constexpr size_t kMaxRecordHeaderBytes = 3 * kMaxVarintBytes;

// Writes what precedes the `byte_count` bytes of `record`, and returns the end.
char* WriteRecordHeader(const LogRecord& record, size_t byte_count, char* output);
// Writes `header`, with its own checksum, for the batch at `offset` of `segment`.
void WriteBatchHeader(BatchHeader header, const SegmentName& segment, size_t offset, char* output);

struct FreeDeleter {
  void operator()(char* bytes) const { std::free(bytes); }
};
using AlignedBytes = std::unique_ptr<char[], FreeDeleter>;
// `byte_count` is a multiple of kDiskBlockBytes, and so is the address.
AlignedBytes AllocateAlignedBytes(size_t byte_count);

// Builds one batch in block-aligned memory.
class BatchBuilder {
 public:
  BatchHeader& header() { return header_; }
  const BatchHeader& header() const { return header_; }
  size_t capacity() const { return capacity_; }

  // Returns the encoded size of `record`.
  size_t AppendRecord(const LogRecord& record);
  // Returns the bytes to write at `offset` of `segment`.
  std::string_view Finish(const SegmentName& segment, size_t offset);

 private:
  BatchHeader header_;
  AlignedBytes storage_;
  size_t capacity_ = 0;
};

// Returns the header at `offset` of the `content` of `segment`, if its checksum matches.
std::optional<BatchHeader> ReadBatchHeader(const SegmentName& segment, std::string_view content,
                                           size_t offset);
// Returns the records that follow `header`, if they are complete and their checksum matches.
std::optional<std::string_view> ReadBatchPayload(const BatchHeader& header,
                                                 std::string_view content, size_t offset);

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_LOG_FORMAT_H_
