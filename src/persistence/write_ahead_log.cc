#include "persistence/write_ahead_log.h"

#include <algorithm>
#include <deque>

#include "persistence/log_recovery.h"

namespace pairkv {
namespace {

// A batch that reaches this size is written without a sync request.
constexpr size_t kMaxBatchBytes = size_t{4} << 20U;
constexpr size_t kMaxSpareBatchBytes = size_t{4} << 20U;
// Compaction earns this much credit per interval, so that a log without writes also shrinks.
constexpr Duration kCompactionInterval = std::chrono::milliseconds(10);
constexpr size_t kCompactionBytesPerInterval = size_t{64} << 10U;
// One loop iteration encodes no further image after this many bytes.
constexpr size_t kMaxCompactionStepBytes = size_t{256} << 10U;
constexpr size_t kMaxCompactionRatio = 8;

class SegmentedLog final : public WriteAheadLog {
 public:
  SegmentedLog(Runtime& runtime, std::unique_ptr<Disk> disk, const LogOptions& options,
               Delegate& delegate, RecoveredLog recovered)
      : runtime_(runtime),
        options_(options),
        delegate_(delegate),
        disk_(std::move(disk)),
        segments_(
            runtime, *disk_, options, std::move(recovered.files),
            [this](const absl::Status& status) { status.ok() ? StartWrite() : Fail(status); }),
        pins_(std::move(recovered.pins)),
        identity_(recovered.identity),
        appended_position_(recovered.end_position),
        durable_position_(recovered.end_position) {
    runtime.start_sync = [this] { StartWrite(); };
  }

  // The disk waits for its write in progress, which reads from sealed_batches_.
  ~SegmentedLog() override { disk_.reset(); }

  LogPosition AppendEntry(BucketId bucket, std::string_view entry) override {
    return foreground_position_ = AppendRecord({RecordType::kEntry, bucket, entry});
  }
  LogPosition AppendImage(BucketId bucket, std::string_view image) override {
    return foreground_position_ = AppendRecord({RecordType::kImage, bucket, image});
  }
  LogPosition AppendDrop(BucketId bucket) override {
    return foreground_position_ = AppendRecord({RecordType::kDrop, bucket});
  }
  // Every batch header holds the identity. The record only gives the change a position.
  LogPosition AppendIdentity(const LogIdentity& identity) override {
    identity_ = identity;
    return foreground_position_ = AppendRecord({RecordType::kIdentity});
  }

  void RequestSync() override {
    if (requested_position_ <= durable_position_) progress_time_ = runtime_.GetTime();
    requested_position_ = appended_position_;
    if (!is_writing_) defer_timer_.Defer();
  }

  const LogIdentity& GetIdentity() const override { return identity_; }
  LogPosition GetAppendedPosition() const override { return appended_position_; }
  LogPosition GetDurablePosition() const override { return durable_position_; }
  size_t GetUnsyncedBytes() const override { return appended_position_ - durable_position_; }
  size_t GetTotalBytes() const override { return segments_.GetTotalBytes(); }
  Duration GetStallDuration() const override {
    if (requested_position_ <= durable_position_) return Duration::zero();
    return runtime_.GetTime() - progress_time_;
  }

 private:
  LogPosition AppendRecord(const LogRecord& record) {
    if (has_failed_) return ++appended_position_;
    pins_.AddRecord(record, appended_position_);
    appended_position_ += open_batch_.AppendRecord(record);
    if (open_batch_.header().payload_bytes >=
        std::min(kMaxBatchBytes, options_.max_segment_bytes)) {
      SealBatch();
      defer_timer_.Defer();
    }
    return appended_position_;
  }

  void SealBatch() {
    BatchHeader& header = open_batch_.header();
    header.start_position = appended_position_ - header.payload_bytes;
    header.retained_position = pins_.GetOldestPosition(appended_position_);
    header.cluster_id = identity_.cluster_id;
    header.node = identity_.node;
    header.incarnation = identity_.incarnation;
    sealed_batches_.push_back(std::exchange(open_batch_, std::exchange(spare_batch_, {})));
  }

  void StartWrite() {
    if (!runtime_.is_sync_allowed || is_writing_ || has_failed_ || !segments_.is_writable()) return;
    if (sealed_batches_.empty()) {
      if (requested_position_ <= durable_position_) return;
      SealBatch();
    }
    is_writing_ = true;
    BatchBuilder& batch = sealed_batches_.front();
    segments_.WriteBatch(batch, [this](const absl::Status& status) { CompleteWrite(status); });
    const size_t batch_bytes = batch.header().GetPaddedBytes();
    ++write_count_;
    written_bytes_ += batch_bytes;
    const size_t image_bytes = std::min(batch_bytes, unwritten_image_bytes_);
    unwritten_image_bytes_ -= image_bytes;
    GrantCompactionCredit(batch_bytes - image_bytes);
  }

  void CompleteWrite(const absl::Status& status) {
    if (!status.ok() || has_failed_) return Fail(status);
    is_writing_ = false;
    BatchBuilder batch = std::move(sealed_batches_.front());
    sealed_batches_.pop_front();
    durable_position_ = batch.header().GetEndPosition();
    progress_time_ = runtime_.GetTime();
    segments_.ReleaseSegments(batch.header().retained_position);
    batch.header() = {};
    if (batch.capacity() <= kMaxSpareBatchBytes) spare_batch_ = std::move(batch);
    defer_timer_.Defer();
    delegate_.OnDurable();
  }

  void Fail(const absl::Status& reason) {
    if (std::exchange(has_failed_, true)) return;
    runtime_.counters().Increment("log_failures");
    delegate_.OnLogFailure(reason);
  }

  // Returns how many image bytes compaction may write per byte of other writes: 0 within the
  // target size, and more the further the log exceeds it.
  size_t GetCompactionRatio() const {
    const LogPosition oldest_position = pins_.GetOldestPosition(appended_position_);
    // Rewriting an image that only other compaction images follow would free nothing.
    if (has_failed_ || oldest_position >= foreground_position_) return 0;
    const size_t log_bytes = segments_.GetBytesAfter(oldest_position);
    const size_t target_bytes =
        std::max({options_.min_log_bytes, 3 * delegate_.GetLiveBytes(), kDiskBlockBytes});
    if (log_bytes <= target_bytes) return 0;
    return std::min(kMaxCompactionRatio,
                    1 + kMaxCompactionRatio * (log_bytes - target_bytes) / target_bytes);
  }

  void GrantCompactionCredit(size_t byte_count) {
    const size_t ratio = GetCompactionRatio();
    if (ratio == 0) return;
    compaction_credit_bytes_ += static_cast<int64_t>(ratio * byte_count);
    // The next iteration runs after this one's output is sent, while the disk is busy.
    if (compaction_credit_bytes_ > 0) compaction_timer_.Start(Duration::zero());
    credit_timer_.Start(kCompactionInterval);
  }

  void CompactOldestBuckets() {
    ByteBuffer image;
    size_t step_bytes = 0;
    while (compaction_credit_bytes_ > 0) {
      if (GetCompactionRatio() == 0) {
        compaction_credit_bytes_ = 0;
        return;
      }
      if (step_bytes >= kMaxCompactionStepBytes) return compaction_timer_.Start(Duration::zero());
      const BucketId bucket = pins_.GetOldestBucket();
      image.Clear();
      delegate_.EncodeImage(bucket, image);
      const LogPosition start_position = appended_position_;
      const size_t record_bytes =
          AppendRecord({RecordType::kImage, bucket, image.view()}) - start_position;
      step_bytes += record_bytes;
      unwritten_image_bytes_ += record_bytes;
      compaction_credit_bytes_ -= static_cast<int64_t>(record_bytes);
      runtime_.counters().Increment("log_compaction_images");
      RequestSync();
    }
  }

  Runtime& runtime_;
  const LogOptions options_;
  Delegate& delegate_;
  std::unique_ptr<Disk> disk_;
  SegmentSet segments_;
  BucketPins pins_;
  LogIdentity identity_;

  LogPosition appended_position_;
  LogPosition durable_position_;
  LogPosition requested_position_ = 0;
  LogPosition foreground_position_ = 0;  // The end of the last record not from compaction.
  Time progress_time_{};
  bool is_writing_ = false;  // Whether the first sealed batch is being written.
  bool has_failed_ = false;
  BatchBuilder open_batch_;
  BatchBuilder spare_batch_;
  std::deque<BatchBuilder> sealed_batches_;

  int64_t compaction_credit_bytes_ = 0;  // Negative after an image larger than the credit.
  size_t unwritten_image_bytes_ = 0;

  uint64_t& write_count_ = runtime_.counters().Get("log_writes");
  uint64_t& written_bytes_ = runtime_.counters().Get("log_written_bytes");
  Timer write_timer_{runtime_, [this] { StartWrite(); }};
  // Deferring twice lets the other deferred callbacks of this iteration join the batch.
  Timer defer_timer_{runtime_, [this] { write_timer_.Defer(); }};
  Timer compaction_timer_{runtime_, [this] { CompactOldestBuckets(); }};
  Timer credit_timer_{runtime_, [this] { GrantCompactionCredit(kCompactionBytesPerInterval); }};
};

}  // namespace

absl::StatusOr<std::unique_ptr<WriteAheadLog>> WriteAheadLog::Open(Runtime& runtime,
                                                                   std::unique_ptr<Disk> disk,
                                                                   const LogOptions& options,
                                                                   Delegate& delegate) {
  absl::StatusOr<RecoveredLog> recovered = RecoverLog(*disk, runtime.counters(), delegate);
  if (!recovered.ok()) return recovered.status();
  return std::make_unique<SegmentedLog>(runtime, std::move(disk), options, delegate,
                                        *std::move(recovered));
}

}  // namespace pairkv
