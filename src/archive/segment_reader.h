// Reads the headers and payloads of one segment of a feed archive.
#ifndef PAIRKV_ARCHIVE_SEGMENT_READER_H_
#define PAIRKV_ARCHIVE_SEGMENT_READER_H_

#include <map>
#include <optional>
#include <string>

#include "archive/archive_format.h"
#include "backup/backup_storage.h"

namespace pairkv {

using SegmentSizes = std::map<FeedTimestamp, uint64_t>;  // Bytes, by the start in the name.

absl::StatusOr<SegmentSizes> ListSegments(BackupStorage& storage);

struct StoredBlock {
  BlockHeader header;
  uint64_t offset = 0;  // Of the header.

  uint64_t GetEndOffset() const { return offset + kBlockHeaderBytes + header.payload_bytes; }
};

// Each method returns nullopt if the bytes are missing or damaged.
class SegmentReader {
 public:
  SegmentReader(BackupStorage& storage, FeedTimestamp start)
      : storage_(storage), name_(FormatArchiveFileName(start)) {}

  absl::StatusOr<std::optional<StoredBlock>> ReadHeader(uint64_t offset) const;
  // Returns the first valid header between the offsets.
  absl::StatusOr<std::optional<StoredBlock>> FindHeader(uint64_t offset, uint64_t end_offset) const;
  absl::StatusOr<std::optional<StoredBlock>> FindLastHeader(uint64_t end_offset) const;
  absl::StatusOr<std::optional<std::string>> ReadPayload(const StoredBlock& block) const;
  // Returns the position at the start of the segment.
  absl::StatusOr<std::optional<FeedPosition>> ReadStartPosition() const;

 private:
  absl::StatusOr<std::optional<std::string>> ReadBytes(uint64_t offset, uint64_t byte_count) const;

  BackupStorage& storage_;
  std::string name_;
};

// Applies an encoded PositionDelta. Returns false if it is malformed.
[[nodiscard]] bool ApplyPositionDelta(std::string_view encoded, FeedPosition& position);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_SEGMENT_READER_H_
