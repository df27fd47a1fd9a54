#include "client/dispatcher.h"

#include "client/backoff.h"
#include "common/check.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {
// No event reports that a link has sent its background frames.
constexpr Duration kLargeRequestPollInterval = std::chrono::milliseconds(1);
// A larger request waits while its link is busy, instead of being copied into the link's buffer.
constexpr size_t kMaxUnqueuedRequestBytes = size_t{4} << 10U;
constexpr size_t kMaxLateRejectionCount = 16'384;
}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, const ClientCoreOptions& options, Observer& observer)
    : runtime_(runtime),
      tuning_(options.tuning.client),
      map_(options.shared_map->map),
      observer_(observer),
      links_(runtime, options, map_, *this),
      routes_(
          runtime, tuning_, *options.shared_map, links_,
          [this] {
            rejection_round_count_ = 0;
            absl::erase_if(served_epochs_,
                           [this](const auto& entry) { return map_.IsActive(entry.first); });
            RedriveRequests();
            observer_.OnMapChanged();
          },
          [this] { observer_.OnDisconnected(); }),
      monitor_(runtime, tuning_, map_, links_, routes_,
               [this](BucketRequest& request) {
                 CompleteRequest(request, {.code = ReplyCode::kUnavailable});
               }),
      rejection_timer_(runtime, [this] {
        ++rejection_round_count_;
        RedriveRequests();
      }) {}

void Dispatcher::Submit(BucketRequest& request, const BucketRequest::Content& content) {
  request.content_ = content;
  RouteRequest(request);
}

void Dispatcher::Cancel(BucketRequest& request) {
  if (request.state_ == State::kIdle) return;
  if (request.is_in_flight()) in_flight_.erase(request.attempt_.request_id);
  if (reply_limiter_.ReleaseRequest(request)) large_read_timer_.Defer();
  request.state_ = State::kIdle;
  request.link_ = nullptr;
  request.waiting_hook_.Unlink();
  monitor_.RemoveRequest(request);
}

void Dispatcher::SendWithoutReply(RequestKind kind, BucketId bucket, std::string_view body) {
  const Route& route = map_.GetRoute(bucket);
  NodeLink* link = links_.FindLink(route.primary.node);
  if (link == nullptr || !link->is_open()) return;
  // Under load, the next request to that node follows soon enough to share its packet.
  link->SendOneWay({0, kind, bucket, route.epoch, body}, /*may_wait=*/HasLoad(1));
}

bool Dispatcher::IsSuspect(BucketId bucket) const {
  const Route& route = map_.GetRoute(bucket);
  const NodeLink* link = links_.FindLink(route.primary.node);
  return !IsServing(route) || (link != nullptr && link->has_failed()) ||
         monitor_.IsUnresponsive(route);
}

bool Dispatcher::IsChannelOpen(const ReplySource& source) const {
  const NodeLink* link = links_.FindLink(source.node);
  return link != nullptr && link->is_open() && link->generation() == source.generation;
}

bool Dispatcher::IsServing(const Route& route) const {
  if (route.is_active) return true;
  const auto entry = served_epochs_.find(route.bucket);
  return entry != served_epochs_.end() && entry->second == route.epoch;
}

bool Dispatcher::CanSendNow(BucketId bucket) {
  const Route& route = map_.GetRoute(bucket);
  return !IsSuspect(bucket) && map_.IsUp(route.primary) && map_.IsUp(route.backup) &&
         links_.GetLink(route.primary.node)->PrepareToSend(/*is_idempotent=*/false);
}

void Dispatcher::AddFrame(MessageType type, std::string_view payload) {
  uint64_t request_id = 0;
  if (type != Reply::kType || !Decoder(payload).Read(request_id)) return;
  if (const auto entry = in_flight_.find(request_id); entry != in_flight_.end()) {
    PrefetchBytes(entry->second.owner_bytes.data(), entry->second.owner_bytes.size());
  }
}

void Dispatcher::OnLinkReady(NodeLink& link) {
  routes_.HandleOpenLink(link);
  link_queues_[link.node()].ForEach([&](BucketRequest& request) {
    if (link.PrepareToSend(request.content_.is_idempotent)) SendOrQueueRequest(request);
  });
}

void Dispatcher::OnLinkClosed(NodeLink& link, const absl::Status& reason) {
  runtime_.counters().Increment("client_channel_failures");
  routes_.HandleClosedLink(link);
  if (link.node() == kNoNode) return observer_.OnSeedFailed(link.address(), reason);
  IntrusiveList<BucketRequest> affected;
  monitor_.ForEachRequest([&](BucketRequest& request) {
    if (request.link_ == &link) affected.PushBack(request.waiting_hook_);
  });
  while (BucketRequest* request = affected.PopFront()) {
    monitor_.MarkOverdue(*request);
    redrive_timer_.Defer();
    if (request->is_in_flight()) continue;
    if (absl::IsPermissionDenied(reason)) {
      CompleteRequest(*request,
                      {.code = ReplyCode::kInvalid, .error = ErrorCode::kPermissionDenied});
    } else if (request->content_.is_single_attempt) {
      CompleteRequest(*request, {.code = ReplyCode::kUnavailable});
    } else {
      link_queues_[link.node()].PushBack(request->waiting_hook_);
    }
  }
}

void Dispatcher::OnReply(NodeLink& link, const Reply& reply) {
  routes_.RecordNodeVersion(link.node(), reply.map_version);
  const auto entry = in_flight_.find(reply.id);
  if (entry == in_flight_.end() && reply.code == ReplyCode::kWrongRoute) [[unlikely]] {
    late_rejections_.insert(reply.id);
    if (late_rejections_.size() > kMaxLateRejectionCount) {
      late_rejections_.erase(late_rejections_.begin());
    }
  }
  if (entry == in_flight_.end() && late_results_.contains(reply.id)) [[unlikely]] {
    const bool has_results = reply.code == ReplyCode::kOk || reply.code == ReplyCode::kUnknown;
    late_results_[reply.id] = has_results ? reply.body : "";
  }
  if (entry == in_flight_.end() || entry->second.request->link_ != &link) return;
  BucketRequest& request = *entry->second.request;
  if (reply.code == ReplyCode::kWrongRoute) [[unlikely]] {
    return HandleWrongRoute(request, reply);
  }
  // The node only has too many unsent replies for this client, which are arriving.
  if (reply.code == ReplyCode::kOverloaded && link.IsReceivingLargeReplies() &&
      !request.content_.is_single_attempt) [[unlikely]] {
    Cancel(request);
    return WaitForRoute(request);
  }
  if (reply.code == ReplyCode::kOk) reply_limiter_.RecordReply(request, reply.body.size());
  monitor_.RecordReply(request, reply.code);
  const BucketId bucket = request.content_.bucket;
  if (!map_.IsActive(bucket) && request.content_.node == kNoNode &&
      reply.code != ReplyCode::kOverloaded) [[unlikely]] {
    served_epochs_[bucket] = request.attempt_.epoch;
  }
  CompleteRequest(request, reply);
}

void Dispatcher::ChangeState(BucketRequest& request, State expected_state, State new_state) {
  PAIRKV_CHECK(request.state_ == expected_state, "bucket={} state={} new_state={}",
               request.content_.bucket, static_cast<int>(request.state_),
               static_cast<int>(new_state));
  request.state_ = new_state;
}

void Dispatcher::RouteRequest(BucketRequest& request) {
  const Route& route = map_.GetRoute(request.content_.bucket);
  request.attempt_.epoch = route.epoch;
  request.primary_ = route.primary.node;
  request.backup_ = route.backup.node;
  const NodeId node = request.GetTargetNode();
  request.link_ = links_.GetLink(node);
  if (request.link_ == nullptr) [[unlikely]] {
    return WaitForRoute(request);
  }
  ChangeState(request, State::kIdle, State::kWaitingForLink);
  monitor_.AddRequest(request);
  if (PrepareLink(request)) return SendOrQueueRequest(request);
  if (request.link_->has_failed()) monitor_.MarkOverdue(request);
}

void Dispatcher::WaitForRoute(BucketRequest& request) {
  ChangeState(request, State::kIdle, State::kWaitingForRoute);
  monitor_.AddRequest(request);
  monitor_.MarkOverdue(request);
  // The node may only have been behind, in which case the map does not change.
  if (rejection_timer_.is_running()) return;
  rejection_timer_.Start(round_trip() + DrawBackoff(runtime_, round_trip(), rejection_round_count_,
                                                    tuning_.repeat_interval));
}

void Dispatcher::SendOrQueueRequest(BucketRequest& request) {
  if (!reply_limiter_.TryAdmit(request)) return;
  const size_t body_bytes = request.content_.body.size();
  if (request.content_.kind != RequestKind::kExecute ||
      (body_bytes <= runtime_.GetTransportTuning().max_small_frame_bytes &&
       (body_bytes <= kMaxUnqueuedRequestBytes ||
        request.link_->GetUnsentBytes() <= LargeRequestQueue::kMaxUnsentBytes))) [[likely]] {
    return SendRequest(request);
  }
  large_queues_[request.link_->node()].AddRequest(request);
  SendLargeRequests();
}

void Dispatcher::ResumeLargeReads() {
  while (BucketRequest* request = reply_limiter_.TakeRequest()) {
    if (PrepareLink(*request)) SendOrQueueRequest(*request);
  }
}

bool Dispatcher::PrepareLink(BucketRequest& request) {
  if (request.link_->PrepareToSend(request.content_.is_idempotent)) return true;
  link_queues_[request.link_->node()].PushBack(request.waiting_hook_);
  return false;
}

void Dispatcher::SendLargeRequests() {
  for (auto& [node, queue] : large_queues_) {
    while (BucketRequest* request = queue.TakeRequest(runtime_.GetTime())) {
      if (PrepareLink(*request)) SendRequest(*request);
    }
    if (!queue.empty()) large_request_timer_.Start(kLargeRequestPollInterval);
  }
}

void Dispatcher::SendRequest(BucketRequest& request) {
  ChangeState(request, State::kWaitingForLink, State::kInFlight);
  request.waiting_hook_.Unlink();
  NodeLink& link = *request.link_;
  request.attempt_.request_id = ++last_request_id_;
  request.attempt_.node_time_ms = link.node_time_ms();
  request.generation_ = link.generation();
  request.send_time_ = runtime_.GetTime();
  in_flight_.emplace(last_request_id_, InFlightRequest{&request, request.owner_bytes_});
  const BucketRequest::Content& content = request.content_;
  if (content.sends_deadline) link.SendDeadline(last_request_id_, content.deadline);
  link.Send({last_request_id_, content.kind, content.bucket, request.attempt_.epoch, content.body,
             content.mode});
}

void Dispatcher::RerouteRequest(BucketRequest& request) {
  PAIRKV_CHECK(request.content_.is_idempotent || !request.is_in_flight(),
               "a write in flight to bucket={} would be sent again", request.content_.bucket);
  if (request.content_.is_single_attempt) {
    return CompleteRequest(request, {.code = ReplyCode::kUnavailable});
  }
  Cancel(request);
  RouteRequest(request);
}

void Dispatcher::CompleteRequest(BucketRequest& request, const Reply& reply) {
  Cancel(request);
  request.handler_.OnReply(reply);
}

void Dispatcher::HandleWrongRoute(BucketRequest& request, const Reply& reply) {
  runtime_.counters().Increment("client_wrong_routes");
  Cancel(request);
  if (Route route; Decode(reply.body, route)) routes_.LearnRoute(route);
  if (map_.GetRoute(request.content_.bucket).epoch != request.attempt_.epoch ||
      request.content_.is_single_attempt) {
    RerouteRequest(request);
  } else {
    WaitForRoute(request);
  }
}

void Dispatcher::RedriveRequests() {
  IntrusiveList<BucketRequest> affected;
  monitor_.ForEachRequest([&](BucketRequest& request) {
    if (request.state_ == State::kWaitingForRoute ||
        request.attempt_.epoch != map_.GetRoute(request.content_.bucket).epoch ||
        (request.is_in_flight() && request.generation_ != request.link_->generation())) {
      affected.PushBack(request.waiting_hook_);
    } else if (request.state_ == State::kWaitingForLink) {
      request.link_->Connect();
    }
  });
  while (BucketRequest* request = affected.PopFront()) {
    if (request->is_in_flight()) runtime_.counters().Increment("client_redriven_requests");
    if (request->is_in_flight() && !request->content_.is_idempotent) {
      CompleteRequest(*request, {.code = ReplyCode::kUnknown});
    } else {
      RerouteRequest(*request);
    }
  }
}

}  // namespace pairkv
