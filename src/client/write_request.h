// Sends a write once, and learns its outcome if the reply is lost. See journal/at-most-once.md.
#ifndef PAIRKV_CLIENT_WRITE_REQUEST_H_
#define PAIRKV_CLIENT_WRITE_REQUEST_H_

#include <string>

#include "client/call.h"

namespace pairkv {

class WriteRequest final : private BucketRequest::Handler {
 public:
  // `handler` receives one reply for each Submit: the node's, kNotApplied if the write was lost and
  // will not apply, or kUnknown if no node can tell any more. `owner` is as for BucketRequest.
  template <typename Owner>
  WriteRequest(CallContext& context, BucketRequest::Handler& handler, const Owner* owner)
      : context_(context), handler_(handler), request_(*this, owner) {}

  // Returns true if a node may have received the write, and its outcome is still to come.
  bool is_unresolved() const { return state_ == State::kResolving || request_.is_in_flight(); }
  // Of the latest transmission.
  Epoch epoch() const { return request_.attempt().epoch; }
  // Returns true if the write is being resolved, and the map has gone back before its epoch. No
  // node of a restored cluster answers for such a write.
  bool HasLostEpoch() const;
  // Does nothing unless the write is submitted and has no reply yet.
  void ReplaceBody(std::string_view body) {
    if (state_ == State::kSubmitted) request_.set_body(body);
  }

  // Ignores `content.is_idempotent`.
  void Submit(BucketRequest::Content content);
  // Identifies the latest transmission.
  std::string GetResolveBody() const;
  // Learns the outcome of the write that GetResolveBody of another WriteRequest has identified.
  void ResolveWrite(BucketId bucket, std::string resolve_body);
  void Cancel();

 private:
  enum class State : uint8_t { kIdle, kSubmitted, kResolving };

  void OnReply(const Reply& reply) override;
  void HandleResolveReply(const Reply& reply);
  // For a write that applied without stored results. Returns false if they may still arrive.
  bool TryDeliverLateResults();
  void SendResolve();
  void DeliverReply(const Reply& reply);

  CallContext& context_;
  BucketRequest::Handler& handler_;
  BucketRequest request_;
  State state_ = State::kIdle;
  bool is_prepare_ = false;
  BucketId bucket_ = 0;
  Epoch resolved_epoch_ = 0;
  uint64_t resolved_request_id_ = 0;
  ReplySource resolved_source_;
  Time deadline_ = Time::max();
  uint32_t resolve_count_ = 0;
  std::string resolve_body_;
  Timer resolve_timer_{context_.runtime, [this] { SendResolve(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_WRITE_REQUEST_H_
