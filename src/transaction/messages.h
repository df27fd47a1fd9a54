// The messages of two-phase commit. They name buckets and go to their current primaries.
#ifndef PAIRKV_TRANSACTION_MESSAGES_H_
#define PAIRKV_TRANSACTION_MESSAGES_H_

#include <string_view>

#include "protocol/message_type.h"
#include "store/evaluator.h"

namespace pairkv {

// The prepare takes over the locks of the attempt with `previous_sequence`, which
// aborts, and is evaluated at a time at which that attempt held the locks of all its parts.
struct FixedTime {
  uint64_t previous_sequence = 0;  // From AttemptId::PackSequence.
  uint64_t unix_time_ms = 0;       // On the clock of the home.
  uint32_t max_delay_ms = 0;       // From the evaluation of the previous prepare to that time.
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

// ReplyCode::kOk means that the prepare entry is committed. A large vote follows
// one with ReplyCode::kPending, whose body is its size as a varint.
struct Vote {
  static constexpr MessageType kType = MessageType::kVote;
  AttemptId attempt;
  BucketId bucket = 0;
  Verdict verdict;
  std::string_view body;  // As Reply::body.
  // These two are as Reply::read_stamp with its epoch for an unlocked read, and otherwise 0.
  Epoch read_epoch = 0;
  uint64_t read_stamp = 0;
  uint64_t min_ttl_ms = 0;  // Of a part with locks. See Evaluation.
  PAIRKV_FIELDS(attempt, bucket, verdict, body, read_epoch)
  PAIRKV_FIELDS_IF(true, attempt.is_unlocked_part ? read_stamp : min_ttl_ms)
};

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
// has not prepared never will. The vote has its bucket's results if the attempt has a token.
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
  std::string_view token_records;  // From release 0.2.1, and ignored.
  CommitTime time;
  std::string_view deferred_mutations;
  PAIRKV_FIELDS(attempt, bucket, code, query_id, results)
  PAIRKV_FIELDS_IF(attempt.has_extended_decision(), token_records, time)
  PAIRKV_TRAILING_FIELDS(deferred_mutations)  // From format 5 on.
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
