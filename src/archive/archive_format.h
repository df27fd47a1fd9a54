// The files of a feed archive. See docs/formats.md.
#ifndef PAIRKV_ARCHIVE_ARCHIVE_FORMAT_H_
#define PAIRKV_ARCHIVE_ARCHIVE_FORMAT_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "feed/feed_event.h"

namespace pairkv {

inline constexpr uint32_t kArchiveFormatVersion = 1;
inline constexpr std::string_view kBlockMagic = "pkv-feed";
inline constexpr size_t kBlockHeaderBytes = 64;

// A block has the events with a timestamp above `start`, up to `end`, and starts at the `end` of
// the previous one. Once it is synced, a seal follows it: a header whose `start` is that `end` too.
// Readers ignore a block that nothing follows, because an archiver that loses it may give the same
// transactions other timestamps.
struct BlockHeader {
  ClusterId cluster_id = 0;
  FeedTimestamp start = 0;
  FeedTimestamp end = 0;
  uint64_t payload_bytes = 0;
  uint64_t payload_checksum = 0;

  bool is_seal() const { return start == end; }
};

// Turns one FeedPosition into another.
struct PositionDelta {
  FeedPosition changes;  // Its `buckets` are only those with `bucket_ids`.
  std::vector<BucketId> bucket_ids;
  uint32_t bucket_count = 0;
  PAIRKV_FIELDS(changes, bucket_ids, bucket_count)

  static PositionDelta Compute(const FeedPosition& from, const FeedPosition& to);
  // Returns false if the delta is malformed.
  [[nodiscard]] bool ApplyTo(FeedPosition& position) const;
};

// It refers to the bytes that it was decoded from.
struct BlockPayload {
  // Each is an encoded PositionDelta. The first leads from an empty position to that at `start`,
  // and only the first block of a segment has it. The second leads from there to `end`.
  std::string_view start_position;
  std::string_view end_position;
  std::string_view events;  // Each FeedEvent, concatenated.
  // The highest `commit_time_ms` of any gap up to `start`, and up to `end`. The archiver sets that
  // to the time at which it receives the gap, because the gap's timestamp is where the loss begins.
  uint64_t previous_gap_end_ms = 0;
  uint64_t gap_end_ms = 0;
  PAIRKV_FIELDS(start_position, end_position, previous_gap_end_ms, gap_end_ms)
  PAIRKV_TRAILING_BYTES(events)
};

// The checksum covers `file_offset`, so a header inside a stored value is not valid.
std::string EncodeBlockHeader(const BlockHeader& header, uint64_t file_offset);
// Fails with absl::StatusCode::kDataLoss for damage, and kUnimplemented for a later format.
absl::StatusOr<BlockHeader> DecodeBlockHeader(std::string_view bytes, uint64_t file_offset);

// A segment is named after the `start` of its first block, and replaces all blocks of earlier
// segments from there on.
std::string FormatArchiveFileName(FeedTimestamp start);
std::optional<FeedTimestamp> ParseArchiveFileName(std::string_view name);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_ARCHIVE_FORMAT_H_
