#include "client/write_request.h"

#include "client/backoff.h"
#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {

bool WriteRequest::HasLostEpoch() const {
  return state_ == State::kResolving &&
         context_.dispatcher.map().GetRoute(bucket_).epoch < resolved_epoch_;
}

void WriteRequest::Submit(BucketRequest::Content content) {
  PAIRKV_CHECK(state_ == State::kIdle, "the write to bucket={} is unresolved", bucket_);
  state_ = State::kSubmitted;
  resolve_body_.clear();
  bucket_ = content.bucket;
  deadline_ = content.deadline;
  content.is_idempotent = false;
  context_.dispatcher.Submit(request_, content);
  is_prepare_ = content.kind == RequestKind::kPrepare;
  // The fence of a one-round commit covers only the channels that were open at its start.
  PAIRKV_CHECK(!is_prepare_ || request_.is_in_flight(), "a prepare waits for bucket={}", bucket_);
}

std::string WriteRequest::GetResolveBody() const {
  return resolve_body_.empty() ? EncodeToString(request_.attempt()) : resolve_body_;
}

void WriteRequest::ResolveWrite(BucketId bucket, std::string resolve_body) {
  PAIRKV_CHECK(state_ == State::kIdle, "the write to bucket={} is unresolved", bucket_);
  state_ = State::kResolving;
  bucket_ = bucket;
  resolve_body_ = std::move(resolve_body);
  SendResolve();
}

void WriteRequest::Cancel() {
  if (state_ == State::kResolving) context_.dispatcher.late_results().erase(resolved_request_id_);
  state_ = State::kIdle;
  resolve_timer_.Stop();
  context_.dispatcher.Cancel(request_);
}

void WriteRequest::OnReply(const Reply& reply) {
  PAIRKV_CHECK(state_ != State::kIdle, "an unexpected reply from bucket={}", bucket_);
  if (state_ == State::kResolving) return HandleResolveReply(reply);
  if (reply.code != ReplyCode::kUnknown) return DeliverReply(reply);
  if (IsPlanted(is_prepare_ ? PlantedBug::kAbortOnLostReply : PlantedBug::kResendWithoutResolve)) {
    return DeliverReply({.code = ReplyCode::kNotApplied});
  }
  context_.CountEvent(is_prepare_ ? "client_one_round_resolves" : "client_resolves");
  state_ = State::kResolving;
  resolved_epoch_ = epoch();
  resolved_request_id_ = request_.attempt().request_id;
  resolved_source_ = request_.GetSource();
  // A kUnknown of the dispatcher has no ID.
  context_.dispatcher.late_results()[resolved_request_id_] =
      reply.id == resolved_request_id_ ? std::optional<std::string>(reply.body) : std::nullopt;
  resolve_count_ = 0;
  resolve_body_ = EncodeToString(request_.attempt());
  SendResolve();
}

void WriteRequest::HandleResolveReply(const Reply& reply) {
  switch (reply.code) {
    case ReplyCode::kOk:
      context_.CountEvent("client_resolved_committed");
      return DeliverReply(reply);
    case ReplyCode::kNotApplied:
      context_.CountEvent("client_resolved_not_applied");
      return DeliverReply(reply);
    case ReplyCode::kUnknown:
      if (reply.body == kAppliedWithoutResults) {
        if (TryDeliverLateResults()) return;
        break;
      }
      [[fallthrough]];
    case ReplyCode::kInvalid:
      if (context_.dispatcher.HasLateRejection(resolved_request_id_)) {
        return DeliverReply({.code = ReplyCode::kNotApplied});
      }
      return DeliverReply({.code = ReplyCode::kUnknown, .error = reply.error});
    default:
      break;
  }
  resolve_timer_.Start(DrawBackoff(context_.runtime, context_.dispatcher.round_trip(),
                                   resolve_count_++, context_.tuning().repeat_interval / 4));
}

bool WriteRequest::TryDeliverLateResults() {
  Dispatcher::LateResults& late_results = context_.dispatcher.late_results();
  std::string results;
  if (const auto entry = late_results.find(resolved_request_id_); entry != late_results.end()) {
    if (!entry->second && context_.now() < deadline_ &&
        context_.dispatcher.IsChannelOpen(resolved_source_))
      return false;
    results = std::move(entry->second).value_or("");
  }
  DeliverReply({.code = results.empty() ? ReplyCode::kUnknown : ReplyCode::kOk, .body = results});
  return true;
}

void WriteRequest::SendResolve() {
  context_.dispatcher.Submit(request_, {RequestKind::kResolve, bucket_, resolve_body_});
}

void WriteRequest::DeliverReply(const Reply& reply) {
  if (state_ == State::kResolving) context_.dispatcher.late_results().erase(resolved_request_id_);
  state_ = State::kIdle;
  handler_.OnReply(reply);
}

}  // namespace pairkv
