#include "node/map_publisher.h"

#include <algorithm>
#include <utility>

#include "protocol/incarnation_tags.h"

namespace pairkv {
namespace {

constexpr Duration kMaxWait = std::chrono::milliseconds(900);
// Buckets may move all the time, and a stalled client polls again after each reply.
constexpr Duration kPlannedChangeWait = std::chrono::milliseconds(200);
constexpr Duration kDeadlineInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxCachedReplyCount = 64;
// About 2 ms of sending. Requests wait for a failover's delta, of which this holds 150 copies.
constexpr size_t kMaxBytesPerIteration = size_t{2} << 20U;
// A system call costs about as much as sending this many bytes.
constexpr size_t kReplyOverheadBytes = size_t{4} << 10U;

}  // namespace

ClientMapPublisher::ClientMapPublisher(NodeContext& context, SendCallback send)
    : context_(context),
      send_(std::move(send)),
      failure_version_(context.map.version()),
      deadline_timer_(context.runtime, [this] { MarkDueRequests(); }),
      send_timer_(context.runtime, [this] { SendDueReplies(); }) {}

void ClientMapPublisher::AddRequest(uint64_t session_id, const MapRequest& request,
                                    DeltaFormat format) {
  PendingRequest& pending = requests_[session_id];
  pending.base_version = request.base_version;
  pending.format = format;
  pending.arrival_time = context_.runtime.GetTime();
  if (pending.due_version) pending.due_version = context_.map.version();
  if (!request.wait_for_change || IsDue(pending)) {
    MarkDue(session_id, pending);
  } else {
    deadline_timer_.Start(kDeadlineInterval);
  }
}

void ClientMapPublisher::OnMapChanged(std::span<const BucketId> changed_buckets) {
  for (const BucketId bucket : changed_buckets) {
    const Route& route = context_.map.GetRoute(bucket);
    if (!context_.map.IsFailingOver(route)) continue;
    failure_version_ = std::max(failure_version_, route.version);
  }
  // The copies of a failover may overtake its delta, and then each changes one route.
  if (std::exchange(map_version_, context_.map.version()) == context_.map.version()) return;
  if (due_session_ids_.empty()) cached_replies_.clear();
  for (const NodeInfo& info : context_.map.nodes()) {
    failure_version_ = std::max(failure_version_, info.version);
  }
  MarkDueRequests();
}

bool ClientMapPublisher::IsDue(const PendingRequest& request) const {
  const Duration age = context_.runtime.GetTime() - request.arrival_time;
  // A single route may be newer than the map, whose version is all that a client remembers.
  if (context_.map.version() <= request.base_version) return age >= kMaxWait;
  return failure_version_ > request.base_version || age >= kPlannedChangeWait;
}

void ClientMapPublisher::MarkDueRequests() {
  for (auto& [session_id, request] : requests_) {
    if (IsDue(request)) MarkDue(session_id, request);
  }
  if (!requests_.empty()) deadline_timer_.Start(kDeadlineInterval);
}

void ClientMapPublisher::MarkDue(uint64_t session_id, PendingRequest& request) {
  if (request.due_version) return;
  request.due_version = context_.map.version();
  due_session_ids_.push_back(session_id);
  send_timer_.Defer();
}

void ClientMapPublisher::SendDueReplies() {
  for (size_t byte_count = 0; !due_session_ids_.empty() && byte_count < kMaxBytesPerIteration;
       due_session_ids_.pop_front()) {
    const auto request = requests_.extract(due_session_ids_.front());
    if (request.empty()) continue;
    MapReply& reply = GetReply(request.mapped());
    reply.node_time_ms = context_.GetNodeTimeMs();
    send_(request.key(), reply);
    byte_count += reply.packed_delta.size() + kReplyOverheadBytes;
  }
  if (!due_session_ids_.empty()) send_timer_.Start(Duration::zero());
}

MapReply& ClientMapPublisher::GetReply(const PendingRequest& request) {
  const std::pair key(request.base_version, request.format);
  if (const auto cached = cached_replies_.find(key);
      cached != cached_replies_.end() &&
      cached->second.reply.version >=
          std::max(request.due_version.value_or(0),
                   std::min(failure_version_, context_.map.version()))) {
    return cached->second.reply;
  }
  if (cached_replies_.size() == kMaxCachedReplyCount) cached_replies_.clear();
  context_.CountEvent("map_deltas_encoded");
  const MapDelta delta = context_.map.BuildDelta(request.base_version);
  CachedReply& cached = cached_replies_[key];
  cached.incarnation_tags = EncodeIncarnationTags(delta.nodes);
  return cached.reply = {0, delta.version, PackDelta(delta, request.format),
                         cached.incarnation_tags};
}

}  // namespace pairkv
