#include "archive/archive_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "archive/feed_time.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr size_t kIdlePollsPerSeek = 100;

}  // namespace

absl::StatusOr<ArchiveExtent> ReadArchiveExtent(BackupStorage& storage) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage));
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    PAIRKV_TRY_VALUE(last, SegmentReader(storage, segment->first).FindLastHeader(segment->second));
    if (!last) continue;
    ArchiveExtent extent{last->header.cluster_id, segments.begin()->first,
                         segments.rbegin()->first};
    if (segment == segments.rbegin()) extent.end = std::max(extent.end, last->header.start);
    for (const auto& [start, byte_count] : segments) extent.stored_bytes += byte_count;
    return extent;
  }
  return absl::NotFoundError(
      fmt::format("{} has no feed archive; `pairkv feed archive` writes one", storage.GetPath()));
}

absl::StatusOr<std::optional<FeedTimestamp>> FindReplayStart(BackupStorage& storage,
                                                             CutVersions cut) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage));
  std::vector<FeedTimestamp> starts;
  for (const auto& [start, byte_count] : segments) starts.push_back(start);
  std::optional<FeedTimestamp> replay_start;
  for (size_t low = 0, high = starts.size(); low < high;) {
    const size_t middle = low + (high - low) / 2;
    PAIRKV_TRY_VALUE(position, SegmentReader(storage, starts[middle]).ReadStartPosition());
    if (!position) {  // It is empty, damaged or pruned.
      starts.erase(starts.begin() + static_cast<ptrdiff_t>(middle));
      --high;
    } else if (position->IsInCut(cut)) {
      replay_start = starts[middle];
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return replay_start;
}

absl::Status ArchiveReader::ReadEvents(FeedTimestamp until, EventVisitor visit) {
  while (position_ < until) {
    absl::StatusOr<std::optional<Location>> location = FindAdjacentBlock();
    if (location.ok() && !*location) location = SeekBlock();
    if (!location.ok() || !*location) return location.status();
    PAIRKV_TRY(VisitBlock(**location, until, visit));
  }
  return absl::OkStatus();
}

absl::Status ArchiveReader::PollEvents(FeedTimestamp until, EventVisitor visit) {
  if (polls_until_seek_ == 0) {
    PAIRKV_TRY(ReadEvents(until, visit));
    polls_until_seek_ = kIdlePollsPerSeek;
  }
  --polls_until_seek_;
  while (position_ < until) {
    PAIRKV_TRY_VALUE(location, FindAdjacentBlock());
    if (!location) break;
    polls_until_seek_ = 0;  // Stays if the visit fails within the block.
    PAIRKV_TRY(VisitBlock(*location, until, visit));
    polls_until_seek_ = kIdlePollsPerSeek;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<ArchiveReader::Location>> ArchiveReader::FindAdjacentBlock() {
  for (const auto& [segment, offset] :
       {std::pair(position_, uint64_t{0}), std::pair(next_segment_, next_offset_)}) {
    const SegmentReader reader(storage_, segment);
    PAIRKV_TRY_VALUE(block, reader.ReadHeader(offset));
    if (!block || block->header.start != position_ || block->header.is_seal()) continue;
    PAIRKV_TRY_VALUE(seal, reader.ReadHeader(block->GetEndOffset()));
    if (seal && seal->header.start == block->header.end) return Location{segment, *block};
  }
  return std::nullopt;
}

// The listing precedes the reads, so whatever has a successor in it is no longer being written.
absl::StatusOr<std::optional<ArchiveReader::Location>> ArchiveReader::SeekBlock() {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage_));
  if (segments.empty()) return std::nullopt;
  const auto successor = segments.upper_bound(position_);
  if (successor == segments.begin()) return SkipRange(0, successor->first);
  const bool is_newest = successor == segments.end();
  const FeedTimestamp segment_end = is_newest ? UINT64_MAX : successor->first;
  const auto [segment, byte_count] = *std::prev(successor);
  const SegmentReader reader(storage_, segment);
  std::optional<Location> location;
  for (uint64_t offset = 0;;) {
    PAIRKV_TRY_VALUE(block, reader.FindHeader(offset, byte_count));
    if (!block && is_newest) return std::nullopt;
    if (location) return location;
    if (!block) return SkipRange(segment, segment_end);
    const BlockHeader& header = block->header;
    if (header.start > position_) return SkipRange(segment, std::min(header.start, segment_end));
    if (header.end > position_) location = {segment, *block};
    offset = block->GetEndOffset();
  }
}

absl::Status ArchiveReader::VisitBlock(const Location& location, FeedTimestamp until,
                                       EventVisitor visit) {
  const BlockHeader& header = location.block.header;
  if (header.cluster_id != cluster_id_) {
    return absl::FailedPreconditionError(fmt::format(
        "{}/{} has the feed of cluster {:016x} instead of cluster {:016x}", storage_.GetPath(),
        FormatArchiveFileName(location.segment), header.cluster_id, cluster_id_));
  }
  PAIRKV_TRY_VALUE(bytes, SegmentReader(storage_, location.segment).ReadPayload(location.block));
  BlockPayload payload;
  if (!bytes || !Decode(*bytes, payload)) return SkipRange(location.segment, header.end);
  gap_end_ms_ = std::max(gap_end_ms_, payload.previous_gap_end_ms);
  FeedEvent event;
  for (Decoder decoder(payload.events); !decoder.empty();) {
    if (!decoder.Read(event) || event.kind > FeedEventKind::kGap || event.timestamp > header.end) {
      return SkipRange(location.segment, header.end);
    }
    if (event.timestamp > until) break;
    if (event.kind == FeedEventKind::kGap)
      gap_end_ms_ = std::max(gap_end_ms_, event.commit_time_ms);
    if (event.timestamp <= position_) continue;
    position_ = event.timestamp;
    PAIRKV_TRY(visit(event));
  }
  position_ = std::min(header.end, until);
  next_segment_ = location.segment;
  next_offset_ = location.block.GetEndOffset() + kBlockHeaderBytes;
  return absl::OkStatus();
}

absl::Status ArchiveReader::SkipRange(FeedTimestamp segment, FeedTimestamp end) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage_));
  const std::string range =
      fmt::format("from {} to {}", FormatFeedTime(position_), FormatFeedTime(end));
  position_ = end;
  if (!segments.empty() && segments.begin()->first >= end) {
    return absl::OutOfRangeError(
        fmt::format("{} starts later, and lacks the feed {}", storage_.GetPath(), range));
  }
  return absl::DataLossError(
      fmt::format("the feed {} is lost: {}/{} is damaged, or the next segment is missing", range,
                  storage_.GetPath(), FormatArchiveFileName(segment)));
}

}  // namespace pairkv
