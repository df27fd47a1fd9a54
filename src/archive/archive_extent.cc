#include "archive/archive_extent.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr const char* kNewExtentFileName = "extent.tmp";
// The file is one BlockHeader, with the checksum for an offset that no block has.
constexpr uint64_t kExtentChecksumOffset = UINT64_MAX;

// Returns the extent that the nonempty `segments` show. Its cluster is 0 if they have no header.
absl::StatusOr<ArchiveExtent> InspectSegments(BackupStorage& storage,
                                              const SegmentSizes& segments) {
  ArchiveExtent extent{0, segments.begin()->first, segments.rbegin()->first};
  for (const auto& [start, byte_count] : segments) extent.stored_bytes += byte_count;
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    PAIRKV_TRY_VALUE(last, SegmentReader(storage, segment->first).FindLastHeader(segment->second));
    if (!last) continue;
    extent.cluster_id = last->header.cluster_id;
    if (segment == segments.rbegin()) extent.end = std::max(extent.end, last->header.start);
    break;
  }
  return extent;
}

}  // namespace

absl::StatusOr<std::optional<ExtentRecord>> ReadExtentRecord(BackupStorage& storage) {
  const absl::StatusOr<std::string> bytes =
      storage.ReadBytes(kExtentFileName, 0, kBlockHeaderBytes);
  const absl::StatusOr<BlockHeader> header =
      bytes.ok() ? DecodeBlockHeader(*bytes, kExtentChecksumOffset) : bytes.status();
  if (header.ok()) return ExtentRecord{header->cluster_id, {header->start, header->end}};
  if (absl::IsDataLoss(header.status())) return std::nullopt;
  return header.status();
}

absl::Status WriteExtentRecord(BackupStorage& storage, const ExtentRecord& record) {
  const BlockHeader header{record.cluster_id, record.range.start, record.range.end};
  PAIRKV_TRY(storage.RemoveFile(kNewExtentFileName));
  PAIRKV_TRY(
      storage.AppendBytes(kNewExtentFileName, EncodeBlockHeader(header, kExtentChecksumOffset)));
  PAIRKV_TRY(storage.SyncFile(kNewExtentFileName));
  return storage.RenameFile(kNewExtentFileName, kExtentFileName);
}

absl::Status MakeUnknownEndError(const BackupStorage& storage, FeedTimestamp end) {
  return absl::FailedPreconditionError(
      fmt::format("{}/{} is missing or damaged, so the archive may have lost transactions after "
                  "position {}; an archiver writes that file again",
                  storage.GetPath(), kExtentFileName, end));
}

// The record precedes the first segment, so it is read after the listing.
absl::StatusOr<ArchiveExtent> ReadArchiveExtent(BackupStorage& storage) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage));
  PAIRKV_TRY_VALUE(record, ReadExtentRecord(storage));
  if (segments.empty() && !record) {
    return absl::NotFoundError(
        fmt::format("{} has no feed archive; `pairkv feed archive` writes one", storage.GetPath()));
  }
  PAIRKV_TRY_VALUE(found, segments.empty() ? ArchiveExtent() : InspectSegments(storage, segments));
  if (record) {
    // Readers see a block as soon as it is sealed, which is before the record has it.
    return ArchiveExtent{record->cluster_id, record->range.start,
                         std::max(record->range.end, found.end), found.stored_bytes,
                         /*is_recorded=*/true};
  }
  if (found.cluster_id == 0) {
    return absl::DataLossError(
        fmt::format("{} has no readable file of a feed archive", storage.GetPath()));
  }
  // Unless the first segment is the first one ever, earlier ones may be deleted instead of pruned.
  PAIRKV_TRY_VALUE(position, SegmentReader(storage, found.start).ReadStartPosition());
  if (found.start > 0 && (!position || position->watermark != 0)) --found.start;
  return found;
}

absl::StatusOr<std::vector<FeedRange>> FindMissingRanges(BackupStorage& storage,
                                                         const ArchiveExtent& extent) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage));
  segments.try_emplace(extent.end, 0);
  std::vector<FeedRange> ranges;
  BlockHeader last_header{.start = extent.start};
  for (const auto& [start, byte_count] : segments) {
    // The start of a segment has the effect of a seal.
    if (last_header.start < start && last_header.end != start && start <= extent.end) {
      ranges.push_back({last_header.start, start});
    }
    PAIRKV_TRY_VALUE(last, SegmentReader(storage, start).FindLastHeader(byte_count));
    last_header = last ? last->header : BlockHeader{.start = start};
  }
  PAIRKV_TRY_VALUE(record, ReadExtentRecord(storage));  // An archiver may have pruned meanwhile.
  const FeedTimestamp pruned_end = record ? record->range.start : extent.start;
  std::erase_if(ranges, [&](const FeedRange& range) { return range.end <= pruned_end; });
  return ranges;
}

}  // namespace pairkv
