#include "node/prefetcher.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/prefetch.h"
#include "protocol/batched_read.h"
#include "protocol/keys.h"
#include "replication/backup.h"
#include "replication/messages.h"
#include "transaction/messages.h"

namespace pairkv {
namespace {

// With more buckets, the first lines would leave the cache before they are used.
constexpr size_t kMaxGroupBucketCount = 24;
// These bound the work for one frame.
constexpr size_t kMaxKeyCount = 512;
constexpr size_t kMaxItemCount = 512;

void PrefetchRange(const void* begin, const void* end) {
  PrefetchBytes(
      begin, static_cast<size_t>(static_cast<const char*>(end) - static_cast<const char*>(begin)));
}

// Most buckets have at most one node in each tree, and only the first is known without a miss.
void PrefetchFirstNode(const auto& tree) {
  constexpr size_t kLinkBytes = 4 * sizeof(void*);
  if (tree.empty()) return;
  const auto& value = *tree.begin();
  PrefetchBytes(reinterpret_cast<const char*>(&value) - kLinkBytes, kLinkBytes + sizeof(value));
}

}  // namespace

void Prefetcher::AddFrame(MessageType type, std::string_view payload) {
  Decoder decoder(payload);
  switch (type) {
    case MessageType::kRequest:
      if (Request request; decoder.Read(request)) AddRequest(request);
      break;
    case MessageType::kBatch:
      if (Batch batch; decoder.Read(batch)) AddBatchItems(batch.items);
      break;
    case MessageType::kPrepare:
      if (Prepare prepare; decoder.Read(prepare))
        AddOperations(prepare.bucket, prepare.operations, /*is_prepare=*/true);
      break;
    case MessageType::kVote:
      if (AttemptId attempt; decoder.Read(attempt)) AddVote(attempt);
      break;
    case MessageType::kDecision:
      if (Decision decision; decoder.Read(decision)) AddDecision(decision);
      break;
    case MessageType::kDecisionAck:
      if (DecisionAck ack; decoder.Read(ack)) AddDecisionAck(ack);
      break;
    default:
      break;
  }
}

bool Prefetcher::IsFull() const { return bucket_lookups_.size() >= kMaxGroupBucketCount; }

void Prefetcher::PrefetchBatchItems(std::string_view items) {
  AddBatchItems(items);
  Finish();
}

// Each paragraph is one step. It reads what the paragraph before it has requested.
void Prefetcher::Finish() {
  if (bucket_lookups_.empty()) return;
  PrefetchBuckets();
  PrefetchAttempts();

  PrefetchBucketParts();
  PrefetchTransactions();

  // These two name their keys only now. The keys of frames wait for them, because each later step
  // stalls for one page walk however many keys it has.
  PrefetchHomeOperations();
  PrefetchPreparedEntries();

  HashKeys();
  PrefetchSlotsAndResultLogs();

  PrefetchRecords();

  PrefetchValues();
}

void Prefetcher::AddRequest(const Request& request) {
  if (request.kind == RequestKind::kReadBuckets) return AddBatchedReads(request.body);
  Decoder decoder(request.body);
  if (FinishBody finish; request.kind == RequestKind::kFinish && decoder.Read(finish)) {
    return AddPreparedWrite(request.bucket, {finish.home, 0, finish.sequence});
  }
  if (PrepareHeader header; request.kind == RequestKind::kPrepare) decoder.Read(header);
  AddOperations(request.bucket, decoder.remaining(), request.kind == RequestKind::kPrepare);
}

// The client of a one-round commit has normally resolved its prepared writes.
void Prefetcher::AddDecision(const Decision& decision) {
  if (!decision.attempt.is_one_round()) return AddPreparedWrite(decision.bucket, decision.attempt);
  AddBucket(decision.bucket, kOutcomes);
}

void Prefetcher::AddDecisionAck(const DecisionAck& ack) {
  AddBucket(ack.attempt.home, kOutcomes);
  transactions_.announcer().PrefetchAnnouncement(ack.attempt);
  if (ack.bucket < map_.bucket_count()) PrefetchObject(&map_.GetRoute(ack.bucket).primary);
}

void Prefetcher::AddPreparedWrite(BucketId bucket, const AttemptId& attempt) {
  AddBucket(bucket, kLocks | kPreparedWrites);
  prepared_lookups_.push_back({bucket, attempt});
}

void Prefetcher::AddOperations(BucketId bucket, std::string_view operations, bool is_prepare) {
  Decoder decoder(operations);
  size_t count = 0;
  decoder.Read(count);
  const size_t previous_key_count = key_lookups_.size();
  bool has_participants = false;
  unsigned parts = kLocks;
  std::optional<std::string_view> previous_key;
  OperationView operation;
  for (size_t index = 0; index < std::min(count, kMaxItemCount) && decoder.Read(operation);
       ++index) {
    if (IsWrite(operation.code)) parts |= kResultLog | (is_prepare ? kPreparedWrites : kLocks);
    if (std::exchange(previous_key, operation.key) == operation.key) continue;
    const BucketId key_bucket =
        count == 1 || is_prepare ? bucket : ComputeBucket(operation.key, map_.bucket_count());
    if (key_bucket == bucket) {
      transactions_.write_rate_tracker().Prefetch(operation.key);
      AddKey(bucket, operation.key);
    } else {
      has_participants = true;
      map_.PrefetchPrimaryNode(key_bucket);
    }
  }
  // The home reads its keys only after the votes.
  if (has_participants) key_lookups_.resize(previous_key_count);
  AddBucket(bucket, parts);
}

void Prefetcher::AddBatchedReads(std::string_view items) {
  Decoder decoder(items);
  BatchedReadItem item;
  for (size_t index = 0; index < kMaxItemCount && !decoder.empty() && decoder.Read(item); ++index) {
    item.operations.empty() ? AddBucket(item.bucket, kOnlyEpochs)
                            : AddOperations(item.bucket, item.operations, /*is_prepare=*/false);
  }
}

void Prefetcher::AddVote(const AttemptId& id) {
  transactions_.coordinator().PrefetchRound(id.sequence);
  voted_rounds_.push_back(id.sequence);
  AddBucket(id.home, kLocks | kOutcomes | kResultLog);
}

void Prefetcher::AddBatchItems(std::string_view items) {
  Decoder decoder(items);
  BatchItem item;
  for (size_t index = 0;
       index < Backup::kPrefetchItemCount && !decoder.empty() && decoder.Read(item); ++index) {
    if (item.type == BatchItemType::kEntry) {
      AddEntry(item.bucket, item.bytes);
    } else {
      AddBucket(item.bucket, kOnlyEpochs);
    }
  }
}

void Prefetcher::AddEntry(BucketId bucket, std::string_view entry) {
  Decoder decoder(entry);
  EntryType type{};
  decoder.Read(type);
  if (std::string_view mutations; type == EntryType::kWrite && decoder.Read(mutations)) {
    Decoder mutation_decoder(mutations);
    for (Mutation mutation; key_lookups_.size() < kMaxKeyCount && !mutation_decoder.empty() &&
                            mutation_decoder.Read(mutation);) {
      AddKey(bucket, mutation.key);
    }
    AddBucket(bucket, kResultLog);
  } else if (type == EntryType::kPrepare) {
    AddBucket(bucket, kLocks | kPreparedWrites | kResultLog);
  } else if (AttemptId attempt; type == EntryType::kResolve && decoder.Read(attempt)) {
    AddPreparedWrite(bucket, attempt);
  } else {
    AddBucket(bucket, kOutcomes);
  }
}

void Prefetcher::AddBucket(BucketId bucket, unsigned parts) {
  buckets_.PrefetchPointer(bucket);
  bucket_lookups_.push_back({bucket, parts});
}

void Prefetcher::AddKey(BucketId bucket, std::string_view key) {
  if (key_lookups_.size() < kMaxKeyCount) key_lookups_.push_back({bucket, key});
}

void Prefetcher::PrefetchBuckets() const {
  for (const BucketLookup& lookup : bucket_lookups_) {
    const Bucket* bucket = buckets_.Find(lookup.bucket);
    if (bucket == nullptr) continue;
    const BucketState& state = bucket->state;
    // The processor drops prefetches while too many are pending, so each line counts.
    if (lookup.parts > kLocks) {
      PrefetchRange(bucket, state.GetHotEnd());
    } else {
      PrefetchObject(&bucket->backup_epoch);
      lookup.parts == kLocks ? PrefetchRange(state.GetReadBegin(), state.GetHotEnd())
                             : PrefetchObject(&state.position());
    }
  }
}

void Prefetcher::PrefetchAttempts() {
  for (const uint64_t sequence : voted_rounds_) {
    if (const Attempt* attempt = transactions_.coordinator().PeekAttempt(sequence)) {
      PrefetchObject(attempt);
      voted_attempts_.push_back(attempt);
    }
  }
  voted_rounds_.clear();
}

void Prefetcher::PrefetchTransactions() const {
  for (const Attempt* attempt : voted_attempts_) PrefetchObject(attempt->transaction.get());
}

void Prefetcher::PrefetchHomeOperations() {
  for (const Attempt* attempt : voted_attempts_) {
    const SplitTransaction* transaction = attempt->transaction.get();
    const SplitTransaction::Part& home = transaction->home_part();
    for (uint32_t index = 0; index < std::min<size_t>(home.size(), kMaxItemCount); ++index) {
      const OperationView& operation =
          transaction->operations()[transaction->GetRequestIndex(home, index)];
      PrefetchString(operation.key);
      PrefetchString(operation.value);
      AddKey(home.bucket, operation.key);
    }
  }
  voted_attempts_.clear();
}

void Prefetcher::PrefetchBucketParts() {
  for (const auto [id, parts] : bucket_lookups_) {
    const Bucket* bucket = parts != kOnlyEpochs ? buckets_.Find(id) : nullptr;
    if (bucket == nullptr) continue;
    const BucketState& state = bucket->state;
    if ((parts & kLocks) != 0) PrefetchFirstNode(state.locks());
    if ((parts & kPreparedWrites) != 0) PrefetchFirstNode(state.prepared_writes());
    if ((parts & (kPreparedWrites | kOutcomes)) != 0) PrefetchFirstNode(state.outcomes());
    if ((parts & kResultLog) != 0) result_logs_.push_back(&state.results());
    if (parts <= kLocks || state.change_log() == nullptr) continue;
    PrefetchObject(&state.change_log()->header);
    // A write and a resolve add a record. A prepare has both parts.
    if (((parts & kResultLog) != 0) != ((parts & kPreparedWrites) != 0)) {
      change_logs_.push_back(state.change_log());
    }
  }
  bucket_lookups_.clear();
}

void Prefetcher::PrefetchPreparedEntries() {
  for (const AttemptLookup& lookup : prepared_lookups_) {
    const Bucket* bucket = buckets_.Find(lookup.bucket);
    if (bucket == nullptr) continue;
    // A kFinish request does not name its client, so this takes the first ID that is not less.
    const auto iterator = bucket->state.prepared_writes().lower_bound(lookup.attempt);
    if (iterator == bucket->state.prepared_writes().end()) continue;
    const PreparedWrite* prepared = &iterator->second;
    if (prepared->entry.keys.empty()) continue;
    PrefetchString(prepared->encoded_entry);
    AddKey(lookup.bucket, prepared->entry.keys.front());
  }
  prepared_lookups_.clear();
}

void Prefetcher::HashKeys() {
  for (KeyLookup& lookup : key_lookups_) {
    const Bucket* bucket = buckets_.Find(lookup.bucket);
    if (bucket == nullptr) continue;
    lookup.records = &bucket->state.table().records();
    lookup.hash = lookup.records->HashKey(lookup.key);
  }
}

// A prefetch that misses the TLB retires only after its page walk. Walks overlap only if few
// instructions separate them.
void Prefetcher::PrefetchSlotsAndResultLogs() {
  for (const ResultLog* log : result_logs_) log->PrefetchEnd();
  result_logs_.clear();
  for (const KeyLookup& lookup : key_lookups_) {
    if (lookup.records != nullptr) lookup.records->PrefetchSlot(lookup.hash);
  }
}

void Prefetcher::PrefetchRecords() {
  for (const KeyLookup& lookup : key_lookups_) {
    if (lookup.records == nullptr) continue;
    if (const Record* record = lookup.records->PrefetchRecord(lookup.hash))
      records_.push_back(record);
  }
  key_lookups_.clear();
}

void Prefetcher::PrefetchValues() {
  for (const Record* record : records_) record->PrefetchRemainder();
  records_.clear();
  for (const ChangeLog* log : change_logs_) log->bytes.PrefetchSpace();
  change_logs_.clear();
}

}  // namespace pairkv
