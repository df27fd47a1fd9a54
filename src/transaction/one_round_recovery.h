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
  // Calls `send` with `payload` once `bucket` has committed its entries and confirmed its epoch.
  void SendWhenCommitted(Bucket& bucket, std::string_view payload, auto send);
  // `results` are for the token of the home.
  void SendDecisions(const AttemptId& attempt, DecisionCode code, std::string_view results = {});
  void EraseResolvedAttempts();

  TransactionContext& context_;
  const OutcomeAnnouncer& announcer_;
  // For each attempt that this home has asked about: the body of each bucket's vote to commit.
  std::map<AttemptId, std::map<BucketId, std::string>> voters_;
  Timer cleanup_timer_{context_.node.runtime, [this] { EraseResolvedAttempts(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_ONE_ROUND_RECOVERY_H_
