#include "transaction/bucket_reader.h"

#include "common/planted_bug.h"
#include "common/prefetch.h"
#include "protocol/keys.h"
#include "protocol/node_key_count.h"
#include "protocol/settled_index.h"

namespace pairkv {
namespace {

// Later items need their own requests, which flow control counts.
constexpr size_t kMaxBatchedResultBytes = size_t{256} << 10U;
constexpr Verdict kMalformed{ReplyCode::kInvalid, ErrorCode::kInvalidOperation};

// Loads the epochs of one later bucket, and the state of a nearer one if that is a primary.
void PrefetchLaterBuckets(std::span<const Bucket* const> buckets, size_t index) {
  constexpr size_t kDistance = 12;
  if (index + 2 * kDistance >= buckets.size()) return;
  PrefetchObject(&buckets[index + 2 * kDistance]->primary_epoch);
  if (const Bucket* bucket = buckets[index + kDistance]; bucket->primary_epoch != 0) {
    PrefetchObject(&bucket->state.table());
    PrefetchObject(&bucket->state.prepared_writes());
  }
}

}  // namespace

uint32_t ComputeSettledIndex(const Bucket& bucket, uint64_t read_stamp) {
  // A prepared write has its version already, but has not taken effect.
  return bucket.state.prepared_writes().empty() || IsPlanted(PlantedBug::kSettlePreparedWrites)
             ? EncodeSettledIndex(bucket.state.position().index, read_stamp)
             : 0;
}

void BucketReader::ReadBuckets(const Caller& caller, std::string_view body) {
  Verdict verdict;
  Decoder decoder(body);
  for (BatchedReadItem item; verdict.ok() && !decoder.empty();) {
    verdict = decoder.Read(item) ? HandleItem(item) : kMalformed;
  }
  context_.responder.Respond(caller, verdict, verdict.ok() ? results_.view() : "", 0);
  results_.Reset(kMaxIdleBufferBytes);
}

void BucketReader::CountKeys(const Caller& caller, std::string_view body) {
  uint64_t max_bucket_key_count = 0;
  if (!Decode(body, max_bucket_key_count)) {
    return context_.responder.Respond(caller, kMalformed, {}, 0);
  }
  const uint64_t now_ms = context_.node.GetUnixTimeMs();
  NodeKeyCount count;
  const std::vector<const Bucket*> buckets = context_.node.buckets.ListBuckets();
  for (size_t index = 0; index < buckets.size(); ++index) {
    PrefetchLaterBuckets(buckets, index);
    const Bucket* bucket = buckets[index];
    if (bucket->backup_epoch != 0) {
      count.epoch_digest -= HashBucketEpoch(bucket->id, bucket->backup_epoch);
    }
    if (bucket->primary_epoch == 0) continue;
    count.epoch_digest += HashBucketEpoch(bucket->id, bucket->primary_epoch);
    count.bucket_digest += HashBucketEpoch(bucket->id, 0);
    const KeyTable& table = bucket->state.table();
    if (table.user_key_count() > max_bucket_key_count || table.HasExpiredKeys(now_ms) ||
        !bucket->state.prepared_writes().empty() || !context_.replicator.IsCommitted(*bucket)) {
      count.primaries.uncounted_buckets.push_back(bucket->id);
    } else {
      count.primaries.key_count += table.user_key_count();
    }
  }
  context_.responder.Respond(caller, {}, EncodeToString(count), 0);
}

Verdict BucketReader::HandleItem(const BatchedReadItem& item) {
  Bucket* bucket = item.operations.empty()
                       ? backup_.FindBucket(item.bucket, item.epoch)
                       : context_.node.buckets.FindPrimary(item.bucket, item.epoch);
  if (bucket == nullptr) return {ReplyCode::kUnavailable};
  if (item.operations.empty()) return {};
  OperationList operations;
  if (!Decode(item.operations, operations) || operations.size() != 1 || HasWrites(operations) ||
      !ValidateOperations(operations).ok() ||
      ComputeBucket(operations[0].key, context_.node.map.bucket_count()) != item.bucket) {
    return kMalformed;
  }
  Encoder(results_).Write(ReadBucket(*bucket, operations));
  return {};
}

BatchedReadResult BucketReader::ReadBucket(Bucket& bucket, OperationSpan operations) {
  if (results_.size() > kMaxBatchedResultBytes ||
      context_.FindLockConflict(bucket, operations).owner != nullptr) {
    return {};
  }
  // The evaluation may append the deletion of an expired key.
  const Evaluation evaluation = context_.Evaluate(bucket, operations);
  if (!evaluation.verdict.ok() || !context_.replicator.IsCommitted(bucket)) return {};
  ++read_counter_;
  return {ComputeSettledIndex(bucket, evaluation.read_stamp), evaluation.read_stamp,
          evaluation.body};
}

}  // namespace pairkv
