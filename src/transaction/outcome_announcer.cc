#include "transaction/outcome_announcer.h"

#include <algorithm>
#include <iterator>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

Decision BuildCommit(const OutcomeRecord& outcome, BucketId bucket) {
  const CommitDecision& commit = outcome.decision;
  return {.attempt = commit.attempt,
          .bucket = bucket,
          .code = DecisionCode::kCommit,
          .results = commit.results_bucket == bucket ? outcome.results : std::string_view(),
          .time = commit.time,
          .deferred_mutations = FindDeferredMutations(commit.deferred_writes, bucket)};
}

}  // namespace

void OutcomeAnnouncer::AnnounceCommit(Bucket& home, const AttemptId& attempt) {
  const OutcomeRecord* outcome = home.state.FindOutcome(attempt);
  if (outcome == nullptr) return;
  Announcement& announcement = unacknowledged_[attempt] = {.delays_report = attempt.is_recoverable,
                                                           .start_time = context_.GetTime()};
  BucketList& buckets = announcement.buckets;
  std::ranges::remove_copy(outcome->decision.participants, std::back_inserter(buckets), home.id);
  std::ranges::sort(buckets);
  SendDecisions(*outcome, buckets);
  if (announcement.delays_report) ScheduleRepetition();
  if (IsPlanted(PlantedBug::kDropOutcomeEarly) && attempt.epoch == home.primary_epoch) {
    context_.replicator.Append(home, ForgetEntry{attempt}, Urgency::kLazy);
  }
}

void OutcomeAnnouncer::ReportCommit(const AttemptId& attempt, const Caller& caller,
                                    std::string_view results) {
  const auto entry = attempt.is_recoverable ? unacknowledged_.find(attempt) : unacknowledged_.end();
  if (entry == unacknowledged_.end()) return context_.Respond(caller, {}, results);
  entry->second.caller = caller;
  entry->second.reply_body = results;
  for (const BucketId participant : entry->second.buckets) context_.ExpectResponse(participant);
}

bool OutcomeAnnouncer::MayDelayReport(const Bucket& home, uint64_t client_id,
                                      uint64_t request_id) const {
  return std::ranges::any_of(home.state.outcomes(), [&](const auto& outcome) {
    const auto entry = unacknowledged_.find(outcome.first);
    if (outcome.first.home != home.id || entry == unacknowledged_.end()) return false;
    const std::optional<Caller>& caller = entry->second.caller;
    return entry->second.delays_report &&
           (!caller || (caller->client_id == client_id && caller->request_id == request_id));
  });
}

void OutcomeAnnouncer::AnnounceWhenCommitted(Bucket& home, const AttemptId& attempt) {
  context_.replicator.WhenCommittedLazily(
      home, [this, &home, attempt](CommitStatus status, std::string_view /*payload*/) {
        if (status != CommitStatus::kEpochEnded) AnnounceCommit(home, attempt);
      });
}

// An outcome is overdue if two samples have it. Between them, a decision and its acknowledgement
// may each have been delayed by PeerNetwork::kMaxLazyDelay.
void OutcomeAnnouncer::RepeatOverdueDecisions(Bucket& bucket) {
  if (bucket.state.outcomes().empty()) return;
  Sample& sample = samples_[bucket.id];
  if (context_.GetTime() - sample.time < 3 * PeerNetwork::kMaxLazyDelay) return;
  for (const AttemptId& attempt : sample.attempts) {
    const OutcomeRecord* outcome = bucket.state.FindOutcome(attempt);
    if (outcome == nullptr) continue;
    if (attempt.home != bucket.id) {
      // A home that was lost and recovered by force announces nothing.
      context_.SendToPrimary(attempt.home, DecisionQuery{attempt, bucket.id});
    } else if (const auto entry = unacknowledged_.find(attempt); entry != unacknowledged_.end()) {
      context_.node.CountEvent("decisions_repeated");
      SendDecisions(*outcome, entry->second.buckets);
      for (const BucketId participant : entry->second.buckets) context_.ExpectResponse(participant);
    }
  }
  sample = {context_.GetTime()};
  for (const auto& [attempt, outcome] : bucket.state.outcomes()) sample.attempts.push_back(attempt);
}

void OutcomeAnnouncer::StartRepeatingDecisions() {
  repeat_end_time_ = context_.GetTime() + context_.tuning.max_wait;
  ScheduleRepetition();
}

void OutcomeAnnouncer::ScheduleRepetition() {
  if (unacknowledged_.empty() || context_.GetTime() >= repeat_end_time_) return;
  repeat_timer_.Start(context_.tuning.query_timeout);
}

void OutcomeAnnouncer::RepeatDelayingDecisions() {
  const Time now = context_.GetTime();
  std::vector<AttemptId> attempts;
  for (const auto& [attempt, announcement] : unacknowledged_) {
    if (announcement.delays_report &&
        now - announcement.start_time >= context_.tuning.query_timeout) {
      attempts.push_back(attempt);
    }
  }
  std::ranges::sort(attempts);  // For determinism.
  for (const AttemptId& attempt : attempts) {
    const Bucket* home = context_.node.buckets.FindPrimary(attempt.home);
    const OutcomeRecord* outcome = home != nullptr ? home->state.FindOutcome(attempt) : nullptr;
    if (outcome == nullptr) continue;
    context_.node.CountEvent("decisions_repeated");
    SendDecisions(*outcome, unacknowledged_.at(attempt).buckets);
  }
  ScheduleRepetition();
}

void OutcomeAnnouncer::AnswerQuery(NodeId participant, const DecisionQuery& query,
                                   bool is_running) {
  // An active epoch holds every decision that an earlier epoch can ever commit. An older one
  // cannot know of the attempt.
  const Bucket* home = context_.node.buckets.FindPrimary(query.attempt.home);
  if (home == nullptr || home->primary_epoch < query.attempt.epoch) return;
  Decision decision{query.attempt, query.bucket, DecisionCode::kPending, query.query_id};
  const OutcomeRecord* outcome = home->state.FindOutcome(query.attempt);
  if (outcome != nullptr && IsAnnounced(query.attempt)) {
    context_.node.CountEvent("queries_answered_commit");
    decision = BuildCommit(*outcome, query.bucket);
    decision.query_id = query.query_id;
  } else if (outcome == nullptr && !is_running &&
             lost_decisions_.EnsureDecisions(*home, query.attempt)) {
    context_.node.CountEvent("queries_answered_abort");
    decision.code = DecisionCode::kAbort;
  }
  context_.peers.Send(participant, decision);
}

void OutcomeAnnouncer::OnPrimaryStarted(Bucket& bucket) {
  for (const auto& [attempt, outcome] : bucket.state.outcomes()) {
    if (attempt.home != bucket.id) continue;
    context_.node.CountEvent("outcomes_inherited");
    AnnounceCommit(bucket, attempt);
  }
}

void OutcomeAnnouncer::OnPrimaryEnded(const Bucket& bucket) {
  for (const auto& [attempt, outcome] : bucket.state.outcomes()) {
    if (attempt.home != bucket.id) continue;
    if (const auto entry = unacknowledged_.extract(attempt); entry && entry.mapped().caller) {
      context_.Respond(*entry.mapped().caller, {ReplyCode::kUnknown});
    }
  }
  lost_decisions_.OnPrimaryEnded(bucket.id);
  samples_.erase(bucket.id);
}

void OutcomeAnnouncer::OnDecisionAck(NodeId sender, const DecisionAck& ack) {
  Bucket* home = context_.node.buckets.FindPrimary(ack.attempt.home);
  const auto entry = unacknowledged_.find(ack.attempt);
  if (home == nullptr || entry == unacknowledged_.end() ||
      !context_.IsRoutedPrimary(sender, ack.bucket)) {
    return;
  }
  Announcement& announcement = entry->second;
  BucketList& buckets = announcement.buckets;
  const auto [first, last] = std::equal_range(buckets.begin(), buckets.end(), ack.bucket);
  buckets.erase(first, last);
  if (announcement.delays_report) {
    const Route& route = context_.node.map.GetRoute(ack.bucket);
    announcement.delays_report = !buckets.empty() && route.IsHolder(context_.node.self.node) &&
                                 route.IsHolder(home->backup_node);
    if (!announcement.delays_report && announcement.caller) {
      context_.Respond(*std::exchange(announcement.caller, std::nullopt), {},
                       std::exchange(announcement.reply_body, {}));
    }
  }
  if (!buckets.empty()) return;
  unacknowledged_.erase(entry);
  if (const OutcomeRecord* outcome =
          ack.attempt.is_recoverable ? home->state.FindOutcome(ack.attempt) : nullptr) {
    for (const BucketId bucket : outcome->decision.participants) {
      context_.SendToPrimary(bucket, Decision{ack.attempt, bucket, DecisionCode::kAbort},
                             Urgency::kLazy);
    }
  }
  context_.replicator.Append(*home, ForgetEntry{ack.attempt}, Urgency::kLazy);
}

void OutcomeAnnouncer::SendDecisions(const OutcomeRecord& outcome, const BucketList& buckets) {
  // The client has already unlocked the keys of a one-round commit.
  const Urgency urgency =
      outcome.decision.attempt.is_one_round() ? Urgency::kLazy : Urgency::kImmediate;
  for (const BucketId bucket : buckets) {
    Decision decision = BuildCommit(outcome, bucket);
    if (IsPlanted(PlantedBug::kInheritedDecisionOmitsWrites) &&
        decision.attempt.epoch != context_.node.map.GetRoute(decision.attempt.home).epoch) {
      decision.deferred_mutations = {};
    }
    context_.SendToPrimary(bucket, decision, urgency);
  }
}

}  // namespace pairkv
