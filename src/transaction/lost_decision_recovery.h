// Rebuilds the decisions that a home has lost in a forced recovery, from its participants.
#ifndef PAIRKV_TRANSACTION_LOST_DECISION_RECOVERY_H_
#define PAIRKV_TRANSACTION_LOST_DECISION_RECOVERY_H_

#include <map>
#include <set>

#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// The participants of a recoverable attempt keep its commit until all have applied it. The home no
// longer knows them, so it asks every bucket: with a VoteQuery whose attempt has its current epoch
// and the sequence 0. The body of the Vote is a KnownAttempts.
class LostDecisionRecovery {
 public:
  // Follows the commit of a rebuilt decision.
  using CommitHandler = absl::AnyInvocable<void(Bucket& home, const AttemptId&)>;

  LostDecisionRecovery(TransactionContext& context, CommitHandler on_commit)
      : context_(context), on_commit_(std::move(on_commit)) {}

  static bool IsSearch(const AttemptId& id) { return !id.is_one_round() && id.sequence == 0; }

  // Returns true if `home` would have the decision of `attempt`, had any participant applied it.
  // Otherwise it starts or continues the search.
  bool EnsureDecisions(const Bucket& home, const AttemptId& attempt);
  void OnPrimaryEnded(BucketId home) { searches_.erase(home); }

  void OnVoteQuery(NodeId home_node, Bucket& bucket, const VoteQuery& query);
  // Returns false if `vote` is malformed.
  bool OnVote(NodeId sender, const Vote& vote);

 private:
  struct KnownAttempt {
    AttemptId id;
    bool has_committed = false;  // Otherwise it is prepared.
    PAIRKV_FIELDS(id, has_committed)
  };
  struct KnownAttempts {
    std::vector<KnownAttempt> attempts;
    std::vector<CommitTime> times;  // Of each attempt. From format 5 on.
    PAIRKV_FIELDS(attempts)
    PAIRKV_TRAILING_FIELDS(times)
  };
  struct Search {
    std::set<BucketId> awaited_buckets;
    Time next_query_time = Time::min();
    std::map<AttemptId, BucketList> participants;
    std::map<AttemptId, CommitTime> committed_attempts;
  };

  void AppendDecisions(Bucket& home, Search search);

  TransactionContext& context_;
  CommitHandler on_commit_;
  std::map<BucketId, Search> searches_;  // By home, for its current epoch.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_LOST_DECISION_RECOVERY_H_
