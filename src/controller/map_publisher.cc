#include "controller/map_publisher.h"

#include <utility>

#include "protocol/incarnation_tags.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// The route of a planned change reaches a node that needs it in a rejection from the old primary,
// so the other nodes get it in slices, which bounds the controller's packet rate.
constexpr size_t kSendsPerSlice = 48;
constexpr Duration kSliceInterval = 25ms;
constexpr size_t kMaxCachedPayloadCount = 16;
// Each node's connection gets a copy of a delta. Sent in parts, the first copies leave while the
// others are made, their memory is reused, and heartbeats continue.
constexpr size_t kMaxBytesPerIteration = size_t{512} << 10U;

}  // namespace

MapPublisher::MapPublisher(Runtime& runtime, const StateLog& log, SessionServer& sessions)
    : log_(log),
      sessions_(sessions),
      published_version_(log.state().map().version()),
      delta_counter_(runtime.counters().Get("controller_map_deltas")),
      broadcast_timer_(runtime,
                       [this] {
                         for (auto& [node, subscriber] : subscribers_)
                           SendDeltaSoon(node, subscriber);
                       }),
      sweep_timer_(runtime, [this] { ContinueSweep(); }),
      urgent_timer_(runtime, [this] { ContinueUrgentSends(); }) {}

void MapPublisher::Subscribe(NodeId node, SessionId session, MapVersion version) {
  SendDeltaSoon(node, subscribers_[node] = {session, version});
  RequestSweep();
}

void MapPublisher::Publish(bool is_failover) {
  const ClusterMap& map = log_.state().map();
  if (map.version() == published_version_) return;
  payloads_.clear();
  const MapDelta delta = map.BuildDelta(std::exchange(published_version_, map.version()));
  for (const Route& route : delta.routes) {
    for (const Member& member : {route.primary, route.backup, route.move_target, route.first_holder,
                                 route.second_holder, route.suffix_holder}) {
      if (const auto entry = subscribers_.find(member.node); entry != subscribers_.end()) {
        SendDeltaSoon(member.node, entry->second);
      }
    }
  }
  // In the next loop iteration, after the sends above and the start of the next swap.
  if (is_failover || !delta.nodes.empty()) broadcast_timer_.Start({});
  RequestSweep();
}

bool MapPublisher::SendDelta(Subscriber& subscriber) {
  if (subscriber.version == published_version_ || !sessions_.IsOpen(subscriber.session)) {
    return false;
  }
  if (sessions_.IsCongested(subscriber.session)) {
    RequestSweep();
    return false;
  }
  if (!payloads_.contains(subscriber.version)) {
    if (payloads_.size() >= kMaxCachedPayloadCount) payloads_.erase(payloads_.begin());
    MapDelta delta = log_.state().map().BuildDelta(subscriber.version);
    for (NodeInfo& info : delta.nodes) {
      const control::NodeRecord& record = *log_.state().FindRecord(info.node);
      const auto& tags = record.incarnation_tags();
      info.incarnation_tag = tags.empty() ? 0 : *tags.rbegin();
      info.replaced_tags.assign(record.replaced_tags().begin(), record.replaced_tags().end());
    }
    control::FromController message;
    EncodeMapDelta(delta, log_.state().format(), message);
    message.set_incarnation_tags(EncodeIncarnationTags(delta.nodes));
    *message.mutable_history() = log_.GetHistoryPoint();
    payloads_[subscriber.version] = EncodeControl(std::move(message));
  }
  sessions_.SendEncoded(subscriber.session, payloads_[subscriber.version]);
  iteration_bytes_ += payloads_[subscriber.version].size();
  urgent_timer_.Start({});
  subscriber.version = published_version_;
  ++delta_counter_;
  return true;
}

void MapPublisher::SendDeltaSoon(NodeId node, Subscriber& subscriber) {
  if (iteration_bytes_ < kMaxBytesPerIteration) {
    SendDelta(subscriber);
  } else if (subscriber.version != published_version_ &&
             !std::exchange(subscriber.is_queued, true)) {
    urgent_nodes_.push_back(node);
  }
}

void MapPublisher::ContinueUrgentSends() {
  iteration_bytes_ = 0;
  for (; !urgent_nodes_.empty() && iteration_bytes_ < kMaxBytesPerIteration;
       urgent_nodes_.pop_front()) {
    Subscriber& subscriber = subscribers_.at(urgent_nodes_.front());
    subscriber.is_queued = false;
    SendDelta(subscriber);
  }
}

void MapPublisher::RequestSweep() {
  remaining_count_ = subscribers_.size();
  sweep_timer_.Start(kSliceInterval);
}

void MapPublisher::ContinueSweep() {
  size_t send_count = 0;
  for (size_t visit_count = remaining_count_; visit_count > 0 && send_count < kSendsPerSlice;
       --visit_count) {
    auto entry = subscribers_.lower_bound(next_sweep_node_);
    if (entry == subscribers_.end()) entry = subscribers_.begin();
    next_sweep_node_ = entry->first + 1;
    --remaining_count_;
    if (SendDelta(entry->second)) ++send_count;
  }
  if (remaining_count_ > 0) sweep_timer_.Start(kSliceInterval);
}

}  // namespace pairkv
