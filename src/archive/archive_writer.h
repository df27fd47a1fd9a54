// Appends blocks to a feed archive, and prunes it. It never changes a block that it has synced.
#ifndef PAIRKV_ARCHIVE_ARCHIVE_WRITER_H_
#define PAIRKV_ARCHIVE_ARCHIVE_WRITER_H_

#include <string>

#include "archive/archive_extent.h"

namespace pairkv {

// A segment ends with the block that reaches either limit. They bound the work of a seek, of a
// restart, and of the start of a replay.
struct SegmentLimits {
  uint64_t max_bytes = uint64_t{256} << 20U;
  size_t max_block_count = 8192;
};

struct NewBlock {
  FeedTimestamp start = 0;  // The end of the archive, if that has a block.
  FeedPosition position;    // After `events`. Its watermark is above `start`.
  ByteBuffer events;        // As BlockPayload::events.
  uint64_t gap_end_ms = 0;  // The highest `commit_time_ms` of a gap in `events`.
};

class ArchiveWriter {
 public:
  // Makes the existing blocks durable. Fails if `storage`, which outlives the writer, has backups
  // or the feed of another cluster. If the archive's end is damaged, it continues from the last
  // intact position, after a range that every reader reports as lost.
  static absl::StatusOr<ArchiveWriter> Open(BackupStorage& storage, ClusterId cluster_id,
                                            SegmentLimits limits = {});

  // After the last durable block. Its cluster is 0 for an empty archive.
  const FeedPosition& position() const { return position_; }
  FeedTimestamp start() const { return start_; }
  // What Open has found to be damaged at the archive's end.
  const std::optional<FeedRange>& lost_range() const { return lost_range_; }
  uint64_t GetStoredBytes() const;

  // Writes and syncs `block`. After a failure the caller may repeat the call.
  absl::Status AppendBlock(const NewBlock& block);
  // Deletes the segments that have no event after `timestamp`, except the newest two.
  absl::Status PruneSegments(FeedTimestamp timestamp);

 private:
  ArchiveWriter(BackupStorage& storage, ClusterId cluster_id, SegmentLimits limits)
      : storage_(&storage), cluster_id_(cluster_id), limits_(limits) {}

  absl::Status Recover(const ArchiveExtent& extent);
  // Sets `position_` from the blocks of `segment` up to `max_end` or the first damaged one.
  absl::Status RecoverPosition(FeedTimestamp segment, FeedTimestamp max_end);
  absl::Status ContinueAfterLoss(FeedRange lost_range);
  absl::Status WriteBlock(const NewBlock& block);
  absl::Status RecordExtent(FeedTimestamp end);
  absl::Status StartSegment(FeedTimestamp start);
  // The payload is the concatenation of the last two arguments.
  absl::Status WriteAndSync(BlockHeader header, std::string_view positions,
                            std::string_view events);

  BackupStorage* storage_;
  ClusterId cluster_id_;
  SegmentLimits limits_;
  SegmentSizes segments_;
  FeedTimestamp start_ = 0;
  FeedRange recorded_range_;  // The file has at least this start and this end.
  FeedPosition position_;
  std::optional<FeedRange> lost_range_;
  uint64_t gap_end_ms_ = 0;  // As in BlockPayload.
  // Of the newest segment. 0 if that may have a torn tail, so that the next block starts a new one.
  size_t block_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_ARCHIVE_WRITER_H_
