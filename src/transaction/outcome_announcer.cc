#include "transaction/outcome_announcer.h"

#include <algorithm>
#include <iterator>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr Duration kRepeatDelay = 3 * PeerNetwork::kMaxLazyDelay;

}  // namespace

void OutcomeAnnouncer::Announce(Bucket& home, const AttemptId& attempt) {
  const OutcomeRecord* outcome = home.state.FindOutcome(attempt);
  if (outcome == nullptr) return;
  outcome->is_durable = true;
  outcome->unacknowledged.clear();
  std::ranges::remove_copy(outcome->decision.participants,
                           std::back_inserter(outcome->unacknowledged), home.id);
  SendDecisions(*outcome);
  if (IsPlanted(PlantedBug::kDropOutcomeEarly) && attempt.epoch == home.primary_epoch) {
    context_.replicator.Append(home, ForgetEntry{attempt}, Urgency::kLazy);
  }
}

void OutcomeAnnouncer::OnResolved(Bucket& bucket, const AttemptId& attempt) {
  if (attempt.home != bucket.id) {
    bucket.state.FindOutcome(attempt)->announce_time = context_.node.runtime.GetTime();
    return;
  }
  context_.replicator.WhenCommittedLazily(
      bucket, [this, &bucket, attempt](CommitStatus status, std::string_view /*payload*/) {
        if (status != CommitStatus::kEpochEnded) Announce(bucket, attempt);
      });
}

void OutcomeAnnouncer::OnPrimaryStarted(Bucket& bucket) {
  for (const auto& [attempt, outcome] : bucket.state.outcomes()) {
    if (attempt.home != bucket.id) continue;
    context_.node.CountEvent("outcomes_inherited");
    Announce(bucket, attempt);
  }
}

void OutcomeAnnouncer::RepeatOverdue(Bucket& bucket) {
  const Time now = context_.node.runtime.GetTime();
  for (const auto& [attempt, outcome] : bucket.state.outcomes()) {
    if (now - outcome.announce_time < kRepeatDelay) continue;
    if (attempt.home != bucket.id) {
      // A home that was lost and recovered by force announces nothing.
      context_.SendToPrimary(attempt.home, DecisionQuery{attempt, bucket.id});
    } else if (outcome.is_durable) {
      context_.node.CountEvent("decisions_repeated");
      SendDecisions(outcome);
      for (const BucketId participant : outcome.unacknowledged) context_.ExpectAnswer(participant);
    }
  }
}

void OutcomeAnnouncer::OnDecisionAck(NodeId sender, const DecisionAck& ack) {
  if (!context_.IsRoutedPrimary(sender, ack.bucket)) return;
  Bucket* home = context_.node.buckets.FindPrimary(ack.attempt.home);
  const OutcomeRecord* outcome = home != nullptr ? home->state.FindOutcome(ack.attempt) : nullptr;
  if (outcome == nullptr || !outcome->is_durable) return;
  BucketList& buckets = outcome->unacknowledged;
  buckets.erase(std::remove(buckets.begin(), buckets.end(), ack.bucket), buckets.end());
  if (buckets.empty()) context_.replicator.Append(*home, ForgetEntry{ack.attempt}, Urgency::kLazy);
}

void OutcomeAnnouncer::AnswerQuery(NodeId participant, const DecisionQuery& query,
                                   bool is_running) {
  // An active epoch holds every decision that an earlier epoch can ever commit. An older one
  // cannot know of the attempt.
  const Bucket* home = context_.node.buckets.FindPrimary(query.attempt.home);
  if (home == nullptr || home->primary_epoch < query.attempt.epoch) {
    context_.copy_sender.Prioritize(query.attempt.home);
    return;
  }
  Decision decision{query.attempt, query.bucket, DecisionCode::kPending, query.query_id};
  const OutcomeRecord* outcome = home->state.FindOutcome(query.attempt);
  if (outcome != nullptr && outcome->is_durable) {
    context_.node.CountEvent("queries_answered_commit");
    decision.code = DecisionCode::kCommit;
    decision.results = outcome->results;
  } else if (outcome == nullptr && !is_running) {
    context_.node.CountEvent("queries_answered_abort");
    decision.code = DecisionCode::kAbort;
  }
  context_.peers.Send(participant, decision);
}

void OutcomeAnnouncer::SendDecisions(const OutcomeRecord& outcome) {
  outcome.announce_time = context_.node.runtime.GetTime();
  for (const BucketId bucket : outcome.unacknowledged) {
    Decision decision{outcome.decision.attempt, bucket, DecisionCode::kCommit};
    if (outcome.decision.results_bucket == bucket) decision.results = outcome.results;
    // The client has already unlocked the keys of a one-round commit.
    context_.SendToPrimary(bucket, decision,
                           decision.attempt.is_one_round() ? Urgency::kLazy : Urgency::kImmediate);
  }
}

}  // namespace pairkv
