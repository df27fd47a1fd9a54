// Reads the events of a feed archive, also while an archiver appends to it or prunes it.
#ifndef PAIRKV_ARCHIVE_ARCHIVE_READER_H_
#define PAIRKV_ARCHIVE_ARCHIVE_READER_H_

#include <optional>
#include <string>

#include "absl/functional/function_ref.h"
#include "archive/archive_extent.h"

namespace pairkv {

// Returns a timestamp up to which the backup with `cut` has every event, at most one segment before
// the last such timestamp up to `until`. Returns nullopt if the archive starts too late. The
// backup's Unix time only tells on which side of a FeedLoss::is_rewind it was taken.
absl::StatusOr<std::optional<FeedTimestamp>> FindReplayStart(BackupStorage& storage,
                                                             CutVersions cut,
                                                             int64_t backup_time_ms,
                                                             FeedTimestamp until);

class ArchiveReader {
 public:
  using EventVisitor = absl::FunctionRef<absl::Status(const FeedEvent&)>;

  // `storage` outlives the reader. A block of another cluster than `cluster_id` is an error.
  ArchiveReader(BackupStorage& storage, ClusterId cluster_id, FeedTimestamp position)
      : storage_(storage), cluster_id_(cluster_id), position_(position) {}

  // All events up to this timestamp have been visited or skipped.
  FeedTimestamp position() const { return position_; }
  // Transactions up to this Unix time may be missing because of a gap up to position(). It is known
  // once a block has been read.
  uint64_t gap_end_ms() const { return gap_end_ms_; }

  // Visits the events after position(), up to `until` or the end of the archive, and stops at the
  // first failure of `visit`. For a range that is damaged it fails with
  // absl::StatusCode::kDataLoss, and for one that is pruned with kOutOfRange. The next call
  // continues after that range. Without an ExtentRecord it fails at the end, with
  // kFailedPrecondition.
  absl::Status ReadEvents(FeedTimestamp until, EventVisitor visit);
  // As ReadEvents, for a caller that polls. Most calls do not list the directory, so it may return
  // before the end of the archive.
  absl::Status PollEvents(FeedTimestamp until, EventVisitor visit);

 private:
  struct Location {
    FeedTimestamp segment = 0;
    StoredBlock block;
  };

  // These two return the synced block with `start` <= position() < `end`.
  absl::StatusOr<std::optional<Location>> FindAdjacentBlock();
  absl::StatusOr<std::optional<Location>> SeekBlock();
  // Fails if the archive should have a block after position(). `record` is from before the search.
  absl::Status CheckEnd(const std::optional<ExtentRecord>& record, const SegmentSizes& segments);
  absl::Status VisitBlock(const Location& location, FeedTimestamp until, EventVisitor visit);
  // Advances to `end`, or to the archive's start if that is earlier, and returns the error for that
  // range. `segment` is the one that should have it, or 0 if none is left.
  absl::Status SkipRange(FeedTimestamp segment, FeedTimestamp end);

  BackupStorage& storage_;
  ClusterId cluster_id_;
  FeedTimestamp position_;
  uint64_t gap_end_ms_ = 0;
  FeedTimestamp next_segment_ = 0;  // These two locate the probable next block.
  uint64_t next_offset_ = 0;
  size_t polls_until_seek_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_ARCHIVE_READER_H_
