// Saves a hop in a participant's vote. See journal/partial-votes.md.
#ifndef PAIRKV_TRANSACTION_PARTIAL_VOTER_H_
#define PAIRKV_TRANSACTION_PARTIAL_VOTER_H_

#include <deque>
#include <string>
#include <string_view>

#include "transaction/messages.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// A prepare entry is committed once both members have synced it in one epoch. If the home asks for
// it, each member tells the home of its own sync, which is a hop sooner than the primary's Vote.
class PartialVoter {
 public:
  explicit PartialVoter(TransactionContext& context) : context_(context) {}

  // The primary of `bucket` has just appended the prepare entry of `attempt`.
  void VoteAsPrimary(const AttemptId& attempt, BucketId bucket, std::string_view results);
  // The backup of `bucket` has just appended `entry`, an encoded PrepareEntry with its type.
  void VoteAsBackup(BucketId bucket, std::string_view entry);
  void OnDurable();

 private:
  struct PendingVote {
    LogPosition log_position = 0;
    PartialVote vote;  // Without its results.
    std::string results;
  };

  void SendWhenDurable(const PartialVote& vote, std::string_view results);

  TransactionContext& context_;
  std::deque<PendingVote> pending_votes_;  // Oldest first. Each has an unsynced entry.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARTIAL_VOTER_H_
