#include "transaction/one_round_recovery.h"

#include "absl/algorithm/container.h"
#include "common/planted_bug.h"

namespace pairkv {

void OneRoundRecovery::OnDecisionQuery(NodeId participant, Bucket& home,
                                       const DecisionQuery& query) {
  const AttemptId& attempt = query.attempt;
  if (home.state.FindOutcome(attempt) != nullptr) {
    const bool is_durable =
        announcer_.IsAnnounced(attempt) || IsPlanted(PlantedBug::kAnnounceUnsyncedOutcome);
    context_.peers.Send(participant,
                        Decision{attempt, query.bucket,
                                 is_durable ? DecisionCode::kCommit : DecisionCode::kAllPrepared});
  } else if (const PreparedWrite* prepared = home.state.FindPreparedWrite(attempt)) {
    context_.node.CountEvent("one_round_vote_queries");
    const BucketList& voters = voters_[attempt];
    cleanup_timer_.Start(context_.tuning.max_wait);
    for (const BucketId bucket : prepared->entry.buckets) {
      if (absl::c_linear_search(voters, bucket)) continue;
      context_.SendToPrimary(bucket, VoteQuery{attempt, bucket});
      context_.ExpectResponse(bucket);
    }
    // Without the query's ID, so that a waiting write keeps waiting for the votes.
    context_.peers.Send(participant, Decision{attempt, query.bucket, DecisionCode::kPending});
  } else {
    context_.responder.Fence(attempt);
    SendWhenCommitted(home, participant, Decision{attempt, query.bucket, DecisionCode::kAbort});
  }
}

void OneRoundRecovery::OnVote(NodeId sender, const Vote& vote) {
  const AttemptId& attempt = vote.attempt;
  const PreparedWrite* prepared = FindHomeWrite(attempt);
  const auto entry = voters_.find(attempt);
  if (prepared == nullptr || entry == voters_.end() ||
      !context_.IsRoutedPrimary(sender, vote.bucket)) {
    return;
  }
  if (!vote.verdict.ok()) {
    if (IsPlanted(PlantedBug::kUnconfirmedAbortDecision)) {
      return SendDecisions(attempt, DecisionCode::kAbort);
    }
    // The bucket may have forgotten a commit that the home's next primary has announced.
    return context_.replicator.WhenCommitted(
        *context_.node.buckets.FindPrimary(attempt.home), {},
        [this, attempt](CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) SendDecisions(attempt, DecisionCode::kAbort);
        });
  }
  BucketList& voters = entry->second;
  const auto has_voted = [&](BucketId bucket) { return absl::c_linear_search(voters, bucket); };
  if (!has_voted(vote.bucket)) voters.push_back(vote.bucket);
  if (absl::c_all_of(prepared->entry.buckets, has_voted)) {
    voters_.erase(entry);  // If the home's own decision is lost, the next query starts again.
    SendDecisions(attempt, DecisionCode::kAllPrepared);
  }
}

void OneRoundRecovery::OnVoteQuery(NodeId home_node, Bucket& bucket, const VoteQuery& query) {
  Vote vote{query.attempt, query.bucket};
  if (!bucket.state.HasPrepared(query.attempt) ||
      (IsPlanted(PlantedBug::kVoteIgnoresOutcome) &&
       bucket.state.FindOutcome(query.attempt) != nullptr)) {
    context_.responder.Fence(query.attempt);
    vote.verdict.code = ReplyCode::kNotApplied;
  }
  SendWhenCommitted(bucket, home_node, vote);
}

const PreparedWrite* OneRoundRecovery::FindHomeWrite(const AttemptId& attempt) const {
  const Bucket* home = context_.node.buckets.FindPrimary(attempt.home);
  return home != nullptr ? home->state.FindPreparedWrite(attempt) : nullptr;
}

template <typename Message>
void OneRoundRecovery::SendWhenCommitted(Bucket& bucket, NodeId peer, const Message& message) {
  if (IsPlanted(PlantedBug::kUnconfirmedRecoveryAnswer)) context_.peers.Send(peer, message);
  context_.replicator.WhenCommitted(
      bucket, {}, [this, peer, message](CommitStatus status, std::string_view /*payload*/) {
        if (status != CommitStatus::kEpochEnded) context_.peers.Send(peer, message);
      });
}

void OneRoundRecovery::SendDecisions(const AttemptId& attempt, DecisionCode code) {
  const PreparedWrite* prepared = FindHomeWrite(attempt);
  if (prepared == nullptr) return;
  context_.node.CountEvent(code == DecisionCode::kAbort ? "one_round_recovered_aborts"
                                                        : "one_round_recovered_commits");
  for (const BucketId bucket : prepared->entry.buckets) {
    context_.SendToPrimary(bucket, Decision{attempt, bucket, code});
  }
}

void OneRoundRecovery::EraseResolvedAttempts() {
  std::erase_if(voters_, [&](const auto& entry) { return FindHomeWrite(entry.first) == nullptr; });
  if (!voters_.empty()) cleanup_timer_.Start(context_.tuning.max_wait);
}

}  // namespace pairkv
