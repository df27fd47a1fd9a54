#include "feed/feed_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "feed/feed_channels.h"
#include "feed/feed_merger.h"

namespace pairkv {
namespace {
constexpr Duration kFeedStallTimeout = std::chrono::seconds(3);
constexpr uint64_t kTimestampsPerMs = 1000;
constexpr size_t kMinReplyShareBytes = size_t{512} << 10U;
}  // namespace

// A round ends when every bucket has answered a request of that round. It then delivers what had
// arrived before it began, since the transactions of earlier times have arrived by now.
class FeedReader::Implementation {
 public:
  Implementation(Runtime& runtime, FeedReaderOptions options, Handler& handler)
      : runtime_(runtime),
        options_(std::move(options)),
        handler_(handler),
        channels_(runtime, options_.seed_addresses, options_.password, options_.position.cluster_id,
                  [this](uint64_t round, const FeedReply& reply) { return OnReply(round, reply); }),
        watermark_(options_.position.watermark),
        max_record_time_ms_(options_.position.max_record_time_ms),
        rewind_time_ms_(options_.position.rewind_time_ms) {
    poll_timer_.Defer();
  }

  FeedPosition GetPosition() const {
    if (!merger_) return options_.position;
    return {channels_.cluster_id(), watermark_, merger_->GetPositions(), max_record_time_ms_,
            rewind_time_ms_};
  }
  void Acknowledge(const FeedPosition& position) {
    if (position.rewind_time_ms != rewind_time_ms_) return;
    for (size_t index = 0; index < std::min(buckets_.size(), position.buckets.size()); ++index) {
      buckets_[index].acknowledged = position.buckets[index].cursor;
    }
  }
  void SetPaused(bool is_paused) {
    if (std::exchange(is_paused_, is_paused)) progress_time_ = runtime_.GetTime();
  }
  absl::Status GetStatus() const;

 private:
  struct BucketProgress {
    FeedCursor acknowledged;
    uint64_t answered_round = 0;
    uint64_t fetched_time_ms = 0;           // The records up to this time have arrived.
    uint64_t previous_fetched_time_ms = 0;  // Before the last reply.
    bool is_at_end = false;                 // As of `answered_round`.
    bool is_awaited = false;                // It lacks a part of a transaction that is due.
  };
  // The clocks in the replies of one round.
  struct NodeTimes {
    uint64_t min_ms = UINT64_MAX;
    uint64_t max_ms = 0;
    uint64_t oldest_prepare_ms = UINT64_MAX;
    std::map<BucketId, uint64_t> latest_ms;  // Of each node, by its first bucket.

    uint64_t FindMedianMs() const {
      std::vector<uint64_t> times_ms;
      times_ms.reserve(latest_ms.size());
      for (const auto& [bucket, time_ms] : latest_ms) times_ms.push_back(time_ms);
      std::ranges::sort(times_ms);
      return times_ms.empty() ? 0 : times_ms[(times_ms.size() - 1) / 2];
    }
  };

  void Poll();
  FeedRequest BuildRequest(std::span<const BucketId> buckets);
  bool OnReply(uint64_t round, const FeedReply& reply);
  void RecordAnswer(BucketId bucket, uint64_t round, bool is_at_end);
  void RestartAfterRewind();
  void FinishRound();
  void DeliverEvents();

  Runtime& runtime_;
  FeedReaderOptions options_;
  Handler& handler_;
  FeedChannels channels_;
  std::optional<FeedMerger> merger_;  // From the first reply on.
  std::vector<BucketProgress> buckets_;
  FeedSettings
      settings_;  // The newest ones. The requests take them to a bucket that has lost them.
  FeedTimestamp watermark_;
  // These two are as in FeedPosition. The first follows the merger's only once every bucket has
  // verified its cursor, so that it has no time from after an undetected rewind.
  uint64_t max_record_time_ms_;
  uint64_t rewind_time_ms_;
  uint64_t round_ = 1;
  size_t answered_count_ = 0;  // Of the buckets, in `round_`.
  NodeTimes times_;
  NodeTimes previous_times_;
  uint64_t arrived_time_ms_ = 0;  // The highest time that was known when `round_` began.
  uint64_t due_time_ms_ = 0;      // Up to which the last round has delivered.
  bool is_paused_ = false;
  Time progress_time_ = runtime_.GetTime();
  Timer poll_timer_{runtime_, [this] { Poll(); }};
  Timer round_timer_{runtime_, [this] { FinishRound(); }};
};

void FeedReader::Implementation::Poll() {
  channels_.SendRequests(round_, [this](auto buckets) { return BuildRequest(buckets); });
  poll_timer_.Start(options_.poll_interval);
}

FeedRequest FeedReader::Implementation::BuildRequest(std::span<const BucketId> buckets) {
  // The buffer holds two replies of each node, unless they would be small.
  const size_t share_bytes =
      options_.max_buffered_bytes / 2 * buckets.size() / std::max<size_t>(buckets_.size(), 1);
  FeedRequest request{.settings = settings_,
                      .max_bytes = static_cast<uint32_t>(std::min<size_t>(
                          options_.max_reply_bytes, std::max(share_bytes, kMinReplyShareBytes)))};
  request.items.reserve(buckets.size());
  // A node sends its oldest records first, so its buckets advance together. Once the delivery has
  // reached its last reply, it may send another, even if other nodes have filled the buffer.
  const bool is_behind = std::ranges::any_of(buckets, [this](BucketId bucket) {
    return buckets_[bucket].answered_round < round_ &&
           buckets_[bucket].previous_fetched_time_ms <= due_time_ms_;
  });
  for (const BucketId bucket : buckets) {
    const BucketProgress& progress = buckets_[bucket];
    const FeedCursor& cursor = merger_->GetCursor(bucket);
    const uint64_t acknowledged_offset =
        progress.acknowledged.stream_id == cursor.stream_id ? progress.acknowledged.offset : 0;
    const bool should_fetch = is_behind ||
                              merger_->buffered_bytes() < options_.max_buffered_bytes ||
                              (progress.is_awaited && progress.answered_round < round_);
    const bool is_paused = is_paused_ || !should_fetch;
    request.items.push_back({bucket, cursor, SubtractSaturating(cursor.offset, acknowledged_offset),
                             is_paused, progress.is_awaited, merger_->GetPartialBytes(bucket),
                             merger_->GetMaxRecordTimeMs(bucket)});
    if (is_paused && !is_paused_) RecordAnswer(bucket, round_, /*is_at_end=*/false);
  }
  return request;
}

bool FeedReader::Implementation::OnReply(uint64_t round, const FeedReply& reply) {
  if (!merger_) {
    options_.position.buckets.resize(channels_.bucket_count());
    merger_.emplace(options_.position);
    buckets_.resize(channels_.bucket_count());
    Acknowledge(options_.position);
  }
  settings_ = std::max(settings_, reply.settings);
  if (!reply.listing.buckets.empty()) {
    times_.min_ms = std::min(times_.min_ms, reply.unix_time_ms);
    times_.max_ms = std::max(times_.max_ms, reply.unix_time_ms);
    times_.latest_ms[reply.listing.buckets[0]] = reply.unix_time_ms;
  }
  if (reply.oldest_prepare_time_ms != 0 && round == round_) {
    times_.oldest_prepare_ms = std::min(times_.oldest_prepare_ms, reply.oldest_prepare_time_ms);
  }
  const auto record_fetch = [&](BucketId bucket, bool is_at_end, uint64_t next_time_ms) {
    const uint64_t time_ms =
        is_at_end ? reply.unix_time_ms
                  : std::min(SubtractSaturating(next_time_ms, 1), reply.unix_time_ms);
    BucketProgress& progress = buckets_[bucket];
    progress.previous_fetched_time_ms = progress.fetched_time_ms;
    progress.fetched_time_ms = std::max(progress.fetched_time_ms, time_ms);
    RecordAnswer(bucket, round, is_at_end);
  };
  for (const BucketId bucket : reply.idle_buckets) record_fetch(bucket, /*is_at_end=*/true, 0);
  for (Decoder decoder(reply.chunks); !decoder.empty();) {
    FeedChunk chunk;
    if (!decoder.Read(chunk)) return false;
    if (merger_->ShowsRewind(chunk)) {
      if (!is_paused_) RestartAfterRewind();
      return true;
    }
    if (!merger_->AddChunk(chunk, reply.unix_time_ms, round, round_)) return false;
    record_fetch(chunk.bucket, chunk.is_at_end, chunk.next_time_ms);
  }
  return true;
}

void FeedReader::Implementation::RecordAnswer(BucketId bucket, uint64_t round, bool is_at_end) {
  if (round != round_) return;
  BucketProgress& progress = buckets_[bucket];
  progress.is_at_end = is_at_end;
  if (std::exchange(progress.answered_round, round) == round) return;
  if (++answered_count_ == buckets_.size()) round_timer_.Defer();
}

// It continues like a new reader. The gap is delivered at once, so that no position lacks it.
void FeedReader::Implementation::RestartAfterRewind() {
  FeedPosition position;
  position.buckets.resize(buckets_.size());
  merger_.emplace(position);
  buckets_.assign(buckets_.size(), {});
  round_timer_.Stop();
  answered_count_ = 0;
  ++round_;
  max_record_time_ms_ = 0;
  rewind_time_ms_ = std::max(rewind_time_ms_ + 1, static_cast<uint64_t>(runtime_.GetUnixTimeMs()));
  if (watermark_ == 0) return;
  ++watermark_;
  handler_.OnBatch({watermark_ - 1,
                    watermark_,
                    {FeedEvent{.kind = FeedEventKind::kGap,
                               .timestamp = watermark_,
                               .parts = {{.version = UINT64_MAX}}}}});
}

void FeedReader::Implementation::FinishRound() {
  progress_time_ = runtime_.GetTime();
  due_time_ms_ = std::min(arrived_time_ms_, times_.oldest_prepare_ms - 1);
  bool has_backlog = false;
  for (BucketId bucket = 0; bucket < buckets_.size(); ++bucket) {
    buckets_[bucket].is_awaited = false;
    if (buckets_[bucket].is_at_end) continue;
    has_backlog = true;
    due_time_ms_ = std::min(due_time_ms_, buckets_[bucket].fetched_time_ms);
  }
  for (const BucketId bucket : merger_->FindAwaitedBuckets(round_, due_time_ms_)) {
    buckets_[bucket].is_awaited = true;
  }
  if (!is_paused_ && due_time_ms_ != 0) DeliverEvents();
  arrived_time_ms_ = std::max(merger_->GetTimeRange().second, times_.max_ms);
  previous_times_ = std::exchange(times_, {});
  answered_count_ = 0;
  ++round_;
  if (has_backlog && !is_paused_) {
    poll_timer_.Stop();
    poll_timer_.Start(std::chrono::milliseconds(1));
  }
}

void FeedReader::Implementation::DeliverEvents() {
  // A clock that is ahead must not move all later timestamps, even if a node and the reader share
  // it.
  const uint64_t now_ms = std::min(static_cast<uint64_t>(runtime_.GetUnixTimeMs()),
                                   std::max(times_.FindMedianMs(), previous_times_.FindMedianMs()));
  const auto compute_complete_timestamp = [&] {
    const uint64_t time_ms =
        std::min({due_time_ms_, previous_times_.min_ms, merger_->GetTimeRange().first, now_ms});
    return SubtractSaturating(time_ms * kTimestampsPerMs, 2);  // A gap fits in before that time.
  };
  FeedBatch batch{watermark_};
  if (watermark_ == 0) watermark_ = compute_complete_timestamp();
  batch.events = merger_->TakeEvents(due_time_ms_);
  max_record_time_ms_ = merger_->max_record_time_ms();
  for (FeedEvent& event : batch.events) {
    event.timestamp = watermark_ =
        std::max(watermark_ + 1, std::min(event.commit_time_ms, now_ms) * kTimestampsPerMs);
    if (event.commit_time_ms == 0 && event.kind != FeedEventKind::kGap) {
      event.commit_time_ms = event.timestamp / kTimestampsPerMs;
    }
  }
  batch.watermark = watermark_ = std::max(watermark_, compute_complete_timestamp());
  handler_.OnBatch(std::move(batch));
}

absl::Status FeedReader::Implementation::GetStatus() const {
  if (is_paused_ || runtime_.GetTime() - progress_time_ < kFeedStallTimeout)
    return absl::OkStatus();
  if (!merger_) {
    return channels_.last_error().ok() ? absl::UnavailableError("no node has answered")
                                       : channels_.last_error();
  }
  if (!settings_.is_on()) {
    return absl::FailedPreconditionError("the feed is off; turn it on with `pairkv feed on`");
  }
  return absl::UnavailableError(fmt::format("{} of {} buckets have no primary that answers",
                                            buckets_.size() - answered_count_, buckets_.size()));
}

FeedReader::FeedReader(Runtime& runtime, FeedReaderOptions options, Handler& handler)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(options), handler)) {}

FeedReader::~FeedReader() = default;

FeedPosition FeedReader::GetPosition() const { return implementation_->GetPosition(); }

void FeedReader::Acknowledge(const FeedPosition& position) {
  implementation_->Acknowledge(position);
}

void FeedReader::SetPaused(bool is_paused) { implementation_->SetPaused(is_paused); }

absl::Status FeedReader::GetStatus() const { return implementation_->GetStatus(); }

}  // namespace pairkv
