#include "archive/archive_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "archive/archive_reader.h"
#include "backup/backup_reader.h"
#include "cluster/status_macros.h"
#include "common/check.h"

namespace pairkv {
namespace {

constexpr const char* kEmptySegmentName = "empty-segment.tmp";

}  // namespace

absl::StatusOr<ArchiveWriter> ArchiveWriter::Open(BackupStorage& storage, ClusterId cluster_id,
                                                  SegmentLimits limits) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  if (FindNewestBackup(files) != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "{0} has backups; give the feed its own directory, such as {0}/feed", storage.GetPath()));
  }
  const absl::StatusOr<ArchiveExtent> extent = ReadArchiveExtent(storage);
  if (!extent.ok() && !absl::IsNotFound(extent.status())) return extent.status();
  if (extent.ok() && extent->cluster_id != cluster_id) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the feed of cluster {:016x}; use another directory for cluster {:016x}",
                    storage.GetPath(), extent->cluster_id, cluster_id));
  }
  ArchiveWriter writer(storage, cluster_id, limits);
  PAIRKV_TRY_VALUE(listed, ListSegments(storage));
  SegmentSizes& segments = writer.segments_ = std::move(listed);
  if (segments.empty()) return writer;
  // A killed archiver may have left its last block in the page cache.
  const FeedTimestamp newest = segments.rbegin()->first;
  PAIRKV_TRY(storage.SyncFile(FormatArchiveFileName(newest)));
  PAIRKV_TRY_VALUE(has_block, writer.RecoverPosition(newest, UINT64_MAX));
  if (!has_block && segments.size() == 1) {
    segments.clear();
    PAIRKV_TRY(storage.RemoveFile(FormatArchiveFileName(newest)));
    return writer;
  }
  if (!has_block)
    PAIRKV_TRY(writer.RecoverPosition(std::next(segments.rbegin())->first, newest).status());
  // It shows readers the last block, if that has no seal.
  PAIRKV_TRY(writer.StartSegment(writer.position_.watermark));
  return writer;
}

absl::StatusOr<bool> ArchiveWriter::RecoverPosition(FeedTimestamp segment, FeedTimestamp max_end) {
  const SegmentReader reader(*storage_, segment);
  FeedTimestamp end = segment;
  FeedTimestamp synced_end = max_end == UINT64_MAX ? segment : max_end;
  for (uint64_t offset = 0; end < max_end;) {
    PAIRKV_TRY_VALUE(block, reader.FindHeader(offset, segments_[segment]));
    if (!block) break;
    offset = block->GetEndOffset();
    synced_end = std::max(synced_end, block->header.start);
    if (block->header.is_seal() || block->header.start != end) continue;
    PAIRKV_TRY_VALUE(bytes, reader.ReadPayload(*block));
    BlockPayload payload;
    if (!bytes || !Decode(*bytes, payload)) continue;
    if ((end == segment && !ApplyPositionDelta(payload.start_position, position_)) ||
        !ApplyPositionDelta(payload.end_position, position_) ||
        position_.watermark != block->header.end) {
      synced_end = UINT64_MAX;
      break;
    }
    end = block->header.end;
    gap_end_ms_ = payload.gap_end_ms;
  }
  if (end >= synced_end && end <= max_end) return end > segment;
  return absl::DataLossError(
      fmt::format("{}/{} is damaged, so the archive cannot be continued; archive into a new "
                  "directory, and then take a backup",
                  storage_->GetPath(), FormatArchiveFileName(segment)));
}

uint64_t ArchiveWriter::GetStoredBytes() const {
  uint64_t stored_bytes = 0;
  for (const auto& [start, byte_count] : segments_) stored_bytes += byte_count;
  return stored_bytes;
}

absl::Status ArchiveWriter::AppendBlock(const NewBlock& block) {
  const FeedTimestamp end = block.position.watermark;
  PAIRKV_CHECK(
      (position_.watermark == 0 || block.start == position_.watermark) && block.start < end,
      "a block from {} to {} follows {}", block.start, end, position_.watermark);
  size_t block_count = std::exchange(block_count_, 0);
  std::string start_position;
  if (block_count == 0 || block_count >= limits_.max_block_count ||
      segments_.rbegin()->second >= limits_.max_bytes) {
    PAIRKV_TRY(StartSegment(block.start));
    block_count = 0;
    start_position = EncodeToString(PositionDelta::Compute({}, position_));
  }
  const uint64_t gap_end_ms = std::max(gap_end_ms_, block.gap_end_ms);
  const std::string positions =
      EncodeToString(BlockPayload{start_position,
                                  EncodeToString(PositionDelta::Compute(position_, block.position)),
                                  {},
                                  gap_end_ms_,
                                  gap_end_ms});
  if (absl::Status status =
          WriteAndSync({cluster_id_, block.start, end}, positions, block.events.view());
      !status.ok()) {
    // After a failed sync the block may be readable and yet never reach the disk. An empty segment
    // replaces it, also for the next process.
    StartSegment(block.start).IgnoreError();
    return status;
  }
  position_ = block.position;
  gap_end_ms_ = gap_end_ms;
  if (WriteAndSync({cluster_id_, end, end}, {}, {}).ok()) {
    block_count_ = block_count + 1;
  } else {
    StartSegment(end).IgnoreError();  // It has the effect of a seal.
  }
  return absl::OkStatus();
}

absl::Status ArchiveWriter::WriteAndSync(BlockHeader header, std::string_view positions,
                                         std::string_view events) {
  auto& [segment, byte_count] = *segments_.rbegin();
  const std::string name = FormatArchiveFileName(segment);
  FileChecksum checksum;
  checksum.AddBytes(positions);
  checksum.AddBytes(events);
  header.payload_bytes = positions.size() + events.size();
  header.payload_checksum = checksum.GetValue();
  PAIRKV_TRY(storage_->AppendBytes(name, EncodeBlockHeader(header, byte_count).append(positions)));
  PAIRKV_TRY(storage_->AppendBytes(name, events));
  PAIRKV_TRY(storage_->SyncFile(name));
  byte_count += kBlockHeaderBytes + header.payload_bytes;
  return absl::OkStatus();
}

absl::Status ArchiveWriter::StartSegment(FeedTimestamp start) {
  const std::string name = FormatArchiveFileName(start);
  // An existing segment has no durable block, which would end after `start`. The replacement is
  // atomic, because the segment may hide a block whose sync has failed.
  if (segments_.insert_or_assign(start, 0).second) return storage_->AppendBytes(name, {});
  PAIRKV_TRY(storage_->AppendBytes(kEmptySegmentName, {}));
  return storage_->RenameFile(kEmptySegmentName, name);
}

// The newest segment may be empty, and the one before it then has the position.
absl::Status ArchiveWriter::PruneSegments(FeedTimestamp timestamp) {
  while (segments_.size() > 2 && std::next(segments_.begin())->first <= timestamp) {
    PAIRKV_TRY(storage_->RemoveFile(FormatArchiveFileName(segments_.begin()->first)));
    segments_.erase(segments_.begin());
  }
  return absl::OkStatus();
}

}  // namespace pairkv
