// The messages of two-phase commit. They name buckets and go to their current primaries.
#ifndef PAIRKV_TRANSACTION_MESSAGES_H_
#define PAIRKV_TRANSACTION_MESSAGES_H_

#include <string_view>

#include "protocol/message_type.h"
#include "store/evaluator.h"

namespace pairkv {

// From format 4 on. The prepare takes over the locks of the attempt with `previous_sequence`, which
// aborts, and is evaluated at a time at which that attempt held the locks of all its parts.
struct FixedTime {
  uint64_t previous_sequence = 0;
  uint64_t unix_time_ms = 0;  // On the clock of the home.
  uint32_t max_delay_ms = 0;  // From the evaluation of the previous prepare to that time.
  PAIRKV_FIELDS(previous_sequence, unix_time_ms, max_delay_ms)
};

// From the home, once for each participant of an attempt.
struct Prepare {
  static constexpr MessageType kType = MessageType::kPrepare;
  AttemptId attempt;
  BucketId bucket = 0;
  std::string_view operations;  // A sequence of OperationView.
  bool is_read_only = false;    // The whole transaction, not only this part.
  bool is_unlocked = false;     // Only reads, and is sent a second time. See VoteRound.
  std::string_view fixed_time;  // Empty, or a FixedTime.
  PAIRKV_FIELDS(attempt, bucket, operations, is_read_only, is_unlocked)
  PAIRKV_TRAILING_BYTES(fixed_time)
};

// ReplyCode::kOk means that the prepare entry is committed. From format 4 on, a large vote follows
// one with ReplyCode::kPending, whose body is its size as a varint.
struct Vote {
  static constexpr MessageType kType = MessageType::kVote;
  AttemptId attempt;
  BucketId bucket = 0;
  Verdict verdict;
  std::string_view body;  // As Reply::body.
  // For an unlocked read, as Reply::read_stamp with its epoch. Otherwise 0, and
  // Evaluation::min_ttl_ms.
  Epoch read_epoch = 0;
  uint64_t read_stamp = 0;
  PAIRKV_FIELDS(attempt, bucket, verdict, body, read_epoch, read_stamp)
};

// AttemptId::sequence is a counter below the bits that AttemptId names and these three flags.
// From format 4 on: a participant whose evaluation fails takes shared locks on its keys.
inline constexpr uint64_t kLockOnFailureSequenceBit = uint64_t{1} << 47U;
inline constexpr uint64_t kPartialVotesSequenceBit = uint64_t{1} << 61U;
// The bucket of an unlocked part may hold a locked part too, which needs an ID of its own.
inline constexpr uint64_t kUnlockedSequenceBit = uint64_t{1} << 62U;

inline bool AcceptsPartialVotes(const AttemptId& attempt) {
  return !attempt.is_one_round() && (attempt.sequence & kPartialVotesSequenceBit) != 0;
}

inline bool LocksOnFailure(const AttemptId& attempt) {
  return !attempt.is_one_round() && (attempt.sequence & kLockOnFailureSequenceBit) != 0;
}

inline bool IsUnlockedPart(const AttemptId& attempt) {
  return (attempt.sequence & kUnlockedSequenceBit) != 0;
}

inline AttemptId SetUnlockedPart(AttemptId attempt, bool is_unlocked) {
  attempt.sequence &= ~kUnlockedSequenceBit;
  if (is_unlocked) attempt.sequence |= kUnlockedSequenceBit;
  return attempt;
}

// The sender has synced the prepare entry. One from each member equals a Vote to commit, which the
// primary still sends afterwards.
struct PartialVote {
  static constexpr MessageType kType = MessageType::kPartialVote;
  AttemptId attempt;
  BucketId bucket = 0;
  bool is_from_backup = false;
  std::string_view results;  // From the primary, as Vote::body.
  PAIRKV_FIELDS(attempt, bucket, is_from_backup, results)
};

// From the home of a one-round commit whose client is late. The answer is a Vote, and a bucket that
// has not prepared never will.
struct VoteQuery {
  static constexpr MessageType kType = MessageType::kVoteQuery;
  AttemptId attempt;
  BucketId bucket = 0;
  PAIRKV_FIELDS(attempt, bucket)
};

enum class DecisionCode : uint8_t {
  kCommit,
  kAbort,
  kPending,
  // A one-round attempt has committed, but a later primary of its home may ask for the votes again.
  kAllPrepared,
};

struct Decision {
  static constexpr MessageType kType = MessageType::kDecision;
  AttemptId attempt;
  BucketId bucket = 0;
  DecisionCode code = DecisionCode::kPending;
  uint64_t query_id = 0;  // Of the DecisionQuery that this answers, if any.
  std::string_view results;
  std::string_view token_records;  // Empty, or a sequence of TokenReplacement.
  CommitTime time;
  PAIRKV_FIELDS(attempt, bucket, code, query_id, results)
  PAIRKV_FIELDS_IF(attempt.has_extended_decision(), token_records, time)
};

// The participant's commit entry is durable on both of its members.
struct DecisionAck {
  static constexpr MessageType kType = MessageType::kDecisionAck;
  AttemptId attempt;
  BucketId bucket = 0;
  PAIRKV_FIELDS(attempt, bucket)
};

struct DecisionQuery {
  static constexpr MessageType kType = MessageType::kDecisionQuery;
  AttemptId attempt;
  BucketId bucket = 0;
  uint64_t query_id = 0;
  bool has_waiters = false;  // A request waits for one of the attempt's locks.
  PAIRKV_FIELDS(attempt, bucket, query_id, has_waiters)
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_MESSAGES_H_
