#include "transaction/participant.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr Duration kPlantedUnlockDelay = std::chrono::milliseconds(200);

}  // namespace

Participant::Participant(TransactionContext& context, LockWaiters& lock_waiters,
                         OutcomeAnnouncer& announcer, PartialVoter& partial_voter)
    : context_(context),
      lock_waiters_(lock_waiters),
      announcer_(announcer),
      partial_voter_(partial_voter),
      query_timer_(context.node.runtime, [this] { QueryOverdueOutcomes(); }) {}

bool Participant::OnPrepare(NodeId coordinator, const Prepare& prepare) {
  return prepare.attempt.home < context_.node.map.bucket_count() &&
         !prepare.attempt.is_one_round() && RunPrepare(coordinator, prepare, std::nullopt);
}

bool Participant::RunPrepare(NodeId coordinator, const Prepare& prepare,
                             std::optional<LogIndex> arrival_index) {
  Bucket* bucket = context_.node.buckets.FindPrimary(prepare.bucket);
  if (bucket == nullptr) {
    context_.copy_sender.Prioritize(prepare.bucket);
    SendVote(coordinator, prepare, {ReplyCode::kWrongRoute},
             context_.EncodePeerRoute(prepare.bucket));
    return true;
  }
  OperationList operations;
  if (!Decode(prepare.operations, operations) || !ValidateOperations(operations).ok() ||
      bucket->state.prepared_writes().contains(prepare.attempt)) {
    return false;
  }
  if (context_.replicator.IsOverloaded(*bucket)) {
    SendVote(coordinator, prepare, {ReplyCode::kOverloaded}, {});
    return true;
  }

  if (const LockConflict conflict = context_.FindLockConflict(*bucket, operations);
      conflict.owner) {
    const LogIndex index = arrival_index.value_or(bucket->state.position().index);
    if (!lock_waiters_.CanWait(*conflict.owner, prepare.is_read_only, index)) {
      SendVote(coordinator, prepare,
               {lock_waiters_.GetRefusalCode(*conflict.owner), ErrorCode::kNone,
                conflict.operation_index},
               context_.EncodeConflict(conflict, operations));
      return true;
    }
    lock_waiters_.Wait(
        *bucket, *conflict.owner, prepare.is_read_only, prepare.operations.size(),
        [this, coordinator, index, failed_index = conflict.operation_index, saved = prepare,
         operations = std::string(prepare.operations)](ReplyCode code) {
          if (code == ReplyCode::kUnavailable) {
            return SendVote(coordinator, saved, {code, ErrorCode::kNone, failed_index}, {});
          }
          RunPrepare(
              coordinator,
              {saved.attempt, saved.bucket, operations, saved.is_read_only, saved.is_unlocked},
              code == ReplyCode::kOk ? index : 0);
        });
    return true;
  }

  const Evaluation evaluation = context_.Evaluate(*bucket, operations);
  if (evaluation.verdict.ok() && !prepare.is_unlocked) {
    // The vote reveals the bucket's earlier entries, and CommittedValues relies on this node being
    // the first to know that they have committed.
    const bool may_vote_partially = context_.replicator.IsCommitted(*bucket) ||
                                    IsPlanted(PlantedBug::kPartialVoteRevealsEntries);
    AppendPrepare(*bucket, {prepare.attempt, {}, evaluation.mutations}, operations);
    if (may_vote_partially)
      partial_voter_.VoteAsPrimary(prepare.attempt, bucket->id, evaluation.body);
  }
  const Vote vote{prepare.attempt,
                  prepare.bucket,
                  evaluation.verdict,
                  {},
                  prepare.is_unlocked ? bucket->primary_epoch : 0,
                  prepare.is_unlocked ? evaluation.read_stamp : 0};
  context_.replicator.WhenCommitted(
      *bucket, evaluation.body,
      [this, coordinator, vote](CommitStatus status, std::string_view body) {
        if (status == CommitStatus::kEpochEnded) {
          SendVote(coordinator, {vote.attempt, vote.bucket}, {ReplyCode::kWrongRoute},
                   context_.EncodePeerRoute(vote.bucket));
        } else {
          context_.peers.Send(coordinator, Vote{vote.attempt, vote.bucket, vote.verdict, body,
                                                vote.read_epoch, vote.read_stamp});
        }
      });
  return true;
}

void Participant::AppendPrepare(Bucket& bucket, PrepareEntry entry, OperationSpan operations) {
  for (const OperationView& operation : operations) {
    if (entry.keys.empty() || entry.keys.back() != operation.key) {
      entry.keys.push_back(operation.key);
    }
  }
  context_.replicator.Append(bucket, entry);
  bucket.state.FindPreparedWrite(entry.attempt)->prepare_time = context_.node.runtime.GetTime();
  Watch(bucket);
}

void Participant::OnDecision(NodeId coordinator, const Decision& decision) {
  Bucket* bucket = context_.node.buckets.FindPrimary(decision.bucket);
  if (bucket == nullptr) return;
  if (decision.code == DecisionCode::kPending || decision.code > DecisionCode::kAllPrepared) {
    lock_waiters_.OnStillPending(decision);
    return;
  }
  const AttemptId& attempt = decision.attempt;
  // A commit is a replicated fact. An abort is only presumed, so it counts from the routed primary,
  // or from the coordinator of an epoch that this node has not heard of.
  if (decision.code == DecisionCode::kAbort && bucket->state.HasPrepared(attempt) &&
      attempt.epoch <= context_.node.map.GetRoute(attempt.home).epoch &&
      !IsPlanted(PlantedBug::kUnlockOnTimer) &&
      !context_.IsRoutedPrimary(coordinator, attempt.home)) {
    return;
  }
  const bool was_prepared =
      AppendResolve(*bucket, {attempt, decision.code != DecisionCode::kAbort, decision.results});
  // The home will not ask for the vote again.
  if (decision.code != DecisionCode::kAllPrepared && attempt.is_one_round() &&
      attempt.home != bucket->id && bucket->state.FindOutcome(attempt) != nullptr) {
    context_.replicator.Append(*bucket, ForgetEntry{attempt}, Urgency::kLazy);
  }
  if (IsPlanted(PlantedBug::kUnconfirmedDecisionAck) && !was_prepared) {
    context_.peers.Send(coordinator, DecisionAck{attempt, bucket->id});
  }
  if (decision.code == DecisionCode::kCommit) {
    context_.replicator.WhenCommittedLazily(
        *bucket, [this, coordinator, ack = DecisionAck{attempt, bucket->id}](
                     CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) context_.peers.SendLazily(coordinator, ack);
        });
  }
  if (was_prepared) lock_waiters_.OnUnlocked(bucket->id, attempt);
}

void Participant::OnFinish(const Caller& caller, const Request& request) {
  Bucket* bucket = context_.node.buckets.FindPrimary(request.bucket);
  FinishBody finish;
  if (bucket == nullptr || !Decode(request.body, finish)) return;
  const AttemptId attempt = MakeOneRoundId(caller, finish.home, finish.sequence);
  if (AppendResolve(*bucket, {attempt, finish.is_commit})) {
    lock_waiters_.OnUnlocked(bucket->id, attempt);
  } else if (!finish.is_commit) {
    context_.responder.Fence(attempt);  // The prepare may be waiting for another lock.
  }
}

bool Participant::AppendResolve(Bucket& bucket, const ResolveEntry& entry) {
  const PreparedWrite* prepared = bucket.state.FindPreparedWrite(entry.attempt);
  if (prepared == nullptr) return false;
  query_schedule_.RecordUnlock(*prepared, context_.node.runtime.GetTime());
  // If this entry is lost, the next primary asks the home, which still has the outcome. A home that
  // has forgotten a commit tells a replaced primary to abort.
  const bool delays_reads = !entry.is_commit && !IsPlanted(PlantedBug::kReadIgnoresAbortEntry);
  context_.replicator.Append(bucket, entry,
                             delays_reads ? Urgency::kLazyUntilRead : Urgency::kLazy);
  if (entry.is_commit && entry.attempt.is_one_round()) announcer_.OnResolved(bucket, entry.attempt);
  return true;
}

void Participant::OnPrimaryStarted(Bucket& bucket) {
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    context_.node.CountEvent("prepared_writes_inherited");
    prepared.prepare_time = context_.node.runtime.GetTime();
    Watch(bucket);
    QueryAfterFailure(prepared);
  }
}

void Participant::OnRoutesChanged(std::span<const BucketId> buckets) {
  if (watched_buckets_.empty()) return;
  const absl::flat_hash_set<BucketId> changed(buckets.begin(), buckets.end());
  QueryAffectedOutcomes([&](BucketId bucket) { return changed.contains(bucket); });
}

void Participant::OnPeerReset(NodeId peer) {
  const ClusterMap& map = context_.node.map;
  QueryAffectedOutcomes([&](BucketId bucket) { return map.GetPrimaryNode(bucket) == peer; });
}

// The home of a one-round commit lists the other buckets, and needs their votes.
void Participant::QueryAffectedOutcomes(absl::FunctionRef<bool(BucketId)> is_affected) {
  for (const BucketId bucket_id : watched_buckets_) {
    const Bucket* bucket = context_.node.buckets.FindPrimary(bucket_id);
    if (bucket == nullptr) continue;
    for (const auto& [attempt, prepared] : bucket->state.prepared_writes()) {
      if (is_affected(attempt.home) || std::ranges::any_of(prepared.entry.buckets, is_affected)) {
        QueryAfterFailure(prepared);
      }
    }
  }
}

void Participant::QueryAfterFailure(const PreparedWrite& prepared) {
  QuerySchedule::RecordFailure(prepared);
  query_timer_.Stop();
  query_timer_.Defer();
}

void Participant::SendVote(NodeId coordinator, const Prepare& prepare, const Verdict& verdict,
                           std::string_view body) {
  context_.peers.Send(coordinator, Vote{prepare.attempt, prepare.bucket, verdict, body});
}

void Participant::Watch(Bucket& bucket) {
  if (!std::exchange(bucket.is_watched, true)) watched_buckets_.push_back(bucket.id);
  query_timer_.Start(QuerySchedule::kMinInterval);
}

void Participant::QueryOverdueOutcomes() {
  const Time now = context_.node.runtime.GetTime();
  std::vector<BucketId> bucket_ids = std::exchange(watched_buckets_, {});
  // A bucket that was dropped and installed again may be listed twice.
  std::erase_if(bucket_ids, [this](BucketId bucket_id) {
    Bucket* bucket = context_.node.buckets.Find(bucket_id);
    return bucket == nullptr || !std::exchange(bucket->is_watched, false);
  });
  for (const BucketId bucket_id : bucket_ids) {
    Bucket* bucket = context_.node.buckets.FindPrimary(bucket_id);
    if (bucket == nullptr) continue;
    for (const auto& [attempt, prepared] : bucket->state.prepared_writes()) {
      Watch(*bucket);
      const bool has_waiters = lock_waiters_.HasWaiters(bucket_id, attempt);
      if (!query_schedule_.TryStartQuery(prepared, has_waiters, now)) {
        if (prepared.queries.count > 0) context_.ReportIfSilent(attempt.home);
        continue;
      }
      context_.node.CountEvent("overdue_outcome_queries");
      context_.SendToPrimary(attempt.home, DecisionQuery{attempt, bucket_id, 0, has_waiters});
      context_.ExpectAnswer(attempt.home);
      if (IsPlanted(PlantedBug::kUnlockOnTimer) &&
          now - prepared.prepare_time > kPlantedUnlockDelay) {
        context_.peers.Send(context_.node.self.node,
                            Decision{attempt, bucket_id, DecisionCode::kAbort});
      }
    }
  }
}

}  // namespace pairkv
