#include "transaction/coordinator.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/failure_order.h"
#include "protocol/keys.h"
#include "transaction/token_results.h"

namespace pairkv {
namespace {

using enum AttemptState;
using Position = RetryScheduler::Position;

constexpr size_t kAttemptOverheadBytes = 2048;
constexpr uint32_t kMaxHotKeyRestartCount = 4;

std::vector<uint64_t> HashKeys(OperationSpan operations) {
  std::vector<uint64_t> hashes;
  for (const OperationView& operation : operations) hashes.push_back(HashBytes(operation.key));
  return hashes;
}

// Returns true if the votes of `round` remain usable after a wait in the queue of a contended key.
bool MayEnqueue(const VoteRound& round) {
  return !round.failure() && !round.predecessor() && !round.end_index();
}

bool IsMerged(const SplitTransaction& transaction) {
  return (transaction.operations().back().flags & kEndsMergedCalls) != 0;
}

// Returns true if a round with AttemptId::locks_on_failure should confirm a participant's failure.
bool NeedsLockedRound(const Attempt& attempt, size_t bucket_count) {
  const SplitTransaction& transaction = *attempt.transaction;
  const VoteRound& round = *attempt.round;
  const Verdict& verdict = round.failure()->verdict;
  return !round.id().locks_on_failure && !round.end_index() && !round.predecessor() &&
         !transaction.is_read_only() && attempt.mode != ExecuteMode::kUnlocksReads &&
         !IsRetried(attempt, verdict) && !IsMerged(transaction) &&
         DependsOnOtherBucket(transaction.operations(), verdict.failed_index, verdict.error,
                              bucket_count);
}

// Returns true if the loss of the home could damage a write that changes none of its keys.
bool HasUnrelatedHome(const Attempt& attempt) {
  const SplitTransaction& transaction = *attempt.transaction;
  const auto writes_key = [](const OperationView& operation) {
    return IsWrite(operation.code) && !IsTokenKey(operation.key);
  };
  const OperationList& operations = transaction.operations();
  return std::ranges::any_of(operations, writes_key) &&
         (IsMerged(transaction) ||
          std::ranges::none_of(transaction.GetOperations(transaction.home_part()), writes_key));
}

// The feed orders a transaction by its records, and a read without a lock leaves none.
bool NeedsLockedReads(const Bucket& home) {
  return home.state.IsFeedOn() && !IsPlanted(PlantedBug::kFeedUnlocksReads);
}

// A reply after the caller's deadline would leave the outcome unknown.
Duration GetMaxQueueWait(const Attempt& attempt, const TransactionTuning& tuning) {
  const Duration timeout =
      std::min(attempt.caller.deadline, attempt.arrival_time + 4 * tuning.max_wait) -
      attempt.arrival_time;
  const Duration margin = std::min(tuning.response_timeout, timeout / 2) + 2 * tuning.poll_interval;
  return std::min(tuning.max_wait, timeout - margin);
}

}  // namespace

void Coordinator::StartAttempt(const Caller& caller, const Bucket& home, std::string_view body,
                               std::span<const BucketId> buckets, ExecuteMode mode) {
  if (account_.ExceedsShare()) {
    return context_.Respond(caller, {ReplyCode::kOverloaded});
  }
  auto transaction = std::make_unique<SplitTransaction>(
      home.id, body, buckets, mode == ExecuteMode::kUnlocksReads && !NeedsLockedReads(home));
  // Two sends of one token would conflict with each other, and could store that as its outcome.
  // Callers that retry failed checks queue instead, and replace their attempt's transaction.
  const std::string_view first_key = transaction->operations()[0].key;
  if (IsTokenKey(first_key) && mode != ExecuteMode::kRetriesFailedCheck &&
      !transactions_by_token_.emplace(first_key, transaction.get()).second) {
    return context_.Respond(caller, {ReplyCode::kConflict});
  }
  const Ticket holder = mode == ExecuteMode::kRetriesFailedCheck
                            ? retries_.ClaimReservation(caller, home, *transaction)
                            : 0;
  const Ticket ticket = holder != 0 ? holder : ++last_sequence_;
  std::unique_ptr<Attempt>& attempt = attempts_[ticket];
  if (holder == 0) {
    attempt = std::make_unique<Attempt>(ticket, BucketEpoch{home.id, home.primary_epoch}, mode);
    account_.AddBytes(kAttemptOverheadBytes);
  } else {
    const bool reuses_votes = attempt->round && transaction->HasSamePrepares(*attempt->transaction);
    context_.node.CountEvent(reuses_votes ? "votes_reused" : "votes_not_reused");
    reuses_votes ? attempt->round->ReuseForRetry(*transaction) : EndRound(*attempt);
    account_.RemoveBytes(attempt->transaction->byte_count());
    attempt->SetState(kQueued);
  }
  account_.AddBytes(body.size());
  attempt->caller = caller;
  attempt->transaction = std::move(transaction);
  attempt->arrival_time = context_.GetTime();
  attempt->lock_wait = {home.state.position().index};
  if (mode == ExecuteMode::kFollowsConflict) {
    overlap_queue_.AddTicket(ticket, HashKeys(attempt->transaction->operations()));
  } else if (holder == 0) {
    retries_.TryEnqueue(*attempt, home);
  }
  const Position position = retries_.table().GetPosition(ticket);
  if (overlap_queue_.IsBlocked(ticket) || position == Position::kBacklog ||
      position == Position::kLookahead) {
    context_.node.CountEvent("queue_waits");
  }
  RunAttempt(*attempt);
}

Attempt* Coordinator::FindAttempt(const AttemptId& id) const {
  const auto attempt = attempts_by_round_.find(id.sequence);
  return attempt != attempts_by_round_.end() && attempt->second->round->id() == id ? attempt->second
                                                                                   : nullptr;
}

bool Coordinator::NeedsLocks(const AttemptId& id) const {
  const auto attempt = attempts_by_round_.find(id.sequence);
  return attempt != attempts_by_round_.end() &&
         attempt->second->home == BucketEpoch{id.home, id.epoch};
}

bool Coordinator::IsRunning(const Bucket& home, uint64_t client_id, uint64_t request_id) const {
  if (announcer_.MayDelayReport(home, client_id, request_id)) return true;
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    const Attempt& attempt = *entry.second;
    return attempt.caller.client_id == client_id && attempt.caller.request_id == request_id &&
           attempt.state() != kAwaitingRetry;
  });
}

bool Coordinator::OnVote(NodeId sender, const Vote& vote) {
  if (Route route; vote.verdict.code == ReplyCode::kWrongRoute && Decode(vote.body, route)) {
    context_.node.learn_route(route);
  }
  AttemptId id = vote.attempt;
  id.is_unlocked_part = false;
  if (Attempt* attempt = FindAttempt(id)) {
    if (!attempt->round->RecordVote(sender, vote)) return false;
    RunAttempt(*attempt);
    return true;
  }
  // The abort may have overtaken a prepare that was waiting. A commit is announced anyway.
  const Bucket* home = context_.node.buckets.FindPrimary(id.home);
  if ((vote.verdict.ok() || id.locks_on_failure) &&
      (home == nullptr || home->state.FindOutcome(id) == nullptr)) {
    context_.node.CountEvent("late_votes");
    announcer_.AnswerQuery(sender, {vote.attempt, vote.bucket}, NeedsLocks(id));
  }
  return true;
}

bool Coordinator::OnPartialVote(NodeId sender, const PartialVote& vote) {
  Attempt* attempt = FindAttempt(vote.attempt);
  if (attempt == nullptr) return true;
  if (!attempt->round->RecordPartialVote(sender, vote)) return false;
  RunAttempt(*attempt);
  return true;
}

void Coordinator::OnDecisionQuery(NodeId sender, const DecisionQuery& query) {
  // No request waits for the locks of an attempt that itself waits for a grant or for its caller.
  if (Attempt* attempt = FindAttempt(query.attempt);
      attempt != nullptr && query.has_waiters && attempt->state() <= kAwaitingRetry) {
    EndRound(*attempt);
    attempt->is_round_inherited = true;
  }
  announcer_.AnswerQuery(sender, query, NeedsLocks(query.attempt));
}

void Coordinator::RunAttempt(Attempt& attempt) {
  while (attempt.state() != kEnded && TakeStep(attempt)) {
  }
  if (attempt.state() == kEnded) {
    account_.RemoveBytes(attempt.transaction->byte_count() + kAttemptOverheadBytes);
    const std::string_view first_key = attempt.transaction->operations()[0].key;
    const auto token = IsTokenKey(first_key) ? transactions_by_token_.find(first_key)
                                             : transactions_by_token_.end();
    if (token != transactions_by_token_.end() && token->second == attempt.transaction.get()) {
      transactions_by_token_.erase(token);
    }
    attempts_.erase(Ticket{attempt.ticket});
  }
  ScheduleTimers();
}

bool Coordinator::TakeStep(Attempt& attempt) {
  Bucket* home = context_.node.buckets.FindPrimary(attempt.home.bucket, attempt.home.epoch);
  if (home == nullptr) {
    RefuseAttempt(attempt, {ReplyCode::kWrongRoute}, context_.EncodeRoute(attempt.home.bucket));
    return false;
  }
  if (attempt.round && attempt.round->failure()) {
    if (attempt.is_round_inherited) {
      // A failure holds no lock, so it may be outdated by the start of the retry.
      context_.node.CountEvent("inherited_prepares_refused");
      EndRound(attempt);
    } else if (attempt.round->state() == VoteRound::State::kRefused) {
      const Failure& refusal = *attempt.round->failure();
      return RefuseOrRestart(attempt, *home, refusal.verdict, refusal.body);
    } else {
      retries_.RemoveAttempt(attempt);
    }
  }
  if (attempt.state() == kAwaitingRetry) {
    if (retries_.table().GetPosition(attempt.ticket) != Position::kHolder) {
      context_.node.CountEvent("reservations_unused");
      AbortAttempt(attempt);
    }
    return false;
  }
  if (attempt.state() == kWaitingForLock || !PassQueues(attempt, *home)) {
    return attempt.round && attempt.round->state() == VoteRound::State::kRefused;
  }
  if (!attempt.round) {
    StartRound(attempt);
    return true;
  }
  return attempt.HasAllVotes() && DecideAttempt(attempt, *home);
}

bool Coordinator::PassQueues(Attempt& attempt, Bucket& home) {
  const Position position = retries_.AdvancePosition(attempt, home);
  const bool is_blocked = overlap_queue_.IsBlocked(attempt.ticket);
  if (!is_blocked && (position == Position::kNone || position >= Position::kWriter)) {
    attempt.SetState(kVoting);
    if (position == Position::kWriter && !attempt.round) StartRound(attempt);
    return position != Position::kWriter;
  }
  attempt.SetState(kQueued);
  if (is_blocked || position == Position::kBacklog || RereadsKeys(attempt) ||
      (attempt.round && attempt.round->predecessor())) {
    EndRound(attempt);
  } else if (!attempt.round && !attempt.is_round_inherited) {
    StartRound(attempt);
  }
  if (position == Position::kHolder) {
    attempt.SetState(kAwaitingRetry);
    attempt.is_round_inherited = true;
  }
  return false;
}

bool Coordinator::DecideAttempt(Attempt& attempt, Bucket& home) {
  const SplitTransaction& transaction = *attempt.transaction;
  const SplitTransaction::Part& part = transaction.home_part();
  const std::optional<Failure>& failure = attempt.round->failure();
  // A hot key of the home changes before every retry, so its failure must not hide a participant's.
  if (failure && (part.size() == 0 || IsRetried(attempt, failure->verdict) ||
                  failure->verdict.failed_index < transaction.GetRequestIndex(part))) {
    return ReportParticipantFailure(attempt, home, /*has_evaluated_home=*/false);
  }
  if (IsPastDeadline(attempt.caller, context_.node.runtime) ||
      (NeedsLockedReads(home) &&
       std::ranges::any_of(transaction.parts(), &SplitTransaction::Part::is_unlocked))) {
    RefuseAttempt(attempt, {ReplyCode::kNotApplied});
    return false;
  }
  const OperationList operations = transaction.GetOperations(part);
  const std::optional<VoteRound::Predecessor> predecessor = attempt.round->predecessor();
  if (predecessor) participant_.UnlockHomeKeys(home, predecessor->id);
  const uint64_t time_ms = predecessor ? predecessor->fixed_time_ms : context_.node.GetUnixTimeMs();
  if (const auto conflict = context_.evaluator.FindLockConflict(home, operations, time_ms)) {
    return predecessor ? RestartRound(attempt) : WaitForLock(attempt, home, *conflict, operations);
  }
  if (MayEnqueue(*attempt.round) &&
      retries_.table().GetPosition(attempt.ticket) == Position::kNone &&
      retries_.TryEnqueue(attempt, home)) {
    return true;
  }
  const Evaluation evaluation = context_.evaluator.Evaluate(home, operations, time_ms);
  const Verdict& verdict = evaluation.verdict;
  // An earlier check may have passed on a key that has since expired.
  if (IsDefiniteFailure(verdict.code) && !failure && !predecessor &&
      attempt.round->MayHaveExpiredKey() && !context_.replicator.IsOverloaded(home)) {
    return AlignEvaluationTimes(attempt, home, evaluation, time_ms);
  }
  if (verdict.ok() && !failure && !attempt.round->end_index()) {
    // Any number of attempts may have been admitted before the first of them appends its entry.
    if (context_.replicator.IsOverloaded(home)) {
      RefuseAttempt(attempt, {ReplyCode::kOverloaded});
      return false;
    }
    if (!predecessor && attempt.round->MayHaveExpiredKey()) {
      return AlignEvaluationTimes(attempt, home, evaluation, time_ms);
    }
    const CommitTime time = attempt.round->GetCommitTime(time_ms);
    return transaction.script() ? RunScript(attempt, home, evaluation, time)
                                : CommitIfResultsFit(attempt, home, evaluation, time);
  }
  return ReportFailure(attempt, home, evaluation);
}

bool Coordinator::ReportFailure(Attempt& attempt, Bucket& home, Evaluation evaluation) {
  const SplitTransaction& transaction = *attempt.transaction;
  const std::optional<Failure>& failure = attempt.round->failure();
  Verdict& verdict = evaluation.verdict;
  verdict.failed_index = transaction.GetRequestIndex(transaction.home_part(), verdict.failed_index);
  if (MayEnqueue(*attempt.round) && IsRetried(attempt, verdict) &&
      retries_.TryEnqueue(attempt, home, verdict.failed_index)) {
    return true;
  }
  if (failure && (verdict.ok() || failure->verdict.failed_index < verdict.failed_index)) {
    return ReportParticipantFailure(attempt, home, /*has_evaluated_home=*/true);
  }
  if (verdict.ok() || verdict.failed_index > attempt.round->end_index().value_or(UINT32_MAX)) {
    return RestartRound(attempt);  // The operation at the end index no longer fails.
  }
  if (failure && IsDefiniteFailure(verdict.code) && !IsRetried(attempt, verdict) &&
      !IsMerged(transaction) &&
      DependsOnOtherBucket(transaction.operations(), verdict.failed_index, verdict.error,
                           context_.node.map.bucket_count())) {
    // A participant that has failed at a later operation holds no lock for its earlier ones.
    context_.node.CountEvent("rounds_repeated_for_failure");
    EndRound(attempt);
    StartRound(attempt, verdict.failed_index);
    return true;
  }
  context_.RespondWhenCommitted(home, attempt.caller, {verdict, evaluation.body},
                                /*has_written=*/false);
  AbortAttempt(attempt);
  return false;
}

// The caller would confirm the failure at another home, which would lock this home's hot key.
bool Coordinator::ReportParticipantFailure(Attempt& attempt, Bucket& home,
                                           bool has_evaluated_home) {
  if (NeedsLockedRound(attempt, context_.node.map.bucket_count())) {
    context_.node.CountEvent("rounds_repeated_for_failure");
    EndRound(attempt);
    AttemptId id = RegisterRound(attempt);
    id.locks_on_failure = true;
    attempt.round.emplace(context_, id, *attempt.transaction, std::nullopt);
    return true;
  }
  const Failure& failure = *attempt.round->failure();
  const bool is_confirmed = attempt.round->id().locks_on_failure &&
                            !IsRetried(attempt, failure.verdict) &&
                            !attempt.round->MayHaveExpiredKey();
  if (!is_confirmed && !has_evaluated_home) {
    RefuseAttempt(attempt, failure.verdict, failure.body);
    return false;
  }
  // A later primary of the home may have changed its keys, or released the locks.
  context_.RespondWhenCommitted(home, attempt.caller,
                                {.verdict = failure.verdict,
                                 .body = failure.body,
                                 .read_stamp = is_confirmed ? kConfirmedFailureStamp : 0},
                                /*has_written=*/false);
  AbortAttempt(attempt);
  return false;
}

// A new round is exact under any clock offset, so it comes first. But among many keys with TTLs,
// one may expire in every round.
bool Coordinator::AlignEvaluationTimes(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                                       uint64_t now_ms) {
  VoteRound& round = *attempt.round;
  const OperationList operations =
      attempt.transaction->GetOperations(attempt.transaction->home_part());
  // The lock of a hot key would abort all other attempts on that key.
  const bool has_hot_key = std::ranges::any_of(operations, [this](const OperationView& operation) {
    return context_.evaluator.GetWriteRate(operation.key) != 0;
  });
  const Duration age = context_.GetTime() - attempt.arrival_time;
  const uint32_t restart_count = attempt.expired_round_count++;
  const bool prefers_restart =
      has_hot_key ? restart_count < kMaxHotKeyRestartCount && age < context_.tuning.max_wait / 2
                  : restart_count == 0 && age < context_.tuning.response_timeout;
  if (prefers_restart) {
    return RestartRound(attempt);
  }
  context_.node.CountEvent("rounds_repeated_at_fixed_time");
  if (!operations.empty()) {
    participant_.LockHomeKeys(home, round.id(), operations, evaluation, now_ms);
  }
  round.RepeatAtFixedTime(RegisterRound(attempt), now_ms);
  return true;
}

bool Coordinator::RestartRound(Attempt& attempt, std::string_view event) {
  context_.node.CountEvent(event);
  EndRound(attempt);
  if (context_.GetTime() - attempt.arrival_time < context_.tuning.max_wait) return true;
  RefuseAttempt(attempt, {ReplyCode::kUnavailable});
  return false;
}

bool Coordinator::WaitForLock(Attempt& attempt, Bucket& home, const LockConflict& conflict,
                              OperationSpan home_operations) {
  const SplitTransaction& transaction = *attempt.transaction;
  retries_.RemoveAttempt(attempt);
  const ReplyCode code = lock_waiters_.TryWait(
      home, conflict, attempt.lock_wait, {.is_read_only = transaction.is_read_only()},
      [this, ticket = attempt.ticket](const LockWait& wait) {
        const auto waiting = attempts_.find(ticket);
        if (waiting == attempts_.end()) return;
        waiting->second->lock_wait = wait;
        waiting->second->SetState(kVoting);
        RunAttempt(*waiting->second);
      });
  if (code == ReplyCode::kOk) {
    attempt.SetState(kWaitingForLock);
    return false;
  }
  const uint32_t index =
      transaction.GetRequestIndex(transaction.home_part(), conflict.operation_index);
  return RefuseOrRestart(attempt, home, {code, ErrorCode::kNone, index},
                         context_.EncodeConflict(conflict, home_operations));
}

bool Coordinator::RunScript(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                            const CommitTime& time) {
  SplitTransaction& transaction = *attempt.transaction;
  results_.Reset(kMaxIdleBufferBytes);
  ScriptRun run{{{ReplyCode::kInvalid, ErrorCode::kResultTooLarge}}};
  if (attempt.round->MergeResults(evaluation.body, time, results_)) {
    run = context_.scripts.RunScript(home, transaction.operations(), *transaction.script(),
                                     {.body = results_.view(), .mutations = evaluation.mutations},
                                     time);
  }
  for (const auto& [index, byte_count] : run.missing_reservations) {
    transaction.SetReservedBytes(index, byte_count);
  }
  if (!run.missing_reservations.empty()) return RestartRound(attempt, "rounds_repeated_for_growth");
  if (run.evaluation.verdict.ok() && (run.has_writes() || transaction.results_bucket())) {
    AppendDecision(attempt, home, run.evaluation, time, std::move(run.deferred_writes));
    return false;
  }
  // A later primary of the home may have changed its keys, or released the locks.
  if (IsPlanted(PlantedBug::kUnconfirmedScriptReply)) {
    context_.Respond(attempt.caller, run.evaluation.verdict, run.evaluation.body);
  } else {
    context_.RespondWhenCommitted(home, attempt.caller, run.evaluation, /*has_written=*/false);
  }
  AbortAttempt(attempt);
  return false;
}

// The size of the results is unknown when the request is admitted, and when its token is prepared.
bool Coordinator::CommitIfResultsFit(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                                     const CommitTime& time) {
  const size_t result_bytes = attempt.round->GetResultBytes() + evaluation.body.size();
  if (result_bytes > kMaxDeferredResultBytes && result_bytes <= kMaxResultBytes &&
      std::ranges::count(attempt.transaction->operations(), OpCode::kStoreResults,
                         &OperationView::code) > 0) {
    // After the first refusal, the caller makes the token's bucket the home.
    const Verdict verdict = attempt.transaction->results_bucket()
                                ? Verdict{ReplyCode::kInvalid, ErrorCode::kResultTooLarge}
                                : context_.AdmitTokenResults(home, result_bytes);
    if (!verdict.ok()) {
      RefuseAttempt(attempt, verdict);
      return false;
    }
  }
  CommitAttempt(attempt, home, retries_.ApplyReservedVersion(attempt, home, evaluation), time);
  return false;
}

void Coordinator::CommitAttempt(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                                const CommitTime& time) {
  results_.Reset(kMaxIdleBufferBytes);
  if (!attempt.round->MergeResults(evaluation.body, time, results_)) {
    return RefuseAttempt(attempt, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge});
  }
  std::vector<DeferredWrite> deferred_writes;
  std::string_view mutations = evaluation.mutations;
  std::string joined_mutations;
  if (const OperationList& operations = attempt.transaction->operations();
      HasRangeTokens(operations)) {
    auto writes = BuildResultWrites(operations, results_.view(), context_.node.map.bucket_count());
    // The caller then merges fewer blocks.
    if (!writes) return RefuseAttempt(attempt, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge});
    mutations = joined_mutations.append(mutations).append(FindDeferredMutations(*writes, home.id));
    deferred_writes = *std::move(writes);
  }
  AppendDecision(attempt, home, {.body = results_.view(), .mutations = mutations}, time,
                 std::move(deferred_writes));
}

void Coordinator::AppendDecision(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                                 const CommitTime& time,
                                 std::vector<DeferredWrite> deferred_writes) {
  PAIRKV_CHECK(attempt.state() == kVoting && attempt.HasAllVotes() && !attempt.round->failure() &&
                   !attempt.round->end_index(),
               "commit without votes in bucket={} epoch={}", home.id, home.primary_epoch);
  const AttemptId id = attempt.round->id();
  CommitDecision decision = attempt.transaction->BuildDecision(id);
  decision.time = time;
  decision.deferred_writes = std::move(deferred_writes);
  const bool are_results_stored = context_.CanStoreResults(home, evaluation.body);
  context_.evaluator.AppendWrite(
      home, attempt.caller, evaluation.mutations, evaluation.body,
      attempt.transaction->parts().size() > 1 ? std::optional(std::move(decision)) : std::nullopt);
  retries_.RemoveAttempt(attempt, /*has_committed=*/true);
  EndRound(attempt, /*has_committed=*/true);
  attempt.SetState(kEnded);
  ++commit_counter_;
  if (IsPlanted(PlantedBug::kCommitBeforeDecisionSync)) announcer_.AnnounceCommit(home, id);
  context_.replicator.WhenCommitted(
      home, evaluation.body,
      [this, id, are_results_stored, caller = attempt.caller, ticket = attempt.ticket, &home](
          CommitStatus status, std::string_view results) {
        if (status == CommitStatus::kEpochEnded) {
          context_.node.CountEvent("decisions_left_unknown");
          context_.Respond(caller, {ReplyCode::kUnknown}, are_results_stored ? "" : results);
        } else {
          announcer_.AnnounceCommit(home, id);
          announcer_.ReportCommit(id, caller, results);
        }
        // The next prepares follow the decisions on each link, and so
        // find the keys unlocked.
        LeaveOverlapQueue(ticket);
      });
  results_.Reset(kMaxIdleBufferBytes);
}

// The lock is probably that of a first attempt, which this one has made abort too. A refusal would
// send the caller to the end of the queue.
bool Coordinator::RefuseOrRestart(Attempt& attempt, const Bucket& home, const Verdict& verdict,
                                  std::string_view body) {
  // A participant could not keep its locks for a FixedTime.
  if (verdict.code == ReplyCode::kNotApplied) return RestartRound(attempt);
  if (attempt.mode != ExecuteMode::kFollowsConflict || verdict.code != ReplyCode::kConflict ||
      attempt.restart_count++ >= context_.tuning.max_restart_count) {
    RefuseAttempt(attempt, verdict, body);
    return false;
  }
  context_.node.CountEvent("queued_attempts_restarted");
  EndRound(attempt);
  attempt.lock_wait = {home.state.position().index};
  return true;
}

void Coordinator::RefuseAttempt(Attempt& attempt, const Verdict& verdict, std::string_view body) {
  if (attempt.state() != kAwaitingRetry) context_.Respond(attempt.caller, verdict, body);
  AbortAttempt(attempt);
}

void Coordinator::AbortAttempt(Attempt& attempt) {
  context_.node.CountEvent("two_phase_aborts");
  EndRound(attempt);
  retries_.RemoveAttempt(attempt);
  LeaveOverlapQueue(attempt.ticket);
  attempt.SetState(kEnded);
}

void Coordinator::StartRound(Attempt& attempt, std::optional<uint32_t> end_index) {
  const TransactionTuning& tuning = context_.tuning;
  const bool accepts_partial_votes =
      attempt.mode == ExecuteMode::kRetriesFailedCheck &&
      retries_.table().round_trip() >= tuning.min_partial_vote_round_trip &&
      attempts_.size() <= tuning.max_partial_vote_attempt_count;
  PAIRKV_CHECK(!attempt.round, "second vote round in bucket={} epoch={}", attempt.home.bucket,
               attempt.home.epoch);
  AttemptId id = RegisterRound(attempt);
  id.accepts_partial_votes = accepts_partial_votes;
  attempt.round.emplace(context_, id, *attempt.transaction, end_index);
}

AttemptId Coordinator::RegisterRound(Attempt& attempt) {
  const AttemptId id{.home = attempt.home.bucket,
                     .epoch = attempt.home.epoch,
                     .sequence = ++last_sequence_,
                     .is_recoverable = HasUnrelatedHome(attempt),
                     .has_commit_time = attempt.transaction->needs_commit_time()};
  attempt.is_round_inherited = false;
  attempts_by_round_.emplace(id.sequence, &attempt);
  return id;
}

void Coordinator::EndRound(Attempt& attempt, bool has_committed) {
  if (!attempt.round) return;
  if (!has_committed) attempt.round->AbortParticipants();
  if (const auto& predecessor = attempt.round->predecessor()) {
    const AttemptId& id = predecessor->id;
    context_.SendToPrimary(id.home, Decision{id, id.home, DecisionCode::kAbort});
    attempts_by_round_.erase(id.sequence);
  }
  attempts_by_round_.erase(attempt.round->id().sequence);
  attempt.round.reset();
}

void Coordinator::LeaveOverlapQueue(Ticket ticket) {
  for (const Ticket unblocked : overlap_queue_.RemoveTicket(ticket)) {
    unblocked_tickets_.push_back(unblocked);
    queue_timer_.Defer();
  }
}

void Coordinator::ScheduleTimers() {
  if (!attempts_.empty()) supervision_timer_.Start(context_.tuning.poll_interval);
  if (retries_.table().has_moved_tickets()) queue_timer_.Defer();
  const Time deadline = retries_.table().next_deadline();
  if (deadline == Time::max() ||
      (reservation_timer_.is_running() && reservation_deadline_ <= deadline)) {
    return;
  }
  reservation_deadline_ = deadline;
  reservation_timer_.Stop();
  reservation_timer_.Start(std::max(deadline - context_.GetTime(), Duration::zero()));
}

void Coordinator::RunMovedAttempts() {
  ReservationTable& table = retries_.table();
  if (context_.GetTime() >= table.next_deadline()) table.RemoveOverdueTickets(context_.GetTime());
  for (const std::vector<Ticket>& tickets :
       {std::exchange(unblocked_tickets_, {}), table.TakeMovedTickets()}) {
    for (const Ticket ticket : tickets) {
      if (const auto attempt = attempts_.find(ticket); attempt != attempts_.end()) {
        RunAttempt(*attempt->second);
      }
    }
  }
  ScheduleTimers();
}

void Coordinator::SuperviseAttempts(NodeId reset_peer) {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    Attempt& attempt = *next->second;
    const Ticket ticket = attempt.ticket;
    if (attempt.round) attempt.round->CheckMissingVotes(reset_peer);
    if (attempt.state() == kQueued &&
        context_.GetTime() - attempt.arrival_time >= GetMaxQueueWait(attempt, context_.tuning)) {
      context_.node.CountEvent("queue_timeouts");
      if (attempt.mode == ExecuteMode::kFollowsConflict) {
        RefuseAttempt(attempt, {ReplyCode::kOverloaded});
      } else {
        attempt.mode = ExecuteMode::kPlain;  // Its caller gets an ordinary failed check.
        retries_.RemoveAttempt(attempt);
      }
    }
    RunAttempt(attempt);
    next = attempts_.upper_bound(ticket);
  }
}

}  // namespace pairkv
