#include "client/node_link.h"

#include <utility>

#include "client/backoff.h"
#include "protocol/incarnation_tags.h"
#include "protocol/liveness_messages.h"
#include "protocol/request_deadline.h"

namespace pairkv {
namespace {

// A write can be resolved for kResultRetention after the node_time_ms that preceded it, so that
// value must be recent.
constexpr Duration kMaxNodeTimeAge = kResultRetention * 2 / 5;

}  // namespace

NodeLink::NodeLink(Runtime& runtime, const ClientCoreOptions& options, const ClusterMap& map,
                   NodeId node, uint64_t client_id, Handler& handler)
    : runtime_(runtime),
      tuning_(options.tuning.client),
      map_(map),
      handler_(handler),
      password_(options.password),
      hello_{.target_node = node, .client_id = client_id, .node_time_ms = kAcceptsIncarnationTags},
      connect_timer_(runtime, [this] { Connect(); }) {}

bool NodeLink::MatchesMap(const ClusterMap& map) const {
  return MatchesProcess(channel_->remote(), map.FindNode(channel_->remote().node));
}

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
  relay_address_.clear();
  connect_timer_.Stop();
  ++hello_.generation;
  is_unknown_process_ = false;
  is_verified_ = false;
  ping_timer_.Stop();
  is_unresponsive_ = false;
  is_awaiting_map_ = false;
  has_credit_ = accepts_load_reports_ = false;
}

void NodeLink::DropStalledChannel(const NodeInfo& info) {
  const bool has_record_changed = std::exchange(record_version_, info.version) != info.version;
  if (info.is_up && !has_record_changed) return;
  if (info.is_up) next_connect_time_ = {};
  if (channel_ == nullptr || (is_open() && channel_->connection().GetUnacknowledgedBytes() == 0) ||
      runtime_.GetTime() - std::max({last_receive_time_, last_fragment_time_, dial_time_}) <
          tuning_.repeat_interval) {
    return;
  }
  runtime_.counters().Increment("client_stalled_channels");
  Disconnect();
}

void NodeLink::Connect() {
  if (channel_ != nullptr) return;
  if (const Duration delay = next_connect_time_ - runtime_.GetTime(); delay > Duration::zero()) {
    connect_timer_.Start(delay);
    return;
  }
  dial_time_ = runtime_.GetTime();
  channel_ = Dial(relay_address_, hello_, *this);
  channel_->set_previewer(handler_);
}

std::unique_ptr<Channel> NodeLink::Dial(const std::string& relay_address, Hello hello,
                                        Channel::Handler& handler) const {
  hello.password = password_;
  hello.cluster_id = map_.cluster_id();
  if (!relay_address.empty()) hello.kind = ChannelKind::kRelay;
  return std::make_unique<Channel>(runtime_, relay_address.empty() ? address_ : relay_address,
                                   std::move(hello), handler);
}

std::unique_ptr<Channel> NodeLink::DialProbe(const std::string& relay_address,
                                             Channel::Handler& handler) const {
  return Dial(relay_address, {.target_node = node()}, handler);
}

void NodeLink::ChangePath(const std::string& relay_address) {
  Disconnect();
  relay_address_ = relay_address;
  ConnectWithoutDelay();
  handler_.OnLinkClosed(*this, absl::UnavailableError("the link takes another path"));
}

void NodeLink::ConnectWithoutDelay() {
  next_connect_time_ = {};
  Connect();
}

bool NodeLink::PrepareToSend(bool is_idempotent) {
  if (!is_open()) [[unlikely]] {
    Connect();
    return false;
  }
  if (is_unresponsive_ || (requires_verification_ && !is_verified_)) [[unlikely]] {
    return false;
  }
  if (is_idempotent || runtime_.GetTime() - last_receive_time_ <= kMaxNodeTimeAge) return true;
  StartPinging();
  return false;
}

bool NodeLink::CheckLiveness(Duration timeout) {
  const Time now = runtime_.GetTime();
  if (!is_open()) return false;
  // A node with many unsent replies reads no ping.
  if (!is_unresponsive_ && now - last_fragment_time_ < timeout) return true;
  if (now - last_receive_time_ >= timeout) StartPinging();
  is_unresponsive_ = ping_timer_.is_running() && now - first_ping_time_ >= timeout;
  return !is_unresponsive_;
}

bool NodeLink::IsHandshakeQueued() const {
  if (channel_ == nullptr || is_open() || is_relayed()) return false;
  // Only output that waits for a TLS handshake is unsent without counting as unacknowledged.
  const Connection& connection = channel_->connection();
  return connection.GetUnsentBytes() > 0 && connection.GetUnacknowledgedBytes() == 0;
}

void NodeLink::MarkVerified() {
  if (is_open() && !std::exchange(is_verified_, true)) handler_.OnLinkReady(*this);
}

void NodeLink::StartPinging() {
  if (ping_timer_.is_running()) return;
  runtime_.counters().Increment("client_pings");
  first_ping_time_ = runtime_.GetTime();
  SendPing();
}

// The node may have dropped the connection without a reset, which only another send reveals. Any
// node answers this request at once.
void NodeLink::SendPing() {
  Send({.kind = RequestKind::kReadBuckets});
  ping_timer_.Start(tuning_.repeat_interval);
}

void NodeLink::Send(const Request& request) {
  if (!lazy_output_.empty()) FlushLazyOutput();
  FrameOrder order = FrameOrder::kForeground;
  if (request.kind == RequestKind::kExecute) order = FrameOrder::kBackgroundIfLarge;
  if (request.kind == RequestKind::kResolve) order = FrameOrder::kAfterBackground;
  channel_->Send(request, order);
  // A versioned trade has this mode only if it is on a hot key, or cannot use one round.
  if (request.mode == ExecuteMode::kRetriesFailedCheck) channel_->connection().SkipPacketSpacing();
}

void NodeLink::SendLoadReport(const CallCounts& counts) {
  if (accepts_load_reports_) channel_->Send(LoadReport{counts});
}

// The last reply was stamped before it arrived, so the result is never later than `deadline`.
void NodeLink::SendDeadline(uint64_t request_id, Time deadline) {
  const int64_t remaining_ms = ToMilliseconds(deadline - last_receive_time_);
  channel_->Send(RequestDeadline{
      request_id, remaining_ms > 0 ? node_time_ms_ + static_cast<uint64_t>(remaining_ms) : 0});
}

void NodeLink::SendOneWay(const Request& request, bool may_wait) {
  AppendFrame(lazy_output_, request);
  may_wait ? lazy_timer_.Start(tuning_.max_outcome_delay) : FlushLazyOutput();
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
    map_base_version_ = handler_.GetMapBaseVersion();
    channel_->Send(MapRequest{map_base_version_, wait_for_change});
  } else {
    Connect();
  }
}

void NodeLink::ReportUnreachablePrimary(BucketId bucket) {
  if (!is_open()) return Connect();
  channel_->Send(UnreachableReport{bucket});
}

void NodeLink::OnOpen(Channel& channel) {
  if (!MatchesMap(map_)) {
    is_unknown_process_ = true;
    if (handler_.OnUnknownProcess(*this)) return channel.Send(MapRequest{});
    return OnClose(channel, MakeUnknownProcessError(channel.remote()));
  }
  has_failed_ = false;
  node_time_ms_ = channel.remote().node_time_ms;
  last_receive_time_ = runtime_.GetTime();
  if (is_awaiting_map_) RequestMap(wait_for_change_);
  handler_.OnLinkReady(*this);
}

bool NodeLink::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  if (type == Reply::kType) {
    Reply reply;
    if (!Decode(payload, reply) || reply.code > ReplyCode::kNotApplied) return false;
    if (!std::exchange(has_credit_, true)) handler_.OnCredit(*this, {});
    RecordNodeTime(reply.node_time_ms);
    handler_.OnReply(*this, reply);
    return true;
  }
  if (Credit credit; type == Credit::kType && Decode(payload, credit)) {
    has_credit_ = accepts_load_reports_ = true;
    handler_.OnCredit(*this, credit);
    return true;
  }
  MapReply reply;
  if (type != MapReply::kType || !Decode(payload, reply)) return false;
  is_awaiting_map_ = false;
  RecordNodeTime(reply.node_time_ms);
  handler_.OnMapReply(*this, reply);
  if (!is_unknown_process_) return true;
  if (MatchesMap(map_)) {
    Disconnect();
    if (node() != kNoNode) connect_timer_.Start(Duration::zero());
  } else {
    OnClose(channel, MakeUnknownProcessError(channel.remote()));
  }
  return true;
}

void NodeLink::OnClose(Channel& /*channel*/, const absl::Status& reason) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization)
  const absl::Status reason_copy = reason;  // `reason` may belong to the channel.
  Disconnect();
  has_failed_ = true;
  const Duration base = tuning_.overdue_age.min;
  next_connect_time_ = runtime_.GetTime() + base / 8 +
                       DrawBackoff(runtime_, base, failure_count_++, 2 * tuning_.repeat_interval);
  handler_.OnLinkClosed(*this, reason_copy);
}

void NodeLink::RecordNodeTime(uint64_t node_time_ms) {
  node_time_ms_ = node_time_ms;
  last_receive_time_ = runtime_.GetTime();
  failure_count_ = 0;
  if (!ping_timer_.is_running()) return;
  ping_timer_.Stop();
  is_unresponsive_ = false;
  handler_.OnLinkReady(*this);
}

}  // namespace pairkv
