// Finds the outcome of a one-round commit without its client. See journal/one-round-commit.md.
#ifndef PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_
#define PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_

#include <map>

#include "transaction/outcome_announcer.h"

namespace pairkv {

// An attempt has committed exactly if all of its buckets have prepared. Its home lists them, and
// asks each one. A bucket that has not prepared fences the attempt, so no vote ever changes.
class OneRoundRecovery {
 public:
  OneRoundRecovery(TransactionContext& context, const OutcomeAnnouncer& announcer)
      : context_(context), announcer_(announcer) {}

  // These two run at the home.
  void OnDecisionQuery(NodeId participant, Bucket& home, const DecisionQuery& query);
  void OnVote(NodeId sender, const Vote& vote);

  void OnVoteQuery(NodeId home_node, Bucket& bucket, const VoteQuery& query);

 private:
  // Returns the prepared write of `attempt` at its home, if this node is that primary.
  const PreparedWrite* FindHomeWrite(const AttemptId& attempt) const;
  // Sends `message` once what it says of `bucket` is committed and the epoch is confirmed.
  template <typename Message>
  void SendWhenCommitted(Bucket& bucket, NodeId peer, const Message& message);
  void SendDecisions(const AttemptId& attempt, DecisionCode code);
  void EraseResolvedAttempts();

  TransactionContext& context_;
  const OutcomeAnnouncer& announcer_;
  // The buckets that have voted to commit, for each attempt that this home has asked about.
  std::map<AttemptId, BucketList> voters_;
  Timer cleanup_timer_{context_.node.runtime, [this] { EraseResolvedAttempts(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_
