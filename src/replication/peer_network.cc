#include "replication/peer_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "protocol/incarnation_tags.h"
#include "protocol/liveness_messages.h"

namespace pairkv {
namespace {
constexpr Duration kRedialDelay = std::chrono::milliseconds(20);
constexpr size_t kMaxUnsentBytes = size_t{512} << 20U;

struct MergeRequest {
  static constexpr MessageType kType = MessageType::kMergeRequest;
  PAIRKV_FIELDS()
};
}  // namespace

PeerNetwork::PeerNetwork(NodeContext& context, Handler& handler, FramePreviewer& previewer,
                         PeerMonitor& monitor)
    : context_(context),
      handler_(handler),
      previewer_(previewer),
      monitor_(monitor),
      local_timer_(context.runtime, [this] { DeliverLocalMessages(); }),
      lazy_timer_(context.runtime, [this] { FlushLazyOutput(); }) {}

absl::Status PeerNetwork::CheckIncarnations(const Hello& hello) const {
  const auto describe_replaced = [](NodeId node, Incarnation incarnation) {
    return absl::FailedPreconditionError(
        fmt::format("incarnation {} is not the current process of node {}", incarnation, node));
  };
  if (hello.target_incarnation() != context_.self.incarnation) {
    return describe_replaced(context_.self.node, hello.target_incarnation());
  }
  const NodeInfo* sender = context_.map.FindNode(hello.node);
  if (!AreTagsCompatible(UnpackTag(hello.generation), context_.agent.GetIncarnationTag()) ||
      (sender != nullptr && sender->incarnation == hello.incarnation() &&
       !MatchesProcess(hello, sender))) {
    return absl::FailedPreconditionError(fmt::format(
        "nodes {} and {} belong to different copies of a cluster", hello.node, context_.self.node));
  }
  // An incarnation that the map does not confirm excludes others only while its channel exists.
  const bool has_channel = hello.node < peers_.size() && peers_[hello.node].sender != nullptr &&
                           peers_[hello.node].sender->is_open();
  if (hello.incarnation() <
      (has_channel ? GetIncarnation(hello.node) : context_.GetRegisteredIncarnation(hello.node))) {
    return describe_replaced(hello.node, hello.incarnation());
  }
  return absl::OkStatus();
}

void PeerNetwork::Adopt(std::unique_ptr<Channel> channel) {
  const NodeId node = channel->remote().node;
  SetIncarnation(node, channel->remote().incarnation());
  // A peer dials again only after it has lost the earlier channel.
  if (GetPeer(node).accepted != nullptr) Reset(node);
  ResetIfStalled(node);
  Peer& peer = GetPeer(node);
  channel->set_handler(*this);
  peer.accepted = std::move(channel);
  peer.last_input_time = context_.runtime.GetTime();
  if (peer.sender == nullptr) peer.sender = peer.accepted.get();
  StartMergeIfNeeded(node);
}

void PeerNetwork::OnMapChanged() {
  const MapVersion old_version = std::exchange(map_version_, context_.map.version());
  if (old_version == map_version_) return;
  const NodeInfo* self = context_.map.FindNode(context_.self.node);
  const bool has_self_changed = self != nullptr && self->version > old_version;
  for (const NodeInfo& info : context_.map.nodes()) {
    if (info.node >= peers_.size()) continue;
    SetIncarnation(info.node, std::max(info.incarnation, peers_[info.node].incarnation));
    if (info.is_up && (has_self_changed || info.version > old_version)) ResetIfStalled(info.node);
  }
}

void PeerNetwork::OnOpen(Channel& channel) {
  const NodeId node = channel.peer_node();
  if (const Incarnation incarnation = channel.remote().incarnation();
      incarnation != peers_[node].incarnation) {
    // The acceptor refuses this channel, and accepts the next one unless it has been replaced.
    return SetIncarnation(node, incarnation);
  }
  channel.set_previewer(previewer_);
  StartMergeIfNeeded(node);
}

bool PeerNetwork::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Peer& peer = peers_[channel.peer_node()];
  RecordInput(channel);
  if (type == MessageType::kMergeRequest) return payload.empty() && AcceptMerge(peer, channel);
  if (type == MessageType::kMergeReply) return payload.empty() && FinishMerge(peer);
  return handler_.OnPeerMessage(channel.peer_node(), type, payload);
}

// The sender's pings may be queued behind its large frame, so it gets pongs without them.
void PeerNetwork::OnFragment(Channel& channel) {
  constexpr Duration kPongInterval = std::chrono::milliseconds(1);
  RecordInput(channel);
  Peer& peer = peers_[channel.peer_node()];
  const Time now = context_.runtime.GetTime();
  if (now < peer.next_pong_time) return;
  peer.next_pong_time = now + kPongInterval;
  // A time in the future gives no sample of the round trip.
  if (Channel* sender = FindChannel(channel.peer_node())) sender->Send(PeerPong{UINT64_MAX});
}

void PeerNetwork::RecordInput(Channel& channel) {
  peers_[channel.peer_node()].last_input_time = context_.runtime.GetTime();
  monitor_.RecordMessage(channel.peer_node());
}

void PeerNetwork::OnClose(Channel& channel, const absl::Status& reason) {
  spdlog::debug("channel to node {} closed: {}", channel.peer_node(), reason.ToString());
  monitor_.RecordConnectionLoss(channel.peer_node());
  Reset(channel.peer_node());
}

PeerNetwork::Peer& PeerNetwork::GetPeer(NodeId node) {
  if (node >= peers_.size()) peers_.resize(node + 1);
  return peers_[node];
}

Incarnation PeerNetwork::GetIncarnation(NodeId node) const {
  return node == context_.self.node ? context_.self.incarnation : peers_[node].incarnation;
}

void PeerNetwork::SetIncarnation(NodeId node, Incarnation incarnation) {
  Peer& peer = GetPeer(node);
  if (std::exchange(peer.incarnation, incarnation) != incarnation && peer.sender != nullptr) {
    Reset(node);
  }
}

ByteBuffer* PeerNetwork::GetOutput(NodeId node) {
  Peer& peer = GetPeer(node);
  ByteBuffer* output = &local_output_;
  if (node == context_.self.node) {
    local_timer_.Defer();
  } else {
    if (peer.sender == nullptr && context_.runtime.GetTime() >= peer.next_dial_time) {
      peer.incarnation = std::max(peer.incarnation, context_.GetRegisteredIncarnation(node));
      peer.dialed = context_.Dial({node, peer.incarnation}, ChannelKind::kPeer, *this);
      peer.sender = peer.dialed.get();
      peer.last_input_time = context_.runtime.GetTime();
    }
    if (peer.sender == nullptr) return nullptr;
    Connection& connection = peer.sender->connection();
    const size_t unsent_bytes =
        peer.held_output ? peer.held_output->size() : peer.sender->GetUnsentBytes();
    if (unsent_bytes > kMaxUnsentBytes) {
      peer.sender->CloseLater(absl::ResourceExhaustedError(
          fmt::format("node {} has not read {} bytes", node, unsent_bytes)));
      return nullptr;
    }
    output = peer.held_output ? &*peer.held_output : &connection.GetOutput();
  }
  output->Append(peer.lazy_output.view());
  peer.lazy_output.Clear();
  return output;
}

void PeerNetwork::StartMergeIfNeeded(NodeId node) {
  Peer& peer = GetPeer(node);
  if (node > context_.self.node || peer.accepted == nullptr || peer.dialed == nullptr ||
      !peer.dialed->is_open()) {
    return;
  }
  peer.dialed->Send(MergeRequest{}, FrameOrder::kAfterBackground);
  peer.held_output.emplace();
}

bool PeerNetwork::AcceptMerge(Peer& peer, Channel& channel) {
  if (&channel != peer.accepted.get() || &channel == peer.sender) return false;
  channel.SendPayload(MessageType::kMergeReply, {});
  peer.accepted.reset();
  return true;
}

bool PeerNetwork::FinishMerge(Peer& peer) {
  if (!peer.held_output) return false;
  peer.sender = peer.accepted.get();
  peer.sender->connection().GetOutput().Append(peer.held_output->view());
  peer.held_output.reset();
  peer.dialed.reset();
  context_.CountEvent("peer_channel_merges");
  return true;
}

void PeerNetwork::ResetIfStalled(NodeId node) {
  const Peer& peer = GetPeer(node);
  // The host of a paused process still acknowledges.
  if (peer.sender == nullptr || peer.sender->connection().GetUnacknowledgedBytes() == 0 ||
      context_.runtime.GetTime() - peer.last_input_time <
          context_.tuning.transport.stalled_channel_timeout) {
    return;
  }
  context_.CountEvent("stalled_peer_channels");
  Reset(node);
  GetPeer(node).next_dial_time = Time::min();
}

void PeerNetwork::Reset(NodeId node) {
  Peer& peer = GetPeer(node);
  peer = Peer{.incarnation = peer.incarnation,
              .next_dial_time = context_.runtime.GetTime() + kRedialDelay};
  context_.CountEvent("peer_resets");
  handler_.OnPeerReset(node);
}

void PeerNetwork::ChargeBackgroundFrames() {
  constexpr Duration kChargeInterval = std::chrono::milliseconds(2);
  size_t byte_count = 0;
  for (const Peer& peer : peers_) {
    if (peer.sender != nullptr) byte_count += peer.sender->GetHeldBackgroundBytes();
  }
  background_account_.SetBytes(byte_count);
  if (byte_count > 0) charge_timer_.Start(kChargeInterval);
}

void PeerNetwork::DeliverLocalMessages() {
  std::swap(local_input_, local_output_);
  for (std::string_view input = local_input_.view(); !input.empty();) {
    std::string_view run = input.substr(0, previewer_.AddFrames(input));
    previewer_.Finish();
    input.remove_prefix(run.size());
    while (!run.empty()) {
      const FrameHeader header = ReadFrameHeader(run);
      const std::string_view payload = run.substr(kFrameHeaderBytes, header.payload_bytes);
      PAIRKV_CHECK(handler_.OnPeerMessage(context_.self.node, header.type, payload),
                   "local message of type={} was rejected", static_cast<int>(header.type));
      run.remove_prefix(kFrameHeaderBytes + header.payload_bytes);
    }
  }
  local_input_.Reset(kMaxIdleBufferBytes);
}

void PeerNetwork::FlushLazyOutput() {
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (!peers_[node].lazy_output.empty() && GetOutput(node) == nullptr) {
      peers_[node].lazy_output.Clear();
    }
  }
}

}  // namespace pairkv
