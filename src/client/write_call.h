// A transaction that writes: its attempts, and what follows each reply.
#ifndef PAIRKV_CLIENT_WRITE_CALL_H_
#define PAIRKV_CLIENT_WRITE_CALL_H_

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/failure_confirmation.h"
#include "client/one_round_attempt.h"
#include "client/transaction_call.h"

namespace pairkv {

// At most one attempt is unresolved at any time, and a new one starts only after a node has said
// that the previous one did not and will not apply.
class WriteCall : public TransactionCall, private BucketRequest::Handler {
 public:
  using TransactionCall::TransactionCall;

  bool IsContinuation() const override;
  void Start() override;
  void InvalidateOutdatedVersions() final;
  void Abort(ErrorCode error) override;

 protected:
  // Receives the result once no attempt can apply any more, or kUnknown.
  virtual void EndAttempts(Result result) { FinishWith(std::move(result)); }
  void CancelRequests() override;
  void Retry() override;
  void StopRetrying() override;
  // Reports kUnknown, and finishes unless CallOptions::pending_write_counts has a reader.
  void AbortAsUnknown(ErrorCode error);
  // The first `count` operations guard a token. A conflict on them is always retried, and they are
  // no home unless nothing else is.
  void set_guard_count(size_t count) { guard_count_ = count; }
  // 0 until the home has been sent an attempt.
  size_t request_bytes() const { return body_.size(); }

 private:
  // Each transition leads from or to kIdle.
  enum class State : uint8_t {
    kIdle,
    kWaitingForBucket,  // Reads a key, to wait for its bucket or its lock without holding locks.
    kOneRound,
    kExecuting,  // The home coordinates.
    kConfirmingFailure,
  };

  void OnReply(const Reply& reply) override;
  bool HasPendingAttempt() const;
  // Returns Time::max() without CallOptions::pending_write_counts.
  Time ComputeNodeDeadline() const;
  // Adds the latest attempt to CallContext::unknown_sends, for each token of the call.
  void RecordUnknownSend();
  void ChangePendingCounts(int change) const;
  void LeaveIdleState(State new_state);

  void ChooseHome();
  // Chooses a bucket without any of the keys. Returns false if there is none.
  bool ChooseUnusedHome();
  // Waits for the next of `awaited_indexes_`, or else starts the attempt.
  void ContinueAttempt();
  // Returns the index of the leading version check of the key at `operation_index`, if the caller
  // retries its failure with any newer value.
  std::optional<size_t> FindRetriedCheck(size_t operation_index) const;
  void HandleAwaitedRead(const Reply& reply);
  bool TryOneRoundAttempt();
  ExecuteMode ChooseExecuteMode() const;

  void HandleOutcome(const Reply& reply, size_t failed_index);
  void HandleCommit(std::string_view body);
  void HandleFailure(const Reply& reply, size_t failed_index);
  // Returns true if the failure may not have coincided with the version checks before it.
  bool NeedsConfirmation(size_t failed_index) const;
  void ConfirmFailure(Result failure);
  void HandleConflict(const Reply& reply, size_t failed_index);
  // Returns true if the next attempt goes to the home of `owner`.
  bool TryFollowOwner(const ConflictBody& owner, BucketId conflict_bucket);
  // Returns true if `owner` may be another send of the token, so that a further attempt is needed.
  bool TryJoinOtherSend(const ConflictBody& owner);
  bool MayQueueAt(BucketId home) const;
  bool MayOwnLock(const ConflictBody& owner) const;
  // `is_failure` is false if the attempt has only met a lock.
  void RecordAbort(bool is_failure);

  State state_ = State::kIdle;
  bool is_two_phase_ = false;
  bool has_reservation_ = false;  // The home awaits the next attempt.
  bool validates_reads_ = options().validates_reads;
  bool may_use_one_round_ = true;
  bool has_hot_home_ = false;
  bool may_queue_ = options().retry_conflicts && !options().retries_failed_check;
  bool has_reported_unknown_ = false;  // The call only waits for its last request.
  BucketId home_ = 0;
  std::optional<BucketId>
      fixed_home_;  // Where an earlier failure or conflict must recur to be final.
  std::optional<BucketId> queue_home_;  // Orders this call and those that it has conflicted with.
  Time submit_time_{};                  // Of the latest attempt that the home coordinates.
  size_t guard_count_ = 0;
  absl::InlinedVector<BucketId, 8> buckets_;  // Of each operation.
  std::string body_;                          // Encoded when it is first needed.
  WriteRequest write_{context(), *this, this};
  std::unique_ptr<OneRoundAttempt> one_round_;
  // The operations whose keys are read before the next attempt, each in another bucket.
  std::vector<size_t> awaited_indexes_;
  struct BucketWait {
    BucketRequest request;
    std::string body;
    std::optional<size_t> check_index;  // From FindRetriedCheck.
  };
  std::unique_ptr<BucketWait> wait_;
  std::unique_ptr<FailureConfirmation> confirmation_;  // Its request is that of `wait_`.
  // The homes of lock owners that this call has been or has asked about. The value is true if an
  // attempt of this call failed there, so that its participants may keep their locks for a while.
  std::map<BucketId, bool> known_homes_;
  std::optional<size_t> conflict_index_;  // Set if the last attempt conflicted with another call.
  uint32_t conflict_count_ = 0;
  uint32_t one_round_failure_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_WRITE_CALL_H_
