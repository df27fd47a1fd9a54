#include "transaction/coordinator.h"

#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using Part = Attempt::Part;
using Phase = Attempt::Phase;

// Marks the attempt ID of an unlocked part. Its bucket may hold a locked part too, and refuses an
// ID that it has prepared.
constexpr uint64_t kUnlockedSequenceBit = uint64_t{1} << 62U;
constexpr Duration kVoteTimeout = milliseconds(300);
// Large transactions get more time for their votes.
constexpr Duration kVoteTimePerPart = std::chrono::microseconds(100);
constexpr size_t kAttemptOverheadBytes = 2048;
constexpr size_t kMaxAttemptsForPartialVotes = 16;
constexpr size_t kMaxRetainedBytes = size_t{128} << 20U;

// Returns true if the caller answers `verdict`, whose index is in the whole request, with a retry.
bool IsRetried(const Attempt& attempt, const Verdict& verdict) {
  return attempt.will_retry && verdict.code == ReplyCode::kCheckFailed &&
         IsKeyVersionCheck(attempt.operations[verdict.failed_index]);
}

}  // namespace

Coordinator::Coordinator(TransactionContext& context, LockWaiters& lock_waiters,
                         OutcomeAnnouncer& announcer)
    : context_(context),
      lock_waiters_(lock_waiters),
      announcer_(announcer),
      commit_counter_(context.node.runtime.counters().Get("two_phase_commits")),
      route_timer_(context.node.runtime, [this] { SuperviseAttempts(); }),
      supervision_timer_(context.node.runtime, [this] { SuperviseAttempts(); }),
      queue_timer_(context.node.runtime, [this] { AdvanceQueues(); }),
      turn_timer_(context.node.runtime, [this] { ExpireTurns(); }) {}

void Coordinator::Start(const Caller& caller, Bucket& home, std::string_view body,
                        std::span<const BucketId> buckets, bool will_retry) {
  if (retained_bytes_ > kMaxRetainedBytes) return context_.Respond(caller, ReplyCode::kOverloaded);
  std::unique_ptr<Attempt> attempt = CreateAttempt(caller, home, body, buckets, will_retry);
  Attempt* earlier = will_retry ? FindIdleAttempt(*attempt) : nullptr;
  if (earlier != nullptr) reservations_.RecordRetry(*earlier, context_.node.runtime.GetTime());
  Begin(std::move(attempt), home, earlier);
}

std::unique_ptr<Attempt> Coordinator::CreateAttempt(const Caller& caller, const Bucket& home,
                                                    std::string_view body,
                                                    std::span<const BucketId> buckets,
                                                    bool will_retry) {
  // Partial votes save a hop and cost two messages, so they suit a slow network and an idle node.
  const bool accepts_partial_votes =
      will_retry && reservations_.HasSlowTurns() && attempts_.size() < kMaxAttemptsForPartialVotes;
  const AttemptId id{home.id, home.primary_epoch,
                     next_sequence_++ | (accepts_partial_votes ? kPartialVotesSequenceBit : 0)};
  auto attempt = std::make_unique<Attempt>(id, caller, body, buckets);
  attempt->will_retry = will_retry;
  return attempt;
}

bool Coordinator::IsRunning(BucketId home, uint64_t client_id, uint64_t request_id) const {
  for (auto iterator = attempts_.lower_bound({home, 0, 0});
       iterator != attempts_.end() && iterator->first.home == home; ++iterator) {
    const Attempt& attempt = *iterator->second;
    if (attempt.caller.client_id == client_id && attempt.caller.request_id == request_id) {
      return attempt.phase != Phase::kIdle;
    }
  }
  return false;
}

bool Coordinator::OnVote(NodeId participant, const Vote& vote) {
  if (Route route; vote.verdict.code == ReplyCode::kWrongRoute && Decode(vote.body, route)) {
    context_.node.learn_route(route);
  }
  AttemptId id = vote.attempt;
  id.sequence &= ~kUnlockedSequenceBit;
  Attempt* attempt = FindAttempt(id);
  if (attempt == nullptr) {
    // The abort may have overtaken a prepare that was waiting. A commit is announced anyway.
    const Bucket* home = context_.node.buckets.FindPrimary(id.home);
    if (vote.verdict.ok() && (home == nullptr || home->state.FindOutcome(id) == nullptr)) {
      context_.node.CountEvent("late_votes");
      announcer_.AnswerQuery(participant, {vote.attempt, vote.bucket}, false);
    }
    return true;
  }
  Part* part = attempt->FindPart(vote.bucket, /*is_unlocked=*/id != vote.attempt);
  if (part != nullptr && part->has_voted && part->has_backup_synced) return true;
  if (part == nullptr || part->node != participant || part->has_voted ||
      vote.verdict.failed_index >= part->end - part->begin) {
    return false;
  }
  part->has_voted = true;
  // After kWrongRoute the prepare entry may have survived into the next epoch.
  part->may_hold_locks &= vote.verdict.ok() || vote.verdict.code == ReplyCode::kWrongRoute;
  if (attempt->has_inherited_prepares) {
    OnInheritedVote(*attempt, *part, vote);
    return true;
  }
  if (vote.verdict.ok() && part->read_epoch != 0) {
    if (vote.read_epoch != part->read_epoch || vote.read_stamp != part->read_stamp) {
      context_.node.CountEvent("unlocked_reads_changed");
      Refuse(*attempt, {ReplyCode::kConflict, ErrorCode::kNone, attempt->GetRequestIndex(*part)});
      return true;
    }
  } else if (vote.verdict.ok()) {
    part->read_epoch = vote.read_epoch;
    part->read_stamp = vote.read_stamp;
    part->results = vote.body;
  } else if (IsDefiniteFailure(vote.verdict.code)) {
    // The other votes are still awaited, so that the first failure in request order is reported.
    attempt->RecordFailure(*part, vote.verdict, vote.body);
  } else {
    const bool is_wrong_route = vote.verdict.code == ReplyCode::kWrongRoute;
    Refuse(*attempt,
           {is_wrong_route ? ReplyCode::kUnavailable : vote.verdict.code, ErrorCode::kNone,
            attempt->GetRequestIndex(*part, vote.verdict.failed_index)},
           is_wrong_route ? std::string_view() : vote.body);
    return true;
  }
  if (--attempt->missing_vote_count > 0) return true;
  if (std::exchange(attempt->needs_validation, false) && !attempt->failure &&
      !IsPlanted(PlantedBug::kSkipUnlockedReadValidation)) {
    ValidateUnlockedParts(*attempt);
  } else {
    Decide(id, true);
  }
  return true;
}

bool Coordinator::OnPartialVote(NodeId sender, const PartialVote& vote) {
  Attempt* attempt = FindAttempt(vote.attempt);
  if (attempt == nullptr) return true;
  Part* part = attempt->FindPart(vote.bucket);
  if (part == nullptr) return false;
  if (part->has_voted) return true;
  const Route& route = context_.node.map.GetRoute(part->bucket);
  if (route.epoch != part->epoch ||
      sender != (vote.is_from_backup ? route.backup : route.primary).node) {
    context_.node.CountEvent("messages_from_replaced_members");
    return true;
  }
  if (!vote.is_from_backup) part->results = vote.results;
  (vote.is_from_backup ? part->has_backup_synced : part->has_primary_synced) = true;
  part->has_backup_synced |= IsPlanted(PlantedBug::kOnePartialVote);
  if (!part->has_primary_synced || !part->has_backup_synced) return true;
  context_.node.CountEvent("votes_from_partial_votes");
  const std::string results = std::move(part->results);
  return OnVote(part->node, {vote.attempt, vote.bucket, {}, results});
}

void Coordinator::OnDecisionQuery(NodeId participant, const DecisionQuery& query) {
  Attempt* attempt = FindAttempt(query.attempt);
  if (attempt != nullptr && attempt->phase != Phase::kVoting && query.has_waiters) {
    ReleaseParticipants(*attempt);
  }
  announcer_.AnswerQuery(participant, query, attempt != nullptr && !attempt->is_released);
}

Attempt* Coordinator::FindAttempt(const AttemptId& id) const {
  const auto iterator = attempts_.find(id);
  return iterator == attempts_.end() ? nullptr : iterator->second.get();
}

void Coordinator::Begin(std::unique_ptr<Attempt> owned_attempt, Bucket& home, Attempt* earlier) {
  Attempt& attempt = *owned_attempt;
  const bool is_successor = earlier != nullptr;
  if (is_successor) {
    context_.node.CountEvent(attempt.TakeVotes(*earlier) ? "votes_reused" : "votes_not_reused");
    if (earlier->contended_key) reservations_.Transfer(*earlier, attempt);
    ReleaseParticipants(*earlier);
    Erase(*earlier);
  }
  attempts_.emplace(attempt.id, std::move(owned_attempt));
  retained_bytes_ += attempt.body.size() + kAttemptOverheadBytes;
  attempt.arrival_index = home.state.position().index;
  // A missing vote must not hold up the queue of a reserved key for long.
  const bool may_block_queue = attempt.contended_key && !attempt.turn.is_early;
  attempt.deadline = context_.node.runtime.GetTime() +
                     (may_block_queue ? 2 * Reservations::kMaxTurnTimeout : kVoteTimeout) +
                     Duration(attempt.body.size() / kMinBytesPerMicrosecond) +
                     kVoteTimePerPart * attempt.parts.size();
  supervision_timer_.Start(kSupervisionInterval);
  if (attempt.missing_vote_count == 0) return Decide(AttemptId(attempt.id), true);
  if (attempt.has_inherited_prepares || (!is_successor && WaitWithoutVotes(attempt))) return;
  if (!is_successor) RequestEarlyTurn(attempt, home);
  RequestVotes(attempt);
}

// Every written key is locked now, so the transaction can take effect at this instant if no
// unlocked key changes between its first read, which has ended, and its second.
void Coordinator::ValidateUnlockedParts(Attempt& attempt) {
  context_.node.CountEvent("unlocked_read_validations");
  for (Part& part : attempt.parts) {
    if (!part.is_unlocked) continue;
    part.has_voted = false;
    ++attempt.missing_vote_count;
  }
  RequestVotes(attempt);
}

void Coordinator::RequestVotes(Attempt& attempt) {
  for (Part& part : attempt.parts) {
    if (!part.has_voted && !SendPrepare(attempt, part)) {
      return Refuse(attempt,
                    {ReplyCode::kUnavailable, ErrorCode::kNone, attempt.GetRequestIndex(part)});
    }
  }
}

bool Coordinator::SendPrepare(Attempt& attempt, Part& part) {
  prepare_operations_.Reset(kMaxIdleBufferBytes);
  Encoder(prepare_operations_).Write(attempt.GetOperations(part));
  part.node = context_.node.map.GetPrimaryNode(part.bucket);
  if (AcceptsPartialVotes(attempt.id)) part.epoch = context_.node.map.GetRoute(part.bucket).epoch;
  AttemptId id = attempt.id;
  if (part.is_unlocked) id.sequence |= kUnlockedSequenceBit;
  const bool is_sent = context_.SendToPrimary(
      part.bucket,
      Prepare{id, part.bucket, prepare_operations_.view(), attempt.is_read_only, part.is_unlocked});
  part.may_hold_locks = is_sent && !part.is_unlocked;
  context_.peers.ExpectAnswer(part.node);
  return is_sent;
}

void Coordinator::Decide(const AttemptId& id, bool may_wait) {
  Attempt* found = FindAttempt(id);
  if (found == nullptr) return;
  Attempt& attempt = *found;
  attempt.phase = Phase::kVoting;
  Bucket* home = context_.node.buckets.FindPrimary(id.home, id.epoch);
  if (home == nullptr) return RefuseRoute(attempt);
  const Part& part = attempt.GetHomePart();
  // A hot key of the home changes before every retry, so its failure must not hide a participant's.
  if (attempt.failure && (part.begin == part.end || IsRetried(attempt, attempt.failure->verdict) ||
                          attempt.failure->verdict.failed_index < attempt.GetRequestIndex(part))) {
    return Refuse(attempt, attempt.failure->verdict, attempt.failure->body);
  }
  if (WaitForTurn(attempt, *home)) return;

  const OperationList operations = attempt.GetOperations(part);
  if (const LockConflict conflict = context_.FindLockConflict(*home, operations); conflict.owner) {
    const uint32_t failed_index = attempt.GetRequestIndex(part, conflict.operation_index);
    if (may_wait &&
        lock_waiters_.CanWait(*conflict.owner, attempt.is_read_only, attempt.arrival_index)) {
      return lock_waiters_.Wait(*home, *conflict.owner, attempt.is_read_only, 0,
                                [this, id, failed_index](ReplyCode code) {
                                  if (code != ReplyCode::kUnavailable)
                                    return Decide(id, code == ReplyCode::kOk);
                                  if (Attempt* waiting = FindAttempt(id))
                                    Refuse(*waiting, {code, ErrorCode::kNone, failed_index});
                                });
    }
    return Refuse(attempt,
                  {lock_waiters_.GetRefusalCode(*conflict.owner), ErrorCode::kNone, failed_index},
                  context_.EncodeConflict(conflict, operations));
  }

  const Evaluation evaluation = context_.Evaluate(*home, operations);
  if (evaluation.verdict.ok() && !attempt.failure) {
    return attempt.is_released ? Restart(attempt) : Commit(attempt, *home, evaluation);
  }
  const bool has_participant_failed = attempt.failure.has_value();
  if (!evaluation.verdict.ok()) attempt.RecordFailure(part, evaluation.verdict, evaluation.body);
  if (!has_participant_failed && IsRetried(attempt, attempt.failure->verdict)) {
    return RequestRetry(attempt, *home);
  }
  context_.RespondWhenCommitted(*home, attempt.caller,
                                {attempt.failure->verdict, attempt.failure->body}, false);
  Abort(attempt);
}

void Coordinator::ReleaseParticipants(Attempt& attempt) {
  attempt.is_released = true;
  for (Part& part : attempt.parts) {
    if (std::exchange(part.may_hold_locks, false)) {
      context_.SendToPrimary(part.bucket, Decision{attempt.id, part.bucket, DecisionCode::kAbort});
    }
  }
}

void Coordinator::Commit(Attempt& attempt, Bucket& home, const Evaluation& evaluation) {
  results_.Reset(kMaxIdleBufferBytes);
  if (!attempt.MergeResults(evaluation.body, results_)) {
    return Refuse(attempt, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge});
  }
  const AttemptId id = attempt.id;
  const Caller caller = attempt.caller;
  const auto append_write = [&] {
    context_.AppendWrite(
        home, caller, evaluation.mutations, results_.view(),
        attempt.parts.size() > 1 ? std::optional(attempt.BuildDecision()) : std::nullopt);
  };
  const Part& part = attempt.GetHomePart();
  const std::string_view key = attempt.operations[attempt.GetRequestIndex(part)].key;
  if (part.begin != part.end && context_.GetHeat(key) != 0) {
    context_.committed_values.KeepValueDuringWrite(home, key, append_write);
  } else {
    append_write();
  }
  Erase(attempt);
  ++commit_counter_;
  if (IsPlanted(PlantedBug::kCommitBeforeDecisionSync)) announcer_.Announce(home, id);
  context_.replicator.WhenCommitted(
      home, results_.view(),
      [this, id, caller, &home](CommitStatus status, std::string_view results) {
        if (status == CommitStatus::kEpochEnded) {
          context_.node.CountEvent("decisions_left_unknown");
          context_.Respond(caller, ReplyCode::kUnknown);
          return;
        }
        announcer_.Announce(home, id);
        context_.responder.Respond(caller, {}, results, 0);
      });
}

void Coordinator::Abort(Attempt& attempt) {
  context_.node.CountEvent("two_phase_aborts");
  ReleaseParticipants(attempt);
  Erase(attempt);
}

void Coordinator::Refuse(Attempt& attempt, const Verdict& verdict, std::string_view body) {
  if (attempt.phase != Phase::kIdle) context_.responder.Respond(attempt.caller, verdict, body, 0);
  Abort(attempt);
}

void Coordinator::RefuseRoute(Attempt& attempt) {
  Refuse(attempt, {ReplyCode::kWrongRoute}, context_.EncodeRoute(attempt.id.home));
}

void Coordinator::Erase(Attempt& attempt) {
  LeaveQueue(attempt);
  retained_bytes_ -= attempt.body.size() + kAttemptOverheadBytes;
  attempts_.erase(AttemptId(attempt.id));
}

}  // namespace pairkv
