// A transaction that writes: its attempts, and what follows each reply.
#ifndef PAIRKV_CLIENT_WRITE_CALL_H_
#define PAIRKV_CLIENT_WRITE_CALL_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/coordinated_commit.h"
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
  size_t request_bytes() const { return coordinated_.body_bytes(); }

 private:
  // Each transition leads from or to kIdle.
  enum class State : uint8_t {
    kIdle,
    kWaitingForBucket,  // Reads a key, to wait for its bucket or its lock without holding locks.
    kOneRound,
    kExecuting,  // The home coordinates.
    kConfirmingFailure,
  };

  // A call never returns from kCoordinated to kOneRound.
  enum class CommitForm : uint8_t { kOneRound, kCoordinated };

  void OnReply(const Reply& reply) override;
  bool HasPendingAttempt() const;
  // Returns Time::max() without a token or CallOptions::pending_write_counts.
  Time ComputeNodeDeadline() const;
  // Adds the latest attempt to CallContext::unknown_sends, for each token of the call.
  void RecordUnknownSend();
  void ChangePendingCounts(int change) const;
  void LeaveIdleState(State new_state);

  // Waits for the next of `awaited_indexes_`, or else starts the attempt.
  void ContinueAttempt();
  // Returns the index of the leading version check of the key at `operation_index`, if the caller
  // retries its failure with any newer value.
  std::optional<size_t> FindRetriedCheck(size_t operation_index) const;
  void HandleAwaitedRead(const Reply& reply);
  bool TryOneRoundAttempt();

  void HandleOutcome(const Reply& reply, size_t failed_index);
  void HandleCommit(std::string_view body);
  void HandleFailure(const Reply& reply, size_t failed_index);
  // `reply` is a ReplyCode::kInvalid.
  void HandleScriptFailure(Reply reply, size_t failed_index);
  // Returns true if the failure may not have coincided with the version checks before it.
  bool NeedsConfirmation(size_t failed_index) const;
  void ConfirmFailure(Result failure);
  void HandleConflict(const Reply& reply, size_t failed_index);

  State state_ = State::kIdle;
  CommitForm form_ = CommitForm::kOneRound;  // Of the latest attempt, if any.
  bool may_use_one_round_ = true;
  bool has_reported_unknown_ = false;  // The call only waits for its last request.
  bool has_moved_script_ = false;      // To the bucket of a value that is too large for a vote.
  size_t guard_count_ = 0;
  absl::InlinedVector<BucketId, 8> buckets_;  // Of each operation.
  CoordinatedCommit coordinated_{context(), options(), *this, this};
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
  std::optional<size_t> conflict_index_;  // Set if the last attempt conflicted with another call.
  uint32_t one_round_failure_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_WRITE_CALL_H_
