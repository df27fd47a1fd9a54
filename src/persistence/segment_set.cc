#include "persistence/segment_set.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

// Kept for reuse. More than the minimum are kept only within the size that the log may have.
constexpr size_t kMinReleasedSegmentCount = 2;
// Beyond this count, one is removed in each interval. The first compaction after a load releases
// most of the log at once, and removing those files together delays commits.
constexpr size_t kSteadyReleasedSegmentCount = 10;
constexpr Duration kTrimInterval = std::chrono::seconds(16);
constexpr size_t kSegmentsPerLog = 6;
constexpr size_t kMaxZerosPerWrittenByte = 2;

}  // namespace

SegmentSet::SegmentSet(Runtime& runtime, Disk& disk, const LogOptions& options,
                       SegmentInventory inventory, Disk::StatusCallback on_change)
    : runtime_(runtime),
      disk_(disk),
      options_(options),
      files_(std::move(inventory)),
      on_change_(std::move(on_change)),
      max_new_segment_bytes_(options.max_segment_bytes) {
  // An existing log may belong to another node, so it stays unchanged until the first write.
  if (files_.retained.empty()) PrepareSpare();
}

void SegmentSet::WriteBatch(BatchBuilder& batch, Disk::StatusCallback done) {
  const size_t batch_bytes = batch.header().GetPaddedBytes();
  if (!has_active_segment_ || write_offset_ + batch_bytes > files_.retained.back().file_bytes) {
    if (!spares_.empty() && !is_spare_reserved_) {
      ActivateSpare();
    } else {
      runtime_.counters().Increment("log_segment_extensions");
      // A large write extends a file cheaply, but only a finished segment can be released.
      if (spares_.empty() &&
          (batch_bytes <= kSmallWriteBytes || write_offset_ >= options_.max_segment_bytes)) {
        ShortenNextSpare();
      }
    }
  }
  const size_t offset = AllocateBatch(batch.header());
  disk_.Write(active_file_name_, offset, batch.Finish(files_.retained.back().name, offset),
              std::move(done));
  PrepareSpare();
  PaceNextSpare(batch_bytes);
}

void SegmentSet::WriteEmptyBatch(Disk::StatusCallback done) {
  BatchHeader header = last_header_;
  header.start_position = header.GetEndPosition();
  header.payload_bytes = 0;
  header.payload_checksum = XXH3_64bits(empty_batch_.get(), 0);
  std::fill_n(empty_batch_.get(), kDiskBlockBytes, 0);
  WriteBatchHeader(header, files_.retained.back().name, write_offset_, empty_batch_.get());
  size_t& file_bytes = files_.retained.back().file_bytes;
  file_bytes = std::max(file_bytes, write_offset_ + kDiskBlockBytes);
  disk_.Write(active_file_name_, write_offset_, {empty_batch_.get(), kDiskBlockBytes},
              std::move(done));
}

std::optional<SegmentName> SegmentSet::ReserveSpare(double stream_share) {
  is_spare_awaited_ = spares_.empty();
  if (!has_active_segment_ || spares_.empty() || is_spare_reserved_) return std::nullopt;
  is_spare_reserved_ = true;
  stream_share_ = stream_share;
  PrepareSpare();
  return spares_.front().name;
}

void SegmentSet::FinishStream(BatchStream& stream, const BatchHeader& header) {
  is_spare_reserved_ = false;
  ActivateSpare();
  AllocateBatch(header);
  stream.Finish(header);
  PrepareSpare();
}

bool SegmentSet::ShouldSwitch(size_t staged_bytes) const {
  // The last part of each leaves room for the commits until the switch, and after it.
  return write_offset_ >= files_.retained.back().file_bytes / 32 * 31 ||
         staged_bytes >= spares_.front().file_bytes / 4 * 3;
}

void SegmentSet::ExpectLargeBatch() {
  if (spares_.empty()) ShortenNextSpare();
  max_new_segment_bytes_ = options_.min_segment_bytes;
}

// Grants zeros evenly, so that the file is complete shortly before the active segment is full.
void SegmentSet::PaceNextSpare(size_t batch_bytes) {
  if (!next_spare_ || !is_next_spare_new_) return;
  const size_t deadline_offset = is_spare_awaited_ ? 0 : files_.retained.back().file_bytes / 8 * 7;
  const size_t remaining_bytes = std::max(deadline_offset, write_offset_) - write_offset_;
  // A large write extends a file about as fast as it overwrites zeros, so it earns no more.
  const size_t byte_count =
      std::min(unpaced_bytes_ * batch_bytes / (remaining_bytes + batch_bytes),
               kMaxZerosPerWrittenByte * std::min(batch_bytes, 2 * kSmallWriteBytes));
  unpaced_bytes_ -= byte_count;
  disk_.AdvanceNewFile(byte_count);
}

void SegmentSet::ShortenNextSpare() {
  if (!next_spare_ || !std::exchange(is_next_spare_new_, false)) return;
  next_spare_->file_bytes = disk_.ShortenNewFile().value_or(next_spare_->file_bytes);
  max_new_segment_bytes_ = 2 * next_spare_->file_bytes;
}

void SegmentSet::ActivateSpare() {
  files_.retained.push_back(spares_.front());
  spares_.pop_front();
  active_file_name_ = files_.retained.back().name.ToString();
  has_active_segment_ = true;
  write_offset_ = 0;
}

// Returns the offset of the batch in the active segment.
size_t SegmentSet::AllocateBatch(const BatchHeader& header) {
  Segment& segment = files_.retained.back();
  const size_t offset = std::exchange(write_offset_, write_offset_ + header.GetPaddedBytes());
  segment.file_bytes = std::max(segment.file_bytes, write_offset_);
  segment.end_position = header.GetEndPosition();
  last_header_ = header;
  return offset;
}

void SegmentSet::ReleaseSegments(LogPosition position, size_t max_total_bytes) {
  while (files_.retained.size() > 1 && files_.retained.front().end_position <= position) {
    files_.released.push_back(files_.retained.front());
    files_.retained.pop_front();
    runtime_.counters().Increment("log_segments_released");
    has_unchecked_files_ = true;
  }
  if (std::exchange(has_unchecked_files_, false)) RemoveSurplusFiles(max_total_bytes);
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
  size_t byte_count = 0;
  for (const Segment& segment : spares_) byte_count += segment.file_bytes;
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
  if (next_spare_ || is_creating_marker_) return;
  if (requested_format_version_ > files_.marked_format_version) return CreateVersionMarker();
  if (spares_.size() > (is_spare_reserved_ ? 1 : 0)) return;
  std::optional<Segment> reused;
  if (!files_.unused.empty()) {
    reused = files_.unused.front();
    files_.unused.pop_front();
  } else if (!files_.released.empty()) {
    reused = files_.released.back();
    files_.released.pop_back();
  }
  Segment& spare = next_spare_.emplace(
      Segment{.name = {files_.generation, files_.next_sequence++, runtime_.GenerateRandom()}});
  is_next_spare_new_ = !reused;
  auto done = [this](const absl::Status& status) {
    if (status.ok()) {
      spares_.push_back(*std::exchange(next_spare_, std::nullopt));
      is_spare_awaited_ = false;
      QuarantineDamagedFiles();
      if (requested_format_version_ > files_.marked_format_version) PrepareSpare();
    }
    on_change_(status);
  };
  if (reused) {
    runtime_.counters().Increment("log_segments_reused");
    spare.file_bytes = reused->file_bytes;
    disk_.RenameFile(reused->name.ToString(), spare.name.ToString(), done);
  } else {
    // The first write after a start waits for this file, so that one is small.
    spare.file_bytes = RoundUpToBlock(
        has_active_segment_ ? std::min(GetPreferredSegmentBytes(), max_new_segment_bytes_)
                            : options_.min_segment_bytes);
    max_new_segment_bytes_ = std::min(2 * max_new_segment_bytes_, options_.max_segment_bytes);
    disk_.CreateFile(spare.name.ToString(), spare.file_bytes, done);
    const size_t stream_bytes = RoundUpToBlock(
        is_spare_reserved_
            ? static_cast<size_t>(stream_share_ * static_cast<double>(spare.file_bytes))
            : 0);
    disk_.SkipNewFilePrefix(stream_bytes);
    unpaced_bytes_ = spare.file_bytes - stream_bytes;
  }
}

void SegmentSet::MarkFormatVersion(uint32_t version, Callback on_marked) {
  if (version <= files_.marked_format_version) return;
  requested_format_version_ = version;
  on_marked_ = std::move(on_marked);
  ShortenNextSpare();
  PrepareSpare();
}

void SegmentSet::CreateVersionMarker() {
  is_creating_marker_ = true;
  const uint32_t version = requested_format_version_;
  disk_.CreateFile(GetVersionMarkerName(version), 0, [this, version](const absl::Status& status) {
    if (!status.ok()) return on_change_(status);
    is_creating_marker_ = false;
    files_.marked_format_version = version;
    PrepareSpare();
    on_marked_();
  });
}

// Runs only once a file of the new generation exists. Before that, a crash between two renames
// could leave a part of the damaged log that looks complete.
void SegmentSet::QuarantineDamagedFiles() {
  for (const SegmentName& name : std::exchange(files_.damaged, {})) {
    disk_.RenameFile(name.ToString(), name.ToString() + ".damaged", MakeErrorReporter());
  }
}

void SegmentSet::RemoveSurplusFiles(size_t max_total_bytes) {
  const size_t preferred_bytes = GetPreferredSegmentBytes();
  const std::vector<Segment> candidates = std::exchange(files_.released, {});
  size_t total_bytes = GetTotalBytes();
  for (const Segment& segment : candidates) {
    const bool has_space = files_.released.size() < kMinReleasedSegmentCount ||
                           total_bytes + segment.file_bytes <= max_total_bytes;
    if (has_space && 2 * segment.file_bytes >= preferred_bytes &&
        segment.file_bytes <= 4 * preferred_bytes) {
      files_.released.push_back(segment);
      total_bytes += segment.file_bytes;
    } else {
      disk_.RemoveFile(segment.name.ToString(), MakeErrorReporter());
    }
  }
  if (files_.released.size() > kSteadyReleasedSegmentCount) trim_timer_.Start(kTrimInterval);
}

void SegmentSet::TrimReleasedFiles() {
  if (files_.released.size() <= kSteadyReleasedSegmentCount) return;
  disk_.RemoveFile(files_.released.back().name.ToString(), MakeErrorReporter());
  files_.released.pop_back();
  trim_timer_.Start(kTrimInterval);
}

Disk::StatusCallback SegmentSet::MakeErrorReporter() {
  return [this](const absl::Status& status) {
    if (!status.ok()) on_change_(status);
  };
}

}  // namespace pairkv
