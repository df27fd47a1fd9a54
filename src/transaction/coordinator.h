// The home's role in a two-phase commit, up to the decision.
#ifndef PAIRKV_TRANSACTION_COORDINATOR_H_
#define PAIRKV_TRANSACTION_COORDINATOR_H_

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "transaction/contention_reporter.h"
#include "transaction/lock_waiters.h"
#include "transaction/outcome_announcer.h"
#include "transaction/reservations.h"

namespace pairkv {

// The home decides last: it touches its own keys only after every vote, in the entry that holds
// the decision, so they are never locked.
//
// If a version check fails at the home and the caller will retry, the attempt stays, with its votes
// and a reservation of the key. A retry that changes only the home's operations commits at once.
// On a hot key that failure may be reported before the votes are complete.
// The locks of such an attempt are released as soon as a participant reports a request that waits
// for one. See journal/reservations.md.
class Coordinator {
 public:
  Coordinator(TransactionContext& context, LockWaiters& lock_waiters, OutcomeAnnouncer& announcer);

  // `body` is a valid sequence of operations, and `buckets` has the bucket of each. At least one is
  // in `home`, except in a RequestKind::kExecuteValidated.
  void Start(const Caller& caller, Bucket& home, std::string_view body,
             std::span<const BucketId> buckets, bool will_retry);

  // Returns null if the attempt has ended.
  Attempt* FindAttempt(const AttemptId& id) const;
  // Returns true if the request may still append a decision.
  bool IsRunning(BucketId home, uint64_t client_id, uint64_t request_id) const;

  // These two return false if `vote` is malformed.
  bool OnVote(NodeId participant, const Vote& vote);
  bool OnPartialVote(NodeId sender, const PartialVote& vote);
  void OnDecisionQuery(NodeId participant, const DecisionQuery& query);
  void OnPeerReset(NodeId peer);
  // Aborts the attempts that a change of routes has stranded, later in the loop iteration.
  void OnRoutesChanged() { route_timer_.Defer(); }

 private:
  static constexpr Duration kSupervisionInterval = std::chrono::milliseconds(25);

  std::unique_ptr<Attempt> CreateAttempt(const Caller& caller, const Bucket& home,
                                         std::string_view body, std::span<const BucketId> buckets,
                                         bool will_retry);
  // `earlier` is null, or an attempt of the same caller that this one replaces.
  void Begin(std::unique_ptr<Attempt> owned_attempt, Bucket& home, Attempt* earlier);
  // These two may destroy `attempt`.
  void ValidateUnlockedParts(Attempt& attempt);
  void RequestVotes(Attempt& attempt);
  bool SendPrepare(Attempt& attempt, Attempt::Part& part);
  void Decide(const AttemptId& id, bool may_wait);
  void ReleaseParticipants(Attempt& attempt);
  // These five destroy `attempt`.
  void Commit(Attempt& attempt, Bucket& home, const Evaluation& evaluation);
  void Abort(Attempt& attempt);
  void Refuse(Attempt& attempt, const Verdict& verdict, std::string_view body = {});
  void RefuseRoute(Attempt& attempt);
  void Erase(Attempt& attempt);

  // coordinator_turns.cc
  Attempt* FindIdleAttempt(Attempt& retry) const;
  // Returns true if `attempt`, which is in no queue, has joined that of a key that it checks.
  bool JoinQueue(Attempt& attempt, bool only_if_crowded);
  // These two return true if `attempt` now waits for its turn. The first is for a new attempt.
  bool WaitWithoutVotes(Attempt& attempt);
  bool WaitForTurn(Attempt& attempt, const Bucket& home);
  void StartWaiting(Attempt& attempt) const;
  // Lets a new attempt on a hot key have its turn while its participants prepare.
  void RequestEarlyTurn(Attempt& attempt, Bucket& home);
  void StartEarlyTurn(Attempt& holder, Bucket& home);
  // These two may destroy `attempt`. The first reports its failed version check.
  void RequestRetry(Attempt& attempt, Bucket& home);
  void OnInheritedVote(Attempt& attempt, Attempt::Part& part, const Vote& vote);
  // Returns the version that it reported.
  uint64_t ReportFailedCheck(const Attempt& attempt, Bucket& home);
  void LeaveQueue(Attempt& attempt);
  void AdvanceQueues();
  void ScheduleTurnExpiry(Time deadline);
  void ExpireTurns();
  // Replaces the released `attempt` with one that asks for votes again.
  void Restart(Attempt& attempt);

  // coordinator_supervision.cc
  // Calls `visit` for each attempt; it may destroy and create attempts.
  void VisitAttempts(absl::FunctionRef<void(Attempt&)> visit);
  void RefuseIfStranded(Attempt& attempt,
                        absl::FunctionRef<bool(const Attempt::Part&)> is_stranded);
  void SuperviseAttempts();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  OutcomeAnnouncer& announcer_;
  absl::btree_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  Reservations reservations_;
  ContentionReporter contention_{context_.node};
  std::vector<std::string> advanced_keys_;  // Whose turn may have passed on.
  uint64_t next_sequence_ = 1;
  size_t retained_bytes_ = 0;
  ByteBuffer prepare_operations_;
  ByteBuffer results_;
  uint64_t& commit_counter_;
  Timer route_timer_;
  Timer supervision_timer_;
  Timer queue_timer_;
  Timer turn_timer_;
  Time turn_expiry_time_{};  // Of turn_timer_.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_COORDINATOR_H_
