#include "transaction/bucket_evaluator.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/key_count_pass.h"
#include "protocol/provisional_version.h"
#include "snapshot/replay_evaluator.h"
#include "snapshot/restore_handler.h"
#include "store/encoded_hash.h"
#include "store/image_encoder.h"

namespace pairkv {
namespace {

bool HasPutWithResults(std::string_view mutations) {
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    if (mutation.type == MutationType::kPutWithResults) return true;
  }
  return false;
}

// A whole hash may take far more memory than the limits allow for the last write that they admit.
bool ExceedsGrowthLimit(const NodeContext& node, const KeyTable& table, OperationSpan operations) {
  if (operations.empty() || operations[0].code != OpCode::kHashReplace) return false;
  const RecordView stored = table.Find(operations[0].key);
  const size_t old_bytes =
      HashSize{stored.GetFieldCount(), stored.GetValueBytes()}.EstimateMemoryBytes();
  const size_t new_bytes =
      MeasureEncodedHash(operations[0].value).value_or(HashSize()).EstimateMemoryBytes();
  return new_bytes > old_bytes &&
         node.buckets.memory_bytes() + new_bytes - old_bytes > node.memory.GetGrowthLimitBytes();
}

}  // namespace

bool HasWrites(OperationSpan operations) {
  return std::ranges::any_of(operations, IsWrite, &OperationView::code);
}

LogIndex ResolveCheckedVersion(const OperationView& check, const Bucket& bucket) {
  const auto version = static_cast<uint64_t>(check.number);
  const std::optional<ProvisionalVersion> provisional = ProvisionalVersion::Decode(version);
  return provisional && (provisional->epoch == bucket.primary_epoch ||
                         IsPlanted(PlantedBug::kProvisionalIgnoresEpoch))
             ? provisional->index
             : version;
}

std::optional<LockConflict> BucketEvaluator::FindLockConflict(
    const Bucket& bucket, OperationSpan operations, std::optional<uint64_t> time_ms) const {
  if (bucket.state.prepared_writes().empty()) return std::nullopt;
  if (IsReplay(operations)) [[unlikely]] {
    if (const auto key = FindLockedReplayKey(bucket.state, operations[0])) {
      const bool is_shared = bucket.state.FindLock(*key, LockMode::kShared) == nullptr;
      return LockConflict{bucket.state.FindLock(*key), 0, is_shared ? key : std::nullopt};
    }
  }
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const std::string_view key = operations[index].key;
    const PreparedWrite* owner = bucket.state.FindLock(key);
    if (owner == nullptr) continue;
    if (bucket.state.FindLock(key, LockMode::kShared) != nullptr) {
      return LockConflict{owner, index};
    }
    // Reading an expired key deletes it.
    const uint64_t expiry_ms = bucket.state.table().Find(key).expiry_ms;
    if (IsWrite(operations[index].code) ||
        (expiry_ms != 0 && expiry_ms <= time_ms.value_or(node_.GetUnixTimeMs()))) {
      return LockConflict{owner, index, key};
    }
  }
  return std::nullopt;
}

Evaluation BucketEvaluator::Evaluate(Bucket& bucket, OperationSpan operations,
                                     std::optional<uint64_t> time_ms) {
  uint64_t now_ms = time_ms ? *time_ms : node_.GetUnixTimeMs();
  const KeyTable& table = bucket.state.table();
  if (IsReplay(operations)) [[unlikely]] {
    return EvaluateStandbyWrite(bucket, operations[0]);
  }
  if (table.is_standby() && HasWrites(operations))
    return {{ReplyCode::kInvalid, ErrorCode::kReadOnly}};
  if (IsLockedByRestore(table) && HasWrites(operations)) return {{ReplyCode::kUnavailable}};
  if (table.HasExpiredKeys(now_ms)) {
    // A key with a shared lock had not expired yet in FindLockConflict.
    for (const OperationView& operation : operations) {
      if (bucket.state.FindLock(operation.key) == nullptr) continue;
      const uint64_t expiry_ms = table.Find(operation.key).expiry_ms;
      if (expiry_ms != 0) now_ms = std::min(now_ms, expiry_ms - 1);
    }
    // An expired key is only ever seen as absent through a replicated deletion, so that it cannot
    // return under a primary with a slower clock.
    ByteBuffer deletions;
    for (const OperationView& operation : operations) {
      const uint64_t expiry_ms = table.Find(operation.key).expiry_ms;
      if (expiry_ms != 0 && expiry_ms <= now_ms && !IsTokenKey(operation.key)) {
        Encoder(deletions).Write(Mutation{MutationType::kDelete, operation.key});
      }
    }
    AppendDeletions(bucket, deletions);
  }
  std::optional<uint64_t> token_time_ms;
  size_t reserved_bytes = 0;
  for (const OperationView& operation : operations) {
    if (operation.code == OpCode::kDeclareKey)
      reserved_bytes += static_cast<size_t>(operation.number);
    if (!token_time_ms && IsWrite(operation.code) && IsTokenKey(operation.key)) {
      token_time_ms = token_clock_.StartRetention(bucket, static_cast<uint64_t>(operation.number));
    }
  }
  if (ExceedsGrowthLimit(node_, table, operations)) [[unlikely]] {
    return {{ReplyCode::kInvalid, ErrorCode::kBucketFull}};
  }
  OperationList resolved;
  for (size_t index = 0; index < operations.size(); ++index) {
    if (operations[index].code != OpCode::kCheckVersion) continue;
    const auto version = static_cast<int64_t>(ResolveCheckedVersion(operations[index], bucket));
    if (version == operations[index].number) continue;
    if (resolved.empty()) resolved.assign(operations.begin(), operations.end());
    resolved[index].number = version;
  }
  const size_t max_result_bytes = std::max(
      GetAdmissibleResultBytes(bucket),
      std::min(kSmallMessageBytes + operations.size() * sizeof(ResultView), kMaxResultBytes));
  Evaluation evaluation =
      evaluator_.Evaluate(bucket.state, resolved.empty() ? operations : resolved, now_ms,
                          node_.memory.GetGrowthErrors(bucket), max_result_bytes, token_time_ms);
  if (evaluation.verdict.error == ErrorCode::kResultTooLarge) [[unlikely]] {
    evaluation.verdict = RefuseLargeResults(bucket, evaluation.verdict, max_result_bytes);
  } else if (!evaluation.mutations.empty()) {
    const size_t deferred_bytes = reserved_bytes != 0 ? reserved_bytes + evaluation.body.size() : 0;
    if (const auto refusal = FindRefusal(bucket, evaluation.mutations, deferred_bytes)) {
      return *refusal;
    }
  }
  if (operations.size() > 1) {
    evaluation.read_stamp =
        std::max(evaluation.read_stamp, reserved_versions_.GetMinReadStamp(bucket));
  }
  return evaluation;
}

Evaluation BucketEvaluator::EvaluateStandbyWrite(Bucket& bucket, const OperationView& replay) {
  const Evaluation evaluation = EvaluateReplay(node_, bucket, replay, replay_results_);
  if (!evaluation.verdict.ok()) return evaluation;
  // The token time of a standby is that of its source, and runs again from its promotion.
  if ((replay.flags & kPromotes) != 0 && bucket.state.table().is_standby()) {
    token_clock_.OnPrimaryStarted(bucket);
  }
  return FindRefusal(bucket, evaluation.mutations, 0).value_or(evaluation);
}

size_t BucketEvaluator::GetAdmissibleResultBytes(const Bucket& bucket) const {
  size_t owned_bytes = replicator_.GetPendingBytes(bucket);
  // The parts of one legal request stay below this, and the link then still admits small requests.
  if (owned_bytes > kMaxResultBytes) return 0;
  owned_bytes += peers_.background_bytes();
  // Unsent replies alone refuse little. The next large reply closes their sessions instead.
  if (owned_bytes > MemoryAccount::kGuaranteedBytes)
    owned_bytes += responder_.GetUnsentReplyBytes();
  const MemoryPool& pool = node_.runtime.memory_pool();
  return std::min(GetMaxResultBytes(pool), GetAdmissibleBytes(pool, owned_bytes, kResultCopyCount));
}

Verdict BucketEvaluator::RefuseLargeResults(Bucket& bucket, const Verdict& verdict,
                                            size_t max_result_bytes) {
  if (max_result_bytes < GetMaxResultBytes(node_.runtime.memory_pool())) {
    node_.CountEvent("large_results_refused");
    responder_.RecordMemoryShortage();
    return {ReplyCode::kOverloaded};
  }
  // This bounds the time that a node spends on such evaluations.
  replicator_.AddPendingBytes(bucket, max_result_bytes);
  if (max_result_bytes == kMaxResultBytes) return verdict;
  return {ReplyCode::kInvalid, ErrorCode::kBucketFull, verdict.failed_index};
}

std::optional<Evaluation> BucketEvaluator::FindRefusal(Bucket& bucket, std::string_view mutations,
                                                       size_t added_bytes) {
  const Verdict verdict = ImageEncoder::IsAnyAboveShare(bucket.state)
                              ? Verdict{ReplyCode::kOverloaded}
                              : replicator_.AdmitEntry(bucket, mutations.size() + added_bytes);
  if (!verdict.ok()) [[unlikely]] {
    if (verdict.code == ReplyCode::kOverloaded) responder_.RecordMemoryShortage();
    return Evaluation{verdict};
  }
  if (bucket.suffix != nullptr && replicator_.HasExcessPreimages(bucket, mutations)) {
    node_.CountEvent("writes_awaiting_image");
    return Evaluation{{ReplyCode::kUnavailable}};
  }
  if (key_count_monitor_.AdmitMutations(bucket.state.table(), mutations)) return std::nullopt;
  return Evaluation{{ReplyCode::kUnavailable}, kKeyCountLockedBody};
}

size_t BucketEvaluator::DeleteExpiredKeys(Bucket& bucket, size_t max_count) {
  const uint64_t now_ms = node_.GetUnixTimeMs();
  ByteBuffer deletions;
  size_t key_count = 0;
  for (const auto& [expiry_ms, key] : bucket.state.table().expiries()) {
    if (expiry_ms > now_ms || key_count == max_count) break;
    if (bucket.state.FindLock(key) != nullptr) continue;
    Encoder(deletions).Write(Mutation{MutationType::kDelete, key});
    ++key_count;
  }
  AppendDeletions(bucket, deletions);
  return key_count;
}

void BucketEvaluator::AppendDeletions(Bucket& bucket, const ByteBuffer& deletions) {
  if (deletions.empty()) return;
  node_.CountEvent("expiry_entries");
  key_count_monitor_.RecordExpiries(bucket.state.table(), deletions.view());
  replicator_.Append(bucket,
                     WriteEntry{.mutations = deletions.view(), .time = node_.GetFeedTime(bucket)});
}

void BucketEvaluator::AppendWrite(Bucket& bucket, const Caller& caller, std::string_view mutations,
                                  std::string_view results,
                                  std::optional<CommitDecision> decision) {
  // These would be copied several times, only to be trimmed together with all earlier results.
  // A token's record is built from them, so they stay for that.
  if (results.size() > node_.memory.GetResultLimitBytes(bucket) &&
      !(decision && decision->results_bucket) && !HasPutWithResults(mutations)) {
    results = {};
  }
  replicator_.Append(bucket, WriteEntry{mutations, MakeResult(bucket, caller, results),
                                        std::move(decision), node_.GetFeedTime(bucket)});
  LimitResultBytes(bucket);
}

StoredResult BucketEvaluator::MakeResult(const Bucket& bucket, const Caller& caller,
                                         std::string_view results) const {
  return {
      {bucket.primary_epoch, node_.GetNodeTimeMs()}, caller.client_id, caller.request_id, results};
}

void BucketEvaluator::LimitResultBytes(Bucket& bucket) {
  if (bucket.state.results().byte_count() > node_.memory.GetResultLimitBytes(bucket)) {
    TrimResults(bucket);
  }
}

void BucketEvaluator::TrimResults(Bucket& bucket) {
  // Results of earlier epochs have another clock's stamps, and count as old as this epoch.
  const bool is_old_epoch = node_.runtime.GetTime() - bucket.primary_start_time > kResultRetention;
  const size_t result_count = bucket.state.results().CountDroppable(
      node_.GetNodeTimeMs(), is_old_epoch ? ToMilliseconds(kResultRetention) : UINT64_MAX,
      node_.memory.GetResultLimitBytes(bucket) / 2, is_old_epoch ? bucket.primary_epoch : 0);
  if (result_count > 0) replicator_.Append(bucket, TrimResultsEntry{result_count}, Urgency::kLazy);
}

}  // namespace pairkv
