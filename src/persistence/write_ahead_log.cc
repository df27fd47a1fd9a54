#include "persistence/write_ahead_log.h"

#include <algorithm>
#include <deque>

#include "persistence/image_stager.h"
#include "persistence/log_recovery.h"

namespace pairkv {
namespace {

// A batch that reaches this size is written without a sync request.
constexpr size_t kMaxBatchBytes = size_t{4} << 20U;
constexpr size_t kMaxSpareBatchBytes = size_t{4} << 20U;
constexpr Duration kIdleProbeInterval = std::chrono::milliseconds(500);

class SegmentedLog final : public WriteAheadLog {
 public:
  SegmentedLog(Runtime& runtime, std::unique_ptr<Disk> disk, const LogOptions& options,
               Delegate& delegate, RecoveredLog recovered)
      : runtime_(runtime),
        options_(options),
        delegate_(delegate),
        disk_(std::move(disk)),
        segments_(runtime, *disk_, options, std::move(recovered.files),
                  [this](const absl::Status& status) { OnBackgroundProgress(status); }),
        pins_(std::move(recovered.pins)),
        identity_(recovered.identity),
        appended_position_(recovered.end_position),
        durable_position_(recovered.end_position) {}

  // The disk waits for its write in progress, which reads from sealed_batches_.
  ~SegmentedLog() override { disk_.reset(); }

  LogPosition AppendEntry(BucketId bucket, std::string_view entry) override {
    return AppendRecord({RecordType::kEntry, bucket, entry});
  }
  LogPosition AppendImage(BucketId bucket, std::string_view image) override {
    const LogPosition position = AppendRecord({RecordType::kImage, bucket, image});
    if (!has_failed_) pending_images_.emplace_back(position, image.size());
    return position;
  }
  LogPosition AppendDrop(BucketId bucket) override {
    return AppendRecord({RecordType::kDrop, bucket});
  }
  // Every batch header holds the identity. The record only gives the change a position.
  LogPosition AppendIdentity(const LogIdentity& identity) override {
    identity_ = identity;
    return AppendRecord({RecordType::kIdentity});
  }

  size_t GetMaxUnstagedImageBytes() const override { return GetMaxBatchBytes(); }
  void StageImage(BucketId bucket, ImageSource& source, Callback on_staged) override {
    StageRecord({RecordType::kImage, bucket}, source, std::move(on_staged));
  }
  void StageEntry(BucketId bucket, ImageSource& source, Callback on_staged) override {
    StageRecord({RecordType::kEntry, bucket}, source, std::move(on_staged));
  }
  void CancelStagedImage(const ImageSource& source) override { stager_.CancelStagedImage(source); }
  LogPosition AppendStagedImage() override {
    stager_.AppendStagedImage();
    return appended_position_;
  }
  void CancelCompaction(BucketId bucket) override { stager_.CancelCompaction(bucket); }

  void RequestSync() override {
    if (!IsAwaitingDisk()) progress_time_ = runtime_.GetTime();
    requested_position_ = appended_position_;
    defer_timer_.Defer();
  }

  void MarkFormatVersion(uint32_t version, Callback on_marked) override {
    segments_.MarkFormatVersion(version, std::move(on_marked));
  }
  uint32_t GetMarkedFormatVersion() const override { return segments_.marked_format_version(); }

  const LogIdentity& GetIdentity() const override { return identity_; }
  LogPosition GetAppendedPosition() const override { return appended_position_; }
  LogPosition GetDurablePosition() const override { return durable_position_; }
  size_t GetUnsyncedBytes() const override {
    return appended_position_ - durable_position_ - staged_bytes_;
  }
  size_t GetTotalBytes() const override { return segments_.GetTotalBytes(); }
  Duration GetStallDuration() const override {
    return IsAwaitingDisk() ? runtime_.GetTime() - progress_time_ : Duration::zero();
  }
  size_t GetPendingImageBytes() const override {
    size_t byte_count = stager_.IsStagingImage() ? GetMaxBatchBytes() : 0;
    for (const auto& [end_position, image_bytes] : pending_images_) byte_count += image_bytes;
    return byte_count;
  }
  void StartIdleProbes() override { probe_timer_.Start(kIdleProbeInterval); }

 private:
  struct SealedBatch {
    BatchBuilder builder;  // Of a staged batch, only the header.
    std::unique_ptr<StagedBatch> staged;
  };

  size_t GetMaxBatchBytes() const { return std::min(kMaxBatchBytes, options_.max_segment_bytes); }

  void StageRecord(const LogRecord& header, ImageSource& source, Callback on_staged) {
    // Staging needs a segment in which the other records can continue.
    if (!segments_.has_active_segment()) {
      AppendIdentity(identity_);
      RequestSync();
    }
    stager_.StageRecord(header, source, std::move(on_staged));
  }

  bool IsAwaitingDisk() const { return requested_position_ > durable_position_ || is_probing_; }

  void ProbeIfIdle() {
    const Duration idle_duration = runtime_.GetTime() - progress_time_;
    if (idle_duration < kIdleProbeInterval) {
      return probe_timer_.Start(kIdleProbeInterval - idle_duration);
    }
    probe_timer_.Start(kIdleProbeInterval);
    if (IsAwaitingDisk() || is_writing_ || has_failed_ || !segments_.has_active_segment()) return;
    is_probing_ = true;
    progress_time_ = runtime_.GetTime();
    segments_.WriteEmptyBatch([this](const absl::Status& status) {
      if (!status.ok()) return Fail(status);
      is_probing_ = false;
      progress_time_ = runtime_.GetTime();
      StartWrite();
    });
  }

  LogPosition AppendRecord(const LogRecord& record) {
    if (has_failed_) return ++appended_position_;
    if (!segments_.is_writable()) segments_.PrepareSpare();
    pins_.AddRecord(record, appended_position_);
    appended_position_ += open_batch_.AppendRecord(record);
    account_.SetBytes(GetUnsyncedBytes());
    stager_.OnRecord(record, appended_position_);
    if (open_batch_.header().payload_bytes >= GetMaxBatchBytes()) {
      SealOpenBatch();
      defer_timer_.Defer();
    }
    return appended_position_;
  }

  void AppendStagedBatch(std::unique_ptr<StagedBatch> staged) {
    if (open_batch_.header().payload_bytes > 0) SealOpenBatch();
    const size_t payload_bytes = staged->stream().payload_bytes();
    pins_.AddBatch(staged->pins(), appended_position_);
    appended_position_ += payload_bytes;
    staged_bytes_ += payload_bytes;
    SealedBatch batch{.staged = std::move(staged)};
    batch.builder.header().payload_bytes = payload_bytes;
    SealBatch(std::move(batch));
    RequestSync();
  }

  void SealOpenBatch() { SealBatch({std::exchange(open_batch_, std::exchange(spare_batch_, {}))}); }

  void SealBatch(SealedBatch batch) {
    BatchHeader& header = batch.builder.header();
    header.start_position = appended_position_ - header.payload_bytes;
    header.retained_position = pins_.GetOldestPosition(appended_position_);
    header.cluster_id = identity_.cluster_id;
    header.node = identity_.node;
    header.incarnation = identity_.incarnation;
    header.incarnation_tag = identity_.incarnation_tag;
    sealed_batches_.push_back(std::move(batch));
  }

  // A write that completed during a long iteration is acknowledged and followed in the same one.
  void AdvanceWrite() {
    if (is_writing_) return disk_->PollWrites();
    StartWrite();
  }

  void StartWrite() {
    if (is_writing_ || is_probing_ || has_failed_ || !segments_.is_writable() ||
        stager_.IsBacklogged())
      return;
    if (sealed_batches_.empty()) {
      if (requested_position_ <= durable_position_) return;
      SealOpenBatch();
    }
    is_writing_ = true;
    auto& [builder, staged] = sealed_batches_.front();
    const size_t batch_bytes = builder.header().GetPaddedBytes();
    ++write_count_;
    written_bytes_ += batch_bytes;
    if (staged != nullptr) return segments_.FinishStream(staged->stream(), builder.header());
    segments_.WriteBatch(builder, [this](const absl::Status& status) { CompleteWrite(status); });
    stager_.OnWrite(batch_bytes);
  }

  void CompleteWrite(const absl::Status& status) {
    if (!status.ok() || has_failed_) return Fail(status);
    is_writing_ = false;
    auto [builder, staged] = std::move(sealed_batches_.front());
    sealed_batches_.pop_front();
    durable_position_ = builder.header().GetEndPosition();
    std::erase_if(pending_images_,
                  [this](const auto& image) { return image.first <= durable_position_; });
    progress_time_ = runtime_.GetTime();
    // The first compaction after a load reaches this size in any case.
    const size_t max_total_bytes = stager_.GetTargetBytes() / 2 * 3;
    segments_.ReleaseSegments(builder.header().retained_position, max_total_bytes);
    if (staged != nullptr) {
      staged_bytes_ -= builder.header().payload_bytes;
    } else if (builder.capacity() <= kMaxSpareBatchBytes) {
      builder.header() = {};
      spare_batch_ = std::move(builder);
    }
    account_.SetBytes(GetUnsyncedBytes());
    defer_timer_.Defer();
    delegate_.OnDurable();
  }

  // Handles the result of a staged write, or of a change to the files.
  void OnBackgroundProgress(const absl::Status& status) {
    if (!status.ok()) return Fail(status);
    stager_.Resume();
    if (!is_writing_) return StartWrite();
    StagedBatch* staged = sealed_batches_.front().staged.get();
    if (staged != nullptr && staged->stream().IsDurable()) CompleteWrite(status);
  }

  void Fail(const absl::Status& reason) {
    if (std::exchange(has_failed_, true)) return;
    stager_.Stop();
    runtime_.counters().Increment("log_failures");
    delegate_.OnLogFailure(reason);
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
  Time progress_time_{};
  bool is_writing_ = false;  // Whether the first sealed batch is being written.
  bool is_probing_ = false;
  bool has_failed_ = false;
  BatchBuilder open_batch_;
  BatchBuilder spare_batch_;
  std::deque<SealedBatch> sealed_batches_;
  std::vector<std::pair<LogPosition, size_t>> pending_images_;  // End positions and sizes.
  size_t staged_bytes_ = 0;  // Of `sealed_batches_`; they are mostly on the disk already.
  MemoryAccount account_{runtime_.memory_pool()};  // Of the unsynced records.

  Disk::StatusCallback on_staged_write_ = [this](const absl::Status& status) {
    OnBackgroundProgress(status);
  };
  ImageStager stager_{{runtime_, *disk_, options_, delegate_, segments_, pins_, on_staged_write_,
                       [this](auto batch) { AppendStagedBatch(std::move(batch)); }}};

  uint64_t& write_count_ = runtime_.counters().Get("log_writes");
  uint64_t& written_bytes_ = runtime_.counters().Get("log_written_bytes");
  Timer probe_timer_{runtime_, [this] { ProbeIfIdle(); }};
  Timer write_timer_{runtime_, [this] { AdvanceWrite(); }};
  // Deferring twice lets the other deferred callbacks of this iteration join the batch.
  Timer defer_timer_{runtime_, [this] { write_timer_.Defer(); }};
};

}  // namespace

absl::StatusOr<std::unique_ptr<WriteAheadLog>> WriteAheadLog::Open(Runtime& runtime,
                                                                   std::unique_ptr<Disk> disk,
                                                                   const LogOptions& options,
                                                                   Delegate& delegate) {
  absl::StatusOr<RecoveredLog> recovered = RecoverLog(runtime, *disk, delegate);
  if (!recovered.ok()) return recovered.status();
  return std::make_unique<SegmentedLog>(runtime, std::move(disk), options, delegate,
                                        *std::move(recovered));
}

}  // namespace pairkv
