// The home's commit decisions, from the moment they are durable until they are forgotten.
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
  void OnPrimaryStarted(Bucket& home);
  // Repeats the decisions that some participant has not acknowledged for a while.
  void RepeatOverdue(Bucket& home);
  void OnDecisionAck(const DecisionAck& ack);
  // `is_running` says whether this node's coordinator may still commit the attempt.
  void AnswerQuery(NodeId participant, const DecisionQuery& query, bool is_running);

 private:
  void SendDecisions(const OutcomeRecord& outcome);

  TransactionContext& context_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_
