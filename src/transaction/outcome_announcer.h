// Commit decisions, from the moment they are durable at the home until they are forgotten.
#ifndef PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_
#define PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_

#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class OutcomeAnnouncer {
 public:
  explicit OutcomeAnnouncer(TransactionContext& context) : context_(context) {}

  // The decision for `attempt` is durable on both members of `home`.
  void Announce(Bucket& home, const AttemptId& attempt);
  // `bucket` has appended the commit entry of the one-round `attempt`.
  void OnResolved(Bucket& bucket, const AttemptId& attempt);
  void OnPrimaryStarted(Bucket& bucket);
  // Repeats the decisions that some participant has not acknowledged for a while, and asks the
  // homes whether the overdue decisions of a participant are still needed.
  void RepeatOverdue(Bucket& bucket);
  void OnDecisionAck(NodeId sender, const DecisionAck& ack);
  // `is_running` says whether this node's coordinator may still commit the attempt.
  void AnswerQuery(NodeId participant, const DecisionQuery& query, bool is_running);

 private:
  void SendDecisions(const OutcomeRecord& outcome);

  TransactionContext& context_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_
