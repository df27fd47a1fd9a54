// A transaction that applies at most once for its token. See journal/at-most-once.md.
//
// The token's record is the value of a hidden key: a digest of the request, an Outcome, and then
// either the results, which the server appends, or the failure, which the client stores.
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
  struct FailureStore final : BucketRequest::Handler {
    FailureStore(TokenCall& call, std::string record) : call(call), record(std::move(record)) {}
    void OnReply(const Reply& reply) override { call.HandleStoreReply(reply); }

    TokenCall& call;
    std::string record;
    std::string body;
    BucketRequest request{*this, this};
  };

  void EndAttempts(Result result) override;
  void CancelRequests() override;
  void Retry() override;
  void StopRetrying() override;

  // Stores `failure` unless a record exists, and finishes with whichever record remains.
  void StoreFailure(const Result& failure);
  void HandleStoreReply(const Reply& reply);
  void FinishFromRecord(std::string_view record);

  uint64_t digest_ = 0;
  std::unique_ptr<FailureStore> store_;  // Null until the attempts have ended in a failure.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TOKEN_CALL_H_
