#include "replication/peer_network.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/check.h"
#include "policy/shared_timeouts.h"

namespace pairkv {
namespace {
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

void PeerNetwork::Adopt(std::unique_ptr<Channel> channel) {
  const NodeId node = channel->remote().node;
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
    if (info.is_up && info.node < peers_.size() &&
        (has_self_changed || info.version > old_version)) {
      ResetIfStalled(info.node);
    }
  }
}

void PeerNetwork::OnOpen(Channel& channel) {
  channel.set_previewer(previewer_);
  StartMergeIfNeeded(channel.peer_node());
}

bool PeerNetwork::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Peer& peer = peers_[channel.peer_node()];
  OnFragment(channel);
  if (type == MessageType::kMergeRequest) return payload.empty() && AcceptMerge(peer, channel);
  if (type == MessageType::kMergeReply) return payload.empty() && FinishMerge(peer);
  return handler_.OnPeerMessage(channel.peer_node(), type, payload);
}

void PeerNetwork::OnFragment(Channel& channel) {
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

ByteBuffer* PeerNetwork::GetOutput(NodeId node) {
  Peer& peer = GetPeer(node);
  ByteBuffer* output = &local_output_;
  if (node == context_.self.node) {
    local_timer_.Defer();
  } else {
    if (peer.sender == nullptr && context_.runtime.GetTime() >= peer.next_dial_time) {
      peer.dialed = context_.Dial(node, ChannelKind::kPeer, *this);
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
  peer = Peer{.next_dial_time = context_.runtime.GetTime() + kRetryDelay};
  context_.CountEvent("peer_resets");
  handler_.OnPeerReset(node);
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
