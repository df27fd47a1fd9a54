#include "transaction/transaction_layer.h"

#include <string>

namespace pairkv {
namespace {

BucketId GetDestination(const Decision& decision) { return decision.bucket; }
BucketId GetDestination(const DecisionQuery& query) { return query.attempt.home; }
BucketId GetDestination(const VoteQuery& query) { return query.bucket; }

}  // namespace

template <typename Message>
bool TransactionLayer::DeliverToPrimary(NodeId peer, std::string_view payload, Time deadline) {
  return DecodeAndHandle<Message>(payload, [&](const Message& message) {
    const BucketId bucket_id = GetDestination(message);
    if (Bucket* bucket = context_.node.buckets.FindPrimary(bucket_id)) {
      return HandleMessage(peer, *bucket, message);
    }
    parked_work_.TryPark(bucket_id, deadline, payload.size(),
                         [this, peer, deadline, bytes = std::string(payload)] {
                           DeliverToPrimary<Message>(peer, bytes, deadline);
                         });
  });
}

bool TransactionLayer::OnPeerMessage(NodeId peer, MessageType type, std::string_view payload) {
  const Time deadline = context_.GetTime() + context_.tuning.max_wait;
  switch (type) {
    case MessageType::kPrepare:
      return DecodeAndHandle<Prepare>(
          payload, [&](const Prepare& prepare) { return participant_.OnPrepare(peer, prepare); });
    case MessageType::kVote:
      return DecodeAndHandle<Vote>(payload, [&](const Vote& vote) {
        if (LostDecisionRecovery::IsSearch(vote.attempt)) {
          return announcer_.lost_decisions().OnVote(peer, vote);
        }
        if (!vote.attempt.is_one_round()) return coordinator_.OnVote(peer, vote);
        recovery_.OnVote(peer, vote);
        return true;
      });
    case MessageType::kPartialVote:
      return DecodeAndHandle<PartialVote>(
          payload, [&](const PartialVote& vote) { return coordinator_.OnPartialVote(peer, vote); });
    case MessageType::kDecisionAck:
      return DecodeAndHandle<DecisionAck>(
          payload, [&](const DecisionAck& ack) { announcer_.OnDecisionAck(peer, ack); });
    case MessageType::kDecision:
      return DeliverToPrimary<Decision>(peer, payload, deadline);
    case MessageType::kDecisionQuery:
      return DeliverToPrimary<DecisionQuery>(peer, payload, deadline);
    case MessageType::kVoteQuery:
      return DeliverToPrimary<VoteQuery>(peer, payload, deadline);
    default:
      return false;
  }
}

void TransactionLayer::OnPeerReset(NodeId peer) {
  coordinator_.OnPeerReset(peer);
  lock_monitor_.OnPeerReset(peer);
  announcer_.StartRepeatingDecisions();
}

void TransactionLayer::OnRoutesChanged(std::span<const BucketId> buckets) {
  for (const BucketId bucket : buckets) parked_work_.ResumeWork(bucket);
  coordinator_.OnRoutesChanged();
  lock_monitor_.OnRoutesChanged(buckets);
  announcer_.StartRepeatingDecisions();
}

void TransactionLayer::OnPrimaryStarted(Bucket& bucket) {
  context_.evaluator.token_clock().OnPrimaryStarted(bucket);
  lock_monitor_.OnPrimaryStarted(bucket);
  announcer_.OnPrimaryStarted(bucket);
}

void TransactionLayer::OnPrimaryEnded(BucketId bucket) {
  const Bucket& ended = *context_.node.buckets.Find(bucket);
  LockMonitor::OnPrimaryEnded(ended);
  announcer_.OnPrimaryEnded(ended);
  lock_waiters_.OnPrimaryEnded(bucket);
  coordinator_.OnRoutesChanged();
}

void TransactionLayer::HandleMessage(NodeId peer, Bucket& bucket, const Decision& decision) {
  participant_.OnDecision(peer, bucket, decision);
}

void TransactionLayer::HandleMessage(NodeId peer, Bucket& home, const DecisionQuery& query) {
  if (query.attempt.is_one_round()) return recovery_.OnDecisionQuery(peer, home, query);
  coordinator_.OnDecisionQuery(peer, query);
}

void TransactionLayer::HandleMessage(NodeId peer, Bucket& bucket, const VoteQuery& query) {
  if (LostDecisionRecovery::IsSearch(query.attempt)) {
    return announcer_.lost_decisions().OnVoteQuery(peer, bucket, query);
  }
  recovery_.OnVoteQuery(peer, bucket, query);
}

}  // namespace pairkv
