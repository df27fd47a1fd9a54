#include "transaction/participant.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/format_version.h"
#include "common/planted_bug.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "snapshot/replay_evaluator.h"
#include "store/validation.h"

namespace pairkv {
namespace {

constexpr size_t kMaxOneRoundFailureBytes = size_t{128} << 10U;

bool IsValidHeader(const PrepareHeader& header, BucketId bucket, size_t bucket_count) {
  const BucketList& buckets = header.buckets;
  if (header.home != bucket) return header.home < bucket_count && buckets.empty();
  return buckets.size() >= 2 && buckets.size() <= kMaxOneRoundBucketCount &&
         std::ranges::count(buckets, bucket) == 1 && std::ranges::max(buckets) < bucket_count;
}

}  // namespace

bool Participant::OnPrepare(NodeId coordinator, const Prepare& prepare) {
  OperationList operations;
  FixedTime fixed;
  if (std::max(prepare.attempt.home, prepare.bucket) >= context_.node.map.bucket_count() ||
      prepare.attempt.is_one_round() || !Decode(prepare.operations, operations) ||
      (!IsReplay(operations) && !ValidateOperations(operations).ok()) ||
      (!prepare.fixed_time.empty() && !Decode(prepare.fixed_time, fixed))) {
    return false;
  }
  const Job job{prepare, coordinator};
  Bucket* bucket = context_.node.buckets.FindPrimary(prepare.bucket);
  if (bucket == nullptr) {
    RefuseRoute(job);
  } else if (prepare.fixed_time.empty()) {
    RunPrepare(job, *bucket, operations, {bucket->state.position().index});
  } else {
    ReplacePrepare(job, *bucket, operations, fixed);
  }
  return true;
}

// The previous locks have kept every key from changing, and from being read as expired.
void Participant::ReplacePrepare(Job job, Bucket& bucket, OperationSpan operations,
                                 const FixedTime& fixed) {
  AttemptId previous = job.prepare.attempt;
  previous.UnpackSequence(fixed.previous_sequence);
  const PreparedWrite* prepared = bucket.state.FindPreparedWrite(previous);
  const std::optional<uint64_t> min_time_ms =
      prepared != nullptr ? prepared->monitoring.evaluation_time_ms : std::nullopt;
  if (!min_time_ms) return SendRefusal(job, {ReplyCode::kNotApplied});
  // The bounds matter only if the clock of the home differs from this node's.
  const uint64_t max_time_ms =
      std::min(*min_time_ms + fixed.max_delay_ms, context_.node.GetUnixTimeMs());
  job.fixed_time_ms = std::min(std::max(fixed.unix_time_ms, *min_time_ms), max_time_ms);
  AppendResolve(bucket, {previous, false});
  RunPrepare(job, bucket, operations, {});
  lock_waiters_.OnUnlocked(bucket.id, previous);
}

void Participant::LockHomeKeys(Bucket& home, const AttemptId& attempt, OperationSpan operations,
                               const Evaluation& evaluation, uint64_t time_ms) {
  AppendPrepare({{attempt, home.id}}, home, operations, evaluation, time_ms);
}

void Participant::OnPrepareRequest(const Caller& caller, Bucket& bucket, const Request& request) {
  const size_t bucket_count = context_.node.map.bucket_count();
  Decoder decoder(request.body);
  PrepareHeader header;
  PrepareOperations part;
  if (caller.client_id == 0 || !decoder.Read(header) || !Decode(decoder.remaining(), part) ||
      !IsValidHeader(header, bucket.id, bucket_count)) {
    return context_.RefuseMalformed(caller);
  }
  const OperationList& operations = part.operations;
  const bool has_token = !part.result_sources.empty();
  const auto is_allowed = [&](const OperationView& operation) {
    return ComputeBucket(operation.key, bucket_count) == bucket.id &&
           operation.code < OpCode::kDeclareKey &&
           (!IsTokenKey(operation.key) ||
            (has_token && header.home == bucket.id && operation.code != OpCode::kStoreResultRange));
  };
  if (!std::ranges::all_of(operations, is_allowed) ||
      part.result_sources.size() > kMaxOperationCount + 2 ||
      (has_token && context_.node.cluster_format_version < kVersion5FormatVersion)) {
    return context_.RefuseMalformed(caller);
  }
  if (const Verdict verdict = ValidateRequest(operations); !verdict.ok()) {
    return context_.Respond(caller, verdict);
  }
  RunPrepare({.prepare = {MakeOneRoundId(caller, header.home, header.sequence), bucket.id,
                          decoder.remaining()},
              .caller = caller,
              .epoch = bucket.primary_epoch,
              .buckets = std::move(header.buckets),
              .result_sources = std::string(part.result_sources),
              .retries_failed_check = request.mode == ExecuteMode::kRetriesFailedCheck},
             bucket, operations, {bucket.state.position().index});
}

void Participant::RunPrepare(const Job& job, Bucket& bucket, OperationSpan operations,
                             const LockWait& wait) {
  const Prepare& prepare = job.prepare;
  if (bucket.state.HasPrepared(prepare.attempt)) {
    return SendRefusal(job, {ReplyCode::kInvalid, ErrorCode::kInvalidOperation});
  }
  if (const ReplyCode code = CheckAdmission(job, bucket); code != ReplyCode::kOk) {
    return SendRefusal(job, {code});
  }
  const uint64_t time_ms = job.fixed_time_ms.value_or(context_.node.GetUnixTimeMs());
  if (const auto conflict = context_.evaluator.FindLockConflict(bucket, operations, time_ms)) {
    // The keys would be unlocked during a wait.
    if (job.fixed_time_ms) return SendRefusal(job, {ReplyCode::kNotApplied});
    const ReplyCode code = lock_waiters_.TryWait(
        bucket, *conflict, wait,
        {prepare.is_read_only, /*ignores_pending=*/false, prepare.operations.size(), job.caller},
        [this, job = job, bytes = std::string(prepare.operations)](const LockWait& next) mutable {
          job.prepare.operations = bytes;
          ResumePrepare(job, next);
        });
    if (code == ReplyCode::kOk) return;
    return SendRefusal(job, {code, ErrorCode::kNone, conflict->operation_index},
                       context_.EncodeConflict(*conflict, operations));
  }
  if (const auto index = lock_waiters_.starved_writes().FindBlockedOperation(bucket, operations);
      index && !prepare.is_unlocked && !job.fixed_time_ms) {
    return SendRefusal(job, {ReplyCode::kConflict, ErrorCode::kNone, *index});
  }
  const Evaluation evaluation = context_.evaluator.Evaluate(bucket, operations, time_ms);
  // The retry's check validates the value, so it needs no confirmation by the backup.
  if (job.retries_failed_check && evaluation.verdict.code == ReplyCode::kCheckFailed &&
      operations[evaluation.verdict.failed_index].code == OpCode::kCheckVersion &&
      context_.RespondProvisionally(bucket, job.caller, evaluation)) {
    return context_.node.CountEvent("provisional_prepare_failures");
  }
  // The client would hold the value until it has all votes, outside any admission. A home can
  // refuse.
  if (prepare.attempt.is_one_round() && !evaluation.verdict.ok() &&
      evaluation.body.size() > kMaxOneRoundFailureBytes) {
    return SendRefusal(job, {ReplyCode::kNotApplied});
  }
  if (evaluation.verdict.ok() && !prepare.is_unlocked) {
    // Once every bucket has prepared, nobody can refuse the joined results, or a key that has
    // expired before the last evaluation. Nor does anybody choose a CommitTime.
    const bool needs_commit_time =
        evaluation.relative_mutations.size() > evaluation.mutations.size();
    const size_t max_result_bytes =
        job.result_sources.empty() ? kMaxResultBytes : kMaxDeferredResultBytes;
    if (prepare.attempt.is_one_round() &&
        (evaluation.body.size() > max_result_bytes / kMaxOneRoundBucketCount ||
         evaluation.min_ttl_ms != 0 || needs_commit_time)) {
      return SendRefusal(job, {ReplyCode::kNotApplied});
    }
    if (!bucket.state.HasRoomForResults() &&
        std::ranges::any_of(operations, StoresResults, &OperationView::code)) {
      return SendRefusal(job, {ReplyCode::kOverloaded});
    }
    AppendPrepare(job, bucket, operations, evaluation, time_ms);
    if (evaluation.min_ttl_ms == 0) {
      partial_voter_.VoteAsPrimary(prepare.attempt, bucket.id, evaluation.body);
    }
  } else if (prepare.attempt.locks_on_failure && !prepare.is_unlocked) {
    AppendPrepare(job, bucket, operations, evaluation, time_ms);
  }
  SendVoteWhenCommitted(job, bucket, evaluation);
}

void Participant::ResumePrepare(const Job& job, const LockWait& wait) {
  Bucket* bucket = context_.node.buckets.FindPrimary(job.prepare.bucket);
  if (bucket == nullptr || (job.epoch != 0 && job.epoch != bucket->primary_epoch)) {
    return RefuseRoute(job);
  }
  OperationList operations;
  PAIRKV_CHECK(Decoder(job.prepare.operations).Read(operations), "bucket={}", bucket->id);
  RunPrepare(job, *bucket, operations, wait);
}

ReplyCode Participant::CheckAdmission(const Job& job, const Bucket& bucket) {
  if (context_.replicator.IsOverloaded(bucket)) return ReplyCode::kOverloaded;
  if (!job.prepare.attempt.is_one_round()) return ReplyCode::kOk;
  if (!context_.responder.MayPrepare(job.caller, job.prepare.attempt) &&
      !IsPlanted(PlantedBug::kPrepareIgnoresFence)) {
    context_.node.CountEvent("prepares_fenced");
    return ReplyCode::kNotApplied;
  }
  if (IsPastDeadline(job.caller, context_.node.runtime)) return ReplyCode::kNotApplied;
  // A missing vote would keep the keys of the other buckets locked.
  return context_.replicator.IsBackupSuspect(bucket) ? ReplyCode::kUnavailable : ReplyCode::kOk;
}

void Participant::AppendPrepare(const Job& job, Bucket& bucket, OperationSpan operations,
                                const Evaluation& evaluation, uint64_t time_ms) {
  PrepareEntry entry{.attempt = job.prepare.attempt, .mutations = evaluation.mutations};
  if (entry.attempt.has_commit_time) entry.mutations = evaluation.relative_mutations;
  for (const OperationView& operation : operations) {
    if (entry.keys.empty() || entry.keys.back() != operation.key) {
      entry.keys.push_back(operation.key);
    }
  }
  if (entry.attempt.is_one_round()) {
    entry.result = context_.evaluator.MakeResult(bucket, job.caller, evaluation.body);
    entry.buckets = job.buckets;
    entry.result_sources = job.result_sources;
  }
  entry.time = context_.node.GetFeedTime(bucket);
  context_.replicator.Append(bucket, entry);
  context_.evaluator.LimitResultBytes(bucket);
  lock_monitor_.AddLock(bucket.id, *bucket.state.FindPreparedWrite(entry.attempt), time_ms);
}

void Participant::SendVoteWhenCommitted(const Job& job, Bucket& bucket,
                                        const Evaluation& evaluation) {
  if (job.prepare.attempt.is_one_round()) {
    return context_.RespondWhenCommitted(bucket, job.caller, evaluation, evaluation.verdict.ok());
  }
  Vote vote{job.prepare.attempt, bucket.id, evaluation.verdict};
  if (job.prepare.is_unlocked) {
    vote.read_epoch = bucket.primary_epoch;
    vote.read_stamp = evaluation.read_stamp;
  } else {
    vote.min_ttl_ms = evaluation.min_ttl_ms;
  }
  if (evaluation.verdict.ok() && evaluation.body.size() > kSmallMessageBytes) {
    context_.peers.Send(job.coordinator, Vote{vote.attempt,
                                              vote.bucket,
                                              {ReplyCode::kPending},
                                              EncodeToString(evaluation.body.size())});
  }
  context_.replicator.WhenCommitted(
      bucket, evaluation.body,
      [this, coordinator = job.coordinator, vote](CommitStatus status, std::string_view body) {
        if (status == CommitStatus::kEpochEnded) {
          return RefuseRoute({{vote.attempt, vote.bucket}, coordinator});
        }
        Vote whole_vote = vote;
        whole_vote.body = body;
        context_.peers.Send(coordinator, whole_vote);
      });
}

void Participant::SendRefusal(const Job& job, const Verdict& verdict, std::string_view body) {
  if (job.prepare.attempt.is_one_round()) return context_.Respond(job.caller, verdict, body);
  context_.peers.Send(job.coordinator,
                      Vote{job.prepare.attempt, job.prepare.bucket, verdict, body});
}

void Participant::RefuseRoute(const Job& job) {
  if (job.prepare.attempt.is_one_round())
    return context_.RefuseRoute(job.caller, job.prepare.bucket);
  // The coordinator adopts this route, so it is complete, unlike that for a client.
  SendRefusal(job, {ReplyCode::kWrongRoute},
              EncodeToString(context_.node.map.GetRoute(job.prepare.bucket)));
}

void Participant::OnDecision(NodeId sender, Bucket& bucket, const Decision& decision) {
  if (decision.code == DecisionCode::kPending || decision.code > DecisionCode::kAllPrepared) {
    return lock_waiters_.OnStillPending(decision);
  }
  const AttemptId& attempt = decision.attempt;
  // A commit is a replicated fact. An abort is only presumed, so it counts from the routed primary,
  // or from the coordinator of an epoch that this node has not heard of.
  if (decision.code == DecisionCode::kAbort && bucket.state.HasPrepared(attempt) &&
      attempt.epoch <= context_.node.map.GetRoute(attempt.home).epoch &&
      !IsPlanted(PlantedBug::kUnlockOnTimer) && !context_.IsRoutedPrimary(sender, attempt.home)) {
    return;
  }
  // A clock of the home that is ahead must not start a TTL in this node's future.
  CommitTime time = decision.time;
  if (attempt.has_commit_time) {
    time.unix_time_ms = std::min(time.unix_time_ms, context_.node.GetUnixTimeMs());
  }
  const bool was_prepared =
      AppendResolve(bucket, {attempt, decision.code != DecisionCode::kAbort, decision.results, time,
                             decision.deferred_mutations});
  // The home will not ask for the vote again. It calls a commit that it has forgotten an abort.
  const bool is_finished = attempt.is_one_round() ? decision.code != DecisionCode::kAllPrepared
                                                  : decision.code == DecisionCode::kAbort;
  if (is_finished && attempt.home != bucket.id && bucket.state.FindOutcome(attempt) != nullptr) {
    context_.replicator.Append(bucket, ForgetEntry{attempt}, Urgency::kLazy);
  }
  const DecisionAck ack{attempt, bucket.id};
  if (IsPlanted(PlantedBug::kUnconfirmedDecisionAck) && !was_prepared) {
    context_.peers.Send(sender, ack);
  }
  if (decision.code == DecisionCode::kCommit && attempt.is_recoverable) {
    context_.replicator.WhenCommitted(
        bucket, {}, [this, sender, ack](CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) context_.peers.Send(sender, ack);
        });
  } else if (decision.code == DecisionCode::kCommit) {
    context_.replicator.WhenCommittedLazily(
        bucket, [this, sender, ack](CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) context_.peers.SendLazily(sender, ack);
        });
  }
  lock_waiters_.OnUnlocked(bucket.id, attempt);
}

void Participant::OnFinishRequest(const Caller& caller, const Request& request) {
  Bucket* bucket = context_.node.buckets.FindPrimary(request.bucket);
  FinishBody finish;
  if (bucket == nullptr || !Decode(request.body, finish) ||
      finish.results.size() > kMaxDeferredResultBytes) {
    return;
  }
  const AttemptId attempt = MakeOneRoundId(caller, finish.home, finish.sequence);
  if (AppendResolve(*bucket, {attempt, finish.is_commit, finish.results})) {
    lock_waiters_.OnUnlocked(bucket->id, attempt);
  } else if (!finish.is_commit) {
    context_.responder.Fence(attempt);  // The prepare may be waiting for another lock.
  }
}

bool Participant::AppendResolve(Bucket& bucket, ResolveEntry entry) {
  const PreparedWrite* prepared = bucket.state.FindPreparedWrite(entry.attempt);
  if (prepared == nullptr) return false;
  // A log may hold a prepared write that stores the results under any number of keys, although
  // ValidateRequest refuses it. No memory suffices for that.
  if (!entry.results.empty() && prepared->CountResultRecords() != 1) entry.results = {};
  lock_monitor_.RemoveLock(*prepared);
  // If this entry is lost, the next primary asks the home, which still has the outcome. A home that
  // has forgotten a commit tells a replaced primary to abort.
  const bool delays_reads = !entry.is_commit && !IsPlanted(PlantedBug::kReadIgnoresAbortEntry);
  Urgency urgency = delays_reads ? Urgency::kLazyUntilRead : Urgency::kLazy;
  if (entry.is_commit && entry.attempt.is_recoverable) urgency = Urgency::kImmediate;
  ByteBuffer extensions;
  if (entry.is_commit)
    extensions = context_.evaluator.token_clock().BuildExtensions(bucket, *prepared);
  context_.replicator.Append(bucket, entry, urgency);
  if (!extensions.empty())
    context_.replicator.Append(bucket, WriteEntry{extensions.view()}, urgency);
  if (entry.is_commit && entry.attempt.home == bucket.id) {
    announcer_.AnnounceWhenCommitted(bucket, entry.attempt);
  }
  return true;
}

}  // namespace pairkv
