#include "node/prefetcher.h"

#include <algorithm>

#include "common/prefetch.h"
#include "protocol/batched_read.h"
#include "protocol/keys.h"
#include "replication/messages.h"
#include "transaction/messages.h"

namespace pairkv {
namespace {

// Beyond these, the first lines would leave the cache before they are used.
constexpr size_t kMaxKeyCount = 512;
constexpr size_t kMaxItemCount = 512;
// The part of a Bucket that the confirmation of its epoch reads.
constexpr size_t kEpochBytes = kCacheLineBytes;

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
  if (Request request; type == MessageType::kRequest && decoder.Read(request)) {
    AddRequest(request);
  } else if (Batch batch; type == MessageType::kBatch && decoder.Read(batch)) {
    AddBatchItems(batch.items);
  } else if (Prepare prepare; type == MessageType::kPrepare && decoder.Read(prepare)) {
    AddOperations(prepare.bucket, prepare.operations);
  } else if (Vote vote; type == MessageType::kVote && decoder.Read(vote)) {
    AddVote(vote.attempt);
  } else if (Decision decision; type == MessageType::kDecision && decoder.Read(decision)) {
    AddPreparedWrite(decision.bucket, decision.attempt);
    if (decision.attempt.is_one_round()) outcome_buckets_.push_back(decision.bucket);
  } else if (DecisionAck ack; type == MessageType::kDecisionAck && decoder.Read(ack)) {
    AddBucket(ack.attempt.home);
    outcome_buckets_.push_back(ack.attempt.home);
  }
}

// Each paragraph is one step. It reads what the paragraph before it has requested.
void Prefetcher::Finish() {
  PrefetchBuckets();
  PrefetchHomeOperations();

  PrefetchPendingTransactions();
  PrefetchSlots();

  PrefetchRecords();
  // A prepared write names its keys two steps later than a frame does.
  PrefetchPreparedEntries();

  PrefetchValues();
  PrefetchSlots();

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
  AddOperations(request.bucket, decoder.remaining());
}

void Prefetcher::AddPreparedWrite(BucketId bucket, const AttemptId& attempt) {
  AddBucket(bucket);
  prepared_lookups_.push_back({bucket, attempt});
}

void Prefetcher::AddOperations(BucketId bucket, std::string_view operations) {
  AddBucket(bucket);
  Decoder decoder(operations);
  size_t count = 0;
  decoder.Read(count);
  const size_t previous_key_count = key_lookups_.size();
  bool has_participants = false;
  OperationView operation;
  for (size_t index = 0; index < std::min(count, kMaxItemCount) && decoder.Read(operation);
       ++index) {
    const BucketId key_bucket =
        count == 1 ? bucket : ComputeBucket(operation.key, map_.bucket_count());
    if (key_bucket == bucket) {
      transactions_.write_rate_tracker().Prefetch(operation.key);
      AddKey(bucket, operation.key, IsWrite(operation.code));
    } else {
      has_participants = true;
      map_.PrefetchPrimaryNode(key_bucket);
    }
  }
  // The home reads its keys only after the votes.
  if (has_participants) key_lookups_.resize(previous_key_count);
}

void Prefetcher::AddBatchedReads(std::string_view items) {
  Decoder decoder(items);
  BatchedReadItem item;
  for (size_t index = 0; index < kMaxItemCount && !decoder.empty() && decoder.Read(item); ++index) {
    item.operations.empty() ? AddBucket(item.bucket, kEpochBytes)
                            : AddOperations(item.bucket, item.operations);
  }
}

void Prefetcher::AddVote(const AttemptId& id) {
  if (const Attempt* attempt = transactions_.coordinator().FindAttempt(id)) {
    PrefetchObject(attempt->transaction.get());
    AddBucket(id.home);
    voting_transactions_.push_back(attempt->transaction.get());
  }
}

void Prefetcher::AddBatchItems(std::string_view items) {
  Decoder decoder(items);
  BatchItem item;
  for (size_t index = 0; index < kMaxItemCount && !decoder.empty() && decoder.Read(item); ++index) {
    if (item.type == BatchItemType::kEntry) {
      AddEntry(item.bucket, item.bytes);
    } else {
      AddBucket(item.bucket, kEpochBytes);
    }
  }
}

void Prefetcher::AddEntry(BucketId bucket, std::string_view entry) {
  AddBucket(bucket);
  Decoder decoder(entry);
  EntryType type{};
  decoder.Read(type);
  if (std::string_view mutations; type == EntryType::kWrite && decoder.Read(mutations)) {
    Decoder mutation_decoder(mutations);
    for (Mutation mutation; key_lookups_.size() < kMaxKeyCount && !mutation_decoder.empty() &&
                            mutation_decoder.Read(mutation);) {
      AddKey(bucket, mutation.key, /*is_write=*/true);
    }
  } else if (AttemptId attempt; type == EntryType::kResolve && decoder.Read(attempt)) {
    prepared_lookups_.push_back({bucket, attempt});
  } else if (type == EntryType::kForget) {
    outcome_buckets_.push_back(bucket);
  }
}

void Prefetcher::AddBucket(BucketId bucket, size_t byte_count) {
  buckets_.PrefetchPointer(bucket);
  bucket_lookups_.push_back({bucket, static_cast<uint32_t>(byte_count)});
}

void Prefetcher::AddKey(BucketId bucket, std::string_view key, bool is_write) {
  if (key_lookups_.size() < kMaxKeyCount) key_lookups_.push_back({bucket, is_write, key});
}

void Prefetcher::PrefetchBuckets() {
  for (const BucketLookup& lookup : bucket_lookups_) {
    if (const Bucket* bucket = buckets_.Find(lookup.bucket)) {
      PrefetchBytes(bucket, lookup.byte_count);
    }
  }
  bucket_lookups_.clear();
}

void Prefetcher::PrefetchHomeOperations() {
  for (const SplitTransaction* transaction : voting_transactions_) {
    const SplitTransaction::Part& home = transaction->home_part();
    for (uint32_t index = 0; index < std::min<size_t>(home.size(), kMaxItemCount); ++index) {
      const OperationView& operation =
          transaction->operations()[transaction->GetRequestIndex(home, index)];
      PrefetchString(operation.key);
      PrefetchString(operation.value);
      AddKey(home.bucket, operation.key, IsWrite(operation.code));
    }
  }
  voting_transactions_.clear();
}

void Prefetcher::PrefetchPendingTransactions() {
  for (const AttemptLookup& lookup : prepared_lookups_) {
    if (const Bucket* bucket = buckets_.Find(lookup.bucket)) {
      PrefetchFirstNode(bucket->state.prepared_writes());
      PrefetchFirstNode(bucket->state.locks());
    }
  }
  for (const BucketId id : outcome_buckets_) {
    if (const Bucket* bucket = buckets_.Find(id)) PrefetchFirstNode(bucket->state.outcomes());
  }
  outcome_buckets_.clear();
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
    AddKey(lookup.bucket, prepared->entry.keys.front(), /*is_write=*/false);
  }
  prepared_lookups_.clear();
}

void Prefetcher::PrefetchSlots() {
  for (KeyLookup& lookup : key_lookups_) {
    const Bucket* bucket = buckets_.Find(lookup.bucket);
    if (bucket == nullptr) continue;
    lookup.records = &bucket->state.table().records();
    lookup.hash = lookup.records->HashKey(lookup.key);
    lookup.records->PrefetchSlot(lookup.hash);
    PrefetchFirstNode(bucket->state.locks());
    if (lookup.is_write) bucket->state.results().PrefetchEnd();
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
}

}  // namespace pairkv
