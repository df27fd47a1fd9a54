#include "persistence/segment_set.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMaxReleasedSegmentCount = 2;
constexpr size_t kSegmentsPerLog = 6;

}  // namespace

SegmentSet::SegmentSet(Runtime& runtime, Disk& disk, const LogOptions& options,
                       SegmentInventory inventory, Disk::StatusCallback on_change)
    : runtime_(runtime),
      disk_(disk),
      options_(options),
      files_(std::move(inventory)),
      on_change_(std::move(on_change)) {
  PrepareSpare();
}

void SegmentSet::WriteBatch(BatchBuilder& batch, Disk::StatusCallback done) {
  const size_t batch_bytes = batch.header().GetPaddedBytes();
  bool has_switched = false;
  if (!has_active_segment_ || write_offset_ + batch_bytes > files_.retained.back().file_bytes) {
    if (spare_) {
      files_.retained.push_back(*std::exchange(spare_, std::nullopt));
      has_active_segment_ = has_switched = true;
      write_offset_ = 0;
    } else {
      runtime_.counters().Increment("log_segment_extensions");
    }
  }
  Segment& segment = files_.retained.back();
  const size_t offset = std::exchange(write_offset_, write_offset_ + batch_bytes);
  segment.file_bytes = std::max(segment.file_bytes, write_offset_);
  segment.end_position = batch.header().GetEndPosition();
  disk_.Write(segment.name.ToString(), offset, batch.Finish(segment.name, offset), std::move(done));
  if (has_switched) PrepareSpare();
}

void SegmentSet::ReleaseSegments(LogPosition position) {
  while (files_.retained.size() > 1 && files_.retained.front().end_position <= position) {
    files_.released.push_back(files_.retained.front());
    files_.retained.pop_front();
    runtime_.counters().Increment("log_segments_released");
  }
  RemoveSurplusFiles();
}

size_t SegmentSet::GetBytesAfter(LogPosition position) const {
  size_t byte_count = 0;
  for (size_t index = 0; index + 1 < files_.retained.size(); ++index) {
    const Segment& segment = files_.retained[index];
    if (segment.end_position > position) byte_count += segment.file_bytes;
  }
  return byte_count == 0 ? 0 : byte_count + write_offset_;
}

size_t SegmentSet::GetTotalBytes() const {
  size_t byte_count = spare_ ? spare_->file_bytes : 0;
  for (const Segment& segment : files_.retained) byte_count += segment.file_bytes;
  for (const Segment& segment : files_.unused) byte_count += segment.file_bytes;
  for (const Segment& segment : files_.released) byte_count += segment.file_bytes;
  return byte_count;
}

size_t SegmentSet::GetPreferredSegmentBytes() const {
  const size_t byte_count =
      std::min(GetBytesAfter(0) / kSegmentsPerLog, options_.max_segment_bytes);
  return RoundUpToBlock(std::max(byte_count, options_.min_segment_bytes));
}

void SegmentSet::PrepareSpare() {
  std::optional<Segment> reused;
  if (!files_.unused.empty()) {
    reused = files_.unused.front();
    files_.unused.pop_front();
  } else if (!files_.released.empty()) {
    reused = files_.released.back();
    files_.released.pop_back();
  }
  Segment spare{.name = {files_.generation, files_.next_sequence++, runtime_.GenerateRandom()}};
  auto done = [this](const Segment& segment) {
    return [this, segment](const absl::Status& status) {
      if (status.ok()) {
        spare_ = segment;
        QuarantineDamagedFiles();
      }
      on_change_(status);
    };
  };
  if (reused) {
    runtime_.counters().Increment("log_segments_reused");
    spare.file_bytes = reused->file_bytes;
    disk_.RenameFile(reused->name.ToString(), spare.name.ToString(), done(spare));
  } else {
    // The first write after a start waits for this file, so that one is small.
    spare.file_bytes = has_active_segment_ ? GetPreferredSegmentBytes()
                                           : RoundUpToBlock(options_.min_segment_bytes);
    disk_.CreateFile(spare.name.ToString(), spare.file_bytes, done(spare));
  }
}

// Runs only once a file of the new generation exists. Before that, a crash between two renames
// could leave a part of the damaged log that looks complete.
void SegmentSet::QuarantineDamagedFiles() {
  for (const SegmentName& name : std::exchange(files_.damaged, {})) {
    disk_.RenameFile(name.ToString(), name.ToString() + ".damaged", MakeErrorReporter());
  }
}

void SegmentSet::RemoveSurplusFiles() {
  if (files_.released.empty()) return;
  const size_t preferred_bytes = GetPreferredSegmentBytes();
  std::vector<Segment> reusable;
  for (const Segment& segment : files_.released) {
    if (reusable.size() < kMaxReleasedSegmentCount && 2 * segment.file_bytes >= preferred_bytes &&
        segment.file_bytes <= 4 * preferred_bytes) {
      reusable.push_back(segment);
    } else {
      disk_.RemoveFile(segment.name.ToString(), MakeErrorReporter());
    }
  }
  files_.released = std::move(reusable);
}

Disk::StatusCallback SegmentSet::MakeErrorReporter() {
  return [this](const absl::Status& status) {
    if (!status.ok()) on_change_(status);
  };
}

}  // namespace pairkv
