#include "transaction/lost_decision_recovery.h"

#include <utility>
#include <vector>

#include "common/format_version.h"

namespace pairkv {

bool LostDecisionRecovery::EnsureDecisions(const Bucket& home, const AttemptId& attempt) {
  if (!attempt.is_recoverable || attempt.epoch >= home.state.GetForcedEpoch()) return true;
  const auto [entry, is_new] = searches_.try_emplace(home.id);
  Search& search = entry->second;
  for (BucketId bucket = 0; is_new && bucket < context_.node.map.bucket_count(); ++bucket) {
    if (bucket != home.id) search.awaited_buckets.insert(bucket);
  }
  if (context_.GetTime() >= search.next_query_time) {
    search.next_query_time = context_.GetTime() + context_.tuning.max_wait;
    for (const BucketId bucket : search.awaited_buckets) {
      context_.SendToPrimary(bucket, VoteQuery{{home.id, home.primary_epoch}, bucket});
    }
  }
  return search.awaited_buckets.empty();
}

void LostDecisionRecovery::OnVoteQuery(NodeId home_node, Bucket& bucket, const VoteQuery& query) {
  KnownAttempts known;
  const auto add_attempt = [&](const AttemptId& id, bool has_committed, const CommitTime& time) {
    if (id.home != query.attempt.home || !id.is_recoverable) return;
    known.attempts.push_back({id, has_committed});
    if (context_.node.cluster_format_version >= kVersion5FormatVersion) known.times.push_back(time);
  };
  for (const auto& [id, prepared] : bucket.state.prepared_writes()) add_attempt(id, false, {});
  for (const auto& [id, outcome] : bucket.state.outcomes())
    add_attempt(id, true, outcome.decision.time);
  context_.replicator.WhenCommitted(
      bucket, EncodeToString(known),
      [this, home_node, query](CommitStatus status, std::string_view body) {
        if (status == CommitStatus::kEpochEnded) return;
        context_.peers.Send(home_node, Vote{query.attempt, query.bucket, {}, body});
      });
}

bool LostDecisionRecovery::OnVote(NodeId sender, const Vote& vote) {
  KnownAttempts known;
  if (!Decode(vote.body, known)) return false;
  known.times.resize(known.attempts.size());
  Bucket* home = context_.node.buckets.FindPrimary(vote.attempt.home, vote.attempt.epoch);
  const auto entry = searches_.find(vote.attempt.home);
  if (home == nullptr || entry == searches_.end() ||
      !context_.IsRoutedPrimary(sender, vote.bucket) ||
      entry->second.awaited_buckets.erase(vote.bucket) == 0) {
    return true;
  }
  Search& search = entry->second;
  for (size_t index = 0; index < known.attempts.size(); ++index) {
    const auto& [id, has_committed] = known.attempts[index];
    search.participants[id].push_back(vote.bucket);
    if (has_committed) search.committed_attempts.emplace(id, known.times[index]);
  }
  if (search.awaited_buckets.empty()) AppendDecisions(*home, std::exchange(search, {}));
  return true;
}

// The results are lost, so a token that has not received them will replay as unknown.
void LostDecisionRecovery::AppendDecisions(Bucket& home, Search search) {
  for (const auto& attempt : search.committed_attempts) {
    const AttemptId& id = attempt.first;
    if (id.epoch >= home.state.GetForcedEpoch() || home.state.FindOutcome(id) != nullptr) continue;
    context_.node.CountEvent("lost_decisions_rebuilt");
    context_.replicator.Append(
        home,
        WriteEntry{.decision = CommitDecision{.attempt = id,
                                              .participants = std::move(search.participants[id]),
                                              .time = attempt.second}});
    context_.replicator.WhenCommitted(
        home, {}, [this, &home, id](CommitStatus status, std::string_view /*payload*/) {
          if (status != CommitStatus::kEpochEnded) on_commit_(home, id);
        });
  }
}

}  // namespace pairkv
