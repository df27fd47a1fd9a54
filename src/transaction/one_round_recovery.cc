#include "transaction/one_round_recovery.h"

#include "absl/algorithm/container.h"
#include "common/planted_bug.h"

namespace pairkv {

void OneRoundRecovery::OnDecisionQuery(NodeId participant, const DecisionQuery& query) {
  const AttemptId& attempt = query.attempt;
  Bucket* home = FindQueriedBucket(attempt.home);
  if (home == nullptr) return;
  if (const OutcomeRecord* outcome = home->state.FindOutcome(attempt)) {
    const bool is_durable = outcome->is_durable || IsPlanted(PlantedBug::kAnnounceUnsyncedOutcome);
    context_.peers.Send(participant,
                        Decision{attempt, query.bucket,
                                 is_durable ? DecisionCode::kCommit : DecisionCode::kAllPrepared});
  } else if (const PreparedWrite* prepared = home->state.FindPreparedWrite(attempt)) {
    context_.node.CountEvent("one_round_vote_queries");
    for (const BucketId bucket : prepared->entry.buckets) {
      if (!absl::c_linear_search(prepared->prepared_buckets, bucket)) {
        context_.SendToPrimary(bucket, VoteQuery{attempt, bucket});
        context_.ExpectAnswer(bucket);
      }
    }
    // Without the query's ID, so that a waiting write keeps waiting for the votes.
    context_.peers.Send(participant, Decision{attempt, query.bucket, DecisionCode::kPending});
  } else {
    context_.responder.Fence(attempt);
    SendWhenCommitted(*home, participant, Decision{attempt, query.bucket, DecisionCode::kAbort});
  }
}

void OneRoundRecovery::OnVote(NodeId sender, const Vote& vote) {
  const AttemptId& attempt = vote.attempt;
  Bucket* home = context_.node.buckets.FindPrimary(attempt.home);
  const PreparedWrite* prepared =
      home != nullptr ? home->state.FindPreparedWrite(attempt) : nullptr;
  if (prepared == nullptr || !context_.IsRoutedPrimary(sender, vote.bucket)) return;
  if (!vote.verdict.ok()) {
    if (IsPlanted(PlantedBug::kUnconfirmedAbortDecision)) {
      return SendDecisions(*home, attempt, DecisionCode::kAbort);
    }
    // The bucket may have forgotten a commit that the home's next primary has announced.
    context_.replicator.WhenCommitted(
        *home, {}, [this, home, attempt](CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) {
            SendDecisions(*home, attempt, DecisionCode::kAbort);
          }
        });
    return;
  }
  BucketList& voters = prepared->prepared_buckets;
  if (!absl::c_linear_search(voters, vote.bucket)) voters.push_back(vote.bucket);
  const auto has_voted = [&](BucketId bucket) { return absl::c_linear_search(voters, bucket); };
  if (absl::c_all_of(prepared->entry.buckets, has_voted)) {
    voters.clear();  // If the home's own decision is lost, the next query starts again.
    SendDecisions(*home, attempt, DecisionCode::kAllPrepared);
  }
}

void OneRoundRecovery::OnVoteQuery(NodeId home_node, const VoteQuery& query) {
  Bucket* bucket = FindQueriedBucket(query.bucket);
  if (bucket == nullptr) return;
  Vote vote{query.attempt, query.bucket};
  if (!bucket->state.HasPrepared(query.attempt) ||
      (IsPlanted(PlantedBug::kVoteIgnoresOutcome) &&
       bucket->state.FindOutcome(query.attempt) != nullptr)) {
    context_.responder.Fence(query.attempt);
    vote.verdict.code = ReplyCode::kNotApplied;
  }
  SendWhenCommitted(*bucket, home_node, vote);
}

Bucket* OneRoundRecovery::FindQueriedBucket(BucketId id) {
  Bucket* bucket = context_.node.buckets.FindPrimary(id);
  if (bucket == nullptr) context_.copy_sender.Prioritize(id);
  return bucket;
}

template <typename Message>
void OneRoundRecovery::SendWhenCommitted(Bucket& bucket, NodeId peer, const Message& message) {
  if (IsPlanted(PlantedBug::kUnconfirmedRecoveryAnswer)) context_.peers.Send(peer, message);
  context_.replicator.WhenCommitted(
      bucket, {}, [this, peer, message](CommitStatus status, std::string_view /*payload*/) {
        if (status != CommitStatus::kEpochEnded) context_.peers.Send(peer, message);
      });
}

void OneRoundRecovery::SendDecisions(const Bucket& home, const AttemptId& attempt,
                                     DecisionCode code) {
  const PreparedWrite* prepared = home.state.FindPreparedWrite(attempt);
  if (prepared == nullptr) return;
  context_.node.CountEvent(code == DecisionCode::kAbort ? "one_round_recovered_aborts"
                                                        : "one_round_recovered_commits");
  for (const BucketId bucket : prepared->entry.buckets) {
    context_.SendToPrimary(bucket, Decision{attempt, bucket, code});
  }
}

}  // namespace pairkv
