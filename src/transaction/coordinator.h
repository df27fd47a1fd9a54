// The home's role in a two-phase commit, up to the decision.
#ifndef PAIRKV_TRANSACTION_COORDINATOR_H_
#define PAIRKV_TRANSACTION_COORDINATOR_H_

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "policy/overlap_queue.h"
#include "transaction/outcome_announcer.h"
#include "transaction/participant.h"
#include "transaction/retry_scheduler.h"

namespace pairkv {

// The home decides last: it touches its own keys only after every vote, in the entry that holds
// the decision, so they are locked only while a round is repeated at a FixedTime.
//
// Each event updates one Attempt and then calls RunAttempt, which takes every step that has become
// possible. No other method erases an attempt.
class Coordinator {
 public:
  Coordinator(TransactionContext& context, LockWaiters& lock_waiters, OutcomeAnnouncer& announcer,
              RetryScheduler& retries, Participant& participant)
      : context_(context),
        lock_waiters_(lock_waiters),
        announcer_(announcer),
        retries_(retries),
        participant_(participant) {}

  // `body` is a valid sequence of operations, and `buckets` has the bucket of each.
  void StartAttempt(const Caller& caller, const Bucket& home, std::string_view body,
                    std::span<const BucketId> buckets, ExecuteMode mode);

  // Returns the attempt whose VoteRound has `id`, or null.
  Attempt* FindAttempt(const AttemptId& id) const;
  // These two serve a prefetch. The second reads what the first has requested, and no attempt.
  void PrefetchRound(uint64_t sequence) const { attempts_by_round_.prefetch(sequence); }
  const Attempt* PeekAttempt(uint64_t sequence) const {
    const auto attempt = attempts_by_round_.find(sequence);
    return attempt != attempts_by_round_.end() ? attempt->second : nullptr;
  }
  // Returns true if the request may still append a decision, or its commit may not be reported yet.
  bool IsRunning(const Bucket& home, uint64_t client_id, uint64_t request_id) const;

  // These two return false if `vote` is malformed.
  bool OnVote(NodeId sender, const Vote& vote);
  bool OnPartialVote(NodeId sender, const PartialVote& vote);
  void OnDecisionQuery(NodeId sender, const DecisionQuery& query);
  void OnPeerReset(NodeId peer) { SuperviseAttempts(peer); }
  // Ends the attempts that have lost a route, later in the loop iteration.
  void OnRoutesChanged() { route_timer_.Defer(); }

 private:
  // Returns true if `id` is that of a VoteRound or of its predecessor, whose locks it takes over.
  bool NeedsLocks(const AttemptId& id) const;
  // Erases `attempt` if it ends.
  void RunAttempt(Attempt& attempt);
  // Returns true if `attempt` can take another step.
  bool TakeStep(Attempt& attempt);
  // Returns true if the queues let `attempt` decide once it has its votes.
  bool PassQueues(Attempt& attempt, Bucket& home);
  // These eight return true if `attempt` can take another step.
  bool RefuseOrRestart(Attempt& attempt, const Bucket& home, const Verdict& verdict,
                       std::string_view body);
  bool DecideAttempt(Attempt& attempt, Bucket& home);
  // `evaluation` is that of the home's part. It or a vote has failed, or the round has an end
  // index.
  bool ReportFailure(Attempt& attempt, Bucket& home, Evaluation evaluation);
  bool ReportParticipantFailure(Attempt& attempt, Bucket& home, bool has_evaluated_home);
  bool WaitForLock(Attempt& attempt, Bucket& home, const LockConflict& conflict,
                   OperationSpan home_operations);
  // `evaluation` is that of the home's part at `now_ms`, and the votes are for other times.
  bool AlignEvaluationTimes(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                            uint64_t now_ms);
  bool RestartRound(Attempt& attempt, std::string_view event = "rounds_repeated_for_expiry");
  // `evaluation` is that of the home's part, and every vote is valid at `time`.
  bool RunScript(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                 const CommitTime& time);
  bool CommitIfResultsFit(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                          const CommitTime& time);
  void CommitAttempt(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                     const CommitTime& time);
  // `evaluation` has the results of the whole request, and the mutations of the home.
  void AppendDecision(Attempt& attempt, Bucket& home, const Evaluation& evaluation,
                      const CommitTime& time, std::vector<DeferredWrite> deferred_writes);
  void RefuseAttempt(Attempt& attempt, const Verdict& verdict, std::string_view body = {});
  void AbortAttempt(Attempt& attempt);

  AttemptId RegisterRound(Attempt& attempt);
  // `end_index` is as in VoteRound.
  void StartRound(Attempt& attempt, std::optional<uint32_t> end_index = {});
  // Without `has_committed`, the participants abort.
  void EndRound(Attempt& attempt, bool has_committed = false);
  void LeaveOverlapQueue(Ticket ticket);
  void ScheduleTimers();
  void RunMovedAttempts();
  // `reset_peer` is kNoNode, or has lost the prepares that were sent to it.
  void SuperviseAttempts(NodeId reset_peer = kNoNode);

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  OutcomeAnnouncer& announcer_;
  RetryScheduler& retries_;
  Participant& participant_;
  OverlapQueue overlap_queue_;
  absl::btree_map<Ticket, std::unique_ptr<Attempt>> attempts_;
  absl::flat_hash_map<uint64_t, Attempt*> attempts_by_round_;  // By AttemptId::sequence.
  absl::flat_hash_map<std::string_view, const SplitTransaction*> transactions_by_token_;
  std::vector<Ticket> unblocked_tickets_;  // From `overlap_queue_`.
  uint64_t last_sequence_ = 0;             // Of tickets and rounds.
  MemoryAccount account_{context_.node.runtime.memory_pool()};
  ByteBuffer results_;
  uint64_t& commit_counter_ = context_.node.runtime.counters().Get("two_phase_commits");
  Timer route_timer_{context_.node.runtime, [this] { SuperviseAttempts(); }};
  Timer supervision_timer_{context_.node.runtime, [this] { SuperviseAttempts(); }};
  Timer queue_timer_{context_.node.runtime, [this] { RunMovedAttempts(); }};
  Timer reservation_timer_{context_.node.runtime, [this] { RunMovedAttempts(); }};
  Time reservation_deadline_{};  // Of `reservation_timer_`.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_COORDINATOR_H_
