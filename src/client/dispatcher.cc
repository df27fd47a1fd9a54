#include "client/dispatcher.h"

#include <algorithm>

#include "client/backoff.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(10);
// A request older than four round trips, within these bounds, starts long polls for a new route.
constexpr Duration kMinStallAge = std::chrono::milliseconds(10);
constexpr Duration kMaxStallAge = std::chrono::milliseconds(40);
constexpr Duration kSuspectSilence = std::chrono::milliseconds(50);
constexpr Duration kMinRoundTripSample = std::chrono::microseconds(100);
constexpr Duration kMaxRoundTripSample = std::chrono::milliseconds(50);
constexpr Duration kRejectionBackoffBase = std::chrono::milliseconds(2);
constexpr Duration kMaxRejectionBackoff = std::chrono::milliseconds(200);
// A request is a member of its call, after the state that all transactions have.
constexpr size_t kCallBytesBeforeRequest = 384;

}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, const ClientCoreOptions& options, Observer& observer)
    : runtime_(runtime),
      options_(options),
      map_(options.shared_map->map),
      observer_(observer),
      links_(runtime, options, map_, *this),
      routes_(runtime, *options.shared_map, links_,
              [this] {
                RedriveRequests();
                observer_.OnMapChanged();
              }),
      redrive_timer_(runtime, [this] { RedriveRequests(); }),
      progress_timer_(runtime, [this] { CheckProgress(); }) {}

void Dispatcher::Submit(BucketRequest& request, const BucketRequest::Content& content) {
  Register(request, content);
  RouteRequest(request);
}

bool Dispatcher::CanSendNow(BucketId bucket) {
  const Route& route = map_.GetRoute(bucket);
  if (IsSuspect(bucket) || !map_.IsUp(route.primary) || !map_.IsUp(route.backup)) return false;
  PairQueue* queue = GetQueue(route);
  return queue != nullptr && queue->PrepareToSend(/*is_idempotent=*/false);
}

void Dispatcher::SendNow(BucketRequest& request, RequestKind kind, BucketId bucket,
                         std::string_view body) {
  Register(request, {kind, bucket, body, /*is_idempotent=*/false, /*is_single_attempt=*/true});
  const Route& route = map_.GetRoute(bucket);
  request.attempt_.epoch = route.epoch;
  request.queue_ = FindQueue(route);
  SendRequest(request);
}

void Dispatcher::SendWithoutReply(RequestKind kind, BucketId bucket, std::string_view body) {
  const Route& route = map_.GetRoute(bucket);
  NodeLink* link = links_.FindLink(route.primary.node);
  if (link == nullptr || !link->is_open()) return;
  const Request request{0, kind, bucket, route.epoch, body};
  // Under load, the next request to that node follows soon enough to share its packet.
  link->SendOneWay(request, /*may_wait=*/HasLoad(1));
}

void Dispatcher::Register(BucketRequest& request, const BucketRequest::Content& content) {
  request.content_ = content;
  request.rejection_count_ = 0;
  request.submit_time_ = runtime_.GetTime();
  submitted_.PushBack(request.submitted_hook_);
  progress_timer_.Start(kProgressInterval);
}

void Dispatcher::Cancel(BucketRequest& request) {
  // The freed window slot is used later, so that calls that expire together are not sent first.
  if (request.is_in_flight_ && !request.queue_->waiting.empty()) redrive_timer_.Defer();
  Detach(request);
  request.submitted_hook_.Unlink();
}

bool Dispatcher::IsOverloaded(BucketId bucket) {
  const PairQueue* queue = FindQueue(map_.GetRoute(bucket));
  if (queue == nullptr || queue->waiting.empty() || !queue->window.is_full()) return false;
  const Time now = runtime_.GetTime();
  // Calls to a pair that is or just was silent keep queueing: a failover will serve them.
  return now - queue->waiting.front()->event_time_ > 4 * options_.max_queue_delay &&
         queue->window.GetResponsiveDuration(now) > options_.max_queue_delay;
}

bool Dispatcher::IsSuspect(BucketId bucket) {
  const Route& route = map_.GetRoute(bucket);
  if (!route.is_active) return true;
  const NodeLink* link = links_.FindLink(route.primary.node);
  if (link != nullptr && link->has_failed()) return true;
  const PairQueue* queue = FindQueue(route);
  return queue != nullptr && queue->window.GetSilence(runtime_.GetTime()) > kSuspectSilence;
}

void Dispatcher::AddFrame(MessageType type, std::string_view payload) {
  uint64_t request_id = 0;
  if (type != Reply::kType || !Decoder(payload).Read(request_id)) return;
  if (const auto iterator = in_flight_.find(request_id); iterator != in_flight_.end()) {
    PrefetchBytes(reinterpret_cast<const char*>(iterator->second) - kCallBytesBeforeRequest,
                  kCallBytesBeforeRequest + sizeof(BucketRequest));
  }
}

void Dispatcher::OnLinkReady(NodeLink& link) {
  if (link.node() >= queues_.size()) return;
  for (auto& [backup, queue] : queues_[link.node()]) SendWaiting(*queue);
}

void Dispatcher::OnLinkClosed(NodeLink& link, const absl::Status& reason) {
  runtime_.counters().Increment("client_channel_failures");
  routes_.HandleClosedLink(link);
  if (link.node() == kNoNode) {
    observer_.OnSeedFailed(link.address(), reason);
    return;
  }
  const bool is_denied = absl::IsPermissionDenied(reason);
  IntrusiveList<BucketRequest> refused;
  submitted_.ForEach([&](BucketRequest& request) {
    if (request.queue_ == nullptr || &request.queue_->link != &link) return;
    routes_.WatchForChange(request.content_.bucket);
    redrive_timer_.Defer();
    if (!request.is_in_flight_ && (is_denied || request.content_.is_single_attempt)) {
      refused.PushBack(request.waiting_hook_);
    }
  });
  while (BucketRequest* request = refused.PopFront()) {
    Complete(*request,
             is_denied ? Reply{.code = ReplyCode::kInvalid, .error = ErrorCode::kPermissionDenied}
                       : Reply{.code = ReplyCode::kUnavailable});
  }
}

void Dispatcher::OnReply(NodeLink& link, const Reply& reply) {
  routes_.RecordNodeVersion(link.node(), reply.map_version);
  const auto iterator = in_flight_.find(reply.id);
  if (iterator == in_flight_.end()) return;
  BucketRequest& request = *iterator->second;
  if (request.confirming_link_ == &link) return HandleConfirmation(request, reply);
  if (&request.queue_->link != &link) return;
  // The primary confirms a failure itself.
  if (request.confirming_link_ != nullptr && reply.code == ReplyCode::kOk) {
    request.unconfirmed_reply_ = EncodeToString(reply);
  } else {
    AcceptReply(request, reply);
  }
}

void Dispatcher::AcceptReply(BucketRequest& request, const Reply& reply) {
  PairQueue& queue = *request.queue_;
  const Time now = runtime_.GetTime();
  const Duration sample =
      std::clamp(now - request.event_time_, kMinRoundTripSample, kMaxRoundTripSample);
  round_trip_ += (sample - round_trip_) / 16;
  queue.window.RecordReply(request.slot_, reply.code, request.event_time_, now,
                           /*is_slow=*/now - request.event_time_ > 2 * options_.max_queue_delay);
  if (reply.code == ReplyCode::kWrongRoute) [[unlikely]] {
    HandleWrongRoute(request, reply);
  } else {
    Complete(request, reply);
  }
  SendWaiting(queue);
}

PairQueue* Dispatcher::FindQueue(const Route& route) const {
  if (route.primary.node >= queues_.size()) return nullptr;
  for (const auto& [backup, queue] : queues_[route.primary.node]) {
    if (backup == route.backup.node) return queue.get();
  }
  return nullptr;
}

PairQueue* Dispatcher::GetQueue(const Route& route) {
  if (PairQueue* queue = FindQueue(route)) return queue;
  NodeLink* link = links_.GetLink(route.primary.node);
  if (link == nullptr) return nullptr;
  if (link->node() >= queues_.size()) queues_.resize(link->node() + 1);
  return queues_[link->node()]
      .emplace_back(route.backup.node,
                    std::make_unique<PairQueue>(*link, options_.max_requests_per_pair))
      .second.get();
}

void Dispatcher::RouteRequest(BucketRequest& request) {
  const Route& route = map_.GetRoute(request.content_.bucket);
  request.attempt_.epoch = route.epoch;
  const NodeId node = request.content_.node;
  PairQueue* queue = node == kNoNode ? GetQueue(route) : GetQueue({.primary = {node}});
  if (queue == nullptr) [[unlikely]] {
    DelayRequest(request);
    return;
  }
  request.queue_ = queue;
  if (queue->PrepareToSend(request.content_.is_idempotent)) {
    SendRequest(request);
    return;
  }
  request.event_time_ = runtime_.GetTime();
  queue->waiting.PushBack(request.waiting_hook_);
  if (queue->link.has_failed()) routes_.WatchForChange(route.bucket);
}

void Dispatcher::RerouteRequest(BucketRequest& request) {
  if (request.content_.is_single_attempt)
    return Complete(request, {.code = ReplyCode::kUnavailable});
  Detach(request);
  RouteRequest(request);
}

void Dispatcher::DelayRequest(BucketRequest& request) {
  request.event_time_ =
      runtime_.GetTime() + DrawBackoff(runtime_, kRejectionBackoffBase, request.rejection_count_++,
                                       kMaxRejectionBackoff);
  delayed_.PushBack(request.waiting_hook_);
  routes_.WatchForChange(request.content_.bucket);
}

void Dispatcher::SendRequest(BucketRequest& request) {
  PairQueue& queue = *request.queue_;
  request.attempt_.request_id = ++last_request_id_;
  request.attempt_.node_time_ms = queue.link.node_time_ms();
  request.generation_ = queue.link.generation();
  request.event_time_ = runtime_.GetTime();
  request.is_in_flight_ = true;
  request.slot_ = queue.window.Acquire(request.event_time_, request.content_.is_two_phase);
  in_flight_.emplace(last_request_id_, &request);
  const RequestKind kind =
      RequestConfirmation(request) ? RequestKind::kExecuteUnconfirmed : request.content_.kind;
  queue.link.Send({last_request_id_, kind, request.content_.bucket, request.attempt_.epoch,
                   request.content_.body});
}

void Dispatcher::SendWaiting(PairQueue& queue) {
  while (!queue.waiting.empty() && !queue.window.is_full() &&
         queue.link.PrepareToSend(queue.waiting.front()->content_.is_idempotent)) {
    SendRequest(*queue.waiting.PopFront());
  }
}

void Dispatcher::Detach(BucketRequest& request) {
  if (std::exchange(request.is_in_flight_, false)) {
    in_flight_.erase(request.attempt_.request_id);
    request.queue_->window.Release(request.slot_);
    request.confirming_link_ = nullptr;
    request.unconfirmed_reply_.clear();
  }
  request.queue_ = nullptr;
  request.waiting_hook_.Unlink();
}

void Dispatcher::Complete(BucketRequest& request, const Reply& reply) {
  Detach(request);
  request.submitted_hook_.Unlink();
  request.handler_.OnReply(reply);
}

void Dispatcher::HandleWrongRoute(BucketRequest& request, const Reply& reply) {
  runtime_.counters().Increment("client_wrong_routes");
  Detach(request);
  if (Route route; Decode(reply.body, route)) routes_.LearnRoute(route);
  if (map_.GetRoute(request.content_.bucket).epoch != request.attempt_.epoch ||
      request.content_.is_single_attempt) {
    RerouteRequest(request);
  } else {
    DelayRequest(request);
  }
}

void Dispatcher::RedriveRequests() {
  IntrusiveList<BucketRequest> affected;
  submitted_.ForEach([&](BucketRequest& request) {
    if (request.queue_ == nullptr ||
        request.attempt_.epoch != map_.GetRoute(request.content_.bucket).epoch ||
        (request.is_in_flight_ && request.generation_ != request.queue_->link.generation())) {
      affected.PushBack(request.waiting_hook_);
    }
  });
  while (BucketRequest* request = affected.PopFront()) {
    if (request->is_in_flight_) runtime_.counters().Increment("client_redriven_requests");
    if (request->is_in_flight_ && !request->content_.is_idempotent) {
      Complete(*request, {.code = ReplyCode::kUnknown});
    } else {
      RerouteRequest(*request);
    }
  }
  for (auto& node_queues : queues_) {
    for (auto& [backup, queue] : node_queues) SendWaiting(*queue);
  }
}

void Dispatcher::CheckProgress() {
  const BucketRequest* oldest = submitted_.front();
  if (oldest == nullptr) return;
  const Time now = runtime_.GetTime();
  const Time max_send_time = now - std::clamp(4 * round_trip_, kMinStallAge, kMaxStallAge);
  if (oldest->submit_time_ <= max_send_time) {
    routes_.WatchForChange(oldest->content_.bucket, now - oldest->submit_time_);
    // After a long loop iteration of this client, the replies may not have been read yet.
    AbandonOverdueConfirmations(std::min(max_send_time, check_times_[0]));
  }
  check_times_ = {check_times_[1], now};
  IntrusiveList<BucketRequest> due;
  delayed_.ForEach([&](BucketRequest& request) {
    if (request.event_time_ <= now) due.PushBack(request.waiting_hook_);
  });
  while (BucketRequest* request = due.PopFront()) RerouteRequest(*request);
  progress_timer_.Start(kProgressInterval);
}

}  // namespace pairkv
