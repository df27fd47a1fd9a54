// The range that a feed archive covers. A file of its own records it, so that a reader can tell a
// torn write and pruning from a truncated or deleted segment.
#ifndef PAIRKV_ARCHIVE_ARCHIVE_EXTENT_H_
#define PAIRKV_ARCHIVE_ARCHIVE_EXTENT_H_

#include <optional>
#include <vector>

#include "archive/segment_reader.h"

namespace pairkv {

// It sorts before the segments, so a copy in the order of the names has all blocks up to its end.
inline constexpr const char* kExtentFileName = "extent";

// The timestamps above `start`, up to `end`.
struct FeedRange {
  FeedTimestamp start = 0;
  FeedTimestamp end = 0;
  bool operator==(const FeedRange&) const = default;
};

// The archiver has synced the events of `range`, and has pruned none of them. It records an end
// before it acknowledges the events up to it, and a start before it deletes the earlier segments.
struct ExtentRecord {
  ClusterId cluster_id = 0;
  FeedRange range;
};

// Returns nullopt if the file is missing or damaged.
absl::StatusOr<std::optional<ExtentRecord>> ReadExtentRecord(BackupStorage& storage);
// Atomic and durable.
absl::Status WriteExtentRecord(BackupStorage& storage, const ExtentRecord& record);
// The error for a reader that has reached `end` in an archive without an ExtentRecord.
absl::Status MakeUnknownEndError(const BackupStorage& storage, FeedTimestamp end);

// An intact archive has the events with a timestamp above `start`, up to `end`.
struct ArchiveExtent {
  ClusterId cluster_id = 0;
  FeedTimestamp start = 0;
  FeedTimestamp end = 0;
  uint64_t stored_bytes = 0;
  bool is_recorded = false;  // Otherwise it is that of the remaining segments.
};

// Fails with absl::StatusCode::kNotFound for a directory without an archive.
absl::StatusOr<ArchiveExtent> ReadArchiveExtent(BackupStorage& storage);

// Returns the ranges of `extent` whose segments are deleted or truncated. It reads no payload.
absl::StatusOr<std::vector<FeedRange>> FindMissingRanges(BackupStorage& storage,
                                                         const ArchiveExtent& extent);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_ARCHIVE_EXTENT_H_
