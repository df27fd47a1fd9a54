#include "node/prefetcher.h"

#include <algorithm>

#include "common/prefetch.h"
#include "protocol/keys.h"
#include "replication/messages.h"
#include "transaction/messages.h"

namespace pairkv {
namespace {

// Beyond these, the first lines would leave the cache before they are used.
constexpr size_t kMaxLookupCount = 512;
constexpr size_t kMaxItemCount = 512;

void PrefetchBucket(const Bucket* bucket) {
  if (bucket != nullptr) PrefetchBytes(bucket, sizeof(Bucket));
}

}  // namespace

void Prefetcher::AddFrame(MessageType type, std::string_view payload) {
  Decoder decoder(payload);
  if (Request request; type == MessageType::kRequest && decoder.Read(request)) {
    AddOperations(request.bucket, request.body);
  } else if (Batch batch; type == MessageType::kBatch && decoder.Read(batch)) {
    AddBatchItems(batch.items);
  } else if (Prepare prepare; type == MessageType::kPrepare && decoder.Read(prepare)) {
    AddOperations(prepare.bucket, prepare.operations);
  } else if (Decision decision; type == MessageType::kDecision && decoder.Read(decision)) {
    AddAttempt(buckets_.Find(decision.bucket), decision.attempt, /*is_outcome=*/false);
  } else if (DecisionAck ack; type == MessageType::kDecisionAck && decoder.Read(ack)) {
    AddAttempt(buckets_.Find(ack.attempt.home), ack.attempt, /*is_outcome=*/true);
  }
}

void Prefetcher::AddAttempt(const Bucket* bucket, const AttemptId& attempt, bool is_outcome) {
  PrefetchBucket(bucket);
  if (bucket != nullptr) attempt_lookups_.push_back({bucket, attempt, is_outcome});
}

void Prefetcher::PrefetchAttempts() {
  const auto prefetch_first = [](const auto& map) {
    if (!map.empty()) __builtin_prefetch(&*map.begin());
  };
  for (const AttemptLookup& lookup : attempt_lookups_) {
    const BucketState& state = lookup.bucket->state;
    lookup.is_outcome ? prefetch_first(state.outcomes()) : prefetch_first(state.prepared_writes());
  }
  const auto prefetch_value = [](const auto& map, const AttemptId& attempt) {
    const auto iterator = map.find(attempt);
    const auto* value = iterator == map.end() ? nullptr : iterator->second.get();
    PrefetchBytes(value, sizeof(*value));
    return value;
  };
  for (AttemptLookup& lookup : attempt_lookups_) {
    const BucketState& state = lookup.bucket->state;
    if (lookup.is_outcome) {
      prefetch_value(state.outcomes(), lookup.attempt);
    } else {
      lookup.prepared = prefetch_value(state.prepared_writes(), lookup.attempt);
    }
  }
  for (const AttemptLookup& lookup : attempt_lookups_) {
    if (lookup.prepared == nullptr || lookup.prepared->entry.keys.empty()) continue;
    PrefetchBytes(lookup.prepared->encoded_entry.data(), 3 * kCacheLineBytes);
    lookups_.push_back({&lookup.bucket->state, lookup.prepared->entry.keys.front()});
  }
  attempt_lookups_.clear();
}

void Prefetcher::Finish() {
  PrefetchAttempts();
  for (const Lookup& lookup : lookups_) {
    lookup.state->table().PrefetchSlot(lookup.key);
    if (lookup.is_write) lookup.state->results().PrefetchEnd();
  }
  for (const Lookup& lookup : lookups_) lookup.state->table().PrefetchRecord(lookup.key);
  lookups_.clear();
}

void Prefetcher::AddOperations(BucketId bucket_id, std::string_view operations) {
  const Bucket* bucket = buckets_.Find(bucket_id);
  PrefetchBucket(bucket);
  Decoder decoder(operations);
  size_t count = 0;
  decoder.Read(count);
  OperationView operation;
  for (size_t index = 0; index < std::min(count, kMaxItemCount) && decoder.Read(operation);
       ++index) {
    if (count == 1 || ComputeBucket(operation.key, map_.bucket_count()) == bucket_id) {
      AddLookup(bucket, operation.key, IsWrite(operation.code));
    }
  }
}

void Prefetcher::AddBatchItems(std::string_view items) {
  Decoder decoder(items);
  BatchItem item;
  for (size_t index = 0; index < kMaxItemCount && !decoder.empty() && decoder.Read(item); ++index) {
    const Bucket* bucket = buckets_.Find(item.bucket);
    if (item.type == BatchItemType::kEntry) {
      PrefetchBucket(bucket);
      AddEntry(bucket, item.bytes);
    } else {
      __builtin_prefetch(bucket);
    }
  }
}

void Prefetcher::AddEntry(const Bucket* bucket, std::string_view entry) {
  Decoder decoder(entry);
  EntryType type{};
  std::string_view mutations;
  decoder.Read(type);
  if (type == EntryType::kWrite) {
    decoder.Read(mutations);
  } else if (AttemptId attempt;
             (type == EntryType::kResolve || type == EntryType::kForget) && decoder.Read(attempt)) {
    AddAttempt(bucket, attempt, type == EntryType::kForget);
  }
  Decoder mutation_decoder(mutations);
  for (Mutation mutation; lookups_.size() < kMaxLookupCount && !mutation_decoder.empty() &&
                          mutation_decoder.Read(mutation);) {
    AddLookup(bucket, mutation.key, /*is_write=*/true);
  }
}

void Prefetcher::AddLookup(const Bucket* bucket, std::string_view key, bool is_write) {
  if (bucket == nullptr || lookups_.size() == kMaxLookupCount) return;
  if (!lookups_.empty() && lookups_.back().key == key) {
    lookups_.back().is_write |= is_write;
  } else {
    lookups_.push_back({&bucket->state, key, is_write});
  }
}

}  // namespace pairkv
