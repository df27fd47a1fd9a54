#include "archive/archive_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "archive/feed_time.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr size_t kIdlePollsPerSeek = 100;

// Returns the start and the position of the last of the segments at `starts` that satisfy
// `is_early`, which precede the others.
absl::StatusOr<std::optional<std::pair<FeedTimestamp, FeedPosition>>> FindLastSegment(
    BackupStorage& storage, std::vector<FeedTimestamp> starts,
    absl::FunctionRef<bool(const FeedPosition&)> is_early) {
  std::optional<std::pair<FeedTimestamp, FeedPosition>> found;
  for (size_t low = 0, high = starts.size(); low < high;) {
    const size_t middle = low + (high - low) / 2;
    PAIRKV_TRY_VALUE(position, SegmentReader(storage, starts[middle]).ReadStartPosition());
    if (!position) {  // It is empty, damaged or pruned.
      starts.erase(starts.begin() + static_cast<ptrdiff_t>(middle));
      --high;
    } else if (is_early(*position)) {
      found.emplace(starts[middle], *std::move(position));
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return found;
}

}  // namespace

// The first segment after a lost end continues from an earlier position, and has the transactions
// of the lost range at later timestamps. So it is no start for a replay that ends before it.
absl::StatusOr<std::optional<FeedTimestamp>> FindReplayStart(BackupStorage& storage,
                                                             CutVersions cut,
                                                             int64_t backup_time_ms,
                                                             FeedTimestamp until) {
  PAIRKV_TRY_VALUE(segments, ListSegments(storage));
  std::vector<FeedTimestamp> starts;
  for (const auto& [start, byte_count] : segments) {
    if (start <= until) starts.push_back(start);
  }
  const auto precedes_backup = [&](const FeedPosition& position) {
    return std::cmp_less_equal(position.rewind_time_ms, backup_time_ms);
  };
  PAIRKV_TRY_VALUE(last, FindLastSegment(storage, starts, precedes_backup));
  if (!last) return std::nullopt;
  const uint64_t rewind_time_ms = last->second.rewind_time_ms;
  const auto is_early = [&](const FeedPosition& position) {
    return position.rewind_time_ms == rewind_time_ms ? position.IsInCut(cut)
                                                     : position.rewind_time_ms < rewind_time_ms;
  };
  PAIRKV_TRY_VALUE(start, FindLastSegment(storage, starts, is_early));
  if (!start || start->second.rewind_time_ms != rewind_time_ms) return std::nullopt;
  return start->first;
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
  PAIRKV_TRY_VALUE(record, ReadExtentRecord(storage_));
  PAIRKV_TRY_VALUE(segments, ListSegments(storage_));
  const auto report_end = [&]() -> absl::StatusOr<std::optional<Location>> {
    PAIRKV_TRY(CheckEnd(record, segments));
    return std::nullopt;
  };
  if (segments.empty()) return report_end();
  const auto successor = segments.upper_bound(position_);
  if (successor == segments.begin()) return SkipRange(0, successor->first);
  const bool is_newest = successor == segments.end();
  const FeedTimestamp segment_end = is_newest ? UINT64_MAX : successor->first;
  const auto [segment, byte_count] = *std::prev(successor);
  const SegmentReader reader(storage_, segment);
  std::optional<Location> location;
  for (uint64_t offset = 0;;) {
    PAIRKV_TRY_VALUE(block, reader.FindHeader(offset, byte_count));
    if (!block && is_newest) return report_end();
    if (location) return location;
    if (!block) return SkipRange(segment, segment_end);
    const BlockHeader& header = block->header;
    if (header.start > position_) return SkipRange(segment, std::min(header.start, segment_end));
    if (header.end > position_) location = {segment, *block};
    offset = block->GetEndOffset();
    // A reader that starts at the archive's end polls there.
    if (header.is_seal()) std::tie(next_segment_, next_offset_) = std::pair(segment, offset);
  }
}

absl::Status ArchiveReader::CheckEnd(const std::optional<ExtentRecord>& record,
                                     const SegmentSizes& segments) {
  if (record) {
    if (position_ >= record->range.end) return absl::OkStatus();
    return SkipRange(segments.empty() ? 0 : segments.rbegin()->first, record->range.end);
  }
  PAIRKV_TRY_VALUE(later_record, ReadExtentRecord(storage_));  // The archive may be new.
  return later_record || segments.empty() ? absl::OkStatus()
                                          : MakeUnknownEndError(storage_, position_);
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
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(storage_));
  const FeedTimestamp start = position_;
  const bool is_pruned = start < extent.start;
  position_ = is_pruned ? std::min(end, extent.start) : end;
  const std::string range =
      fmt::format("from {} to {}", FormatFeedTime(start), FormatFeedTime(position_));
  if (is_pruned) {
    return absl::OutOfRangeError(
        fmt::format("{} starts later, and lacks the feed {}", storage_.GetPath(), range));
  }
  if (segment == 0) {
    return absl::DataLossError(fmt::format("the feed {} is lost: its segments are missing from {}",
                                           range, storage_.GetPath()));
  }
  return absl::DataLossError(
      fmt::format("the feed {} is lost: {}/{} is damaged, or the next segment is missing", range,
                  storage_.GetPath(), FormatArchiveFileName(segment)));
}

}  // namespace pairkv
