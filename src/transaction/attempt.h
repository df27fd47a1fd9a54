// The home's record of one two-phase commit, up to the decision.
#ifndef PAIRKV_TRANSACTION_ATTEMPT_H_
#define PAIRKV_TRANSACTION_ATTEMPT_H_

#include <optional>
#include <span>
#include <string>

#include "protocol/bucket_groups.h"
#include "transaction/transaction_context.h"

namespace pairkv {

inline bool IsKeyVersionCheck(const OperationView& operation) {
  return operation.code == OpCode::kCheckVersion && (operation.flags & kOnField) == 0;
}

// Not movable, because its operations refer to its body.
struct Attempt {
  // The operations that are in one bucket, and are all locked or all unlocked.
  struct Part {
    BucketId bucket = 0;
    uint32_t begin = 0;  // In `order`.
    uint32_t end = 0;
    NodeId node = kNoNode;  // That the prepare went to.
    Epoch epoch = 0;        // Of the route that named `node`, if partial votes count.
    bool has_voted = false;
    bool has_primary_synced = false;  // These two are set by a PartialVote.
    bool has_backup_synced = false;
    bool may_hold_locks = false;
    // In a RequestKind::kExecuteValidated, keys that are not written. It votes twice, and the
    // second vote must have the epoch and the stamp of the first. See journal/unlocked-reads.md.
    bool is_unlocked = false;
    Epoch read_epoch = 0;  // 0 before the first vote.
    uint64_t read_stamp = 0;
    std::string results;
  };
  struct Failure {
    Verdict verdict;  // With the index in the whole request.
    std::string body;
  };
  // The state on `contended_key` that an attempt passes on to its successor.
  struct Turn {
    Time join_time{};
    Time start_time{};      // When the caller was last told the key's version.
    uint32_t count = 0;     // How often it was told.
    bool is_early = false;  // It has joined before its votes, and has never had all of them.
  };
  enum class Phase {
    kVoting,
    kQueued,  // Has every vote or is released, and waits for the reservation of `contended_key`.
    kIdle,    // Has failed a version check, and awaits the caller's retry. Votes may be missing.
  };

  // `body` is a valid sequence of operations, and `buckets` has the bucket of each. If none is
  // the home, the keys that it does not write are unlocked.
  Attempt(const AttemptId& id, const Caller& caller, std::string_view body,
          std::span<const BucketId> buckets);
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  Part* FindPart(BucketId bucket, bool is_unlocked = false);
  // Gives the keys of each part that are not written an unlocked part of their own.
  void SeparateUnlockedParts();
  const Part& GetHomePart() const { return parts[home_part_index]; }
  // Converts an index among the operations of `part` to an index in the request.
  uint32_t GetRequestIndex(const Part& part, uint32_t index = 0) const {
    return order[part.begin + index];
  }
  OperationList GetOperations(const Part& part) const;
  // Keeps the failure with the lowest index.
  void RecordFailure(const Part& part, Verdict verdict, std::string_view failure_body);
  // Takes the ID and the votes of `earlier`, also those still to come, if its participants were
  // asked to prepare the same operations.
  bool TakeVotes(Attempt& earlier);
  // Joins the results of all parts. Returns false if they are malformed or too large.
  bool MergeResults(std::string_view home_results, ByteBuffer& output) const;
  CommitDecision BuildDecision() const;

  AttemptId id;
  Caller caller;
  Phase phase = Phase::kVoting;
  LogIndex arrival_index = 0;
  Time deadline{};  // Of the phase.
  size_t missing_vote_count = 0;
  size_t home_part_index = 0;
  std::optional<Failure> failure;

  bool is_read_only = false;
  bool needs_validation = false;  // Has unlocked parts that were not asked for their second vote.
  bool will_retry = false;        // RequestKind::kExecuteOptimistic.
  // The participants were told to abort or were never asked, so `id` cannot commit.
  bool is_released = false;
  // The missing votes answer the prepares of a request that has already had its reply.
  bool has_inherited_prepares = false;
  // The key in whose queue this attempt is.
  std::optional<std::string> contended_key;
  LogIndex reported_version = 0;  // Of that key, in Phase::kIdle.
  Turn turn;

  std::string body;
  OperationList operations;
  OperationOrder order;
  absl::InlinedVector<Part, 4> parts;  // Sorted by bucket.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_ATTEMPT_H_
