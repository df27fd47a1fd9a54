// One request of a call, on its way to a node.
#ifndef PAIRKV_CLIENT_BUCKET_REQUEST_H_
#define PAIRKV_CLIENT_BUCKET_REQUEST_H_

#include <span>
#include <string_view>

#include "client/node_link.h"
#include "common/intrusive_list.h"

namespace pairkv {

// The epoch and the channel of a transmission. A restored cluster issues epochs and log indexes
// again, so the indexes in two replies are comparable only if their sources are equal.
struct ReplySource {
  Epoch epoch = 0;
  NodeId node = kNoNode;
  uint64_t generation = 0;  // See NodeLink::generation.

  bool operator==(const ReplySource&) const = default;
};

// Its owner may submit it again after the reply or Dispatcher::Cancel.
class BucketRequest {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Never receives kWrongRoute. If a request that is not idempotent can no longer get a reply,
    // it receives kUnknown; an idempotent one is resent instead.
    virtual void OnReply(const Reply& reply) = 0;
  };

  struct Content {
    RequestKind kind = RequestKind::kExecute;
    BucketId bucket = 0;
    std::string_view body;  // Must stay valid until the reply or Dispatcher::Cancel.
    bool is_idempotent = true;
    bool is_single_attempt = false;  // Receives kUnavailable instead of being routed again.
    // If set, the request goes there instead of to the primary, and receives kUnavailable when it
    // is overdue.
    NodeId node = kNoNode;
    ExecuteMode mode = ExecuteMode::kPlain;
    Time deadline = Time::max();  // Of the call.
    bool sends_deadline = false;  // See RequestDeadline.
  };

  // `owner` is the object whose memory `handler` will access; it is prefetched.
  template <typename Owner>
  BucketRequest(Handler& handler, const Owner* owner)
      : handler_(handler), owner_bytes_(std::as_bytes(std::span(owner, 1))) {}

  bool is_in_flight() const { return state_ == State::kInFlight; }
  // These two identify the latest transmission.
  const ResolveBody& attempt() const { return attempt_; }
  ReplySource GetSource() const { return {attempt_.epoch, GetTargetNode(), generation_}; }
  // For the transmissions that are still to come.
  void set_body(std::string_view body) { content_.body = body; }

 private:
  friend class Dispatcher;
  friend class LargeReplyLimiter;
  friend class LargeRequestQueue;
  friend class RequestMonitor;

  // Each transition leads from or to kIdle, except that from kWaitingForLink to kInFlight.
  enum class State : uint8_t { kIdle, kWaitingForRoute, kWaitingForLink, kInFlight };

  NodeId GetTargetNode() const { return content_.node == kNoNode ? primary_ : content_.node; }

  Handler& handler_;
  const std::span<const std::byte> owner_bytes_;
  Content content_;
  ResolveBody attempt_;
  State state_ = State::kIdle;
  bool is_overdue_ = false;
  NodeId primary_ = kNoNode;  // These two are the pair to which it was last routed.
  NodeId backup_ = kNoNode;
  NodeLink* link_ = nullptr;         // In kWaitingForLink and kInFlight.
  uint64_t generation_ = 0;          // Of `link_`, in kInFlight.
  size_t expected_reply_bytes_ = 0;  // That LargeReplyLimiter has counted.
  Time route_time_{};
  Time send_time_{};
  ListHook<BucketRequest> monitor_hook_{this};
  ListHook<BucketRequest> waiting_hook_{this};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_BUCKET_REQUEST_H_
