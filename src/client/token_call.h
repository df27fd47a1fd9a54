// Transactions that apply at most once for their tokens. See journal/token-requests.md.
//
// The details of a committed TokenRecord are the operation codes for an update, two results that
// the caller does not see, and then its own. Those of any other record are the failure.
#ifndef PAIRKV_CLIENT_TOKEN_CALL_H_
#define PAIRKV_CLIENT_TOKEN_CALL_H_

#include <string>

#include "client/write_call.h"

namespace pairkv {

// Puts two guard operations before the user's: one requires the record to be absent, and the other
// stores it.
class TokenCall final : public WriteCall {
 public:
  using WriteCall::WriteCall;

  bool Validate() override;
  void Start() override;
  void Abort(ErrorCode error) override;

 private:
  // A request for one hidden key, whose result is the key's previous value.
  struct RecordRequest final : BucketRequest::Handler {
    using ResultHandler = absl::AnyInvocable<void(const ResultView&)>;

    RecordRequest(TokenCall& call, const OperationView& operation, ResultHandler on_result);
    void OnReply(const Reply& reply) override;

    TokenCall& call;
    BucketId bucket;
    std::string body;
    ResultHandler on_result;
    bool ignores_errors = false;  // An error then counts as an absent key.
    BucketRequest request{*this, this};
  };

  // Asks whether the request of an earlier call has applied.
  struct EarlierSend final : BucketRequest::Handler {
    explicit EarlierSend(TokenCall& call) : call(call) {}
    void OnReply(const Reply& reply) override;

    TokenCall& call;
    WriteRequest request{call.context(), *this, this};
  };

  void EndAttempts(Result result) override;
  void CancelRequests() override;
  void Retry() override;
  void StopRetrying() override;

  // Stores `failure` unless a record exists, and finishes with whichever record remains.
  void StoreFailure(const Result& failure);
  // Finishes with the record, or with `failure` if there is none.
  void ReplayOrFail(const Result& failure);
  // Reads the record beside the attempts, so that a replay needs only the token's bucket.
  void PollRecord();
  void HandlePolledRecord(const ResultView& record);
  void StopPolling();
  void FinishFromRecord(std::string_view value);
  // Cluster formats 3 and 4 may have stored a `reference` to the results of several tokens.
  void ReadGroupRecord(std::string_view reference);
  // Reads one result for each of `codes`. Returns false if they are malformed.
  static bool DecodeStoredResults(Decoder& decoder, const std::vector<OpCode>& codes,
                                  Result& result);
  std::vector<OpCode> ListUserCodes() const;

  uint64_t digest_ = 0;
  std::unique_ptr<RecordRequest> record_request_;  // Null until the attempts have ended.
  std::unique_ptr<RecordRequest> group_request_;   // Null unless the record refers to a group's.
  std::unique_ptr<RecordRequest> poll_request_;
  std::unique_ptr<EarlierSend> earlier_send_;
  Timer poll_timer_{context().runtime, [this] { PollRecord(); }};
  bool is_retry_awaiting_poll_ = false;
};

// One transaction for CallOptions::token_blocks. Puts one operation for each token before the
// user's.
class MultiTokenCall final : public WriteCall {
 public:
  using WriteCall::WriteCall;

  bool Validate() override;

 private:
  void EndAttempts(Result result) override;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TOKEN_CALL_H_
