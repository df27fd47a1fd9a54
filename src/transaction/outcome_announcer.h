// Commit decisions, from the moment they are durable at the home until they are forgotten.
#ifndef PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_
#define PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "transaction/lost_decision_recovery.h"
#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class OutcomeAnnouncer {
 public:
  explicit OutcomeAnnouncer(TransactionContext& context) : context_(context) {}

  // The decision for `attempt` is durable on both members of `home`.
  void AnnounceCommit(Bucket& home, const AttemptId& attempt);
  // Follows AnnounceCommit. The reply for a recoverable attempt waits until a participant on
  // another pair of nodes has its commit.
  void ReportCommit(const AttemptId& attempt, const Caller& caller, std::string_view results);
  // Returns true if the commit of the request may still be waiting for such a participant.
  bool MayDelayReport(const Bucket& home, uint64_t client_id, uint64_t request_id) const;
  // `home` has lazily appended the commit entry of the one-round `attempt`.
  void AnnounceWhenCommitted(Bucket& home, const AttemptId& attempt);
  bool IsAnnounced(const AttemptId& attempt) const { return unacknowledged_.contains(attempt); }
  void PrefetchAnnouncement(const AttemptId& attempt) const { unacknowledged_.prefetch(attempt); }
  // Repeats the decisions that some participant has not acknowledged for a while, and asks the
  // homes whether the overdue decisions of a participant are still needed.
  void RepeatOverdueDecisions(Bucket& bucket);
  // `is_running` says whether this node's coordinator may still commit the attempt of `query`.
  void AnswerQuery(NodeId participant, const DecisionQuery& query, bool is_running);

  // Follows a change of routes or a peer's reset, which may have lost the decision or the
  // acknowledgement that a reply waits for.
  void StartRepeatingDecisions();
  void OnPrimaryStarted(Bucket& bucket);
  void OnPrimaryEnded(const Bucket& bucket);
  void OnDecisionAck(NodeId sender, const DecisionAck& ack);

  LostDecisionRecovery& lost_decisions() { return lost_decisions_; }

 private:
  // The outcomes that a bucket had at `time`.
  struct Sample {
    Time time{};
    std::vector<AttemptId> attempts;
  };

  struct Announcement {
    BucketList buckets;  // The participants that may still need the decision, sorted.
    bool delays_report = false;
    Time start_time{};
    std::optional<Caller> caller;  // Of a delayed reply. An inherited decision has none.
    std::string reply_body;
  };

  void SendDecisions(const OutcomeRecord& outcome, const BucketList& buckets);
  void ScheduleRepetition();
  void RepeatDelayingDecisions();

  TransactionContext& context_;
  // For each durable decision of a home.
  absl::flat_hash_map<AttemptId, Announcement> unacknowledged_;
  absl::flat_hash_map<BucketId, Sample> samples_;
  Time repeat_end_time_{};
  Timer repeat_timer_{context_.node.runtime, [this] { RepeatDelayingDecisions(); }};
  LostDecisionRecovery lost_decisions_{
      context_, [this](Bucket& home, const AttemptId& attempt) { AnnounceCommit(home, attempt); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_OUTCOME_ANNOUNCER_H_
