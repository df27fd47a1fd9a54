#include "client/query_call.h"

#include <fmt/core.h>

#include <utility>

namespace pairkv {

QueryCall::QueryCall(CallContext& context, RequestKind kind, BucketId bucket, std::string body,
                     ClientCore::BodyCallback done)
    : Call(context, Duration::zero()),
      kind_(kind),
      bucket_(bucket),
      body_(std::move(body)),
      done_(std::move(done)) {}

void QueryCall::Start() {
  if (kind_ < RequestKind::kScanKeys || bucket_ >= dispatcher().map().bucket_count()) {
    return Abort(ErrorCode::kInvalidOperation);
  }
  Retry();
}

void QueryCall::Abort(ErrorCode error) {
  if (error == ErrorCode::kNone) {
    result_ = absl::UnavailableError(fmt::format("bucket {} is unavailable", bucket_));
  } else if (error == ErrorCode::kPermissionDenied) {
    result_ = absl::PermissionDeniedError("the password is wrong or lacks the required role");
  } else if (error == ErrorCode::kBucketFull) {
    result_ = absl::ResourceExhaustedError("a node has reached its memory limit");
  } else {
    result_ = absl::InvalidArgumentError(
        fmt::format("request of kind {} to bucket {} failed with error code {}",
                    static_cast<int>(kind_), bucket_, static_cast<int>(error)));
  }
  Finish();
}

void QueryCall::OnReply(const Reply& reply) {
  if (reply.code == ReplyCode::kInvalid) return Abort(reply.error);
  if (reply.code != ReplyCode::kOk) return RetryWithBackoff(reply.code);
  result_ = std::string(reply.body);
  Finish();
}

MapWaitCall::MapWaitCall(CallContext& context, const absl::Status& seed_error,
                         absl::AnyInvocable<void(absl::Status)> done)
    : Call(context, Duration::zero()), seed_error_(seed_error), done_(std::move(done)) {}

void MapWaitCall::Abort(ErrorCode error) {
  if (error == ErrorCode::kPermissionDenied) {
    result_ = seed_error_;
  } else if (dispatcher().map().bucket_count() == 0) {
    result_ = absl::UnavailableError(
        fmt::format("no seed address returned a cluster map within {} ms{}{}",
                    ToMilliseconds(deadline() - start_time()), seed_error_.ok() ? "" : "; ",
                    std::string(seed_error_.message())));
  }
  Finish();
}

}  // namespace pairkv
