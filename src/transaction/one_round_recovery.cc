#include "transaction/one_round_recovery.h"

#include "common/planted_bug.h"
#include "protocol/bucket_groups.h"

namespace pairkv {

void OneRoundRecovery::SendWhenCommitted(Bucket& bucket, std::string_view payload, auto send) {
  if (IsPlanted(PlantedBug::kUnconfirmedRecoveryAnswer)) send(payload);
  context_.replicator.WhenCommitted(bucket, payload,
                                    [send](CommitStatus status, std::string_view bytes) {
                                      if (status != CommitStatus::kEpochEnded) send(bytes);
                                    });
}

void OneRoundRecovery::OnDecisionQuery(NodeId participant, Bucket& home,
                                       const DecisionQuery& query) {
  const AttemptId& attempt = query.attempt;
  if (const OutcomeRecord* outcome = home.state.FindOutcome(attempt)) {
    // The answer would let another primary of the home commit a token without its results.
    if (query.bucket == home.id && !outcome->results.empty()) return;
    const bool is_durable =
        announcer_.IsAnnounced(attempt) || IsPlanted(PlantedBug::kAnnounceUnsyncedOutcome);
    context_.peers.Send(participant,
                        Decision{attempt, query.bucket,
                                 is_durable ? DecisionCode::kCommit : DecisionCode::kAllPrepared});
  } else if (const PreparedWrite* prepared = home.state.FindPreparedWrite(attempt)) {
    context_.node.CountEvent("one_round_vote_queries");
    const auto& voters = voters_[attempt];
    cleanup_timer_.Start(context_.tuning.max_wait);
    for (const BucketId bucket : prepared->entry.buckets) {
      if (voters.contains(bucket)) continue;
      context_.SendToPrimary(bucket, VoteQuery{attempt, bucket});
      context_.ExpectResponse(bucket);
    }
    // Without the query's ID, so that a waiting write keeps waiting for the votes.
    context_.peers.Send(participant, Decision{attempt, query.bucket, DecisionCode::kPending});
  } else {
    context_.responder.Fence(attempt);
    SendWhenCommitted(home, {}, [this, participant, query](std::string_view /*payload*/) {
      context_.peers.Send(participant, Decision{query.attempt, query.bucket, DecisionCode::kAbort});
    });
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
  entry->second.emplace(vote.bucket, vote.body);
  std::vector<Decoder> bucket_results;
  for (const BucketId bucket : prepared->entry.buckets) {
    const auto voter = entry->second.find(bucket);
    if (voter == entry->second.end()) return;
    bucket_results.emplace_back(voter->second);
  }
  const std::string results =
      JoinResults(prepared->entry.result_sources, std::move(bucket_results));
  voters_.erase(entry);  // If the home's own decision is lost, the next query starts again.
  SendDecisions(attempt, DecisionCode::kAllPrepared, results);
}

void OneRoundRecovery::OnVoteQuery(NodeId home_node, Bucket& bucket, const VoteQuery& query) {
  const PreparedWrite* prepared = bucket.state.FindPreparedWrite(query.attempt);
  const OutcomeRecord* outcome = bucket.state.FindOutcome(query.attempt);
  Verdict verdict;
  std::string_view results;
  if (prepared != nullptr) {
    if (!prepared->entry.result_sources.empty()) results = prepared->entry.result.results;
  } else if (outcome != nullptr && !IsPlanted(PlantedBug::kVoteIgnoresOutcome)) {
    if (!IsPlanted(PlantedBug::kOutcomeOmitsResults)) results = outcome->results;
  } else {
    context_.responder.Fence(query.attempt);
    verdict.code = ReplyCode::kNotApplied;
  }
  SendWhenCommitted(bucket, results, [this, home_node, query, verdict](std::string_view body) {
    context_.peers.Send(home_node, Vote{query.attempt, query.bucket, verdict, body});
  });
}

const PreparedWrite* OneRoundRecovery::FindHomeWrite(const AttemptId& attempt) const {
  const Bucket* home = context_.node.buckets.FindPrimary(attempt.home);
  return home != nullptr ? home->state.FindPreparedWrite(attempt) : nullptr;
}

void OneRoundRecovery::SendDecisions(const AttemptId& attempt, DecisionCode code,
                                     std::string_view results) {
  const PreparedWrite* prepared = FindHomeWrite(attempt);
  if (prepared == nullptr) return;
  context_.node.CountEvent(code == DecisionCode::kAbort ? "one_round_recovered_aborts"
                                                        : "one_round_recovered_commits");
  for (const BucketId bucket : prepared->entry.buckets) {
    context_.SendToPrimary(bucket, Decision{.attempt = attempt,
                                            .bucket = bucket,
                                            .code = code,
                                            .results = bucket == attempt.home ? results : ""});
  }
}

void OneRoundRecovery::EraseResolvedAttempts() {
  std::erase_if(voters_, [&](const auto& entry) { return FindHomeWrite(entry.first) == nullptr; });
  if (!voters_.empty()) cleanup_timer_.Start(context_.tuning.max_wait);
}

}  // namespace pairkv
