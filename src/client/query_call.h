// Calls other than transactions: a query of one bucket, and the wait for the first map.
#ifndef PAIRKV_CLIENT_QUERY_CALL_H_
#define PAIRKV_CLIENT_QUERY_CALL_H_

#include <string>

#include "client/call.h"

namespace pairkv {

class QueryCall final : public Call, private BucketRequest::Handler {
 public:
  QueryCall(CallContext& context, RequestKind kind, BucketId bucket, std::string body,
            ClientCore::BodyCallback done);

  void Start() override;
  void Abort(ErrorCode error) override;
  void InvokeCallback() override { done_(std::move(result_)); }

 private:
  void OnReply(const Reply& reply) override;
  void CancelRequests() override { dispatcher().Cancel(request_); }
  void Retry() override { dispatcher().Submit(request_, {kind_, bucket_, body_}); }

  RequestKind kind_;
  BucketId bucket_;
  std::string body_;
  ClientCore::BodyCallback done_;
  BucketRequest request_{*this, this};
  absl::StatusOr<std::string> result_;
};

class MapWaitCall final : public Call {
 public:
  // `seed_error` is read when the call is aborted.
  MapWaitCall(CallContext& context, const absl::Status& seed_error,
              absl::AnyInvocable<void(absl::Status)> done);

  void Start() override { Finish(); }
  void Abort(ErrorCode error) override;
  void InvokeCallback() override { done_(std::move(result_)); }

 private:
  const absl::Status& seed_error_;
  absl::AnyInvocable<void(absl::Status)> done_;
  absl::Status result_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_QUERY_CALL_H_
