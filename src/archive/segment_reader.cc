#include "archive/segment_reader.h"

#include <algorithm>
#include <utility>

#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr uint64_t kScanBytes = uint64_t{1} << 20U;

absl::StatusOr<std::optional<StoredBlock>> ParseStoredBlock(std::string_view bytes,
                                                            uint64_t offset) {
  const absl::StatusOr<BlockHeader> header = DecodeBlockHeader(bytes, offset);
  if (header.ok()) return StoredBlock{*header, offset};
  if (absl::IsDataLoss(header.status())) return std::nullopt;
  return header.status();
}

}  // namespace

absl::StatusOr<SegmentSizes> ListSegments(BackupStorage& storage) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  SegmentSizes segments;
  for (const auto& [name, byte_count] : files) {
    if (const auto start = ParseArchiveFileName(name)) segments[*start] = byte_count;
  }
  return segments;
}

absl::StatusOr<std::optional<std::string>> SegmentReader::ReadBytes(uint64_t offset,
                                                                    uint64_t byte_count) const {
  absl::StatusOr<std::string> bytes = storage_.ReadBytes(name_, offset, byte_count);
  if (bytes.ok()) return *std::move(bytes);
  if (absl::IsDataLoss(bytes.status())) return std::nullopt;
  return bytes.status();
}

absl::StatusOr<std::optional<StoredBlock>> SegmentReader::ReadHeader(uint64_t offset) const {
  PAIRKV_TRY_VALUE(bytes, ReadBytes(offset, kBlockHeaderBytes));
  return ParseStoredBlock(bytes.value_or(""), offset);
}

absl::StatusOr<std::optional<StoredBlock>> SegmentReader::FindHeader(uint64_t offset,
                                                                     uint64_t end_offset) const {
  // The first read has only the header at `offset`, which is valid unless the segment is damaged.
  for (uint64_t scan_bytes = 1; offset + kBlockHeaderBytes <= end_offset;
       offset += std::exchange(scan_bytes, kScanBytes)) {
    PAIRKV_TRY_VALUE(
        bytes, ReadBytes(offset, std::min(scan_bytes + kBlockHeaderBytes, end_offset - offset)));
    if (!bytes) break;
    const std::string_view view = *bytes;
    for (size_t index = view.find(kBlockMagic); index < scan_bytes;
         index = view.find(kBlockMagic, index + 1)) {
      PAIRKV_TRY_VALUE(block,
                       ParseStoredBlock(view.substr(index, kBlockHeaderBytes), offset + index));
      if (block) return block;
    }
  }
  return std::nullopt;
}

absl::StatusOr<std::optional<StoredBlock>> SegmentReader::FindLastHeader(
    uint64_t end_offset) const {
  if (end_offset >= kBlockHeaderBytes) {
    PAIRKV_TRY_VALUE(seal, ReadHeader(end_offset - kBlockHeaderBytes));
    if (seal) return seal;
  }
  for (std::optional<StoredBlock> last;;) {
    PAIRKV_TRY_VALUE(next, FindHeader(last ? last->GetEndOffset() : 0, end_offset));
    if (!next) return last;
    last = next;
  }
}

absl::StatusOr<std::optional<std::string>> SegmentReader::ReadPayload(
    const StoredBlock& block) const {
  PAIRKV_TRY_VALUE(bytes, ReadBytes(block.offset + kBlockHeaderBytes, block.header.payload_bytes));
  BlockPayload payload;
  if (bytes && HashBytes(*bytes) == block.header.payload_checksum && Decode(*bytes, payload)) {
    return std::move(bytes);
  }
  return std::nullopt;
}

absl::StatusOr<std::optional<FeedPosition>> SegmentReader::ReadStartPosition() const {
  PAIRKV_TRY_VALUE(block, ReadHeader(0));
  if (!block) return std::nullopt;
  PAIRKV_TRY_VALUE(bytes, ReadPayload(*block));
  BlockPayload payload;
  FeedPosition position;
  if (bytes && Decode(*bytes, payload) && ApplyPositionDelta(payload.start_position, position)) {
    return position;
  }
  return std::nullopt;
}

bool ApplyPositionDelta(std::string_view encoded, FeedPosition& position) {
  PositionDelta delta;
  return Decode(encoded, delta) && delta.ApplyTo(position);
}

}  // namespace pairkv
