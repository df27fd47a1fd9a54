#include "standby/standby_follower.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "archive/event_mutations.h"
#include "archive/feed_time.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// A read that ends within a block of the archive decodes it again, so one read fills several
// batches.
constexpr size_t kReadAheadBatchCount = 8;
constexpr size_t kMinBatchBytes = 1024;
// Without new events, only an inspection shows that the standby was promoted.
constexpr Duration kIdleInspectionInterval = std::chrono::seconds(10);

size_t CountEventBytes(const FeedEvent& event) {
  size_t byte_count = 0;
  for (const FeedPart& part : event.parts) byte_count += part.mutations.size();
  return byte_count;
}

void AppendReplayedMutations(const FeedPart& part, ByteBuffer& output) {
  std::ignore = VisitPartMutations(part, [&](Mutation mutation) {
    if (mutation.key == kRestoreStateKey || mutation.key == kStandbyKey) return;
    if (mutation.type == MutationType::kPutAtVersion) mutation.type = MutationType::kPut;
    Encoder(output).Write(mutation);
  });
}

}  // namespace

StandbyFollower::StandbyFollower(Runtime& runtime, ClientCoreOptions client_options,
                                 FollowOptions options, BackupStorage& archive,
                                 absl::AnyInvocable<void(absl::Status)> done)
    : runtime_(runtime),
      options_(options),
      archive_(archive),
      done_(std::move(done)),
      timeout_(client_options.timeout),
      client_(runtime, std::move(client_options)) {
  retry_timer_.Defer();
}

// It follows every failure, after which the standby may be at either end of the batch.
void StandbyFollower::Synchronize() {
  client_.Inspect([this](const absl::StatusOr<StandbyState>& state) {
    if (absl::IsUnavailable(state.status())) return RetryLater(state.status());
    const absl::Status status = state.ok() ? StartReading(*state) : state.status();
    status.ok() ? SendBatch() : done_(status);
  });
}

absl::Status StandbyFollower::StartReading(const StandbyState& state) {
  PAIRKV_TRY(state.CheckIntact());
  cut_.clear();
  for (const StandbyReport& report : state.buckets) {
    cut_.push_back(report.marker.value_or(StandbyMarker()).cut_version);
  }
  const StandbyMarker marker = state.buckets[kStandbyHome].marker.value_or(StandbyMarker());
  if (std::exchange(marker_, marker).position != marker.position) {
    progress_time_ = runtime_.GetTime();
  }
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(archive_));
  if (extent.cluster_id != marker_.source_cluster) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the feed of cluster {:016x}, but the standby is of cluster {:016x}",
                    archive_.GetPath(), extent.cluster_id, marker_.source_cluster));
  }
  read_position_ = marker_.position;
  if (read_position_ == 0) {
    PAIRKV_TRY_VALUE(start, FindReplayStart(archive_, cut_, marker_.backup_time_ms, extent.end));
    if (!start) {
      return absl::OutOfRangeError(fmt::format(
          "{} starts at {}, and lacks the first transactions after the standby's backup",
          archive_.GetPath(), FormatFeedTime(extent.start)));
    }
    read_position_ = *start;
  }
  reader_.emplace(archive_, marker_.source_cluster, read_position_);
  events_.clear();
  buffered_bytes_ = 0;
  read_status_ = absl::OkStatus();
  return absl::OkStatus();
}

void StandbyFollower::ReadEvents() {
  bool is_full = false;
  const auto add_event = [&](const FeedEvent& event) {
    if (!event.IsInCut(cut_)) {
      if (event.kind == FeedEventKind::kGap) {
        return absl::DataLossError(fmt::format(
            "the feed has a gap at {}; the standby stays before it, and a new one needs a later "
            "backup",
            FormatFeedTime(event.timestamp)));
      }
      for (const FeedPart& part : event.parts) {
        if (part.bucket >= cut_.size() || !VisitPartMutations(part, [](const Mutation&) {})) {
          return MakeMalformedEventError(event);
        }
      }
      buffered_bytes_ += CountEventBytes(event);
      events_.push_back(event);
    }
    read_position_ = event.timestamp;
    is_full = buffered_bytes_ >= kReadAheadBatchCount * options_.max_batch_bytes;
    return is_full ? absl::CancelledError("") : absl::OkStatus();
  };
  read_status_ = options_.stops_at_end ? reader_->ReadEvents(UINT64_MAX, add_event)
                                       : reader_->PollEvents(UINT64_MAX, add_event);
  if (is_full) read_status_ = absl::OkStatus();
  if (read_status_.ok()) read_position_ = reader_->position();
}

void StandbyFollower::SendBatch() {
  if (events_.empty() && read_status_.ok()) ReadEvents();
  if (read_position_ <= marker_.position) {
    if (!read_status_.ok() || options_.stops_at_end) return done_(read_status_);
    if (runtime_.GetTime() - progress_time_ < kIdleInspectionInterval) {
      return send_timer_.Start(options_.poll_interval);
    }
    progress_time_ = runtime_.GetTime();
    return retry_timer_.Defer();
  }
  std::map<BucketId, ByteBuffer> mutations;
  FeedTimestamp position = 0;
  uint64_t transaction_count = 0;
  for (size_t byte_count = 0; !events_.empty() && byte_count < batch_bytes_; events_.pop_front()) {
    const FeedEvent& event = events_.front();
    for (const FeedPart& part : event.parts) AppendReplayedMutations(part, mutations[part.bucket]);
    byte_count += CountEventBytes(event);
    buffered_bytes_ -= CountEventBytes(event);
    transaction_count += event.kind == FeedEventKind::kClientWrite ? 1 : 0;
    position = event.timestamp;
  }
  if (events_.empty()) position = read_position_;
  std::erase_if(mutations, [](const auto& entry) { return entry.second.empty(); });
  client_.Replay(marker_, position, std::move(mutations),
                 [this, position, transaction_count](const auto& result) {
                   if (!result.ok()) {
                     batch_bytes_ = std::max(batch_bytes_ / 2, kMinBatchBytes);
                     return RetryLater(result.status());
                   }
                   marker_.position = position;
                   transaction_count_ += transaction_count;
                   batch_bytes_ =
                       std::min(batch_bytes_ + batch_bytes_ / 4, options_.max_batch_bytes);
                   last_error_ = absl::OkStatus();
                   progress_time_ = runtime_.GetTime();
                   send_timer_.Defer();
                 });
}

void StandbyFollower::RetryLater(absl::Status error) {
  if (options_.stops_at_end && runtime_.GetTime() - progress_time_ > timeout_) return done_(error);
  last_error_ = std::move(error);
  retry_timer_.Start(4 * options_.poll_interval);
}

}  // namespace pairkv
