#include "controller/map_publisher.h"

#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// A sweep updates every node in slices, so that it never delays a report by more than one slice.
// A failure is urgent: every node must stop waiting for the failed one.
constexpr size_t kSendsPerSlice = 48;
constexpr Duration kUrgentSliceInterval = 2ms;
// Any other route reaches a node that needs it sooner in a rejection from the old primary.
constexpr Duration kSliceInterval = 25ms;
constexpr size_t kMaxCachedPayloadCount = 16;

}  // namespace

MapPublisher::MapPublisher(Runtime& runtime, const StateLog& log, SessionServer& sessions)
    : log_(log),
      sessions_(sessions),
      published_version_(log.state().map().version()),
      delta_counter_(runtime.counters().Get("controller_map_deltas")),
      sweep_timer_(runtime, [this] { ContinueSweep(); }) {}

void MapPublisher::Subscribe(NodeId node, SessionId session, MapVersion version) {
  SendDelta(subscribers_[node] = {session, version});
  RequestSweep(/*is_urgent=*/false);
}

void MapPublisher::Publish() {
  const ClusterMap& map = log_.state().map();
  if (map.version() == published_version_) return;
  payloads_.clear();
  const MapDelta delta = map.BuildDelta(std::exchange(published_version_, map.version()));
  bool is_urgent = !delta.nodes.empty();
  for (const Route& route : delta.routes) {
    is_urgent |= map.IsFailingOver(route);
    for (const Member& member : {route.primary, route.backup, route.move_target, route.first_holder,
                                 route.second_holder}) {
      if (const auto entry = subscribers_.find(member.node); entry != subscribers_.end()) {
        SendDelta(entry->second);
      }
    }
  }
  RequestSweep(is_urgent);
}

bool MapPublisher::SendDelta(Subscriber& subscriber) {
  if (subscriber.version == published_version_ || !sessions_.IsOpen(subscriber.session)) {
    return false;
  }
  if (sessions_.IsCongested(subscriber.session)) {
    RequestSweep(/*is_urgent=*/false);
    return false;
  }
  if (!payloads_.contains(subscriber.version)) {
    if (payloads_.size() >= kMaxCachedPayloadCount) payloads_.erase(payloads_.begin());
    control::FromController message;
    message.set_map_delta(EncodeToString(log_.state().map().BuildDelta(subscriber.version)));
    *message.mutable_history() = log_.GetHistoryPoint();
    payloads_[subscriber.version] = EncodeControl(std::move(message));
  }
  sessions_.SendEncoded(subscriber.session, payloads_[subscriber.version]);
  subscriber.version = published_version_;
  ++delta_counter_;
  return true;
}

void MapPublisher::RequestSweep(bool is_urgent) {
  remaining_count_ = subscribers_.size();
  if (is_urgent && std::exchange(urgent_count_, remaining_count_) == 0) sweep_timer_.Stop();
  sweep_timer_.Start(is_urgent ? kUrgentSliceInterval : kSliceInterval);
}

void MapPublisher::ContinueSweep() {
  size_t send_count = 0;
  for (size_t visit_count = remaining_count_; visit_count > 0 && send_count < kSendsPerSlice;
       --visit_count) {
    auto entry = subscribers_.lower_bound(next_sweep_node_);
    if (entry == subscribers_.end()) entry = subscribers_.begin();
    next_sweep_node_ = entry->first + 1;
    --remaining_count_;
    if (urgent_count_ > 0) --urgent_count_;
    if (SendDelta(entry->second)) ++send_count;
  }
  sweep_timer_.Stop();
  if (remaining_count_ == 0) return;
  sweep_timer_.Start(urgent_count_ > 0 ? kUrgentSliceInterval : kSliceInterval);
}

}  // namespace pairkv
