#include "snapshot/feed_server.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <span>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/incarnation_tags.h"
#include "snapshot/replay_evaluator.h"

namespace pairkv {
namespace {

// These two bound the time for which one callback blocks the event loop.
constexpr size_t kMaxFeedReplyBytes = size_t{4} << 20U;
constexpr size_t kMaxTrimmedBytes = size_t{4} << 20U;
constexpr Duration kTrimInterval = std::chrono::milliseconds(5);
// A trim is a log entry on both members, and its undo record has the dropped bytes. So unless the
// retention is filling up, a bucket with few of them gets one only after every so many requests,
// and the trims follow in slices that keep the batches of a link small.
constexpr uint64_t kRequestsPerTrim = 8;
constexpr size_t kTrimSliceBytes = size_t{64} << 10U;
constexpr Duration kTrimSliceInterval = std::chrono::milliseconds(2);
// The buckets of a request have left the cache, and are loaded this many items ahead.
constexpr size_t kItemPrefetchDistance = 4;
// A younger prepared write is resolved before the reader's next request.
constexpr uint64_t kLatePrepareAgeMs = 50;

// The backups take as much again, and the pool adds half for the allocator.
size_t ComputeFeedLimitBytes(const FeedSettings& settings, const MemoryPool& pool) {
  return std::min<size_t>(settings.retention_bytes, pool.GetMaxCapacityBytes() / 8);
}

bool ContainsCursor(const ChangeLog& log, const FeedCursor& cursor) {
  return cursor.stream_id == log.header.start.stream_id &&
         cursor.offset >= log.header.start.offset && cursor.offset <= log.GetEnd().offset;
}

// Returns the position from which the sender of `cursor`, which is not beyond `log`, continues.
FeedCursor FindChunkStart(const ChangeLog& log, const FeedCursor& cursor) {
  return ContainsCursor(log, cursor) ? cursor : log.header.start;
}

// Returns false if the records before the cursor of `item` are not those that its sender has read.
// Those of a cluster that has returned to a copy of its files are younger.
bool HasRecordsOfItem(const ChangeLog& log, const FeedRequest::Item& item) {
  const uint64_t end_offset = SubtractSaturating(item.cursor.offset, item.partial_bytes);
  if (!ContainsCursor(log, item.cursor) || end_offset <= log.header.start.offset) return true;
  ChangeScanner scanner(log, log.header.start.offset);
  while (scanner.end_offset() < end_offset) scanner.Advance();
  return scanner.end_offset() == end_offset && scanner.time_ms() <= item.max_time_ms;
}

void PrefetchLaterItems(const BucketTable& buckets, std::span<const FeedRequest::Item> items) {
  if (items.size() <= 2 * kItemPrefetchDistance) return;
  if (const Bucket* bucket = buckets.Find(items[2 * kItemPrefetchDistance].bucket)) {
    PrefetchObject(bucket);
  }
  if (const Bucket* bucket = buckets.Find(items[kItemPrefetchDistance].bucket)) {
    PrefetchObject(bucket->state.change_log());
  }
}

}  // namespace

FeedUsage MeasureFeedUsage(const BucketTable& buckets, const MemoryPool& pool) {
  FeedUsage usage;
  for (const Bucket* bucket : buckets.ListBuckets()) {
    const ChangeLog* log = bucket->state.change_log();
    if (bucket->primary_epoch == 0 || log == nullptr) continue;
    usage.settings = std::max(usage.settings, log->header.settings);
    usage.on_bucket_count += log->header.settings.is_on() ? 1 : 0;
    usage.byte_count += log->bytes.size();
    usage.max_bucket_bytes = std::max(usage.max_bucket_bytes, log->bytes.size());
  }
  usage.limit_bytes = ComputeFeedLimitBytes(usage.settings, pool);
  return usage;
}

// The total includes the node's backups, so its primaries use at most half of the retention.
bool HasFeedBacklog(const NodeContext& context, const Bucket& bucket) {
  if (!bucket.state.IsFeedOn()) return false;
  const FeedSettings& settings = bucket.state.change_log()->header.settings;
  return bucket.state.GetChangeBytes() > kMaxBucketChangeBytes / 2 ||
         context.buckets.change_bytes() >
             ComputeFeedLimitBytes(settings, context.runtime.memory_pool()) / 2;
}

void AddFeedGauges(const BucketTable& buckets, Runtime& runtime,
                   std::map<std::string, uint64_t>& gauges) {
  const FeedUsage usage = MeasureFeedUsage(buckets, runtime.memory_pool());
  gauges["feed_buckets"] = usage.on_bucket_count;
  gauges["feed_bytes"] = usage.byte_count;
  gauges["feed_limit_bytes"] = usage.limit_bytes;
  gauges["feed_used_percent"] =
      usage.limit_bytes == 0 ? 0
                             : std::max(100 * usage.byte_count / usage.limit_bytes,
                                        100 * usage.max_bucket_bytes / kMaxBucketChangeBytes);
  const auto now_ms = static_cast<uint64_t>(runtime.GetUnixTimeMs());
  uint64_t oldest_time_ms = now_ms;
  for (const Bucket* bucket : buckets.ListBuckets()) {
    if (bucket->primary_epoch == 0 || !bucket->state.IsFeedOn()) continue;
    const uint64_t time_ms = bucket->state.change_log()->GetOldestTimeMs();
    if (time_ms != 0) oldest_time_ms = std::min(oldest_time_ms, time_ms);
  }
  gauges["feed_oldest_ms"] = now_ms - oldest_time_ms;
  const Bucket* home = buckets.FindPrimary(kStandbyHome);
  if (const auto marker =
          home != nullptr ? InspectStandby(home->state.table()).marker : std::nullopt) {
    gauges["standby_lag_ms"] = SubtractSaturating(now_ms, marker->position / 1000);
  }
}

void FeedServer::OnRequest(Channel& channel, const FeedRequest& request) {
  DropReply(channel);
  if (std::exchange(verified_channel_, &channel) != &channel) is_verified_.clear();
  const auto pending = pending_replies_.try_emplace(++last_reply_number_).first;
  pending->second.channel = &channel;
  FeedReply& reply = pending->second.reply;
  reply.is_supported = context_.cluster_format_version >= kVersion5FormatVersion;
  const bool has_settings = reply.is_supported && request.settings.generation != 0;
  if (has_settings) AdoptSettings(request.settings);
  DescribeNode(request, reply);
  if (has_settings && request.items.empty()) {
    for (const BucketId id : reply.listing.buckets) {
      AddAnswer(pending, *context_.buckets.FindPrimary(id), 0, /*needs_confirmation=*/true);
    }
  }
  ReadItems(request, pending);
  account_.AddBytes(pending->second.chunks.size());
  if (pending->second.awaited_count == 0) SendReply(pending);
}

void FeedServer::OnClose(const Channel& channel) {
  if (verified_channel_ == &channel) verified_channel_ = nullptr;
  DropReply(channel);
}

void FeedServer::DropReply(const Channel& channel) {
  std::erase_if(pending_replies_, [&](const auto& pending) {
    if (pending.second.channel != &channel) return false;
    account_.RemoveBytes(pending.second.chunks.size());
    return true;
  });
}

void FeedServer::AdoptSettings(const FeedSettings& settings) {
  for (const Bucket* bucket : context_.buckets.ListBuckets()) {
    const ChangeLog* log = bucket->state.change_log();
    if (bucket->primary_epoch == 0 || (log != nullptr && log->header.settings >= settings))
      continue;
    replicator_.Append(*context_.buckets.Find(bucket->id), ConfigureFeedEntry{settings});
    checked_settings_ = {};
  }
}

void FeedServer::DescribeNode(const FeedRequest& request, FeedReply& reply) const {
  const ClusterMap& map = context_.map;
  reply.unix_time_ms = context_.GetUnixTimeMs();
  reply.listing = {.id = request.id,
                   .bucket_count = static_cast<uint32_t>(map.bucket_count()),
                   .map_version = map.version()};
  for (const NodeInfo& node : map.nodes()) {
    if (node.version > request.map_version) reply.listing.nodes.push_back(node);
  }
  uint64_t oldest_time_ms = UINT64_MAX;
  for (const Bucket* bucket : context_.buckets.ListBuckets()) {
    if (bucket->primary_epoch == 0) continue;
    reply.listing.buckets.push_back(bucket->id);
    if (const ChangeLog* log = bucket->state.change_log()) {
      reply.settings = std::max(reply.settings, log->header.settings);
    }
    for (const auto& [attempt, prepared] : bucket->state.prepared_writes()) {
      const FeedTime& time = prepared.entry.time;
      if (!time.empty()) oldest_time_ms = std::min(oldest_time_ms, time.unix_time_ms);
    }
  }
  if (oldest_time_ms < reply.unix_time_ms - kLatePrepareAgeMs) {
    reply.oldest_prepare_time_ms = oldest_time_ms;
  }
}

void FeedServer::ReadItems(const FeedRequest& request, PendingReplies::iterator pending) {
  std::vector<std::pair<Bucket*, const FeedRequest::Item*>> sources;
  std::vector<BacklogRead> reads;  // Parallel to `sources`.
  if (!request.items.empty()) due_trims_.clear();
  const bool is_filling_up =
      context_.buckets.change_bytes() >
      ComputeFeedLimitBytes(pending->second.reply.settings, context_.runtime.memory_pool()) / 4;
  for (std::span<const FeedRequest::Item> items = request.items; !items.empty();
       items = items.subspan(1)) {
    PrefetchLaterItems(context_.buckets, items);
    const FeedRequest::Item& item = items.front();
    Bucket* bucket = context_.buckets.FindPrimary(item.bucket);
    if (bucket == nullptr || !bucket->state.IsFeedOn()) continue;
    const ChangeLog& log = *bucket->state.change_log();
    if (!VerifyCursor(log, item)) {
      if (!item.is_paused) AddRewindChunk(pending, *bucket, item.cursor);
      continue;
    }
    const FeedCursor acknowledged{
        item.cursor.stream_id, SubtractSaturating(item.cursor.offset, item.unacknowledged_bytes)};
    const bool is_turn = (pending->first + item.bucket) % kRequestsPerTrim == 0;
    if (ContainsCursor(log, item.cursor) &&
        acknowledged.offset >
            log.header.start.offset + (is_filling_up || is_turn ? 0 : kTrimSliceBytes)) {
      due_trims_.emplace_back(item.bucket, acknowledged);
    }
    if (item.is_paused) continue;
    if (item.cursor == log.GetEnd() && !item.is_probe) {
      pending->second.reply.idle_buckets.push_back(item.bucket);
    } else {
      sources.emplace_back(bucket, &item);
      const FeedCursor start = FindChunkStart(log, item.cursor);
      reads.push_back(
          {&log, start.offset, start == item.cursor ? item.partial_bytes : 0, item.is_probe});
    }
  }
  TrimAcknowledged(is_filling_up ? kMaxTrimmedBytes : kTrimSliceBytes);
  SelectOldestRecords(reads, std::min<size_t>(request.max_bytes, kMaxFeedReplyBytes));
  ByteBuffer& chunks = pending->second.chunks;
  // Growing in steps would copy the chunks again.
  chunks.Reserve(std::transform_reduce(
      reads.begin(), reads.end(), size_t{0}, std::plus(),
      [](const BacklogRead& read) { return read.byte_count + 8 * kMaxVarintBytes; }));
  for (size_t index = 0; index < reads.size(); ++index) {
    if (index + kItemPrefetchDistance < reads.size()) {
      const BacklogRead& later = reads[index + kItemPrefetchDistance];
      later.log->bytes.PrefetchSuffix(later.byte_count);
    }
    const auto [bucket, item] = sources[index];
    const size_t offset = chunks.size();
    const bool is_plain = AppendChunk(*bucket, *item, reads[index], chunks);
    AddAnswer(pending, *bucket, chunks.size() - offset, !is_plain);
  }
}

bool FeedServer::VerifyCursor(const ChangeLog& log, const FeedRequest::Item& item) {
  if (item.cursor.TieFields() > log.GetEnd().TieFields()) return false;
  if (item.bucket >= is_verified_.size()) is_verified_.resize(item.bucket + 1);
  if (!is_verified_[item.bucket]) is_verified_[item.bucket] = HasRecordsOfItem(log, item);
  return is_verified_[item.bucket];
}

// The confirmation discards the chunk of a primary that has been replaced, and so lacks records.
void FeedServer::AddRewindChunk(PendingReplies::iterator pending, Bucket& bucket,
                                const FeedCursor& cursor) {
  ByteBuffer& chunks = pending->second.chunks;
  const size_t offset = chunks.size();
  Encoder(chunks).Write(FeedChunk{bucket.id, {}, FeedLoss{.cursor = cursor, .is_rewind = true}});
  AddAnswer(pending, bucket, chunks.size() - offset, /*needs_confirmation=*/true);
}

bool FeedServer::AppendChunk(const Bucket& bucket, const FeedRequest::Item& item,
                             const BacklogRead& read, ByteBuffer& chunks) {
  const BucketState& state = bucket.state;
  const ChangeLog& log = *state.change_log();
  FeedChunk chunk{bucket.id, FindChunkStart(log, item.cursor)};
  if (chunk.start != item.cursor) chunk.loss = {item.cursor, log.header.dropped_version};
  ByteBuffer buffer;
  chunk.bytes =
      log.bytes.GetRange(chunk.start.offset - log.header.start.offset, read.byte_count, buffer);
  chunk.is_at_end = chunk.start.offset + read.byte_count == log.GetEnd().offset;
  chunk.next_time_ms = read.next_time_ms;
  if (item.is_probe && chunk.is_at_end) {
    chunk.prepared_attempts.emplace();
    for (const auto& [attempt, prepared] : state.prepared_writes()) {
      chunk.prepared_attempts->push_back(attempt);
    }
  }
  Encoder(chunks).Write(chunk);
  return !chunk.loss && !chunk.prepared_attempts;
}

void FeedServer::AddAnswer(PendingReplies::iterator pending, Bucket& bucket, size_t chunk_bytes,
                           bool needs_confirmation) {
  std::vector<Answer>& answers = pending->second.answers;
  const auto on_committed = [this, number = pending->first, index = answers.size()](
                                CommitStatus status, std::string_view /*payload*/) {
    OnCommitted(number, index, status);
  };
  answers.push_back({bucket.id, chunk_bytes});
  if (IsPlanted(PlantedBug::kFeedReadsUncommitted)) return;
  pending->second.awaited_count += needs_confirmation ? 2 : 1;
  replicator_.WhenCommittedLazily(bucket, on_committed);
  if (needs_confirmation) replicator_.WhenCommitted(bucket, {}, on_committed);
}

void FeedServer::OnCommitted(uint64_t reply_number, size_t answer_index, CommitStatus status) {
  const auto pending = pending_replies_.find(reply_number);
  if (pending == pending_replies_.end()) return;
  pending->second.answers[answer_index].is_valid &= status != CommitStatus::kEpochEnded;
  if (--pending->second.awaited_count == 0) SendReply(pending);
}

void FeedServer::SendReply(PendingReplies::iterator pending) {
  const auto entry = pending_replies_.extract(pending);
  auto& [channel, reply, answers, chunks, awaited_count] = entry.mapped();
  account_.RemoveBytes(chunks.size());
  char* end = chunks.data();
  const char* next = end;
  for (const Answer& answer : answers) {
    if (answer.is_valid && answer.chunk_bytes == 0)
      reply.configured_buckets.push_back(answer.bucket);
    if (answer.is_valid && end != next) std::copy_n(next, answer.chunk_bytes, end);
    end += answer.is_valid ? answer.chunk_bytes : 0;
    next += answer.chunk_bytes;
  }
  reply.chunks = {chunks.data(), static_cast<size_t>(end - chunks.data())};
  const std::string tags = EncodeIncarnationTags(reply.listing.nodes);
  reply.listing.incarnation_tags = tags;
  channel->Send(reply);
}

void FeedServer::TrimAcknowledged(size_t slice_bytes) {
  for (size_t trimmed_bytes = 0; trimmed_bytes < slice_bytes && !due_trims_.empty();
       due_trims_.pop_back()) {
    const auto [id, cursor] = due_trims_.back();
    Bucket* bucket = context_.buckets.FindPrimary(id);
    if (bucket == nullptr || !bucket->state.IsFeedOn()) continue;
    const ChangeLog& log = *bucket->state.change_log();
    if (!ContainsCursor(log, cursor)) continue;
    trimmed_bytes += TrimChanges(*bucket, std::min<size_t>(cursor.offset - log.header.start.offset,
                                                           kMaxTrimmedBytes - trimmed_bytes));
  }
  if (!due_trims_.empty()) trim_timer_.Start(kTrimSliceInterval);
}

void FeedServer::TrimNextSlice() { TrimAcknowledged(kTrimSliceBytes); }

size_t FeedServer::TrimChanges(Bucket& bucket, size_t byte_count) {
  if (byte_count == 0) return 0;
  const ChangeLog& log = *bucket.state.change_log();
  log.bytes.VisitRange(0, std::min(byte_count, kTrimSliceBytes), PrefetchString);
  const TrimChangesEntry entry = log.BuildTrim(byte_count);
  replicator_.Append(bucket, entry, Urgency::kLazy);
  return entry.byte_count;
}

void FeedServer::EnforceRetention() {
  const MemoryPool& pool = context_.runtime.memory_pool();
  if (context_.buckets.change_bytes() <=
      std::min(ComputeFeedLimitBytes(checked_settings_, pool), kMaxBucketChangeBytes)) {
    return;
  }
  const FeedUsage usage = MeasureFeedUsage(context_.buckets, pool);
  checked_settings_ = usage.settings;
  if (usage.byte_count <= usage.limit_bytes && usage.max_bucket_bytes <= kMaxBucketChangeBytes) {
    return;
  }
  if (usage.settings.is_on()) context_.CountEvent("feed_overflows");
  std::vector<const Bucket*> buckets = context_.buckets.ListBuckets();
  std::ranges::stable_sort(buckets, std::greater(),
                           [](const Bucket* bucket) { return bucket->state.GetChangeBytes(); });
  size_t remaining_bytes = kMaxTrimmedBytes;
  if (usage.byte_count > usage.limit_bytes) {
    remaining_bytes = std::min(remaining_bytes, usage.byte_count - usage.limit_bytes / 16 * 15);
  }
  for (const Bucket* bucket : buckets) {
    if (bucket->primary_epoch == 0) continue;
    const size_t byte_count = std::min(remaining_bytes, bucket->state.GetChangeBytes());
    remaining_bytes = SubtractSaturating(
        remaining_bytes, TrimChanges(*context_.buckets.Find(bucket->id), byte_count));
  }
  retention_timer_.Start(kTrimInterval);
}

}  // namespace pairkv
