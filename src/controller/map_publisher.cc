#include "controller/map_publisher.h"

#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// A sweep updates every node in slices, so that it never delays a report by more than one slice.
constexpr size_t kSendsPerSlice = 48;
constexpr Duration kSliceInterval = 2ms;
constexpr Duration kSweepInterval = 20ms;
constexpr size_t kMaxCachedPayloadCount = 16;

}  // namespace

MapPublisher::MapPublisher(Runtime& runtime, const StateLog& log, SessionServer& sessions)
    : log_(log),
      sessions_(sessions),
      published_version_(log.state().map().version()),
      sweep_timer_(runtime, [this] { ContinueSweep(); }) {}

void MapPublisher::Subscribe(NodeId node, SessionId session, MapVersion version) {
  SendDelta(subscribers_[node] = {session, version});
  needs_another_sweep_ = true;
  sweep_timer_.Start(kSweepInterval);
}

void MapPublisher::Publish() {
  const ClusterMap& map = log_.state().map();
  if (map.version() == published_version_) return;
  payloads_.clear();
  for (const Route& route :
       map.BuildDelta(std::exchange(published_version_, map.version())).routes) {
    for (const NodeId node : {route.primary.node, route.backup.node, route.move_target.node}) {
      if (const auto entry = subscribers_.find(node); entry != subscribers_.end()) {
        SendDelta(entry->second);
      }
    }
  }
  needs_another_sweep_ = true;
  sweep_timer_.Start(kSliceInterval);
}

bool MapPublisher::SendDelta(Subscriber& subscriber) {
  if (subscriber.version == published_version_ || !sessions_.IsOpen(subscriber.session)) {
    return false;
  }
  if (sessions_.IsCongested(subscriber.session)) {
    needs_another_sweep_ = true;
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
  return true;
}

void MapPublisher::ContinueSweep() {
  if (next_sweep_node_ == 0) needs_another_sweep_ = false;
  size_t send_count = 0;
  auto entry = subscribers_.lower_bound(next_sweep_node_);
  for (; entry != subscribers_.end() && send_count < kSendsPerSlice; ++entry) {
    if (SendDelta(entry->second)) ++send_count;
  }
  if (entry != subscribers_.end()) {
    next_sweep_node_ = entry->first;
    sweep_timer_.Start(kSliceInterval);
    return;
  }
  next_sweep_node_ = 0;
  if (needs_another_sweep_) sweep_timer_.Start(kSweepInterval);
}

}  // namespace pairkv
