// A transaction that writes or has a token. See journal/at-most-once.md.
#ifndef PAIRKV_CLIENT_WRITE_CALL_H_
#define PAIRKV_CLIENT_WRITE_CALL_H_

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/one_round_attempt.h"
#include "client/token.h"
#include "client/transaction_call.h"

namespace pairkv {

// At most one attempt is unresolved at any time, and a new one starts only after a node has said
// that the previous one did not and will not apply.
class WriteCall final : public TransactionCall, private BucketRequest::Handler {
 public:
  WriteCall(CallContext& context, std::vector<Operation> operations, CallOptions options,
            ClientCore::ResultCallback done);

  bool Validate() override;
  bool IsContinuation() const override;
  void Start() override;
  void Abort(ErrorCode error) override;
  bool IsEvictable() const override;
  bool IsUnsent() const override { return phase_ == Phase::kExecute && request_.is_unsent(); }

 private:
  enum class Phase : uint8_t {
    kProbe,     // Reading a key, to wait for its bucket or its lock without holding other locks.
    kExecute,   // Before, during or between attempts.
    kOneRound,  // During a OneRoundAttempt.
    kResolve,   // Asking for the outcome of an attempt that has none.
    kSeal,      // Storing a failure under the token.
  };

  void OnReply(const Reply& reply) override;
  void CancelRequests() override;
  void Retry() override;
  void StopRetrying() override;

  void ChooseHome();
  // Chooses a bucket without any of the keys. Returns false if there is none.
  bool ChooseUnusedHome();
  bool ClaimReservation();
  void RecordReservation(const Result& failure);
  // Probes the participants that are suspect, and then executes.
  void BeginAttempt();
  void SendProbeOrAttempt();
  bool TryOneRoundAttempt();
  RequestKind ChooseRequestKind() const;
  void SendAuxiliaryRequest();
  void HandleOneRoundReply(const Reply& reply);
  void HandleExecuteReply(const Reply& reply);
  // Returns true if the node may not know `kind_`, after scheduling an attempt that it does know.
  bool TryFallBackToBasicKind(const Reply& reply);
  bool MayOwnStrandedLock(const ResultView& owner) const;
  void RecordAbort();
  bool ShouldAskAboutLock(const ResultView& owner);
  void HandleConflict(const Reply& reply);
  void HandleResolveReply(const Reply& reply);
  void HandleSealReply(const Reply& reply);
  void FinishCommitted(std::string_view body);
  void FinishFromRecord(std::string_view value);
  void FinishFailed(Result failure);
  std::string_view GetKeyAt(uint32_t wire_index) const;
  size_t ToUserIndex(uint32_t wire_index) const;

  CallOptions options_;
  std::unique_ptr<Token> token_;
  BucketRequest request_{*this};
  std::unique_ptr<OneRoundAttempt> one_round_;  // Only the first attempt can be one.
  Phase phase_ = Phase::kExecute;
  BucketId home_ = 0;
  uint8_t max_heat_ = 0;
  absl::InlinedVector<BucketId, 8> buckets_;  // Of each operation.
  std::optional<RequestKind> kind_;           // Of the latest attempt.
  std::string body_;                          // Encoded when it is first needed.
  std::string auxiliary_body_;                // Of the probe, resolve or seal request.
  std::vector<std::string_view> probe_keys_;  // Still to be read before the next attempt.
  bool has_conflicted_ = false;               // The last attempt's reply was kConflict.
  bool has_reservation_ = false;              // The home awaits the next attempt.
  bool is_two_phase_ = false;
  bool uses_basic_kinds_ = false;     // Only those that every released node knows.
  bool shares_buckets_ = false;       // With validates_reads: a bucket has several operations.
  std::set<BucketId> aborted_homes_;  // Of attempts whose participants may still hold locks.
  std::set<BucketId> asked_homes_;    // For which ShouldAskAboutLock returns false.
  std::optional<BucketId> validating_home_;  // Of an attempt that failed its validation.
  uint32_t conflict_count_ = 0;
  size_t conflict_index_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_WRITE_CALL_H_
