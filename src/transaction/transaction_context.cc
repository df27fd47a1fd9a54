#include "transaction/transaction_context.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/planted_bug.h"
#include "protocol/provisional_version.h"

namespace pairkv {
namespace {
constexpr size_t kMaxStoredResultBytes = size_t{64} << 20U;
constexpr Duration kSuspectSilence = 3 * PeerNetwork::kMaxLazyDelay;
constexpr Duration kMinReportInterval = std::chrono::milliseconds(10);
}  // namespace

LockConflict TransactionContext::FindLockConflict(const Bucket& bucket,
                                                  OperationSpan operations) const {
  if (bucket.state.prepared_writes().empty()) return {};
  // Reading an expired key deletes it.
  const LockMode mode =
      HasWrites(operations) || bucket.state.table().HasExpiredKeys(node.GetUnixTimeMs())
          ? LockMode::kExclusive
          : LockMode::kShared;
  for (uint32_t index = 0; index < operations.size(); ++index) {
    if (const PreparedWrite* owner = bucket.state.FindLock(operations[index].key, mode))
      return {owner, index};
  }
  return {};
}

bool HasWrites(OperationSpan operations) {
  return std::any_of(operations.begin(), operations.end(),
                     [](const OperationView& operation) { return IsWrite(operation.code); });
}

LogIndex ResolveCheckedVersion(const OperationView& check, const Bucket& bucket) {
  const auto version = static_cast<uint64_t>(check.number);
  const std::optional<ProvisionalVersion> provisional = ProvisionalVersion::Decode(version);
  return provisional && (provisional->epoch == bucket.primary_epoch ||
                         IsPlanted(PlantedBug::kProvisionalIgnoresEpoch))
             ? provisional->index
             : version;
}

Evaluation TransactionContext::Evaluate(Bucket& bucket, OperationSpan operations) {
  const uint64_t now_ms = node.GetUnixTimeMs();
  const KeyTable& table = bucket.state.table();
  if (table.HasExpiredKeys(now_ms)) {
    // An expired key is only ever seen as absent through a replicated deletion, so that it cannot
    // return under a primary with a slower clock.
    ByteBuffer deletions;
    for (const OperationView& operation : operations) {
      const uint64_t expiry_ms = table.Find(operation.key).expiry_ms;
      if (expiry_ms != 0 && expiry_ms <= now_ms) {
        Encoder(deletions).Write(Mutation{MutationType::kDelete, operation.key});
      }
    }
    AppendDeletions(bucket, deletions);
  }
  OperationList resolved;
  for (size_t index = 0; index < operations.size(); ++index) {
    if (operations[index].code != OpCode::kCheckVersion) continue;
    const auto version = static_cast<int64_t>(ResolveCheckedVersion(operations[index], bucket));
    if (version == operations[index].number) continue;
    if (resolved.empty()) resolved.assign(operations.begin(), operations.end());
    resolved[index].number = version;
  }
  return evaluator_.Evaluate(bucket.state, resolved.empty() ? operations : resolved, now_ms,
                             node.growth_errors);
}

size_t TransactionContext::DeleteExpiredKeys(Bucket& bucket, size_t max_count) {
  const uint64_t now_ms = node.GetUnixTimeMs();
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

void TransactionContext::AppendDeletions(Bucket& bucket, const ByteBuffer& deletions) {
  if (deletions.empty()) return;
  node.CountEvent("expiry_entries");
  replicator.Append(bucket, WriteEntry{deletions.view()});
}

void TransactionContext::AppendWrite(Bucket& bucket, const Caller& caller,
                                     std::string_view mutations, std::string_view results,
                                     std::optional<CommitDecision> decision) {
  replicator.Append(
      bucket, WriteEntry{mutations, MakeResult(bucket, caller, results), std::move(decision)});
  LimitResultBytes(bucket);
}

StoredResult TransactionContext::MakeResult(const Bucket& bucket, const Caller& caller,
                                            std::string_view results) const {
  return {
      {bucket.primary_epoch, node.GetNodeTimeMs()}, caller.client_id, caller.request_id, results};
}

void TransactionContext::LimitResultBytes(Bucket& bucket) {
  if (bucket.state.results().byte_count() > kMaxStoredResultBytes) TrimResults(bucket);
}

void TransactionContext::TrimResults(Bucket& bucket) {
  // Results of earlier epochs are at least as old as this one, whatever clock stamped them.
  const bool is_old_epoch = node.runtime.GetTime() - bucket.primary_start_time > kResultRetention;
  const size_t result_count = bucket.state.results().CountDroppable(
      node.GetNodeTimeMs(), ToMilliseconds(kResultRetention), kMaxStoredResultBytes / 2,
      is_old_epoch ? bucket.primary_epoch : 0);
  if (result_count > 0) replicator.Append(bucket, TrimResultsEntry{result_count}, Urgency::kLazy);
}

auto TransactionContext::MakeResponder(const Bucket& bucket, const Caller& caller,
                                       const Evaluation& evaluation, bool has_written) {
  return [this, caller, read_stamp = evaluation.read_stamp, verdict = evaluation.verdict,
          bucket_id = bucket.id, has_written](CommitStatus status, std::string_view body) {
    if (status != CommitStatus::kEpochEnded) {
      responder.Respond(caller, verdict, body, read_stamp);
    } else if (has_written) {
      node.CountEvent("writes_left_unknown");
      Respond(caller, ReplyCode::kUnknown);
    } else {
      responder.Respond(caller, {ReplyCode::kWrongRoute}, EncodeRoute(bucket_id), 0);
    }
  };
}

void TransactionContext::RespondWhenCommitted(Bucket& bucket, const Caller& caller,
                                              const Evaluation& evaluation, bool has_written) {
  if (IsPlanted(PlantedBug::kNoReadConfirmation) && replicator.IsCommitted(bucket)) {
    responder.Respond(caller, evaluation.verdict, evaluation.body, evaluation.read_stamp);
    return;
  }
  replicator.WhenCommitted(bucket, evaluation.body,
                           MakeResponder(bucket, caller, evaluation, has_written));
}

void TransactionContext::RespondUnconfirmed(Bucket& bucket, const Caller& caller,
                                            const Evaluation& evaluation) {
  if (replicator.IsCommitted(bucket) || IsPlanted(PlantedBug::kUnconfirmedUncommittedRead)) {
    responder.Respond(caller, evaluation.verdict, evaluation.body, evaluation.read_stamp);
    return;
  }
  replicator.WhenEntriesCommitted(bucket, evaluation.body,
                                  MakeResponder(bucket, caller, evaluation, /*has_written=*/false));
}

std::optional<uint64_t> TransactionContext::RespondProvisionally(const Bucket& bucket,
                                                                 const Caller& caller,
                                                                 const Evaluation& evaluation) {
  ResultView result;
  PAIRKV_CHECK(Decode(evaluation.body, result), "expected one result in bucket={}", bucket.id);
  const std::optional<uint64_t> version =
      ProvisionalVersion{bucket.primary_epoch, result.version}.Encode();
  if (version) {
    result.version = *version;
    RespondWithResult(caller, evaluation.verdict, result);
  }
  return version;
}

NodeId TransactionContext::FindActivePrimary(BucketId bucket) const {
  const bool is_active = bucket < node.map.bucket_count() && node.map.IsActive(bucket);
  return is_active ? node.map.GetPrimaryNode(bucket) : kNoNode;
}

bool TransactionContext::TryRespondWithKeptValue(const Bucket& bucket, const Caller& caller,
                                                 std::string_view key) {
  const CommittedValues::Value* value = committed_values.FindValue(bucket, key);
  if (value == nullptr) return false;
  RespondWithResult(
      caller, {},
      {.found = true, .heat = GetHeat(key), .version = value->version, .value = value->bytes});
  return true;
}

void TransactionContext::RespondWithResult(const Caller& caller, const Verdict& verdict,
                                           const ResultView& result) {
  reply_body_.Reset(kMaxIdleBufferBytes);
  Encoder(reply_body_).Write(result);
  responder.Respond(caller, verdict, reply_body_.view(), 0);
}

void TransactionContext::ExpectAnswer(BucketId bucket) {
  if (const NodeId primary = FindActivePrimary(bucket); primary != kNoNode) {
    peers.ExpectAnswer(primary);
  }
  ReportIfSilent(bucket);
}

void TransactionContext::ReportIfSilent(BucketId bucket) {
  const NodeId primary = FindActivePrimary(bucket);
  if (primary == kNoNode) return;
  const Duration silence = peers.GetSilence(primary);
  if (silence < kSuspectSilence || node.runtime.GetTime() < next_report_time_) return;
  next_report_time_ = node.runtime.GetTime() + kMinReportInterval;
  node.agent.ReportSuspect(primary, silence);
}

std::string TransactionContext::EncodeRoute(BucketId bucket) const {
  return bucket < node.map.bucket_count() ? EncodeToString(node.map.GetRoute(bucket).RemoveBase())
                                          : "";
}

std::string TransactionContext::EncodePeerRoute(BucketId bucket) const {
  return bucket < node.map.bucket_count() ? EncodeToString(node.map.GetRoute(bucket)) : "";
}

std::string TransactionContext::EncodeConflict(const LockConflict& conflict,
                                               OperationSpan operations) {
  node.CountEvent("lock_conflicts");
  const AttemptId& owner = conflict.owner->entry.attempt;
  const std::string_view key = operations[conflict.operation_index].key;
  const std::string sequence = owner.is_one_round() ? EncodeToString(owner.sequence) : "";
  return EncodeToString(ResultView{.found = true,
                                   .heat = heat_tracker().Observe(key, true, node.GetUnixTimeMs()),
                                   .version = owner.epoch,
                                   .number = owner.home,
                                   .value = sequence});
}

}  // namespace pairkv
