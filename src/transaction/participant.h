// The role of a bucket that locks its keys in a two-phase commit: every bucket of a one-round
// commit, and otherwise those other than the home.
#ifndef PAIRKV_TRANSACTION_PARTICIPANT_H_
#define PAIRKV_TRANSACTION_PARTICIPANT_H_

#include <vector>

#include "transaction/lock_waiters.h"
#include "transaction/outcome_announcer.h"

namespace pairkv {

class Participant {
 public:
  Participant(TransactionContext& context, LockWaiters& lock_waiters, OutcomeAnnouncer& announcer);

  // Returns false if `prepare` is malformed.
  bool OnPrepare(NodeId coordinator, const Prepare& prepare);
  // Appends `entry`, which locks the keys of `operations`.
  void AppendPrepare(Bucket& bucket, PrepareEntry entry, OperationSpan operations);
  void OnDecision(NodeId coordinator, const Decision& decision);
  void OnFinish(const Caller& caller, const Request& request);
  // Asks the homes about the prepared writes that the bucket's last primary left.
  void OnPrimaryStarted(Bucket& bucket);

 private:
  // `arrival_index` is nullopt on arrival, and 0 if the prepare may not wait again.
  bool RunPrepare(NodeId coordinator, const Prepare& prepare,
                  std::optional<LogIndex> arrival_index);
  void SendVote(NodeId coordinator, const Prepare& prepare, const Verdict& verdict,
                std::string_view body);
  // Returns false if the attempt is not prepared in `bucket`.
  bool AppendResolve(Bucket& bucket, const ResolveEntry& entry);
  void Watch(Bucket& bucket);
  // Asks for each outcome that is overdue. A lock is never released on a timer.
  void QueryOverdueOutcomes();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  OutcomeAnnouncer& announcer_;
  std::vector<BucketId> watched_buckets_;  // Includes every primary with a prepared write.
  Timer query_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARTICIPANT_H_
