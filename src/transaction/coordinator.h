// The home's role in a two-phase commit, up to the decision.
#ifndef PAIRKV_TRANSACTION_COORDINATOR_H_
#define PAIRKV_TRANSACTION_COORDINATOR_H_

#include <memory>
#include <optional>
#include <string>

#include "absl/container/btree_map.h"
#include "transaction/lock_waiters.h"
#include "transaction/outcome_announcer.h"

namespace pairkv {

// The home decides last: it touches its own keys only after every vote, in the entry that holds
// the decision, so they are never locked.
class Coordinator {
 public:
  Coordinator(TransactionContext& context, LockWaiters& lock_waiters, OutcomeAnnouncer& announcer);

  // `body` is a valid sequence of operations, and `buckets` has the bucket of each. Some are in
  // `home` and some are not.
  void Start(const Caller& caller, Bucket& home, std::string_view body,
             std::span<const BucketId> buckets);

  // Returns true if the attempt or the request may still append a decision.
  bool IsRunning(const AttemptId& attempt) const { return attempts_.contains(attempt); }
  bool IsRunning(BucketId home, uint64_t client_id, uint64_t request_id) const;

  // Returns false if `vote` is malformed.
  bool OnVote(NodeId participant, const Vote& vote);
  void OnPeerReset(NodeId peer);
  // Aborts the attempts that a change of routes has stranded, later in the loop iteration.
  void OnRoutesChanged() { route_timer_.Defer(); }

 private:
  // The operations of an attempt that are in one bucket.
  struct Part {
    BucketId bucket = 0;
    uint32_t begin = 0;  // In Attempt::order.
    uint32_t end = 0;
    NodeId node = kNoNode;  // That the prepare went to.
    bool has_voted = false;
    bool may_hold_locks = false;
    std::string results;
  };
  struct Failure {
    Verdict verdict;  // With the index in the whole request.
    std::string body;
  };
  struct Attempt {
    AttemptId id;
    Caller caller;
    LogIndex arrival_index = 0;
    Time deadline{};
    std::string body;
    OperationList operations;
    absl::InlinedVector<uint32_t, 8> order;  // Operation indexes, grouped by bucket.
    absl::InlinedVector<Part, 4> parts;      // Sorted by bucket.
    size_t missing_vote_count = 0;
    std::optional<Failure> failure;  // With the lowest index so far.
  };

  static Part* FindPart(Attempt& attempt, BucketId bucket);
  static OperationList GetOperations(const Attempt& attempt, const Part& part);
  static void RecordFailure(Attempt& attempt, const Part& part, Verdict verdict,
                            std::string_view body);
  bool SendPrepare(Attempt& attempt, Part& part);
  void Decide(const AttemptId& id, bool may_wait);
  void Commit(Attempt& attempt, Bucket& home, const Evaluation& evaluation);
  // Joins the results of all parts into `results_`. Returns false if they are malformed.
  bool MergeResults(const Attempt& attempt, std::string_view home_results);
  // These two destroy `attempt`.
  void Abort(Attempt& attempt);
  void Refuse(Attempt& attempt, const Verdict& verdict, std::string_view body = {});
  template <typename Predicate>
  void RefuseAttempts(const Predicate& is_stranded);
  void RefuseStrandedAttempts();

  TransactionContext& context_;
  LockWaiters& lock_waiters_;
  OutcomeAnnouncer& announcer_;
  absl::btree_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  uint64_t next_sequence_ = 1;
  size_t retained_bytes_ = 0;
  ByteBuffer prepare_operations_;
  ByteBuffer results_;
  uint64_t& commit_counter_;
  Timer route_timer_;
  Timer timeout_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_COORDINATOR_H_
