// The role of a bucket that locks its keys in a two-phase commit: every bucket of a one-round
// commit, and otherwise those other than the home.
#ifndef PAIRKV_TRANSACTION_PARTICIPANT_H_
#define PAIRKV_TRANSACTION_PARTICIPANT_H_

#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "transaction/lock_waiters.h"
#include "transaction/outcome_announcer.h"
#include "transaction/partial_voter.h"
#include "transaction/query_schedule.h"

namespace pairkv {

class Participant {
 public:
  Participant(TransactionContext& context, LockWaiters& lock_waiters, OutcomeAnnouncer& announcer,
              PartialVoter& partial_voter);

  // Returns false if `prepare` is malformed.
  bool OnPrepare(NodeId coordinator, const Prepare& prepare);
  // Appends `entry`, which locks the keys of `operations`.
  void AppendPrepare(Bucket& bucket, PrepareEntry entry, OperationSpan operations);
  void OnDecision(NodeId coordinator, const Decision& decision);
  void OnFinish(const Caller& caller, const Request& request);
  // Asks the homes about the prepared writes that the bucket's last primary left.
  void OnPrimaryStarted(Bucket& bucket);
  // These two ask for the outcomes that the failure may have lost.
  void OnRoutesChanged(std::span<const BucketId> buckets);
  void OnPeerReset(NodeId peer);

 private:
  // `arrival_index` is nullopt on arrival, and 0 if the prepare may not wait again.
  bool RunPrepare(NodeId coordinator, const Prepare& prepare,
                  std::optional<LogIndex> arrival_index);
  void SendVote(NodeId coordinator, const Prepare& prepare, const Verdict& verdict,
                std::string_view body);
  // Returns false if the attempt is not prepared in `bucket`.
  bool AppendResolve(Bucket& bucket, const ResolveEntry& entry);
  void Watch(Bucket& bucket);
  void QueryAffectedOutcomes(absl::FunctionRef<bool(BucketId)> is_affected);
  // Sends the query later in the loop iteration.
  void QueryAfterFailure(const PreparedWrite& prepared);
  // Asks for each outcome that is overdue. A lock is never released on a timer.
  void QueryOverdueOutcomes();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  OutcomeAnnouncer& announcer_;
  PartialVoter& partial_voter_;
  std::vector<BucketId> watched_buckets_;  // Includes every primary with a prepared write.
  QuerySchedule query_schedule_;
  Timer query_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARTICIPANT_H_
