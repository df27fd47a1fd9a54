#include "resp/keyspace_reader.h"

#include <algorithm>
#include <utility>

#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr unsigned kCursorBucketShift = 32;
constexpr size_t kMaxRoundBucketCount = 256;
// After this time SCAN returns what it has, even if that is fewer keys than COUNT.
constexpr Duration kMaxScanTime = std::chrono::milliseconds(100);
// Limits the reply after the buckets have grown.
constexpr double kMaxFirstRoundBucketCount = 32;
// A SCAN asks the nodes for their occupied buckets once it has visited this many for each key.
constexpr size_t kMinSparseBucketsPerKey = 8;

// Returns the size of the first round of a SCAN. It errs high, because a round takes four hops.
size_t EstimateBucketCount(const ServerState& server, const KeyspaceQuery& query) {
  const bool is_inside_bucket = static_cast<uint32_t>(query.cursor) != 0;
  const double expected_count =
      server.scan_buckets_per_key * static_cast<double>(query.options.count_hint);
  return is_inside_bucket
             ? 1
             : static_cast<size_t>(std::min(1 + 1.5 * expected_count, kMaxFirstRoundBucketCount));
}

}  // namespace

std::shared_ptr<KeyspaceReader> KeyspaceReader::Start(ServerState& server, KeyspaceQuery query,
                                                      Duration timeout, ReplyCallback done) {
  auto reader = std::make_shared<KeyspaceReader>(server, std::move(query), std::move(done));
  const std::weak_ptr<KeyspaceReader> weak_reader = reader;
  reader->timeout_timer_ = server.runtime.Schedule(timeout, [weak_reader] {
    if (const auto self = weak_reader.lock()) self->Finish(/*is_available=*/false);
  });
  server.client.WaitForMap([weak_reader, timeout](const absl::Status& status) {
    const auto self = weak_reader.lock();
    if (!self) return;
    if (!status.ok()) return self->Finish(/*is_available=*/false);
    self->query_.is_count ? self->CountKeysAtomically(timeout) : self->StartRound();
  });
  return reader;
}

KeyspaceReader::KeyspaceReader(ServerState& server, KeyspaceQuery query, ReplyCallback done)
    : server_(server),
      query_(std::move(query)),
      pattern_(query_.options.pattern),
      done_(std::move(done)),
      start_time_(server.runtime.GetTime()),
      first_bucket_(query_.cursor >> kCursorBucketShift),
      min_hash_(static_cast<uint32_t>(query_.cursor)),
      round_bucket_count_(EstimateBucketCount(server, query_)) {}

void KeyspaceReader::CountKeysAtomically(Duration timeout) {
  server_.client.CountKeysAtomically(
      timeout, [weak_reader = weak_from_this()](const absl::StatusOr<uint64_t>& key_count) {
        const auto self = weak_reader.lock();
        if (!self) return;
        self->examined_key_count_ = key_count.value_or(0);
        self->Finish(key_count.ok());
      });
}

bool KeyspaceReader::ShouldCountKeys() const {
  // The count costs one request for each node.
  const size_t min_bucket_count =
      kMinSparseBucketsPerKey * (examined_key_count_ + 1) + server_.client.GetMap().nodes().size();
  return !uncounted_buckets_ && min_hash_ == 0 && bucket_ - first_bucket_ >= min_bucket_count;
}

void KeyspaceReader::CountKeys() {
  server_.client.CountKeys(/*max_bucket_key_count=*/0,
                           [weak_reader = weak_from_this()](KeyCount count) {
                             const auto self = weak_reader.lock();
                             if (!self) return;
                             self->uncounted_buckets_ = std::move(count.uncounted_buckets);
                             self->bucket_ = self->FindQueriedBucket(self->bucket_);
                             self->StartRound();
                           });
}

size_t KeyspaceReader::FindQueriedBucket(size_t bucket) const {
  if (!uncounted_buckets_) return bucket;
  const auto iterator = std::ranges::lower_bound(*uncounted_buckets_, bucket);
  return iterator == uncounted_buckets_->end() ? server_.client.GetMap().bucket_count() : *iterator;
}

void KeyspaceReader::StartRound() {
  const size_t bucket_count = server_.client.GetMap().bucket_count();
  const bool is_page_full = examined_key_count_ >= query_.options.count_hint ||
                            server_.runtime.GetTime() - start_time_ > kMaxScanTime;
  if (bucket_ >= bucket_count || (is_page_full && !bodies_.empty())) {
    return Finish(/*is_available=*/true);
  }
  if (ShouldCountKeys()) return CountKeys();
  bodies_.clear();
  consumed_count_ = 0;
  for (size_t bucket = bucket_; bucket < bucket_count && bodies_.size() < round_bucket_count_;
       bucket = FindQueriedBucket(bucket + 1)) {
    const size_t index = pending_count_++;
    bodies_.emplace_back();
    server_.client.QueryBucket(
        RequestKind::kScanKeys, static_cast<BucketId>(bucket),
        EncodeToString(ListKeysBody{.min_hash = index == 0 ? min_hash_ : 0}),
        [weak_reader = weak_from_this(), index](absl::StatusOr<std::string> body) {
          const auto self = weak_reader.lock();
          if (!self) return;
          self->bodies_[index] = std::move(body);
          if (--self->pending_count_ == 0) self->FinishRound();
        });
  }
}

void KeyspaceReader::FinishRound() {
  while (consumed_count_ < bodies_.size()) {
    const absl::StatusOr<std::string>& body = bodies_[consumed_count_++];
    if (!body.ok() || !ConsumeBody(*body)) return Finish(/*is_available=*/false);
    if (min_hash_ != 0) break;  // This bucket has more pages, so the later bodies are premature.
    if (server_.runtime.ShouldYield()) {
      server_.runtime.Schedule(Duration::zero(), [weak_reader = weak_from_this()] {
        if (const auto self = weak_reader.lock()) self->FinishRound();
      });
      return;
    }
  }
  round_bucket_count_ =
      min_hash_ != 0 ? 1 : std::min(2 * round_bucket_count_, kMaxRoundBucketCount);
  StartRound();
}

bool KeyspaceReader::ConsumeBody(std::string_view body) {
  KeyPage page;
  if (!Decode(body, page)) return false;
  examined_key_count_ += page.items.size();
  for (KeyPage::Item& item : page.items) {
    if (query_.options.type.value_or(item.type) == item.type &&
        (!pattern_ || pattern_->Matches(item.key))) {
      keys_.push_back(std::move(item.key));
    }
  }
  min_hash_ = page.next_hash;
  if (min_hash_ == 0) bucket_ = FindQueriedBucket(bucket_ + 1);
  return true;
}

void KeyspaceReader::Finish(bool is_available) {
  if (!done_) return;
  ReplyWriter writer(server_.scratch, Protocol::kResp2);  // These replies are the same in RESP3.
  if (!is_available) {
    writer.WriteError(kTryAgainError);
  } else if (query_.is_count) {
    writer.WriteInteger(static_cast<int64_t>(examined_key_count_));
  } else {
    const bool is_last = bucket_ >= server_.client.GetMap().bucket_count();
    server_.scan_buckets_per_key =
        static_cast<double>(bucket_ - first_bucket_) / static_cast<double>(examined_key_count_ + 1);
    writer.WriteArrayHeader(2);
    writer.WriteString(std::to_string(is_last ? 0 : (bucket_ << kCursorBucketShift) | min_hash_));
    writer.WriteArrayHeader(keys_.size());
    for (const std::string& key : keys_) writer.WriteString(key);
  }
  std::exchange(done_, nullptr)(server_.TakeScratch(), !is_available);
}

}  // namespace pairkv::resp
