// The files of the log: creating them ahead of time, switching between them and reusing them.
#ifndef PAIRKV_PERSISTENCE_SEGMENT_SET_H_
#define PAIRKV_PERSISTENCE_SEGMENT_SET_H_

#include <deque>
#include <string>
#include <vector>

#include "persistence/batch_stream.h"

namespace pairkv {

struct Segment {
  SegmentName name;
  size_t file_bytes = 0;
  LogPosition end_position = 0;  // Of its last batch.
};

// The files that recovery found.
struct SegmentInventory {
  uint64_t generation = 1;
  uint64_t next_sequence = 1;
  uint32_t marked_format_version = 1;
  std::deque<Segment> retained;      // Hold the log, oldest first.
  std::deque<Segment> unused;        // Follow `retained`, and hold at most a torn write.
  std::vector<Segment> released;     // Precede `retained`.
  std::vector<SegmentName> damaged;  // Belong to earlier generations.
};

class SegmentSet {
 public:
  // Calls `on_change` with OK when a segment became writable, or with the error of the disk.
  SegmentSet(Runtime& runtime, Disk& disk, const LogOptions& options, SegmentInventory inventory,
             Disk::StatusCallback on_change);

  bool has_active_segment() const { return has_active_segment_; }
  bool is_writable() const { return has_active_segment_ || !spares_.empty(); }
  // Starts to create the next segment, unless it exists.
  void PrepareSpare();
  // Writes `batch` after the previous one, which must be durable. Requires is_writable().
  void WriteBatch(BatchBuilder& batch, Disk::StatusCallback done);
  // Writes an empty batch where the next batch of the active segment goes. It shows recovery that
  // the last one was durable, and so cannot be torn. No batch may be written meanwhile.
  void WriteEmptyBatch(Disk::StatusCallback done);

  // Lends the next segment to a BatchStream, if it is ready. Until FinishStream or
  // CancelReservation, WriteBatch stays in the active segment. A later stream is expected to fill
  // `stream_share` of the segment after it.
  std::optional<SegmentName> ReserveSpare(double stream_share);
  void CancelReservation() { is_spare_reserved_ = false; }
  // Makes the reserved segment the active one. The previous batch must be durable.
  void FinishStream(BatchStream& stream, const BatchHeader& header);
  // Returns true if either the active segment or the reserved one, which holds `staged_bytes`, is
  // almost full.
  bool ShouldSwitch(size_t staged_bytes) const;
  // A stream will soon end the active segment early, so zero-filling large ones would be wasted.
  void ExpectLargeBatch();

  // See WriteAheadLog::MarkFormatVersion.
  void MarkFormatVersion(uint32_t version, Callback on_marked);
  uint32_t marked_format_version() const { return files_.marked_format_version; }

  // Reuses or removes the segments that end at or before `position`. Removing a file and
  // zero-filling another one later both delay commits, so files are kept up to `max_total_bytes`.
  void ReleaseSegments(LogPosition position, size_t max_total_bytes);

  // Returns the size of the segments that end after `position`, or 0 if that is only the last.
  size_t GetBytesAfter(LogPosition position) const;
  size_t GetTotalBytes() const;

 private:
  size_t GetPreferredSegmentBytes() const;
  void ActivateSpare();
  size_t AllocateBatch(const BatchHeader& header);
  void PaceNextSpare(size_t batch_bytes);
  void ShortenNextSpare();
  void CreateVersionMarker();
  void QuarantineDamagedFiles();
  void RemoveSurplusFiles(size_t max_total_bytes);
  void TrimReleasedFiles();
  Disk::StatusCallback MakeErrorReporter();

  Runtime& runtime_;
  Disk& disk_;
  const LogOptions options_;
  SegmentInventory files_;
  Disk::StatusCallback on_change_;
  // Whether the last retained segment takes writes. A recovered one never does: the next write
  // could complete the remains of a torn one.
  bool has_active_segment_ = false;
  bool has_unchecked_files_ = true;  // Released ones that RemoveSurplusFiles has not seen.
  size_t write_offset_ = 0;
  std::string active_file_name_;
  // The next segments, once they are durable under their names: one, and one more while the first
  // is reserved.
  std::deque<Segment> spares_;
  bool is_spare_reserved_ = false;
  bool is_spare_awaited_ = false;  // ReserveSpare has failed since the last one became ready.
  double stream_share_ = 0;
  std::optional<Segment> next_spare_;  // Being created or renamed.
  bool is_next_spare_new_ = false;
  size_t unpaced_bytes_ = 0;      // The zeros of `next_spare_` that AdvanceNewFile has not granted.
  size_t max_new_segment_bytes_;  // Doubles with each new file.
  // Disk::ShortenNewFile refers to the latest new file, so the marker takes turns with the spares.
  uint32_t requested_format_version_ = 1;
  BatchHeader last_header_;
  AlignedBytes empty_batch_ = AllocateAlignedBytes(kDiskBlockBytes);
  bool is_creating_marker_ = false;
  Callback on_marked_;
  Timer trim_timer_{runtime_, [this] { TrimReleasedFiles(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_SEGMENT_SET_H_
