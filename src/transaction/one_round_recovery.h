// Finds the outcome of a one-round commit without its client. See journal/one-round-commit.md.
#ifndef PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_
#define PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_

#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// An attempt has committed exactly if all of its buckets have prepared. Its home lists them, and
// asks each one. A bucket that has not prepared fences the attempt, so no vote ever changes.
class OneRoundRecovery {
 public:
  explicit OneRoundRecovery(TransactionContext& context) : context_(context) {}

  // These two run at the home.
  void OnDecisionQuery(NodeId participant, const DecisionQuery& query);
  void OnVote(NodeId sender, const Vote& vote);

  void OnVoteQuery(NodeId home_node, const VoteQuery& query);

 private:
  // Returns null, and hastens the bucket's copy, unless this node is its primary.
  Bucket* FindQueriedBucket(BucketId id);
  // Sends `message` once what it says of `bucket` is committed and the epoch is confirmed.
  template <typename Message>
  void SendWhenCommitted(Bucket& bucket, NodeId peer, const Message& message);
  void SendDecisions(const Bucket& home, const AttemptId& attempt, DecisionCode code);

  TransactionContext& context_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_
