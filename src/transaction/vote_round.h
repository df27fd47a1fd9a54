// The first phase of a two-phase commit at its home: the prepares of one AttemptId and their votes.
#ifndef PAIRKV_TRANSACTION_VOTE_ROUND_H_
#define PAIRKV_TRANSACTION_VOTE_ROUND_H_

#include <optional>
#include <string>

#include "transaction/messages.h"
#include "transaction/split_transaction.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// A reply that ends a request without a write. The verdict has the index in the whole request.
struct Failure {
  Verdict verdict;
  std::string body;
};

class VoteRound {
 public:
  enum class State : uint8_t {
    kCollecting,
    kValidating,  // Every written key is locked, and the unlocked parts vote a second time.
    kComplete,    // Every part has voted to commit, or `failure` is a check or an error.
    kRefused,     // `failure` is a conflict or a missing vote, so no other vote matters.
  };

  // See FixedTime.
  struct Predecessor {
    AttemptId id;
    uint64_t fixed_time_ms = 0;
  };

  // Sends the prepares. `transaction` outlives the round, or until ReuseForRetry.
  VoteRound(TransactionContext& context, const AttemptId& id, const SplitTransaction& transaction,
            std::optional<uint32_t> end_index);
  VoteRound(const VoteRound&) = delete;
  VoteRound& operator=(const VoteRound&) = delete;
  ~VoteRound() { context_.vote_memory.RemoveBytes(result_bytes_ + failure_bytes_); }

  const AttemptId& id() const { return id_; }
  State state() const { return state_; }
  // If set, only the operations before this index are prepared, so the round must not commit.
  std::optional<uint32_t> end_index() const { return end_index_; }
  // Set by RepeatAtFixedTime.
  const std::optional<Predecessor>& predecessor() const { return predecessor_; }
  // The failure with the lowest index so far, or the refusal.
  const std::optional<Failure>& failure() const { return failure_; }

  // These two return false if `vote` is malformed.
  bool RecordVote(NodeId sender, const Vote& vote);
  bool RecordPartialVote(NodeId sender, const PartialVote& vote);
  // Refuses if a vote is overdue, or its node has lost its route or is `reset_peer`.
  void CheckMissingVotes(NodeId reset_peer);
  // `retry` has the same prepares as the round's transaction, and replaces it.
  void ReuseForRetry(const SplitTransaction& retry) { transaction_ = &retry; }
  // A lock does not keep a key from expiring, which would make its vote outdated.
  bool MayHaveExpiredKey() const;
  // Continues a complete round without a failure as `id`. Its locked parts keep their keys locked,
  // and vote again for one time. That is `now_ms`, unless it has unlocked parts.
  void RepeatAtFixedTime(const AttemptId& id, uint64_t now_ms);
  // Tells each participant that may hold locks to abort.
  void AbortParticipants();
  size_t GetResultBytes() const { return result_bytes_; }
  // `home_time_ms` is the time for which the home has evaluated its part.
  CommitTime GetCommitTime(uint64_t home_time_ms) const;
  // Joins the results of all parts, with the TTLs that remain at `time`. Returns false if they are
  // malformed or too large.
  bool MergeResults(std::string_view home_results, const CommitTime& time,
                    ByteBuffer& output) const;

 private:
  using Part = SplitTransaction::Part;
  // What the round knows of one Part.
  struct Voter {
    NodeId node = kNoNode;  // That the prepare went to.
    Epoch epoch = 0;        // Of the route that named `node`, if partial votes count.
    bool is_awaited = false;
    bool has_primary_synced = false;
    bool has_backup_synced = false;
    bool may_hold_locks = false;
    // Of the first vote of an unlocked part, which the second must repeat.
    std::pair<Epoch, uint64_t> read_stamp;
    std::string results;
    size_t expected_bytes = 0;  // Of `results`.
  };

  // Returns an upper bound of the time since any part was evaluated.
  uint32_t GetAgeMs() const;
  void SendPrepares(std::string_view fixed_time = {});
  // Allows the time for the transfer of a part's results, or refuses if all would be too large.
  bool HasMemoryForResults(size_t byte_count) const;
  void ExpectResults(size_t part_index, size_t byte_count);
  void SetRefused(size_t part_index, const Verdict& verdict, std::string_view body = {});
  // Follows the last awaited vote.
  void FinishState();

  TransactionContext& context_;
  AttemptId id_;
  const std::optional<uint32_t> end_index_;
  std::optional<Predecessor> predecessor_;
  std::optional<uint64_t> validation_time_ms_;  // The Unix time of entering kValidating.
  const SplitTransaction* transaction_;
  Time deadline_;
  const Time start_time_ = context_.GetTime();
  uint64_t min_ttl_ms_ = UINT64_MAX;
  State state_ = State::kCollecting;
  size_t awaited_count_ = 0;
  size_t expected_bytes_ = 0;
  size_t result_bytes_ = 0;
  size_t failure_bytes_ = 0;  // Of a failed check's value. It is charged like the results.
  // Its refusal waits for the other votes, which may show that no retry can succeed.
  std::optional<size_t> overloaded_part_index_;
  std::optional<Failure> failure_;
  absl::InlinedVector<Voter, 4> voters_;  // Parallel to the parts of `transaction_`.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_VOTE_ROUND_H_
