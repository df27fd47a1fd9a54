// The role of a bucket that locks its keys in a two-phase commit: every bucket of a one-round
// commit, and otherwise those other than the home.
#ifndef PAIRKV_TRANSACTION_PARTICIPANT_H_
#define PAIRKV_TRANSACTION_PARTICIPANT_H_

#include "transaction/lock_monitor.h"
#include "transaction/outcome_announcer.h"
#include "transaction/partial_voter.h"

namespace pairkv {

class Participant {
 public:
  Participant(TransactionContext& context, LockWaiters& lock_waiters, LockMonitor& lock_monitor,
              OutcomeAnnouncer& announcer, PartialVoter& partial_voter)
      : context_(context),
        lock_waiters_(lock_waiters),
        lock_monitor_(lock_monitor),
        announcer_(announcer),
        partial_voter_(partial_voter) {}

  // Returns false if `prepare` is malformed.
  bool OnPrepare(NodeId coordinator, const Prepare& prepare);
  // `request` is a RequestKind::kPrepare.
  void OnPrepareRequest(const Caller& caller, Bucket& bucket, const Request& request);
  void OnDecision(NodeId sender, Bucket& bucket, const Decision& decision);
  void OnFinishRequest(const Caller& caller, const Request& request);

  // Locks the keys of the home's own part, whose result at `time_ms` is `evaluation`. `attempt`
  // never commits.
  void LockHomeKeys(Bucket& home, const AttemptId& attempt, OperationSpan operations,
                    const Evaluation& evaluation, uint64_t time_ms);
  // The waiters of those locks resume only when the abort of `attempt` arrives.
  void UnlockHomeKeys(Bucket& home, const AttemptId& attempt) {
    AppendResolve(home, {attempt, false});
  }

 private:
  // A prepare from a home or, in a one-round commit, from a client.
  struct Job {
    Prepare prepare;
    NodeId coordinator = kNoNode;
    // These five are only set in a one-round commit.
    Caller caller;
    Epoch epoch = 0;
    BucketList buckets;
    std::string result_sources;
    bool retries_failed_check = false;
    std::optional<uint64_t> fixed_time_ms;  // Of the evaluation, instead of the present time.
  };

  // Locks, evaluates, appends the prepare entry and votes. `operations` are those of `job`.
  void RunPrepare(const Job& job, Bucket& bucket, OperationSpan operations, const LockWait& wait);
  void ReplacePrepare(Job job, Bucket& bucket, OperationSpan operations, const FixedTime& fixed);
  void ResumePrepare(const Job& job, const LockWait& wait);
  // Returns kOk if `job` may append its entry now, apart from locks.
  ReplyCode CheckAdmission(const Job& job, const Bucket& bucket);
  void AppendPrepare(const Job& job, Bucket& bucket, OperationSpan operations,
                     const Evaluation& evaluation, uint64_t time_ms);
  void SendVoteWhenCommitted(const Job& job, Bucket& bucket, const Evaluation& evaluation);
  void SendRefusal(const Job& job, const Verdict& verdict, std::string_view body = {});
  void RefuseRoute(const Job& job);
  // Returns false if the attempt is not prepared in `bucket`.
  bool AppendResolve(Bucket& bucket, ResolveEntry entry);

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  LockMonitor& lock_monitor_;
  OutcomeAnnouncer& announcer_;
  PartialVoter& partial_voter_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARTICIPANT_H_
