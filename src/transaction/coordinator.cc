#include "transaction/coordinator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr Duration kVoteTimeout = std::chrono::milliseconds(300);
constexpr Duration kTimeoutInterval = std::chrono::milliseconds(50);
// Large transactions get more time for their votes.
constexpr size_t kMinBytesPerMicrosecond = 20;
constexpr Duration kVoteTimePerPart = std::chrono::microseconds(100);
constexpr size_t kAttemptOverheadBytes = 2048;
constexpr size_t kMaxRetainedBytes = size_t{128} << 20U;
constexpr size_t kMaxIdleBufferBytes = size_t{1} << 20U;

bool IsFinalAnswer(ReplyCode code) {
  return code == ReplyCode::kCheckFailed || code == ReplyCode::kInvalid;
}

}  // namespace

Coordinator::Coordinator(TransactionContext& context, LockWaiters& lock_waiters,
                         OutcomeAnnouncer& announcer)
    : context_(context),
      lock_waiters_(lock_waiters),
      announcer_(announcer),
      commit_counter_(context.node.runtime.counters().Get("two_phase_commits")),
      route_timer_(context.node.runtime, [this] { RefuseStrandedAttempts(); }),
      timeout_timer_(context.node.runtime, [this] { RefuseStrandedAttempts(); }) {}

void Coordinator::Start(const Caller& caller, Bucket& home, std::string_view body,
                        std::span<const BucketId> buckets) {
  if (retained_bytes_ > kMaxRetainedBytes) {
    context_.Respond(caller, ReplyCode::kOverloaded);
    return;
  }
  const AttemptId id{home.id, home.primary_epoch, next_sequence_++};
  Attempt& attempt = *attempts_.emplace(id, std::make_unique<Attempt>()).first->second;
  attempt.id = id;
  attempt.caller = caller;
  attempt.arrival_index = home.state.position().index;
  attempt.body = body;
  retained_bytes_ += body.size() + kAttemptOverheadBytes;
  Decoder(attempt.body).Read(attempt.operations);

  attempt.order.resize(buckets.size());
  std::iota(attempt.order.begin(), attempt.order.end(), 0);
  std::sort(attempt.order.begin(), attempt.order.end(), [&](uint32_t left, uint32_t right) {
    return std::pair(buckets[left], left) < std::pair(buckets[right], right);
  });
  for (uint32_t position = 0; position < buckets.size(); ++position) {
    const BucketId bucket = buckets[attempt.order[position]];
    if (attempt.parts.empty() || attempt.parts.back().bucket != bucket) {
      attempt.parts.push_back(
          {.bucket = bucket, .begin = position, .has_voted = bucket == home.id});
    }
    attempt.parts.back().end = position + 1;
  }
  attempt.missing_vote_count = attempt.parts.size() - 1;
  attempt.deadline = context_.node.runtime.GetTime() + kVoteTimeout +
                     Duration(body.size() / kMinBytesPerMicrosecond) +
                     kVoteTimePerPart * attempt.parts.size();
  timeout_timer_.Start(kTimeoutInterval);

  for (Part& part : attempt.parts) {
    if (!part.has_voted && !SendPrepare(attempt, part)) {
      Refuse(attempt, {ReplyCode::kUnavailable, ErrorCode::kNone, attempt.order[part.begin]});
      return;
    }
  }
}

bool Coordinator::IsRunning(BucketId home, uint64_t client_id, uint64_t request_id) const {
  for (auto iterator = attempts_.lower_bound({home, 0, 0});
       iterator != attempts_.end() && iterator->first.home == home; ++iterator) {
    const Caller& caller = iterator->second->caller;
    if (caller.client_id == client_id && caller.request_id == request_id) return true;
  }
  return false;
}

bool Coordinator::OnVote(NodeId participant, const Vote& vote) {
  if (Route route; vote.verdict.code == ReplyCode::kWrongRoute && Decode(vote.body, route)) {
    context_.node.learn_route(route);
  }
  const auto iterator = attempts_.find(vote.attempt);
  if (iterator == attempts_.end()) {
    // The abort may have overtaken a prepare that was waiting.
    if (vote.verdict.ok()) {
      context_.node.CountEvent("late_votes");
      announcer_.AnswerQuery(participant, {vote.attempt, vote.bucket}, false);
    }
    return true;
  }
  Attempt& attempt = *iterator->second;
  Part* part = FindPart(attempt, vote.bucket);
  if (part == nullptr || part->has_voted || vote.verdict.failed_index >= part->end - part->begin) {
    return false;
  }
  part->has_voted = true;
  --attempt.missing_vote_count;
  if (vote.verdict.ok()) {
    part->results = vote.body;
  } else if (IsFinalAnswer(vote.verdict.code)) {
    // The other votes are still awaited, so that the first failure in request order is reported.
    part->may_hold_locks = false;
    RecordFailure(attempt, *part, vote.verdict, vote.body);
  } else {
    const uint32_t index = attempt.order[part->begin + vote.verdict.failed_index];
    if (vote.verdict.code == ReplyCode::kConflict) {
      part->may_hold_locks = false;
      Refuse(attempt, {ReplyCode::kConflict, ErrorCode::kNone, index}, vote.body);
    } else {
      const bool is_overloaded = vote.verdict.code == ReplyCode::kOverloaded;
      Refuse(attempt, {is_overloaded ? ReplyCode::kOverloaded : ReplyCode::kUnavailable,
                       ErrorCode::kNone, index});
    }
    return true;
  }
  if (attempt.missing_vote_count == 0) Decide(vote.attempt, true);
  return true;
}

void Coordinator::OnPeerReset(NodeId peer) {
  RefuseAttempts([peer](const Attempt&, const Part& part) { return part.node == peer; });
}

Coordinator::Part* Coordinator::FindPart(Attempt& attempt, BucketId bucket) {
  Part* part = std::lower_bound(attempt.parts.begin(), attempt.parts.end(), bucket,
                                [](const Part& left, BucketId id) { return left.bucket < id; });
  return part != attempt.parts.end() && part->bucket == bucket ? part : nullptr;
}

OperationList Coordinator::GetOperations(const Attempt& attempt, const Part& part) {
  OperationList operations;
  for (uint32_t position = part.begin; position < part.end; ++position) {
    operations.push_back(attempt.operations[attempt.order[position]]);
  }
  return operations;
}

void Coordinator::RecordFailure(Attempt& attempt, const Part& part, Verdict verdict,
                                std::string_view body) {
  verdict.failed_index = attempt.order[part.begin + verdict.failed_index];
  if (!attempt.failure || verdict.failed_index < attempt.failure->verdict.failed_index) {
    attempt.failure = Failure{verdict, std::string(body)};
  }
}

bool Coordinator::SendPrepare(Attempt& attempt, Part& part) {
  prepare_operations_.Reset(kMaxIdleBufferBytes);
  Encoder(prepare_operations_).Write(GetOperations(attempt, part));
  part.node = context_.node.map.GetRoute(part.bucket).primary.node;
  part.may_hold_locks = context_.SendToPrimary(
      part.bucket, Prepare{attempt.id, part.bucket, prepare_operations_.view()});
  return part.may_hold_locks;
}

void Coordinator::Decide(const AttemptId& id, bool may_wait) {
  const auto iterator = attempts_.find(id);
  if (iterator == attempts_.end()) return;
  Attempt& attempt = *iterator->second;
  Bucket* home = context_.node.buckets.FindPrimary(id.home, id.epoch);
  if (home == nullptr) {
    Refuse(attempt, {ReplyCode::kWrongRoute}, context_.EncodeRoute(id.home));
    return;
  }
  const Part& part = *FindPart(attempt, id.home);
  if (attempt.failure && attempt.failure->verdict.failed_index < attempt.order[part.begin]) {
    Refuse(attempt, attempt.failure->verdict, attempt.failure->body);
    return;
  }

  const OperationList operations = GetOperations(attempt, part);
  if (const LockConflict conflict = FindLockConflict(*home, operations); conflict.owner) {
    if (may_wait && lock_waiters_.ShouldAsk(*conflict.owner, attempt.arrival_index)) {
      lock_waiters_.WaitForAnswer(*home, *conflict.owner, 0,
                                  [this, id](bool should_retry) { Decide(id, should_retry); });
    } else {
      Refuse(attempt,
             {ReplyCode::kConflict, ErrorCode::kNone,
              attempt.order[part.begin + conflict.operation_index]},
             context_.EncodeConflict(operations[conflict.operation_index]));
    }
    return;
  }

  const Evaluation evaluation = context_.Evaluate(*home, operations);
  if (!evaluation.verdict.ok()) RecordFailure(attempt, part, evaluation.verdict, evaluation.body);
  if (!attempt.failure) {
    Commit(attempt, *home, evaluation);
    return;
  }
  context_.RespondWhenCommitted(*home, attempt.caller,
                                {attempt.failure->verdict, attempt.failure->body}, false);
  Abort(attempt);
}

void Coordinator::Commit(Attempt& attempt, Bucket& home, const Evaluation& evaluation) {
  if (!MergeResults(attempt, evaluation.body)) {
    Refuse(attempt, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge});
    return;
  }
  CommitDecision decision{attempt.id};
  for (const Part& part : attempt.parts) {
    if (part.bucket == home.id) continue;
    decision.participants.push_back(part.bucket);
    for (uint32_t position = part.begin; position < part.end; ++position) {
      if (attempt.operations[attempt.order[position]].code == OpCode::kStoreResults) {
        decision.results_bucket = part.bucket;
      }
    }
  }
  const AttemptId id = attempt.id;
  const Caller caller = attempt.caller;
  context_.AppendWrite(home, caller, evaluation.mutations, results_.view(), std::move(decision));
  retained_bytes_ -= attempt.body.size() + kAttemptOverheadBytes;
  attempts_.erase(id);
  ++commit_counter_;
  if (IsPlanted(PlantedBug::kCommitBeforeDecisionSync)) announcer_.Announce(home, id);
  context_.replicator.WhenCommitted(
      home, results_.size(),
      [this, id, caller, &home, results = std::string(results_.view())](CommitStatus status) {
        if (status == CommitStatus::kEpochEnded) {
          context_.node.CountEvent("decisions_left_unknown");
          context_.Respond(caller, ReplyCode::kUnknown);
          return;
        }
        announcer_.Announce(home, id);
        context_.responder.Respond(caller, {}, results, 0);
      });
}

bool Coordinator::MergeResults(const Attempt& attempt, std::string_view home_results) {
  absl::InlinedVector<ResultView, 8> results(attempt.operations.size());
  size_t byte_count = 0;
  for (const Part& part : attempt.parts) {
    Decoder decoder(part.bucket == attempt.id.home ? home_results : part.results);
    byte_count += decoder.remaining().size();
    for (uint32_t position = part.begin; position < part.end; ++position) {
      if (!decoder.Read(results[attempt.order[position]])) return false;
    }
  }
  if (byte_count > kMaxResultBytes) return false;
  results_.Reset(kMaxIdleBufferBytes);
  for (const ResultView& result : results) Encoder(results_).Write(result);
  return true;
}

void Coordinator::Abort(Attempt& attempt) {
  const AttemptId id = attempt.id;
  for (const Part& part : attempt.parts) {
    if (part.may_hold_locks) {
      context_.SendToPrimary(part.bucket, Decision{id, part.bucket, DecisionCode::kAbort});
    }
  }
  context_.node.CountEvent("two_phase_aborts");
  retained_bytes_ -= attempt.body.size() + kAttemptOverheadBytes;
  attempts_.erase(id);
}

void Coordinator::Refuse(Attempt& attempt, const Verdict& verdict, std::string_view body) {
  context_.responder.Respond(attempt.caller, verdict, body, 0);
  Abort(attempt);
}

// `is_stranded` is asked about each part that has not voted.
template <typename Predicate>
void Coordinator::RefuseAttempts(const Predicate& is_stranded) {
  std::vector<std::pair<Attempt*, uint32_t>> stranded;
  for (const auto& [id, attempt] : attempts_) {
    for (const Part& part : attempt->parts) {
      if (part.has_voted || !is_stranded(*attempt, part)) continue;
      stranded.emplace_back(attempt.get(), attempt->order[part.begin]);
      break;
    }
  }
  for (const auto& [attempt, operation_index] : stranded) {
    context_.node.CountEvent("attempts_without_vote");
    Refuse(*attempt, {ReplyCode::kUnavailable, ErrorCode::kNone, operation_index});
  }
}

void Coordinator::RefuseStrandedAttempts() {
  const NodeContext& node = context_.node;
  const Time now = node.runtime.GetTime();
  RefuseAttempts([&](const Attempt& attempt, const Part& part) {
    return now >= attempt.deadline || node.map.GetRoute(part.bucket).primary.node != part.node ||
           node.buckets.FindPrimary(attempt.id.home, attempt.id.epoch) == nullptr;
  });
  if (!attempts_.empty()) timeout_timer_.Start(kTimeoutInterval);
}

}  // namespace pairkv
