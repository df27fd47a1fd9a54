#include "transaction/request_executor.h"

#include <algorithm>

#include "common/format_version.h"
#include "common/planted_bug.h"
#include "protocol/keys.h"
#include "snapshot/restore_handler.h"
#include "transaction/bucket_reader.h"

namespace pairkv {
namespace {
constexpr Duration kMaxWait = std::chrono::seconds(1);
constexpr Duration kExpiryInterval = std::chrono::milliseconds(100);
constexpr size_t kParkedOverheadBytes = 256;
constexpr size_t kMaxParkedBytes = size_t{64} << 20U;
constexpr size_t kExpiredKeysPerEntry = 1000;

bool IsValidHeader(const PrepareHeader& header, BucketId bucket, size_t bucket_count) {
  const BucketList& buckets = header.buckets;
  if (header.home != bucket) return header.home < bucket_count && buckets.empty();
  return buckets.size() >= 2 && buckets.size() <= kMaxOneRoundBucketCount &&
         std::ranges::count(buckets, bucket) == 1 && std::ranges::max(buckets) < bucket_count;
}

bool IsUnconfirmedGet(const Request& request, OperationSpan operations) {
  return request.kind == RequestKind::kExecuteUnconfirmed && operations.size() == 1 &&
         operations[0].code == OpCode::kGet;
}

}  // namespace

RequestExecutor::RequestExecutor(TransactionContext& context, LockWaiters& lock_waiters,
                                 Participant& participant, Coordinator& coordinator)
    : context_(context),
      lock_waiters_(lock_waiters),
      participant_(participant),
      coordinator_(coordinator),
      request_counter_(context.node.runtime.counters().Get("requests")),
      expiry_timer_(context.node.runtime, [this] { ExpireParkedRequests(); }) {}

void RequestExecutor::Execute(const Caller& caller, const Request& request) {
  ++request_counter_;
  Admit(caller, request, context_.node.runtime.GetTime() + kMaxWait);
}

void RequestExecutor::OnRouteChanged(BucketId bucket) {
  const auto requests = parked_requests_.extract(bucket);
  if (requests.empty()) return;
  for (const ParkedRequest& parked : requests.mapped()) {
    parked_bytes_ -= parked.saved.body.size() + kParkedOverheadBytes;
    // A client that has reconnected relies on its earlier requests never running.
    if (context_.responder.IsConnected(parked.saved.caller)) {
      Admit(parked.saved.caller, parked.saved.GetRequest(), parked.deadline);
    }
  }
}

void RequestExecutor::Admit(const Caller& caller, const Request& request, Time deadline) {
  NodeContext& node = context_.node;
  if (Bucket* bucket = node.buckets.FindPrimary(request.bucket, request.epoch)) {
    if (context_.replicator.IsOverloaded(*bucket)) {
      node.CountEvent("requests_refused_overloaded");
      context_.Respond(caller, ReplyCode::kOverloaded);
    } else {
      Run(caller, request, *bucket, {node.runtime.GetTime(), bucket->state.position().index});
    }
    return;
  }
  if (request.bucket >= node.map.bucket_count()) {
    RefuseMalformed(caller);
    return;
  }
  const Route& route = node.map.GetRoute(request.bucket);
  const bool may_become_primary =
      request.epoch > route.epoch ||
      (request.epoch == route.epoch && !route.is_active && route.primary == node.self);
  if (!may_become_primary || node.runtime.GetTime() >= deadline ||
      parked_bytes_ > kMaxParkedBytes) {
    RefuseRoute(caller, request.bucket);
    return;
  }
  context_.copy_sender.Prioritize(request.bucket);
  parked_requests_[request.bucket].push_back({{caller, request}, deadline});
  parked_bytes_ += request.body.size() + kParkedOverheadBytes;
  expiry_timer_.Start(kExpiryInterval);
}

void RequestExecutor::Run(const Caller& caller, const Request& request, Bucket& bucket,
                          const Arrival& arrival) {
  switch (request.kind) {
    case RequestKind::kExecute:
    case RequestKind::kExecuteAfterConflict:
    case RequestKind::kExecuteOptimistic:
    case RequestKind::kExecuteValidated:
    case RequestKind::kExecuteValidatedByKey:
    case RequestKind::kExecuteUnconfirmed:
      return RunOperations(caller, request, bucket, arrival);
    case RequestKind::kPrepare:
      return RunPrepare(caller, request, bucket, arrival);
    case RequestKind::kResolve:
      return Resolve(caller, request, bucket);
    case RequestKind::kListKeys:
    case RequestKind::kCountKeys:
      return Inspect(caller, request, bucket, arrival);
    case RequestKind::kVerify:
      return Verify(caller, bucket);
    case RequestKind::kRestore:
      if (const auto reply =
              ExecuteRestoreRequest(context_.node, context_.replicator, bucket, request.body)) {
        return context_.RespondWhenCommitted(bucket, caller, {{}, EncodeToString(*reply)}, false);
      }
      break;
    case RequestKind::kReadBuckets:  // DataPlane handles these.
    case RequestKind::kCountNodeKeys:
    case RequestKind::kConfirmEpoch:
    case RequestKind::kFinish:
      break;
  }
  RefuseMalformed(caller);
}

void RequestExecutor::RunOperations(const Caller& caller, const Request& request, Bucket& bucket,
                                    const Arrival& arrival) {
  OperationList operations;
  if (!Decode(request.body, operations)) return RefuseMalformed(caller);
  if (const Verdict verdict = ValidateOperations(operations); !verdict.ok()) {
    return context_.responder.Respond(caller, verdict, {}, 0);
  }
  absl::InlinedVector<BucketId, 8> buckets;
  for (const OperationView& operation : operations) {
    buckets.push_back(ComputeBucket(operation.key, context_.node.map.bucket_count()));
  }
  const auto home_count =
      static_cast<size_t>(std::count(buckets.begin(), buckets.end(), bucket.id));
  const bool is_validated = request.kind == RequestKind::kExecuteValidated ||
                            request.kind == RequestKind::kExecuteValidatedByKey;
  if (is_validated ? home_count > 0 || !HasWrites(operations) : home_count == 0) {
    return RefuseMalformed(caller);
  }
  const bool will_retry = request.kind == RequestKind::kExecuteOptimistic;
  if (home_count < buckets.size() || will_retry) {
    return coordinator_.Start(caller, bucket, request.body, buckets, will_retry);
  }

  const bool has_writes = HasWrites(operations);
  const LockConflict conflict = context_.FindLockConflict(bucket, operations);
  if (conflict.owner == nullptr || (IsPlanted(PlantedBug::kReadIgnoresLocks) && !has_writes)) {
    Evaluation evaluation = context_.Evaluate(bucket, operations);
    if (IsUnconfirmedGet(request, operations) && evaluation.verdict.ok() &&
        !context_.replicator.IsCommitted(bucket)) {
      if ((operations[0].flags & kAcceptProvisional) != 0 &&
          context_.RespondProvisionally(bucket, caller, evaluation)) {
        return context_.node.CountEvent("provisional_reads");
      }
      if (context_.TryRespondWithKeptValue(bucket, caller, operations[0].key)) {
        return context_.node.CountEvent("reads_of_kept_values");
      }
    }
    if (!has_writes && evaluation.verdict.ok()) {
      evaluation.verdict.failed_index = ComputeSettledIndex(bucket, evaluation.read_stamp);
    }
    // An error ends the caller's transaction, so no later check would detect that it is stale.
    if (request.kind == RequestKind::kExecuteUnconfirmed && !has_writes &&
        (evaluation.verdict.ok() || IsPlanted(PlantedBug::kUnconfirmedFailure))) {
      return context_.RespondUnconfirmed(bucket, caller, evaluation);
    }
    const bool has_written = !evaluation.mutations.empty();
    if (has_written) context_.AppendWrite(bucket, caller, evaluation.mutations, evaluation.body);
    context_.RespondWhenCommitted(bucket, caller, evaluation, has_written);
  } else if (!has_writes) {
    WaitForOutcome(caller, request, bucket, *conflict.owner, arrival);
  } else {
    HandleWriteConflict(caller, request, bucket, arrival, conflict, operations);
  }
}

void RequestExecutor::RunPrepare(const Caller& caller, const Request& request, Bucket& bucket,
                                 const Arrival& arrival) {
  const size_t bucket_count = context_.node.map.bucket_count();
  const auto is_in_bucket = [&](const OperationView& operation) {
    return operation.code != OpCode::kStoreResults &&
           ComputeBucket(operation.key, bucket_count) == bucket.id;
  };
  PrepareHeader header;
  OperationList operations;
  if (context_.node.cluster_format_version < kOneRoundFormatVersion || caller.client_id == 0 ||
      !Decode(request.body, header, operations) ||
      !IsValidHeader(header, bucket.id, bucket_count) ||
      !std::ranges::all_of(operations, is_in_bucket)) {
    return RefuseMalformed(caller);
  }
  if (const Verdict verdict = ValidateOperations(operations); !verdict.ok()) {
    return context_.responder.Respond(caller, verdict, {}, 0);
  }
  const AttemptId attempt = MakeOneRoundId(caller, header.home, header.sequence);
  if (bucket.state.HasPrepared(attempt)) return RefuseMalformed(caller);
  if (!context_.responder.MayPrepare(caller, attempt) &&
      !IsPlanted(PlantedBug::kPrepareIgnoresFence)) {
    context_.node.CountEvent("prepares_fenced");
    return context_.Respond(caller, ReplyCode::kNotApplied);
  }
  // A missing vote would keep the keys of the other buckets locked.
  if (context_.replicator.IsBackupSuspect(bucket)) {
    return context_.Respond(caller, ReplyCode::kUnavailable);
  }
  if (const LockConflict conflict = context_.FindLockConflict(bucket, operations); conflict.owner) {
    return HandleWriteConflict(caller, request, bucket, arrival, conflict, operations);
  }
  const Evaluation evaluation = context_.Evaluate(bucket, operations);
  if (evaluation.verdict.ok()) {
    // Nobody can refuse the joined results once every bucket has prepared.
    if (evaluation.body.size() > kMaxResultBytes / kMaxOneRoundBucketCount) {
      return context_.Respond(caller, ReplyCode::kNotApplied);
    }
    participant_.AppendPrepare(bucket,
                               {.attempt = attempt,
                                .mutations = evaluation.mutations,
                                .result = context_.MakeResult(bucket, caller, evaluation.body),
                                .buckets = std::move(header.buckets)},
                               operations);
    context_.LimitResultBytes(bucket);
  }
  context_.RespondWhenCommitted(bucket, caller, evaluation, evaluation.verdict.ok());
}

void RequestExecutor::HandleWriteConflict(const Caller& caller, const Request& request,
                                          Bucket& bucket, const Arrival& arrival,
                                          const LockConflict& conflict, OperationSpan operations) {
  if (lock_waiters_.CanWait(*conflict.owner, /*is_read_only=*/false, arrival.index)) {
    waiting_writes_.emplace(caller.client_id, caller.request_id);
    lock_waiters_.Wait(
        bucket, *conflict.owner, /*is_read_only=*/false, request.body.size(),
        [this, arrival, failed_index = conflict.operation_index,
         saved = SavedRequest(caller, request)](ReplyCode code) {
          waiting_writes_.erase({saved.caller.client_id, saved.caller.request_id});
          if (code == ReplyCode::kUnavailable) {
            return context_.responder.Respond(saved.caller, {code, ErrorCode::kNone, failed_index},
                                              {}, 0);
          }
          Resume(saved, {arrival.time, code == ReplyCode::kOk ? arrival.index : 0});
        },
        /*ignores_pending=*/request.kind == RequestKind::kExecuteAfterConflict);
  } else {
    context_.responder.Respond(
        caller,
        {lock_waiters_.GetRefusalCode(*conflict.owner), ErrorCode::kNone, conflict.operation_index},
        context_.EncodeConflict(conflict, operations), 0);
  }
}

void RequestExecutor::Resolve(const Caller& caller, const Request& request, Bucket& bucket) {
  ResolveBody attempt;
  if (!Decode(request.body, attempt)) return RefuseMalformed(caller);
  if (attempt.epoch > request.epoch) return RefuseRoute(caller, bucket.id);
  if (waiting_writes_.contains({caller.client_id, attempt.request_id}) ||
      coordinator_.IsRunning(bucket.id, caller.client_id, attempt.request_id)) {
    context_.node.CountEvent("resolves_pending");
    return context_.Respond(caller, ReplyCode::kPending);
  }
  const ResultLog& results = bucket.state.results();
  const ResultStamp earliest{attempt.epoch, attempt.node_time_ms};
  Evaluation answer;
  if (const auto body = results.Find(caller.client_id, attempt.request_id, earliest)) {
    context_.node.CountEvent("resolves_applied");
    answer.body = *body;
  } else if (results.IsCompleteSince(earliest)) {
    context_.node.CountEvent("resolves_not_applied");
    answer.verdict.code = ReplyCode::kNotApplied;
  } else {
    context_.node.CountEvent("resolves_expired");
    answer.verdict.code = ReplyCode::kUnknown;
  }
  context_.RespondWhenCommitted(bucket, caller, answer, false);
}

void RequestExecutor::Inspect(const Caller& caller, const Request& request, Bucket& bucket,
                              const Arrival& arrival) {
  // A write that has returned may still be only prepared here.
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    if (prepared.index <= arrival.index) {
      return WaitForOutcome(caller, request, bucket, prepared, arrival);
    }
  }
  while (context_.DeleteExpiredKeys(bucket, kExpiredKeysPerEntry) > 0) {
  }
  const KeyTable& table = bucket.state.table();
  std::string body;
  if (request.kind == RequestKind::kCountKeys) {
    body = EncodeToString(table.user_key_count());
  } else if (ListKeysBody page; Decode(request.body, page)) {
    return key_lister_.ListKeys(caller, bucket, page.min_hash);
  } else {
    return RefuseMalformed(caller);
  }
  context_.RespondWhenCommitted(bucket, caller, {{}, body}, false);
}

void RequestExecutor::Verify(const Caller& caller, Bucket& bucket) {
  const BucketState& state = bucket.state;
  const VerifyReport report{false, state.table().user_key_count(), state.prepared_writes().size(),
                            state.outcomes().size()};
  context_.replicator.CompareCopies(bucket, [this, caller, report, bucket_id = bucket.id](
                                                CommitStatus status, std::string_view /*payload*/) {
    if (status == CommitStatus::kEpochEnded) return RefuseRoute(caller, bucket_id);
    VerifyReport completed_report = report;
    completed_report.is_equal = status == CommitStatus::kCommitted;
    context_.responder.Respond(caller, {}, EncodeToString(completed_report), 0);
  });
}

void RequestExecutor::WaitForOutcome(const Caller& caller, const Request& request, Bucket& bucket,
                                     const PreparedWrite& owner, const Arrival& arrival) {
  if (lock_waiters_.IsFull()) return context_.Respond(caller, ReplyCode::kOverloaded);
  context_.node.CountEvent("reads_waited_for_lock");
  lock_waiters_.WaitForOutcome(
      bucket, owner, arrival.time + kMaxWait, request.body.size(),
      [this, arrival, saved = SavedRequest(caller, request)](ReplyCode code) {
        if (code == ReplyCode::kOk && context_.node.runtime.GetTime() < arrival.time + kMaxWait) {
          return Resume(saved, arrival);
        }
        context_.Respond(saved.caller, ReplyCode::kUnavailable);
      });
}

void RequestExecutor::Resume(const SavedRequest& saved, const Arrival& arrival) {
  const Request request = saved.GetRequest();
  if (Bucket* bucket = context_.node.buckets.FindPrimary(request.bucket, request.epoch)) {
    Run(saved.caller, request, *bucket, arrival);
  } else {
    RefuseRoute(saved.caller, request.bucket);
  }
}

void RequestExecutor::RefuseRoute(const Caller& caller, BucketId bucket) {
  context_.node.CountEvent("requests_refused_wrong_route");
  context_.responder.Respond(caller, {ReplyCode::kWrongRoute}, context_.EncodeRoute(bucket), 0);
}

void RequestExecutor::RefuseMalformed(const Caller& caller) {
  context_.responder.Respond(caller, {ReplyCode::kInvalid, ErrorCode::kInvalidOperation}, {}, 0);
}

void RequestExecutor::ExpireParkedRequests() {
  std::vector<BucketId> buckets;
  for (const auto& [bucket, requests] : parked_requests_) {
    if (requests.front().deadline <= context_.node.runtime.GetTime()) buckets.push_back(bucket);
  }
  for (const BucketId bucket : buckets) OnRouteChanged(bucket);
  if (!parked_requests_.empty()) expiry_timer_.Start(kExpiryInterval);
}

}  // namespace pairkv
