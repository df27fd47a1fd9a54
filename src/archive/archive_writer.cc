#include "archive/archive_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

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
  if (extent.ok()) PAIRKV_TRY(writer.Recover(*extent));
  return writer;
}

absl::Status ArchiveWriter::Recover(const ArchiveExtent& extent) {
  PAIRKV_TRY_VALUE(listed, ListSegments(*storage_));
  segments_ = std::move(listed);
  PAIRKV_TRY_VALUE(record, ReadExtentRecord(*storage_));
  if (record) recorded_range_ = record->range;
  start_ = extent.start;
  // A killed archiver may have left its last block and its record in the page cache.
  if (record) PAIRKV_TRY(storage_->SyncFile(kExtentFileName));
  if (!segments_.empty()) {
    PAIRKV_TRY(storage_->SyncFile(FormatArchiveFileName(segments_.rbegin()->first)));
  }
  FeedTimestamp max_end = UINT64_MAX;
  for (auto segment = segments_.rbegin(); segment != segments_.rend() && position_.watermark == 0;
       ++segment) {
    PAIRKV_TRY(RecoverPosition(segment->first, std::exchange(max_end, segment->first)));
  }
  const FeedTimestamp intact_end = std::max(position_.watermark, start_);
  if (intact_end < extent.end) return ContinueAfterLoss({intact_end, extent.end});
  if (position_.watermark < intact_end) {  // The first block was never synced.
    position_ = {};
    for (const auto& [start, byte_count] : std::exchange(segments_, {})) {
      PAIRKV_TRY(storage_->RemoveFile(FormatArchiveFileName(start)));
    }
    return absl::OkStatus();
  }
  // It shows readers the last block, if that has no seal.
  PAIRKV_TRY(StartSegment(position_.watermark));
  return RecordExtent(position_.watermark);
}

absl::Status ArchiveWriter::RecoverPosition(FeedTimestamp segment, FeedTimestamp max_end) {
  const SegmentReader reader(*storage_, segment);
  FeedTimestamp end = segment;
  for (uint64_t offset = 0;;) {
    PAIRKV_TRY_VALUE(block, reader.FindHeader(offset, segments_[segment]));
    if (!block || block->header.start != end || block->header.end > max_end) break;
    offset = block->GetEndOffset();
    if (block->header.is_seal()) continue;
    PAIRKV_TRY_VALUE(bytes, reader.ReadPayload(*block));
    BlockPayload payload;
    if (!bytes || !Decode(*bytes, payload)) break;
    if ((end == segment && !ApplyPositionDelta(payload.start_position, position_)) ||
        !ApplyPositionDelta(payload.end_position, position_) ||
        position_.watermark != block->header.end) {
      position_ = {};
      break;
    }
    end = block->header.end;
    gap_end_ms_ = payload.gap_end_ms;
  }
  return absl::OkStatus();
}

// From the last intact position, the nodes send again what they still have, and report the rest as
// gaps. A reader that has seen the lost range could so get a transaction twice. Hence one more
// timestamp stays without a block, and that reader reports a loss too.
absl::Status ArchiveWriter::ContinueAfterLoss(FeedRange lost_range) {
  if (lost_range.end > INT64_MAX) {
    return absl::DataLossError(fmt::format("{} is damaged, and its end {} is no timestamp",
                                           storage_->GetPath(), lost_range.end));
  }
  lost_range_ = lost_range;
  position_.cluster_id = cluster_id_;
  position_.watermark = lost_range.end + 1;
  NewBlock block{position_.watermark, position_};
  ++block.position.watermark;
  return AppendBlock(block);
}

uint64_t ArchiveWriter::GetStoredBytes() const {
  uint64_t stored_bytes = 0;
  for (const auto& [start, byte_count] : segments_) stored_bytes += byte_count;
  return stored_bytes;
}

absl::Status ArchiveWriter::AppendBlock(const NewBlock& block) {
  if (position_.watermark == 0) {
    start_ = block.start;
    PAIRKV_TRY(RecordExtent(start_));
  }
  // An earlier call may have failed after the block's sync.
  if (position_.watermark != block.position.watermark) PAIRKV_TRY(WriteBlock(block));
  if (block_count_ == 0) PAIRKV_TRY(StartSegment(position_.watermark));  // Also a seal.
  return RecordExtent(position_.watermark);
}

absl::Status ArchiveWriter::RecordExtent(FeedTimestamp end) {
  const FeedRange range{start_, end};
  if (range == recorded_range_) return absl::OkStatus();
  PAIRKV_TRY(WriteExtentRecord(*storage_, {cluster_id_, range}));
  recorded_range_ = range;
  return absl::OkStatus();
}

absl::Status ArchiveWriter::WriteBlock(const NewBlock& block) {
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
  // A replay on a backup from after a rewind needs a segment that starts after it.
  const bool ends_segment = block.position.rewind_time_ms != position_.rewind_time_ms;
  position_ = block.position;
  gap_end_ms_ = gap_end_ms;
  if (WriteAndSync({cluster_id_, end, end}, {}, {}).ok() && !ends_segment)
    block_count_ = block_count + 1;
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
  PAIRKV_TRY_VALUE(stored, SegmentReader(*storage_, segment).ReadHeader(byte_count));
  if (!stored) {
    return absl::DataLossError(
        fmt::format("another program has changed or deleted {}/{}", storage_->GetPath(), name));
  }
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
  auto first_kept = segments_.begin();
  for (size_t kept_count = segments_.size();
       kept_count > 2 && std::next(first_kept)->first <= timestamp; --kept_count) {
    ++first_kept;
  }
  if (first_kept == segments_.begin()) return absl::OkStatus();
  start_ = std::max(start_, first_kept->first);
  // On a full disk only the deletion makes room. Readers then report a loss until the next block.
  RecordExtent(std::max(start_, recorded_range_.end)).IgnoreError();
  while (segments_.begin() != first_kept) {
    PAIRKV_TRY(storage_->RemoveFile(FormatArchiveFileName(segments_.begin()->first)));
    segments_.erase(segments_.begin());
  }
  return absl::OkStatus();
}

}  // namespace pairkv
