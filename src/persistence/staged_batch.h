// Images that are written to the next segment while commits continue in the current one.
#ifndef PAIRKV_PERSISTENCE_STAGED_BATCH_H_
#define PAIRKV_PERSISTENCE_STAGED_BATCH_H_

#include <deque>
#include <vector>

#include "absl/strings/cord.h"
#include "persistence/batch_stream.h"
#include "persistence/bucket_pins.h"

namespace pairkv {

// The batch gets its position in the log only at the end. Its images then supersede the records
// that their buckets have gained meanwhile, so it repeats those records after the images.
class StagedBatch {
 public:
  StagedBatch(Disk& disk, const SegmentName& segment, Disk::StatusCallback& on_written,
              MemoryPool& pool)
      : stream_(disk, segment, on_written), account_(pool) {}

  BatchStream& stream() { return stream_; }
  // By offset in the payload.
  const BucketPins& pins() const { return pins_; }
  bool is_copying() const { return source_ != nullptr || !deferred_records_.empty(); }
  // Of the records that wait for the end of an image, without its trailer.
  size_t GetDeferredBytes() const { return account_.byte_count(); }
  bool is_abandoned() const { return is_abandoned_; }
  bool IsMirrored(BucketId bucket) const {
    return bucket < is_mirrored_.size() && is_mirrored_[bucket];
  }

  // Starts a record with the type and the bucket of `header`, and the bytes of `source`, which must
  // stay valid while is_copying(). Requires !is_copying().
  void StartRecord(const LogRecord& header, ImageSource& source);
  // Copies about `max_bytes` of the image or of the records after it, and returns how many.
  size_t CopySlice(size_t max_bytes);
  // From now on, the log passes the records of `bucket` to MirrorRecord.
  void StartMirroring(BucketId bucket);
  void MirrorRecord(const LogRecord& record);
  // Adds an entry of the bucket of StartRecord behind that record. It is copied in slices too.
  void AddTrailer(absl::Cord entry);
  // The batch will never be part of the log.
  void Abandon();

 private:
  struct DeferredRecord {
    LogRecord header;
    absl::Cord remaining_bytes;
    bool is_trailer = false;  // It shares the memory of undo records.
    bool is_started = false;
  };

  void AppendRecordHeader(const LogRecord& record, size_t byte_count);
  void AppendRecord(const LogRecord& record);
  size_t AppendDeferredRecords(size_t min_bytes);

  BatchStream stream_;
  BucketPins pins_;
  std::vector<bool> is_mirrored_;
  bool is_abandoned_ = false;

  // The image being copied, and the records that wait for its end.
  ImageSource* source_ = nullptr;
  BucketId source_bucket_ = 0;
  size_t remaining_bytes_ = 0;
  std::deque<DeferredRecord> deferred_records_;
  MemoryAccount account_;  // Of the mirrored ones among `deferred_records_`.
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_STAGED_BATCH_H_
