#include "transaction/partial_voter.h"

namespace pairkv {

void PartialVoter::VoteAsPrimary(const AttemptId& attempt, BucketId bucket,
                                 std::string_view results) {
  SendWhenDurable({attempt, bucket, /*is_from_backup=*/false}, results);
}

void PartialVoter::VoteAsBackup(BucketId bucket, std::string_view entry) {
  if (AttemptId attempt; Decoder(entry.substr(sizeof(EntryType))).Read(attempt)) {
    SendWhenDurable({attempt, bucket, /*is_from_backup=*/true}, {});
  }
}

void PartialVoter::SendWhenDurable(const PartialVote& vote, std::string_view results) {
  if (!vote.attempt.accepts_partial_votes) return;
  pending_votes_.push_back({context_.node.log.GetAppendedPosition(), vote, std::string(results)});
}

void PartialVoter::OnDurable() {
  for (; !pending_votes_.empty() &&
         pending_votes_.front().log_position <= context_.node.log.GetDurablePosition();
       pending_votes_.pop_front()) {
    PartialVote& vote = pending_votes_.front().vote;
    vote.results = pending_votes_.front().results;
    context_.SendToPrimary(vote.attempt.home, vote);
  }
}

}  // namespace pairkv
