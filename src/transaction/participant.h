// The role of a bucket other than the home in a two-phase commit.
#ifndef PAIRKV_TRANSACTION_PARTICIPANT_H_
#define PAIRKV_TRANSACTION_PARTICIPANT_H_

#include <vector>

#include "transaction/lock_waiters.h"

namespace pairkv {

class Participant {
 public:
  Participant(TransactionContext& context, LockWaiters& lock_waiters);

  // Returns false if `prepare` is malformed.
  bool OnPrepare(NodeId coordinator, const Prepare& prepare);
  void OnDecision(NodeId coordinator, const Decision& decision);
  // Asks the homes about the prepared writes that the bucket's last primary left.
  void OnPrimaryStarted(Bucket& bucket);

 private:
  // `arrival_index` is nullopt on arrival, and 0 if the prepare may not wait again.
  bool RunPrepare(NodeId coordinator, const Prepare& prepare,
                  std::optional<LogIndex> arrival_index);
  void SendVote(NodeId coordinator, const Prepare& prepare, const Verdict& verdict,
                std::string_view body);
  void Watch(Bucket& bucket);
  // Asks for each outcome that is overdue. A lock is never released on a timer.
  void QueryOverdueOutcomes();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  std::vector<BucketId> watched_buckets_;  // Includes every primary with a prepared write.
  Timer query_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARTICIPANT_H_
