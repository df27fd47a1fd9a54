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

// The next batch is read while the cluster applies the previous one. That blocks the event loop, so
// it begins once the request has probably left.
constexpr Duration kFillDelay = std::chrono::milliseconds(20);
constexpr size_t kMinBatchBytes = 1024;
// Without new events, only an inspection shows that the standby was promoted.
constexpr Duration kIdleInspectionInterval = std::chrono::seconds(10);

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
  batch_ = {};
  read_status_ = absl::OkStatus();
  return absl::OkStatus();
}

void StandbyFollower::FillBatch() {
  if (batch_.byte_count >= batch_bytes_ || !read_status_.ok()) return;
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
      for (const FeedPart& part : event.parts) {
        AppendReplayedMutations(part, batch_.mutations[part.bucket]);
        batch_.byte_count += part.mutations.size();
      }
      batch_.transaction_count += event.kind == FeedEventKind::kClientWrite ? 1 : 0;
    }
    read_position_ = event.timestamp;
    return batch_.byte_count >= batch_bytes_ ? absl::CancelledError("") : absl::OkStatus();
  };
  read_status_ = options_.stops_at_end ? reader_->ReadEvents(UINT64_MAX, add_event)
                                       : reader_->PollEvents(UINT64_MAX, add_event);
  if (absl::IsCancelled(read_status_)) read_status_ = absl::OkStatus();
  if (read_status_.ok()) read_position_ = reader_->position();
}

void StandbyFollower::SendBatch() {
  FillBatch();
  if (read_position_ <= marker_.position) {
    if (!read_status_.ok() || options_.stops_at_end) return done_(read_status_);
    if (runtime_.GetTime() - progress_time_ < kIdleInspectionInterval) {
      return send_timer_.Start(options_.poll_interval);
    }
    progress_time_ = runtime_.GetTime();
    return retry_timer_.Defer();
  }
  Batch batch = std::exchange(batch_, {});
  fill_timer_.Start(kFillDelay);
  client_.Replay(marker_, read_position_, std::move(batch.mutations),
                 [this, position = read_position_,
                  transaction_count = batch.transaction_count](const auto& result) {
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
