#include "transaction/outcome_announcer.h"

#include <algorithm>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr Duration kRepeatDelay = 2 * PeerNetwork::kMaxLazyDelay;

}  // namespace

void OutcomeAnnouncer::Announce(Bucket& home, const AttemptId& attempt) {
  const OutcomeRecord* outcome = home.state.FindOutcome(attempt);
  if (outcome == nullptr) return;
  outcome->is_durable = true;
  outcome->unacknowledged = outcome->decision.participants;
  SendDecisions(*outcome);
  if (IsPlanted(PlantedBug::kDropOutcomeEarly) && attempt.epoch == home.primary_epoch) {
    context_.replicator.Append(home, ForgetEntry{attempt}, Urgency::kLazy);
  }
}

void OutcomeAnnouncer::OnPrimaryStarted(Bucket& home) {
  for (const auto& [attempt, outcome] : home.state.outcomes()) {
    context_.node.CountEvent("outcomes_inherited");
    Announce(home, attempt);
  }
}

void OutcomeAnnouncer::RepeatOverdue(Bucket& home) {
  const Time now = context_.node.runtime.GetTime();
  for (const auto& [attempt, outcome] : home.state.outcomes()) {
    if (!outcome.is_durable || now - outcome.announce_time < kRepeatDelay) continue;
    context_.node.CountEvent("decisions_repeated");
    SendDecisions(outcome);
  }
}

void OutcomeAnnouncer::OnDecisionAck(const DecisionAck& ack) {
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
    const bool needs_results = outcome.decision.results_bucket == bucket;
    context_.SendToPrimary(bucket,
                           Decision{outcome.decision.attempt, bucket, DecisionCode::kCommit, 0,
                                    needs_results ? outcome.results : std::string_view()});
  }
}

}  // namespace pairkv
