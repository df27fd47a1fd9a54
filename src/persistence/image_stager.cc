#include "persistence/image_stager.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

// A log above its target size earns the credit of this many written bytes per interval, so that it
// also shrinks without writes.
constexpr Duration kIdleInterval = std::chrono::milliseconds(10);
constexpr size_t kIdleBytesPerInterval = size_t{128} << 10U;
// Keeps a log in steady state at three times the live data.
constexpr double kSteadyRatio = 0.5;
constexpr double kRatioPerExcess = 1.5;
constexpr double kMaxRatio = 8;
constexpr int64_t kMaxCreditBytes = int64_t{8} << 20U;
// Compaction is urgent once it has lost this part of the target size in credit.
constexpr size_t kLostCreditDivisor = 32;
// What one loop iteration copies: more than the minimum only if compaction has fallen behind.
constexpr int64_t kMinStepBytes = int64_t{128} << 10U;
constexpr int64_t kMaxStepBytes = int64_t{1} << 20U;
// A step waits while this many pieces are unwritten.
constexpr size_t kMaxCompactionPieceCount = 1;
constexpr size_t kMaxRequestPieceCount = 3;
// Ordinary writes wait while this many pieces are unwritten.
constexpr size_t kMaxBacklogPieceCount = 32;
// An image is written at full speed once the entries behind it take this part of the MemoryPool.
constexpr size_t kDeferredMemoryDivisor = 16;

}  // namespace

void ImageStager::OnWrite(size_t byte_count) {
  GrantCredit(byte_count);
  if (!requests_.empty() || (batch_ != nullptr && (batch_->is_abandoned() || ShouldEndBatch()))) {
    Resume();
  }
}

bool ImageStager::IsBacklogged() const {
  return batch_ != nullptr && batch_->stream().GetPendingPieceCount() >= kMaxBacklogPieceCount;
}

void ImageStager::StageRecord(const LogRecord& header, ImageSource& source, Callback on_staged) {
  requests_.push_back({header, &source, std::move(on_staged)});
  Resume();
}

void ImageStager::CancelStagedImage(const ImageSource& source) {
  if (is_serving_request_ && requests_.front().source == &source) {
    is_serving_request_ = false;
    batch_->Abandon();
    Resume();
  }
  std::erase_if(requests_, [&](const Request& request) { return request.source == &source; });
}

void ImageStager::AppendStagedImage() {
  PAIRKV_CHECK(std::exchange(is_in_callback_, false), "AppendStagedImage is outside on_staged");
  log_.runtime.counters().Increment("log_staged_images");
  log_.append_batch(std::move(batch_));
}

void ImageStager::CancelCompaction(BucketId bucket) {
  if (batch_ == nullptr || !batch_->IsMirrored(bucket)) return;
  batch_->Abandon();
  Resume();
}

void ImageStager::RunStep() {
  if (is_stopped_) return;
  if (batch_ != nullptr && batch_->is_abandoned()) {
    // A late write would overwrite the next use of the segment.
    if (batch_->stream().GetPendingPieceCount() > 0) return;
    log_.runtime.counters().Increment("log_staged_batches_abandoned");
    batch_.reset();
    compaction_source_.reset();
    log_.segments.CancelReservation();
  }
  if (!requests_.empty() && (batch_ == nullptr || is_serving_request_)) {
    ServeRequest();
  } else {
    CompactBuckets();
  }
}

void ImageStager::ServeRequest() {
  if (!is_serving_request_) {
    log_.segments.ExpectLargeBatch();
    if (!OpenBatch()) return;
    is_serving_request_ = true;
    batch_->StartRecord(requests_.front().header, *requests_.front().source);
  }
  const BatchStream& stream = batch_->stream();
  if (batch_->is_copying()) {
    if (stream.GetPendingPieceCount() >= kMaxRequestPieceCount) return;
    batch_->CopySlice(2 * kBackgroundWriteBytes);
  } else {
    if (stream.GetPendingPieceCount() > 0) return;
    Callback on_staged = std::move(requests_.front().on_staged);
    requests_.pop_front();
    is_serving_request_ = false;
    is_in_callback_ = true;
    on_staged();
    if (std::exchange(is_in_callback_, false)) batch_->Abandon();
  }
  Resume();
}

void ImageStager::CompactBuckets() {
  // An urgent step turns all credit into pieces, whose backlog then slows the ordinary writes.
  const bool is_short_of_memory = IsShortOfMemory();
  const size_t max_piece_count = (is_urgent_ && credit_bytes_ > 0) || is_short_of_memory
                                     ? kMaxBacklogPieceCount
                                     : kMaxCompactionPieceCount;
  if (batch_ != nullptr && batch_->stream().GetPendingPieceCount() >= max_piece_count &&
      (batch_->is_copying() || !ShouldEndBatch())) {
    return;
  }
  for (int64_t step_bytes = is_short_of_memory
                                ? kMaxCreditBytes
                                : std::clamp(credit_bytes_, kMinStepBytes,
                                             is_urgent_ ? kMaxCreditBytes : kMaxStepBytes);
       step_bytes > 0;) {
    // A started image needs no credit, because it holds the next segment.
    if (batch_ == nullptr || !batch_->is_copying()) {
      compaction_source_.reset();
      const bool is_needed = GetCompactionRatio() > 0;
      if (batch_ != nullptr && (!is_needed || ShouldEndBatch())) {
        if (!requests_.empty()) log_.segments.ExpectLargeBatch();
        log_.append_batch(std::move(batch_));
        return;
      }
      if (!is_needed) credit_bytes_ = 0;
      if (is_urgent_ && is_needed && batch_ == nullptr) log_.segments.ExpectLargeBatch();
      if (credit_bytes_ <= 0 || (batch_ == nullptr && !OpenBatch())) return;
      const BucketPins::Pin pin = *FindNextPin();
      next_pin_position_ = pin.position + 1;
      compaction_source_ = log_.delegate.StartImage(pin.bucket);
      batch_->StartRecord({RecordType::kImage, pin.bucket}, *compaction_source_);
      batch_->StartMirroring(pin.bucket);
      if (absl::Cord trailer = log_.delegate.EncodeImageTrailer(pin.bucket); !trailer.empty()) {
        batch_->AddTrailer(std::move(trailer));
      }
      log_.runtime.counters().Increment("log_compaction_images");
    }
    // A tiny image costs more time than its bytes suggest.
    constexpr int64_t kMinSliceCostBytes = 2048;
    const auto slice_bytes = static_cast<int64_t>(batch_->CopySlice(step_bytes));
    step_bytes -= std::max(slice_bytes, kMinSliceCostBytes);
    credit_bytes_ -= slice_bytes;
  }
  Resume();
}

// A backup cannot refuse the entries that wait in memory for the end of an image, and at the usual
// pace they can reach several times the image's size.
bool ImageStager::IsShortOfMemory() const {
  return batch_ != nullptr && batch_->GetDeferredBytes() * kDeferredMemoryDivisor >
                                  log_.runtime.memory_pool().GetCapacityBytes();
}

bool ImageStager::OpenBatch() {
  const double ratio = GetCompactionRatio();
  // A little less than the images will fill, so that no commit goes to a block without zeros.
  const std::optional<SegmentName> segment =
      log_.segments.ReserveSpare(std::min(0.9 * ratio / (1 + ratio), 0.7));
  if (!segment) return false;
  batch_ = std::make_unique<StagedBatch>(log_.disk, *segment, log_.on_written,
                                         log_.runtime.memory_pool());
  next_pin_position_ = 0;
  return true;
}

std::optional<BucketPins::Pin> ImageStager::FindNextPin() const {
  std::optional<BucketPins::Pin> pin = log_.pins.FindFirst(batch_ ? next_pin_position_ : 0);
  while (pin && batch_ != nullptr && batch_->IsMirrored(pin->bucket)) {
    pin = log_.pins.FindFirst(pin->position + 1);
  }
  // Rewriting an image that only other compaction images follow would free nothing.
  return pin && pin->position < foreground_position_ ? pin : std::nullopt;
}

size_t ImageStager::GetTargetBytes() const {
  return std::max({log_.options.min_log_bytes, 3 * log_.delegate.GetLiveBytes(), kDiskBlockBytes});
}

// After a load, no segment is free until every bucket has a new image. So compaction starts well
// below the target, and finishes that first cycle at not much more than its steady ratio.
double ImageStager::GetCompactionRatio() const {
  const size_t target_bytes = GetTargetBytes();
  size_t start_bytes = std::max(log_.options.min_log_bytes, target_bytes / 3 * 2);
  // Ending a batch early wastes the rest of a segment, so it must free more than that.
  if (batch_ != nullptr) start_bytes /= 2;
  if (log_.segments.GetBytesAfter(0) <= start_bytes) return 0;
  // A large image must earn credit until its end, even if no other bucket needs one.
  const bool is_copying =
      compaction_source_ != nullptr && batch_ != nullptr && batch_->is_copying();
  const std::optional<BucketPins::Pin> pin =
      is_copying ? log_.pins.FindFirst(next_pin_position_ - 1) : FindNextPin();
  const size_t log_bytes = pin ? log_.segments.GetBytesAfter(pin->position) : 0;
  if (log_bytes <= start_bytes) return 0;
  const double excess = static_cast<double>(log_bytes) / static_cast<double>(target_bytes) - 1;
  return std::clamp(kSteadyRatio + kRatioPerExcess * excess, kSteadyRatio, kMaxRatio);
}

bool ImageStager::IsLogAbove(size_t byte_count) const {
  const std::optional<BucketPins::Pin> pin = log_.pins.FindFirst(0);
  return pin && log_.segments.GetBytesAfter(pin->position) > byte_count;
}

// The size alone is no reason, because the first cycle after a load passes it as planned. Nor is a
// short wait for a spare segment, which loses little credit in proportion to the log.
void ImageStager::UpdateUrgency(int64_t lost_credit_bytes) {
  const size_t target_bytes = GetTargetBytes();
  lost_credit_bytes_ = IsLogAbove(target_bytes / 3 * 4)
                           ? lost_credit_bytes_ + static_cast<size_t>(lost_credit_bytes)
                           : 0;
  const bool is_urgent = lost_credit_bytes_ > target_bytes / kLostCreditDivisor;
  if (is_urgent && !is_urgent_) log_.runtime.counters().Increment("log_urgent_compactions");
  is_urgent_ = is_urgent;
}

bool ImageStager::ShouldEndBatch() const {
  if (!requests_.empty()) return true;
  const size_t staged_bytes = batch_->stream().payload_bytes();
  // Large writes overrun the active segment at once, which would end each batch after one image.
  if (is_urgent_) return staged_bytes >= log_.options.max_segment_bytes / 2;
  return log_.segments.ShouldSwitch(staged_bytes);
}

void ImageStager::GrantCredit(size_t byte_count) {
  const double ratio = GetCompactionRatio();
  if (is_stopped_ || (ratio == 0 && batch_ == nullptr)) {
    is_urgent_ = false;
    lost_credit_bytes_ = 0;
    return;
  }
  credit_bytes_ += static_cast<int64_t>(ratio * static_cast<double>(byte_count));
  UpdateUrgency(std::max<int64_t>(credit_bytes_ - kMaxCreditBytes, 0));
  credit_bytes_ = std::min(credit_bytes_, kMaxCreditBytes);
  // The next iteration runs after this one's output is sent, while the disk is busy.
  if (credit_bytes_ > 0 || ratio == 0) Resume();
  idle_timer_.Start(kIdleInterval);
}

void ImageStager::GrantIdleCredit() {
  if (IsLogAbove(GetTargetBytes())) GrantCredit(kIdleBytesPerInterval);
}

}  // namespace pairkv
