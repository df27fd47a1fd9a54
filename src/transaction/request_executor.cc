#include "transaction/request_executor.h"

#include <algorithm>
#include <string>

#include "common/format_version.h"
#include "protocol/keys.h"
#include "protocol/script_request.h"
#include "snapshot/replay_evaluator.h"
#include "snapshot/restore_handler.h"
#include "store/validation.h"
#include "transaction/token_results.h"

namespace pairkv {
namespace {

using OperationBuckets = absl::InlinedVector<BucketId, 8>;

OperationBuckets ComputeBuckets(OperationSpan operations, size_t bucket_count) {
  OperationBuckets buckets;
  for (const OperationView& operation : operations) {
    buckets.push_back(ComputeBucket(operation.key, bucket_count));
  }
  return buckets;
}

Freshness GetFreshness(ExecuteMode mode, OperationSpan operations) {
  if (mode != ExecuteMode::kUnconfirmed) return Freshness::kConfirmed;
  return operations.size() == 1 && operations[0].code == OpCode::kGet &&
                 (operations[0].flags & kAcceptProvisional) != 0
             ? Freshness::kProvisional
             : Freshness::kCommitted;
}

}  // namespace

void RequestExecutor::ExecuteRequest(const Caller& caller, const Request& request) {
  switch (request.kind) {
    case RequestKind::kFinish:
      return participant_.OnFinishRequest(caller, request);
    case RequestKind::kReadBuckets:
      return reader_.ReadBuckets(caller, request.body);
    case RequestKind::kCountNodeKeys:
      return reader_.CountNodeKeys(caller, request.body);
    default:
      ++request_counter_;
      return AdmitCall({caller, request, context_.GetTime() + context_.tuning.max_wait});
  }
}

void RequestExecutor::AdmitCall(Call call) {
  const NodeContext& node = context_.node;
  const Request& request = call.request;
  if (Bucket* bucket = node.buckets.FindPrimary(request.bucket, request.epoch)) {
    if (context_.replicator.IsOverloaded(*bucket)) {
      node.CountEvent("requests_refused_overloaded");
      return context_.Respond(call.caller, {ReplyCode::kOverloaded});
    }
    call.lock_wait = {bucket->state.position().index};
    return RunCall(call, *bucket);
  }
  if (request.bucket >= node.map.bucket_count()) return context_.RefuseMalformed(call.caller);
  const Route& route = node.map.GetRoute(request.bucket);
  const bool may_become_primary =
      request.epoch > route.epoch ||
      (request.epoch == route.epoch && !route.is_active && route.primary == node.self);
  auto resume = [this, call, body = std::string(request.body)]() mutable {
    call.request.body = body;
    // A client that has reconnected relies on its earlier requests never running.
    if (context_.responder.IsConnected(call.caller)) AdmitCall(call);
  };
  if (!may_become_primary || !parked_work_.TryPark(request.bucket, call.deadline,
                                                   request.body.size(), std::move(resume))) {
    context_.RefuseRoute(call.caller, request.bucket);
  }
}

void RequestExecutor::RunCall(const Call& call, Bucket& bucket) {
  switch (call.request.kind) {
    case RequestKind::kExecute:
      return RunOperations(call, bucket);
    case RequestKind::kPrepare:
      return participant_.OnPrepareRequest(call.caller, bucket, call.request);
    case RequestKind::kResolve:
      return ResolveRequest(call, bucket);
    case RequestKind::kScanKeys:
      return ScanKeys(call, bucket);
    case RequestKind::kVerify:
      return VerifyCopies(call.caller, bucket);
    case RequestKind::kStandby:
      return RunStandbyRequest(call, bucket);
    case RequestKind::kRestore:
      if (const auto reply = ExecuteRestoreRequest(
              context_.node, context_.replicator, bucket, call.request.body, [&](uint64_t ttl_ms) {
                return context_.evaluator.token_clock().StartRestoredRetention(bucket, ttl_ms);
              })) {
        return context_.RespondWhenCommitted(bucket, call.caller, {{}, EncodeToString(*reply)},
                                             /*has_written=*/false);
      }
      [[fallthrough]];
    default:
      return context_.RefuseMalformed(call.caller);
  }
}

LockWaiters::ResumeCallback RequestExecutor::SaveCall(const Call& call) {
  return [this, call = call, body = std::string(call.request.body)](const LockWait& wait) mutable {
    call.request.body = body;
    call.lock_wait = wait;
    Bucket* bucket = context_.node.buckets.FindPrimary(call.request.bucket, call.request.epoch);
    if (bucket == nullptr) return context_.RefuseRoute(call.caller, call.request.bucket);
    if (context_.replicator.IsOverloaded(*bucket)) {
      return context_.Respond(call.caller, {ReplyCode::kOverloaded});
    }
    RunCall(call, *bucket);
  };
}

void RequestExecutor::RunOperations(const Call& call, Bucket& bucket) {
  OperationList operations;
  if (!Decode(call.request.body, operations) || operations.empty()) {
    return context_.RefuseMalformed(call.caller);
  }
  if (const Verdict verdict = ValidateRequest(operations); !verdict.ok()) {
    return context_.Respond(call.caller, verdict);
  }
  if ((HasRangeTokens(operations) || HasScript(operations)) &&
      context_.node.cluster_format_version < kVersion5FormatVersion) {
    return context_.RefuseMalformed(call.caller);
  }
  if (HasScript(operations)) return RunScript(call, bucket, operations);
  const OperationBuckets buckets = ComputeBuckets(operations, context_.node.map.bucket_count());
  const auto home_count = static_cast<size_t>(std::ranges::count(buckets, bucket.id));
  const ExecuteMode mode = call.request.mode;
  const bool has_writes = HasWrites(operations);
  const bool is_valid =
      mode == ExecuteMode::kUnlocksReads
          ? home_count == 0 && has_writes
          : home_count > 0 || (mode == ExecuteMode::kFollowsConflict && has_writes);
  if (!is_valid || mode > ExecuteMode::kMax) return context_.RefuseMalformed(call.caller);
  if (home_count < buckets.size() || mode == ExecuteMode::kRetriesFailedCheck ||
      HasRangeTokens(operations)) {
    return coordinator_.StartAttempt(call.caller, bucket, call.request.body, buckets, mode);
  }
  if (has_writes) return RunWrite(call, bucket, operations);
  if (const PreparedWrite* owner =
          reader_.ReadBucket(call.caller, bucket, operations, GetFreshness(mode, operations))) {
    WaitForOutcome(call, bucket, *owner);
  }
}

void RequestExecutor::RunScript(const Call& call, Bucket& home, OperationList& operations) {
  const bool has_range_tokens = HasRangeTokens(operations);
  const OperationView script = operations.back();
  operations.pop_back();
  const OperationBuckets buckets = ComputeBuckets(operations, context_.node.map.bucket_count());
  const auto key_buckets = std::span(buckets).last(
      static_cast<size_t>(std::ranges::count_if(operations, IsDeclaration, &OperationView::code)));
  const ExecuteMode mode = call.request.mode;
  // No participant could rebuild the decision of a lost home, so that home must have a declared
  // key.
  if (has_range_tokens || (mode != ExecuteMode::kPlain && mode != ExecuteMode::kFollowsConflict) ||
      (!key_buckets.empty() && std::ranges::count(key_buckets, home.id) == 0)) {
    return context_.RefuseMalformed(call.caller);
  }
  if (const Verdict verdict = context_.scripts.AdmitScript(script); !verdict.ok()) {
    return context_.Respond(call.caller, verdict);
  }
  if (std::ranges::count(buckets, home.id) == std::ssize(buckets)) {
    return RunWrite(call, home, operations, &script);
  }
  coordinator_.StartAttempt(call.caller, home, call.request.body, buckets, mode);
}

void RequestExecutor::RunWrite(const Call& call, Bucket& bucket, OperationSpan operations,
                               const OperationView* script) {
  if (IsPastDeadline(call.caller, context_.node.runtime)) {
    return context_.Respond(call.caller, {ReplyCode::kNotApplied});
  }
  const uint64_t time_ms = context_.node.GetUnixTimeMs();
  if (const auto conflict = context_.evaluator.FindLockConflict(bucket, operations, time_ms)) {
    const ReplyCode code = lock_waiters_.TryWait(
        bucket, *conflict, call.lock_wait,
        {.ignores_pending = call.request.mode == ExecuteMode::kFollowsConflict,
         .retained_bytes = call.request.body.size(),
         .caller = call.caller},
        SaveCall(call));
    if (code == ReplyCode::kOk) return;
    return context_.Respond(call.caller, {code, ErrorCode::kNone, conflict->operation_index},
                            context_.EncodeConflict(*conflict, operations));
  }
  Evaluation evaluation = context_.evaluator.Evaluate(bucket, operations, time_ms);
  if (script != nullptr && evaluation.verdict.ok()) {
    evaluation =
        context_.scripts.RunScript(bucket, operations, *script, evaluation, {time_ms}).evaluation;
  }
  const bool has_written = !evaluation.mutations.empty();
  if (has_written && std::ranges::any_of(operations, StoresResults, &OperationView::code)) {
    const Verdict verdict = context_.AdmitTokenResults(bucket, evaluation.body.size());
    if (!verdict.ok()) return context_.Respond(call.caller, verdict);
  }
  if (has_written) {
    context_.evaluator.AppendWrite(bucket, call.caller, evaluation.mutations, evaluation.body);
  }
  context_.RespondWhenCommitted(bucket, call.caller, evaluation, has_written);
}

void RequestExecutor::RunStandbyRequest(const Call& call, Bucket& bucket) {
  const std::string_view body = call.request.body;
  if (body.empty()) {
    return context_.RespondWhenCommitted(bucket, call.caller,
                                         {{}, EncodeToString(InspectStandby(bucket.state.table()))},
                                         /*has_written=*/false);
  }
  OperationList operations;
  const auto buckets = Decode(body, operations)
                           ? FindReplayBuckets(operations, context_.node.map.bucket_count())
                           : std::nullopt;
  if (!buckets || bucket.id != kStandbyHome ||
      context_.node.cluster_format_version < kVersion5FormatVersion) {
    return context_.RefuseMalformed(call.caller);
  }
  coordinator_.StartAttempt(call.caller, bucket, body, *buckets, ExecuteMode::kPlain);
}

void RequestExecutor::ResolveRequest(const Call& call, Bucket& bucket) {
  const Caller& caller = call.caller;
  ResolveBody attempt;
  if (!Decode(call.request.body, attempt)) return context_.RefuseMalformed(caller);
  if (attempt.epoch > call.request.epoch) return context_.RefuseRoute(caller, bucket.id);
  if (lock_waiters_.IsWaiting(bucket.id, caller.client_id, attempt.request_id) ||
      coordinator_.IsRunning(bucket, caller.client_id, attempt.request_id)) {
    context_.node.CountEvent("resolves_pending");
    return context_.Respond(caller, {ReplyCode::kPending});
  }
  const ResultLog& results = bucket.state.results();
  const ResultStamp earliest{attempt.epoch, attempt.node_time_ms};
  Evaluation answer;
  if (const auto body = results.Find(caller.client_id, attempt.request_id, earliest)) {
    context_.node.CountEvent("resolves_applied");
    answer.body = *body;
    if (body->empty()) answer = {{ReplyCode::kUnknown}, kAppliedWithoutResults};
  } else if (results.IsCompleteSince(earliest)) {
    context_.node.CountEvent("resolves_not_applied");
    answer.verdict.code = ReplyCode::kNotApplied;
  } else {
    context_.node.CountEvent("resolves_expired");
    answer.verdict.code = ReplyCode::kUnknown;
  }
  context_.RespondWhenCommitted(bucket, caller, answer, /*has_written=*/false);
}

void RequestExecutor::ScanKeys(const Call& call, Bucket& bucket) {
  // A write that has returned may still be only prepared here.
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    if (prepared.index <= call.lock_wait.arrival_index) {
      return WaitForOutcome(call, bucket, prepared);
    }
  }
  ListKeysBody page;
  if (!Decode(call.request.body, page)) return context_.RefuseMalformed(call.caller);
  key_scanner_.StartScan(call.caller, bucket, page.min_hash);
}

void RequestExecutor::VerifyCopies(const Caller& caller, Bucket& bucket) {
  const BucketState& state = bucket.state;
  const VerifyReport report{false, state.table().user_key_count(), state.prepared_writes().size(),
                            state.outcomes().size()};
  context_.replicator.CompareCopies(bucket, [this, caller, report, bucket_id = bucket.id](
                                                CommitStatus status, std::string_view /*payload*/) {
    if (status == CommitStatus::kEpochEnded) return context_.RefuseRoute(caller, bucket_id);
    VerifyReport completed_report = report;
    completed_report.is_equal = status == CommitStatus::kCommitted;
    context_.Respond(caller, {}, EncodeToString(completed_report));
  });
}

void RequestExecutor::WaitForOutcome(const Call& call, const Bucket& bucket,
                                     const PreparedWrite& owner) {
  const ReplyCode code = lock_waiters_.TryWaitForOutcome(
      bucket, owner, call.lock_wait, call.deadline, call.request.body.size(), SaveCall(call));
  if (code != ReplyCode::kOk) context_.Respond(call.caller, {code});
}

}  // namespace pairkv
