#include "transaction/bucket_reader.h"

#include "common/planted_bug.h"
#include "common/prefetch.h"
#include "protocol/keys.h"
#include "protocol/node_key_count.h"
#include "protocol/settled_index.h"
#include "store/validation.h"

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

const PreparedWrite* BucketReader::ReadBucket(const Caller& caller, Bucket& bucket,
                                              OperationSpan operations, Freshness freshness) {
  if (freshness == Freshness::kProvisional) {
    if (const std::optional<ResultView> value =
            retries_.ReadPendingValue(bucket, operations[0].key)) {
      context_.node.CountEvent("speculative_reads");
      context_.Respond(caller, {}, context_.EncodeTemporary(*value));
      return nullptr;
    }
  }
  const auto result = EvaluateRead(bucket, operations);
  if (const auto* conflict = std::get_if<LockConflict>(&result)) return conflict->owner;
  const auto& evaluation = std::get<Evaluation>(result);
  if (freshness == Freshness::kConfirmed ||
      (!evaluation.verdict.ok() && !IsPlanted(PlantedBug::kUnconfirmedFailure))) {
    context_.RespondConfirmed(bucket, caller, evaluation);
  } else if (freshness == Freshness::kProvisional && evaluation.verdict.ok() &&
             !context_.replicator.IsCommitted(bucket) &&
             context_.RespondProvisionally(bucket, caller, {{}, evaluation.body})) {
    context_.node.CountEvent("provisional_reads");
  } else {
    context_.RespondUnconfirmed(bucket, caller, evaluation);
  }
  return nullptr;
}

void BucketReader::ReadBuckets(const Caller& caller, std::string_view body) {
  Verdict verdict;
  Decoder decoder(body);
  BatchedReadItem item;
  for (size_t count = 0; verdict.ok() && !decoder.empty(); ++count) {
    verdict = count < kMaxOperationCount && decoder.Read(item) ? HandleItem(item) : kMalformed;
  }
  context_.Respond(caller, verdict, verdict.ok() ? results_.view() : "");
  results_.Reset(kMaxIdleBufferBytes);
}

void BucketReader::CountNodeKeys(const Caller& caller, std::string_view body) {
  if (KeyCountPassRequest pass; Decode(body, pass)) return key_counter_.HandleRequest(caller, pass);
  uint64_t max_bucket_key_count = 0;
  if (!Decode(body, max_bucket_key_count)) return context_.RefuseMalformed(caller);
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
  context_.Respond(caller, {}, EncodeToString(count));
}

Verdict BucketReader::HandleItem(const BatchedReadItem& item) {
  Bucket* bucket = item.operations.empty()
                       ? backup_.FindBucket(item.bucket, item.epoch)
                       : context_.node.buckets.FindPrimary(item.bucket, item.epoch);
  if (bucket == nullptr) return {ReplyCode::kUnavailable};
  if (item.operations.empty()) return {};
  OperationList operations;
  const auto has_first_key = [&](const auto& each) { return each.key == operations[0].key; };
  if (!Decode(item.operations, operations) || operations.empty() ||
      !std::ranges::all_of(operations, has_first_key) || HasWrites(operations) ||
      !ValidateRequest(operations).ok() ||
      ComputeBucket(operations[0].key, context_.node.map.bucket_count()) != item.bucket) {
    return kMalformed;
  }
  BatchedReadResult batched_result;
  if (results_.size() <= kMaxBatchedResultBytes) {
    // The evaluation may append the deletion of an expired key.
    const auto result = EvaluateRead(*bucket, operations);
    const auto* read = std::get_if<Evaluation>(&result);
    if (read != nullptr && read->verdict.ok() && context_.replicator.IsCommitted(*bucket)) {
      ++batched_read_counter_;
      batched_result = {read->settled_distance, read->read_stamp, read->body};
    }
  }
  Encoder(results_).Write(batched_result);
  return {};
}

std::variant<Evaluation, LockConflict> BucketReader::EvaluateRead(Bucket& bucket,
                                                                  OperationSpan operations) {
  const auto conflict = context_.evaluator.FindLockConflict(bucket, operations);
  if (conflict && !IsPlanted(PlantedBug::kReadIgnoresLocks)) return *conflict;
  Evaluation evaluation = context_.evaluator.Evaluate(bucket, operations);
  // A prepared or reserved write has its version already, but has not taken effect.
  if (evaluation.verdict.ok() &&
      !context_.evaluator.reserved_versions().HasReservations(bucket.id) &&
      (bucket.state.prepared_writes().empty() || IsPlanted(PlantedBug::kSettlePreparedWrites))) {
    evaluation.settled_distance =
        EncodeSettledIndex(bucket.state.position().index, evaluation.read_stamp);
  }
  return evaluation;
}

}  // namespace pairkv
