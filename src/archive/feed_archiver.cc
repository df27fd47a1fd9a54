#include "archive/feed_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archive/feed_time.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr Duration kGapLogInterval = std::chrono::seconds(10);

FeedReaderOptions SetStartPosition(FeedReaderOptions options, const FeedPosition& position) {
  options.position = position;
  return options;
}

}  // namespace

FeedArchiver::FeedArchiver(Runtime& runtime, ArchiverOptions options, ArchiveWriter writer,
                           Executor executor)
    : runtime_(runtime),
      options_(std::move(options)),
      executor_(std::move(executor)),
      has_transaction_(writer.position().watermark != 0),
      pending_start_(writer.position().watermark),
      pending_end_(pending_start_),
      writer_(std::move(writer)),
      reader_(runtime, SetStartPosition(options_.reader, writer_.position()), *this) {
  CopyWriterProgress();
  if (const std::optional<FeedRange>& range = writer_.lost_range()) {
    ++progress_.gap_count;
    spdlog::error(
        "the archive is damaged from {} to {}, and continues after a gap; take a backup, to be "
        "able to restore later times",
        FormatFeedTime(range->start), FormatFeedTime(range->end));
  }
}

void FeedArchiver::OnBatch(FeedBatch batch) {
  if (batch.watermark <= pending_end_) return;
  if (pending_end_ == 0) {
    pending_start_ = (batch.events.empty() ? batch.watermark : batch.events.front().timestamp) - 1;
  }
  pending_end_ = batch.watermark;
  const uint64_t previous_gap_count = progress_.gap_count;
  for (FeedEvent& event : batch.events) {
    if (event.kind == FeedEventKind::kGap) {
      event.commit_time_ms = gap_end_ms_ = static_cast<uint64_t>(runtime_.GetUnixTimeMs());
    }
    Encoder(pending_events_).Write(event);
    has_transaction_ |= event.kind != FeedEventKind::kGap;
    progress_.gap_count += event.kind == FeedEventKind::kGap && has_transaction_ ? 1 : 0;
  }
  progress_.event_count += batch.events.size();
  if (progress_.gap_count > previous_gap_count && runtime_.GetTime() >= next_gap_log_time_) {
    next_gap_log_time_ = runtime_.GetTime() + kGapLogInterval;
    spdlog::error("the feed has a gap before {}; take a backup, to be able to restore later times",
                  FormatFeedTime(batch.watermark));
  }
  if (pending_events_.size() >= options_.block_bytes) reader_.SetPaused(true);
  if (progress_.write_status.ok()) WriteBlockIfDue();
}

void FeedArchiver::WriteBlockIfDue() {
  if (is_writing_) return;
  if (progress_.write_status.ok()) {
    if (pending_start_ == pending_end_) return;
    const Duration delay =
        last_write_time_ - runtime_.GetTime() +
        (pending_events_.empty() ? options_.idle_block_interval : options_.block_interval);
    if (delay > Duration::zero() && pending_events_.size() < options_.block_bytes) {
      return write_timer_.Start(delay);
    }
    block_.start = std::exchange(pending_start_, pending_end_);
    block_.gap_end_ms = gap_end_ms_;
    block_.position = reader_.GetPosition();
    std::swap(block_.events, pending_events_);
    pending_events_.Clear();
    reader_.SetPaused(false);
  }
  is_writing_ = true;
  last_write_time_ = runtime_.GetTime();
  const auto now_us = static_cast<uint64_t>(runtime_.GetUnixTimeMs()) * 1000;
  executor_([this, now_us] { write_status_ = WriteBlock(now_us); }, [this] { OnBlockWritten(); });
}

absl::Status FeedArchiver::WriteBlock(uint64_t now_us) {
  // The age counts from the archive's end, so that an outage deletes nothing.
  const FeedTimestamp end = std::min(block_.start, now_us);
  if (options_.keep_us != 0 && end > options_.keep_us) {
    PAIRKV_TRY(writer_.PruneSegments(end - options_.keep_us));
  }
  return writer_.AppendBlock(block_);
}

void FeedArchiver::OnBlockWritten() {
  is_writing_ = false;
  CopyWriterProgress();
  if (std::exchange(progress_.write_status, write_status_) != write_status_) {
    write_status_.ok() ? spdlog::info("the archive is writable again")
                       : spdlog::error("cannot extend the archive, and will keep trying: {}",
                                       std::string(write_status_.message()));
  }
  if (!write_status_.ok()) {
    ++progress_.write_failure_count;
    return write_timer_.Start(options_.retry_interval);
  }
  progress_.event_bytes += block_.events.size();
  reader_.Acknowledge(block_.position);
  WriteBlockIfDue();
}

void FeedArchiver::CopyWriterProgress() {
  progress_.start = writer_.start();
  progress_.end = writer_.position().watermark;
  progress_.stored_bytes = writer_.GetStoredBytes();
}

}  // namespace pairkv
