// Decides which images the log writes beside its commits, and how fast: those of compaction, and
// received ones that are too large to wait for. See journal/tail-latency.md.
#ifndef PAIRKV_PERSISTENCE_IMAGE_STAGER_H_
#define PAIRKV_PERSISTENCE_IMAGE_STAGER_H_

#include <deque>
#include <memory>
#include <optional>

#include "persistence/segment_set.h"
#include "persistence/staged_batch.h"

namespace pairkv {

class ImageStager {
 public:
  // The parts of the log that the stager uses.
  struct Log {
    Runtime& runtime;
    Disk& disk;
    const LogOptions& options;
    WriteAheadLog::Delegate& delegate;
    SegmentSet& segments;
    const BucketPins& pins;
    // Takes the result of each write of a staged batch, and calls Resume.
    Disk::StatusCallback& on_written;
    // Makes the batch the next one of the log.
    absl::AnyInvocable<void(std::unique_ptr<StagedBatch>)> append_batch;
  };

  explicit ImageStager(Log log) : log_(std::move(log)) {}

  // Must be called for each record that does not come from a staged batch.
  void OnRecord(const LogRecord& record, LogPosition end_position) {
    foreground_position_ = end_position;
    if (batch_ != nullptr && record.type != RecordType::kIdentity &&
        batch_->IsMirrored(record.bucket)) {
      batch_->MirrorRecord(record);
    }
  }
  // The log has started an ordinary write of `byte_count` bytes.
  void OnWrite(size_t byte_count);
  // A staged write has completed, or a segment is ready.
  void Resume() { step_timer_.Start(Duration::zero()); }
  // Returns true if ordinary writes must wait, because the staged ones do not keep up with them.
  bool IsBacklogged() const;
  bool IsStagingImage() const {
    return !requests_.empty() && requests_.front().header.type == RecordType::kImage;
  }
  // Returns the size at which compaction keeps the retained segments.
  size_t GetTargetBytes() const;
  // The log has failed.
  void Stop() { is_stopped_ = true; }

  // As in WriteAheadLog. `header` has the type and the bucket of the record.
  void StageRecord(const LogRecord& header, ImageSource& source, Callback on_staged);
  void CancelStagedImage(const ImageSource& source);
  void AppendStagedImage();
  void CancelCompaction(BucketId bucket);

 private:
  struct Request {
    LogRecord header;
    ImageSource* source = nullptr;
    Callback on_staged;
  };

  void RunStep();
  void ServeRequest();
  void CompactBuckets();
  bool IsShortOfMemory() const;
  bool OpenBatch();
  // Returns the oldest pin that `batch_` does not replace, if rewriting its bucket is useful.
  std::optional<BucketPins::Pin> FindNextPin() const;
  // Returns how many image bytes compaction may write for each byte of other writes.
  double GetCompactionRatio() const;
  // Returns true if the segments that recovery needs are larger than `byte_count`.
  bool IsLogAbove(size_t byte_count) const;
  void UpdateUrgency(int64_t lost_credit_bytes);
  bool ShouldEndBatch() const;
  void GrantCredit(size_t byte_count);
  void GrantIdleCredit();

  Log log_;
  LogPosition foreground_position_ = 0;  // The end of the last record not from compaction.
  bool is_stopped_ = false;

  std::unique_ptr<StagedBatch> batch_;
  std::deque<Request> requests_;
  bool is_serving_request_ = false;  // Whether `batch_` holds the image of the first request.
  bool is_in_callback_ = false;

  std::unique_ptr<ImageSource> compaction_source_;
  LogPosition next_pin_position_ = 0;  // `batch_` replaces every pin before this.
  int64_t credit_bytes_ = 0;           // Negative after an image larger than the credit.
  size_t lost_credit_bytes_ = 0;  // Above the maximum, since the log has been far above its target.
  // The log is far above its target, and compaction has fallen behind its credit. The size then
  // matters more than the latency of commits.
  bool is_urgent_ = false;

  Timer step_timer_{log_.runtime, [this] { RunStep(); }};
  Timer idle_timer_{log_.runtime, [this] { GrantIdleCredit(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_IMAGE_STAGER_H_
