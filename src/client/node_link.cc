#include "client/node_link.h"

#include <utility>

#include "client/backoff.h"

namespace pairkv {
namespace {

// An attempt can be resolved for kResultRetention after the node_time_ms that preceded it, so
// that value must be recent. A paused node also stops receiving requests after this time.
constexpr Duration kMaxSilence = std::chrono::seconds(4);
constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
constexpr Duration kReconnectBase = std::chrono::milliseconds(10);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxLazyDelay = std::chrono::milliseconds(1);

}  // namespace

NodeLink::NodeLink(Runtime& runtime, const ClusterMap& map, NodeId node, uint64_t client_id,
                   Password password, Handler& handler)
    : runtime_(runtime),
      map_(map),
      handler_(handler),
      password_(std::move(password)),
      hello_{.target_node = node, .client_id = client_id},
      connect_timer_(runtime, [this] { Connect(); }) {}

void NodeLink::SetEndpoint(const std::string& address, Incarnation incarnation) {
  if (incarnation == incarnation_ && address == address_) return;
  address_ = address;
  incarnation_ = incarnation;
  failure_count_ = 0;
  next_connect_time_ = {};
  Disconnect();
}

void NodeLink::Disconnect() {
  channel_.reset();
  connect_timer_.Stop();
  ++hello_.generation;
  refresh_timer_.Stop();
  is_awaiting_map_ = false;
}

void NodeLink::Connect() {
  if (channel_ != nullptr) return;
  if (const Duration delay = next_connect_time_ - runtime_.GetTime(); delay > Duration::zero()) {
    connect_timer_.Start(delay);
    return;
  }
  hello_.password = password_;
  hello_.cluster_id = map_.cluster_id();
  channel_ =
      std::make_unique<Channel>(runtime_, address_, hello_, static_cast<Channel::Handler&>(*this));
  channel_->set_previewer(handler_);
}

bool NodeLink::PrepareToSend(bool is_idempotent) {
  if (!is_open()) [[unlikely]] {
    Connect();
    return false;
  }
  if (runtime_.GetTime() - last_receive_time_ <= kMaxSilence) [[likely]] {
    return true;
  }
  if (refresh_timer_.is_running()) return false;
  // Such a request is never resolved, and its reply has the node's time. It may wait for a lock,
  // so a second request does not wait for that reply.
  if (is_idempotent && !std::exchange(has_sent_during_silence_, true)) return true;
  runtime_.counters().Increment("client_channel_refreshes");
  SendRefresh();
  return false;
}

// The node may have dropped the connection without a reset. Only another send reveals that.
void NodeLink::SendRefresh() {
  RequestMap(/*wait_for_change=*/false);
  refresh_timer_.Start(kRefreshInterval);
}

void NodeLink::SendOneWay(const Request& request, bool may_wait) {
  AppendFrame(lazy_output_, request);
  may_wait ? lazy_timer_.Start(kMaxLazyDelay) : FlushLazyOutput();
}

void NodeLink::FlushLazyOutput() {
  if (is_open() && !lazy_output_.empty()) {
    channel_->connection().GetOutput().Append(lazy_output_.view());
    channel_->connection().AllowLateRetransmission(lazy_output_.size());
  }
  lazy_output_.Clear();
}

void NodeLink::RequestMap(bool wait_for_change) {
  is_awaiting_map_ = true;
  wait_for_change_ = wait_for_change;
  if (is_open()) {
    channel_->Send(MapRequest{map_.version(), wait_for_change});
  } else {
    Connect();
  }
}

void NodeLink::OnOpen(Channel& channel) {
  has_failed_ = false;
  node_time_ms_ = channel.remote().node_time_ms;
  last_receive_time_ = runtime_.GetTime();
  if (is_awaiting_map_) RequestMap(wait_for_change_);
  handler_.OnLinkReady(*this);
}

bool NodeLink::OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) {
  if (Reply reply; type == Reply::kType) {
    if (!Decode(payload, reply) || reply.code > ReplyCode::kNotApplied) return false;
    RecordNodeTime(reply.node_time_ms);
    handler_.OnReply(*this, reply);
    return true;
  }
  MapReply reply;
  if (type != MapReply::kType || !Decode(payload, reply)) return false;
  is_awaiting_map_ = false;
  RecordNodeTime(reply.node_time_ms);
  handler_.OnMapReply(reply);
  return true;
}

void NodeLink::OnClose(Channel& /*channel*/, const absl::Status& reason) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization)
  const absl::Status reason_copy = reason;  // `reason` may belong to the channel.
  Disconnect();
  has_failed_ = true;
  next_connect_time_ = runtime_.GetTime() + kReconnectBase / 10 +
                       DrawBackoff(runtime_, kReconnectBase, failure_count_++, kMaxReconnectDelay);
  handler_.OnLinkClosed(*this, reason_copy);
}

void NodeLink::RecordNodeTime(uint64_t node_time_ms) {
  node_time_ms_ = node_time_ms;
  last_receive_time_ = runtime_.GetTime();
  failure_count_ = 0;
  has_sent_during_silence_ = false;
  if (!refresh_timer_.is_running()) return;
  refresh_timer_.Stop();
  handler_.OnLinkReady(*this);
}

}  // namespace pairkv
