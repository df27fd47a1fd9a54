#include "feed/feed_merger.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr size_t kBufferedPartOverheadBytes = 256;

size_t CountBufferedBytes(const FeedPart& part) {
  return part.mutations.size() + kBufferedPartOverheadBytes;
}

}  // namespace

FeedMerger::FeedMerger(const FeedPosition& position)
    : streams_(position.buckets.size()), max_record_time_ms_(position.max_record_time_ms) {
  for (size_t index = 0; index < streams_.size(); ++index) {
    const FeedPosition::BucketPosition& bucket = position.buckets[index];
    Stream& stream = streams_[index];
    stream.cursor = bucket.cursor;
    stream.max_version = bucket.max_version;
    stream.max_record_time_ms = position.max_record_time_ms;
    stream.skipped_versions = bucket.delivered_versions;
    std::ranges::sort(stream.skipped_versions, std::greater());
  }
}

bool FeedMerger::ShowsRewind(const FeedChunk& chunk) const {
  if (!chunk.loss || chunk.bucket >= streams_.size()) return false;
  const Stream& stream = streams_[chunk.bucket];
  return chunk.loss->cursor == stream.cursor &&
         (chunk.loss->is_rewind || chunk.loss->dropped_version < stream.max_version);
}

bool FeedMerger::AddChunk(const FeedChunk& chunk, uint64_t node_time_ms, uint64_t request_round,
                          uint64_t round) {
  if (chunk.bucket >= streams_.size()) return false;
  Stream& stream = streams_[chunk.bucket];
  if (stream.cursor != (chunk.loss ? chunk.loss->cursor : chunk.start)) return true;
  if (chunk.loss) RecordLoss(stream, chunk);
  const bool has_remainder = !stream.remainder.empty();
  if (has_remainder) stream.remainder.Append(chunk.bytes);
  std::string_view bytes = has_remainder ? stream.remainder.view() : chunk.bytes;
  const uint64_t end_offset = stream.cursor.offset + chunk.bytes.size();
  Decoder decoder(bytes);
  for (std::string_view encoded; decoder.Read(encoded); bytes = decoder.remaining()) {
    const FeedCursor cursor{stream.cursor.stream_id, end_offset - bytes.size()};
    ChangeRecord record;
    if (!Decode(encoded, record) || record.kind > ChangeKind::kPart ||
        record.attempt.home >= streams_.size() ||
        std::ranges::any_of(record.buckets, [&](BucketId id) { return id >= streams_.size(); })) {
      stream.cursor = cursor;
      stream.remainder = {};
      return false;
    }
    if (record.time_ms != 0) stream.last_time_ms = std::min(record.time_ms, node_time_ms);
    stream.max_record_time_ms = std::max(stream.max_record_time_ms, record.time_ms);
    max_record_time_ms_ = std::max(max_record_time_ms_, record.time_ms);
    AddRecord(chunk.bucket, cursor, record, round);
  }
  stream.cursor.offset = end_offset;
  if (bytes.empty()) {
    stream.remainder = {};
  } else if (has_remainder) {
    stream.remainder.Consume(stream.remainder.size() - bytes.size());
  } else {
    stream.remainder.Append(bytes);
  }
  if (chunk.prepared_attempts) {
    stream.probe = {request_round, *chunk.prepared_attempts};
    std::ranges::sort(stream.probe.prepared_attempts);
  }
  return true;
}

// The earlier records become gaps too, because the lost ones may depend on them.
void FeedMerger::RecordLoss(Stream& stream, const FeedChunk& chunk) {
  stream.loss = {GetResumeCursor(stream), chunk.loss->dropped_version};
  for (const Slot& slot : stream.slots) {
    if (slot.transaction != nullptr) GiveUp(*slot.transaction);
  }
  std::erase_if(stream.skipped_versions,
                [&](uint64_t version) { return version <= chunk.loss->dropped_version; });
  stream.cursor = chunk.start;
  stream.remainder = {};
}

void FeedMerger::AddRecord(BucketId bucket, FeedCursor cursor, const ChangeRecord& record,
                           uint64_t round) {
  Stream& stream = streams_[bucket];
  std::vector<uint64_t>& skipped = stream.skipped_versions;
  while (!skipped.empty() && skipped.back() <= record.applied_version) {
    const bool is_delivered = skipped.back() == record.applied_version;
    skipped.pop_back();
    if (!is_delivered) continue;
    if (!stream.slots.empty()) stream.slots.push_back({cursor, record.applied_version});
    return;
  }
  Transaction& transaction = FindOrAddTransaction(record, round);
  FeedEvent& event = transaction.event;
  event.parts.push_back({bucket, record.GetVersion(), std::string(record.mutations)});
  event.commit_time_ms = std::max(event.commit_time_ms, record.time_ms);
  transaction.time_ms = std::max(transaction.time_ms, stream.last_time_ms);
  transaction.slots.push_back(
      &stream.slots.emplace_back(Slot{cursor, record.applied_version, &transaction}));
  buffered_bytes_ += CountBufferedBytes(event.parts.back());
  if (!event.attempt || event.attempt->home == bucket) {
    transaction.has_home = true;
    std::ranges::remove_copy(record.buckets, std::back_inserter(transaction.other_buckets), bucket);
  }
  if (transaction.has_home && event.parts.size() > transaction.other_buckets.size()) {
    Enqueue(transaction);
  }
}

FeedMerger::Transaction& FeedMerger::FindOrAddTransaction(const ChangeRecord& record,
                                                          uint64_t round) {
  const bool is_part = record.kind == ChangeKind::kPart;
  Transaction** entry = is_part ? &incomplete_[record.attempt] : nullptr;
  if (is_part && *entry != nullptr) return **entry;
  Transaction& transaction = transactions_.emplace_back();
  transaction.iterator = std::prev(transactions_.end());
  transaction.round = round;
  transaction.number = ++last_number_;
  if (record.kind == ChangeKind::kNodeWrite) transaction.event.kind = FeedEventKind::kNodeWrite;
  if (is_part) {
    transaction.event.attempt = record.attempt;
    *entry = &transaction;
  }
  return transaction;
}

void FeedMerger::Enqueue(Transaction& transaction) {
  if (std::exchange(transaction.is_queued, true)) return;
  if (transaction.event.attempt) incomplete_.erase(*transaction.event.attempt);
  ready_.emplace(transaction.time_ms, transaction.number, &transaction);
}

// A part that arrives later becomes another gap.
void FeedMerger::GiveUp(Transaction& transaction) {
  transaction.event.kind = FeedEventKind::kGap;
  Enqueue(transaction);
}

std::vector<BucketId> FeedMerger::ListMissingBuckets(const Transaction& transaction) {
  if (!transaction.has_home) return {transaction.event.attempt->home};
  std::vector<BucketId> present;
  for (const FeedPart& part : transaction.event.parts) present.push_back(part.bucket);
  std::ranges::sort(present);
  std::vector<BucketId> missing;
  for (const BucketId bucket : transaction.other_buckets) {
    if (!std::ranges::binary_search(present, bucket)) missing.push_back(bucket);
  }
  return missing;
}

// Every bucket had prepared or decided before the first part was applied. One that later has
// neither the prepared write nor the record has applied it outside its change log.
std::vector<BucketId> FeedMerger::FindAwaitedBuckets(uint64_t round, uint64_t max_time_ms) {
  std::vector<BucketId> awaited;
  for (Transaction& transaction : transactions_) {
    if (transaction.round >= round) break;
    if (transaction.is_queued || transaction.time_ms > max_time_ms) continue;
    for (const BucketId bucket : ListMissingBuckets(transaction)) {
      const Probe& probe = streams_[bucket].probe;
      if (probe.round > transaction.round &&
          !std::ranges::binary_search(probe.prepared_attempts, *transaction.event.attempt)) {
        GiveUp(transaction);
        break;
      }
      awaited.push_back(bucket);
    }
  }
  return awaited;
}

FeedMerger::Transaction* FeedMerger::FindPredecessor(const Transaction& transaction) const {
  if (IsPlanted(PlantedBug::kFeedOrdersByTime)) return nullptr;
  for (const FeedPart& part : transaction.event.parts) {
    const Slot& first = streams_[part.bucket].slots.front();
    if (first.applied_version < part.version) return first.transaction;
  }
  return nullptr;
}

std::vector<FeedEvent> FeedMerger::TakeEvents(uint64_t max_time_ms) {
  std::vector<FeedEvent> events;
  for (BucketId bucket = 0; bucket < streams_.size(); ++bucket) {
    Stream& stream = streams_[bucket];
    if (!stream.loss) continue;
    if (events.empty()) events.push_back({FeedEventKind::kGap});
    events[0].parts.push_back({bucket, stream.loss->dropped_version});
    stream.max_version = std::max(stream.max_version, stream.loss->dropped_version);
    stream.loss.reset();
  }
  BreakCycle(events);
  while (!ready_.empty() && std::get<0>(ready_.top()) <= max_time_ms) {
    Transaction& transaction = *std::get<Transaction*>(ready_.top());
    ready_.pop();
    if (Transaction* predecessor = FindPredecessor(transaction)) {
      predecessor->dependents.push_back(&transaction);
      transaction.predecessor = predecessor;
    } else {
      Deliver(transaction, events);
    }
  }
  return events;
}

// After a forced recovery, a home may log the decision of an attempt that other buckets have
// applied long before. It then precedes a transaction in those, and follows it at the home.
void FeedMerger::BreakCycle(std::vector<FeedEvent>& events) {
  Transaction* member = transactions_.empty() ? nullptr : &transactions_.front();
  for (size_t step = 0; member != nullptr && step < transactions_.size(); ++step) {
    member = member->predecessor;
  }
  if (member == nullptr) return;
  for (Transaction* other = member->predecessor; other != member; other = other->predecessor) {
    GiveUp(*other);
  }
  GiveUp(*member);
  std::erase(member->predecessor->dependents, member);
  Deliver(*member, events);
}

void FeedMerger::Deliver(Transaction& transaction, std::vector<FeedEvent>& events) {
  FeedEvent& event = transaction.event;
  const bool is_gap = event.kind == FeedEventKind::kGap;
  bool has_changes = false;
  for (size_t index = 0; index < event.parts.size(); ++index) {
    FeedPart& part = event.parts[index];
    Stream& stream = streams_[part.bucket];
    buffered_bytes_ -= CountBufferedBytes(part);
    if (is_gap) part = {part.bucket, transaction.slots[index]->applied_version};
    has_changes |= !part.mutations.empty();
    stream.max_version = std::max(stream.max_version, part.version);
    transaction.slots[index]->transaction = nullptr;
    while (!stream.slots.empty() && stream.slots.front().transaction == nullptr) {
      stream.slots.pop_front();
    }
  }
  if (is_gap) event.commit_time_ms = 0;
  if (is_gap || has_changes) {
    std::ranges::sort(event.parts, {}, &FeedPart::bucket);
    events.push_back(std::move(event));
  }
  for (Transaction* dependent : transaction.dependents) {
    dependent->predecessor = nullptr;
    ready_.emplace(dependent->time_ms, dependent->number, dependent);
  }
  transactions_.erase(transaction.iterator);
}

std::pair<uint64_t, uint64_t> FeedMerger::GetTimeRange() const {
  std::pair<uint64_t, uint64_t> range(UINT64_MAX, 0);
  for (const Transaction& transaction : transactions_) {
    range = {std::min(range.first, transaction.time_ms),
             std::max(range.second, transaction.time_ms)};
  }
  return range;
}

FeedCursor FeedMerger::GetResumeCursor(const Stream& stream) const {
  if (stream.loss) return stream.loss->cursor;
  if (!stream.slots.empty()) return stream.slots.front().cursor;
  return {stream.cursor.stream_id, stream.cursor.offset - stream.remainder.size()};
}

std::vector<FeedPosition::BucketPosition> FeedMerger::GetPositions() const {
  std::vector<FeedPosition::BucketPosition> positions;
  positions.reserve(streams_.size());
  for (const Stream& stream : streams_) {
    positions.push_back({GetResumeCursor(stream), stream.max_version, stream.skipped_versions});
    for (const Slot& slot : stream.slots) {
      if (slot.transaction == nullptr && !IsPlanted(PlantedBug::kFeedPositionIsPrefix)) {
        positions.back().delivered_versions.push_back(slot.applied_version);
      }
    }
  }
  return positions;
}

}  // namespace pairkv
