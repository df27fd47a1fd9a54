// Parallel confirmation: a read of one key goes to the primary and to the backup at once.
//
// A later epoch starts only after one of the two has fenced this one. So if both answer, no later
// epoch had started when the read was sent. That is not enough for several keys, because the
// primary may evaluate them after it has been replaced. See journal/read-confirmation.md.
#include "client/dispatcher.h"
#include "common/check.h"

namespace pairkv {
namespace {
constexpr Duration kSuspensionDuration = std::chrono::seconds(1);
}  // namespace

void Dispatcher::SuspendConfirmations(NodeId node) {
  runtime_.counters().Increment("client_confirmations_abandoned");
  if (NodeLink* link = links_.FindLink(node)) {
    link->set_confirmation_resume_time(runtime_.GetTime() + kSuspensionDuration);
  }
}

bool Dispatcher::MayConfirm(NodeId node) const {
  const NodeLink* link = links_.FindLink(node);
  return link == nullptr || (!link->has_failed() && !link->are_confirmations_suspended());
}

bool Dispatcher::RequestConfirmation(BucketRequest& request) {
  // With fewer requests, the confirmation and its reply would need packets of their own, whereas a
  // primary combines the confirmations of all its clients.
  if (!request.content_.is_single_key_read ||
      !HasLoad(options_.min_load_for_parallel_confirmation)) {
    return false;
  }
  const Route& route = map_.GetRoute(request.content_.bucket);
  NodeLink* backup = links_.GetLink(route.backup.node);
  if (backup == nullptr || backup->are_confirmations_suspended() ||
      !backup->PrepareToSend(/*is_idempotent=*/true)) {
    return false;
  }
  backup->Send({request.attempt_.request_id, RequestKind::kConfirmEpoch, request.content_.bucket,
                request.attempt_.epoch});
  request.confirming_link_ = backup;
  return true;
}

void Dispatcher::HandleConfirmation(BucketRequest& request, const Reply& reply) {
  if (reply.code != ReplyCode::kOk) return AbandonConfirmation(request);
  request.confirming_link_ = nullptr;
  if (request.unconfirmed_reply_.empty()) return;
  const std::string payload = std::move(request.unconfirmed_reply_);
  Reply primary_reply;
  PAIRKV_CHECK(Decode(payload, primary_reply), "payload_bytes={}", payload.size());
  AcceptReply(request, primary_reply);
}

// The primary may still reach a backup that this client cannot.
void Dispatcher::AbandonConfirmation(BucketRequest& request) {
  SuspendConfirmations(request.confirming_link_->node());
  PairQueue& queue = *request.queue_;
  Detach(request);
  RouteRequest(request);
  SendWaiting(queue);
}

void Dispatcher::AbandonOverdueConfirmations(Time max_send_time) {
  IntrusiveList<BucketRequest> overdue_batches;
  submitted_.ForEach([&](BucketRequest& request) {
    if (request.event_time_ > max_send_time) return;
    if (request.confirming_link_ != nullptr) AbandonConfirmation(request);
    if (request.content_.node != kNoNode) overdue_batches.PushBack(request.waiting_hook_);
  });
  while (BucketRequest* request = overdue_batches.PopFront()) {
    Complete(*request, {.code = ReplyCode::kUnavailable});
  }
}

}  // namespace pairkv
