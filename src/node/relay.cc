#include "node/relay.h"

#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMaxTunnelCount = 1024;

}  // namespace

void Relay::Adopt(std::unique_ptr<Channel> channel) {
  const NodeId target = channel->remote().target_node;
  const NodeInfo* info = context_.map.FindNode(target);
  if (info == nullptr || info->address.empty() || info->host.empty()) {
    return channel->SendRefusal(absl::UnavailableError(
        fmt::format("node {} has no address for node {}", context_.self.node, target)));
  }
  if (tunnels_.size() >= kMaxTunnelCount || channel->connection().IsNearDescriptorLimit()) {
    return channel->SendRefusal(absl::ResourceExhaustedError(
        fmt::format("the node has reached its limit of {} relayed channels, or of open files",
                    kMaxTunnelCount)));
  }
  context_.CountEvent("relayed_channels");
  ++last_tunnel_id_;
  tunnels_.try_emplace(last_tunnel_id_, *this, last_tunnel_id_, std::move(channel), info->address);
}

Relay::Tunnel::Tunnel(Relay& owner, uint64_t id, std::unique_ptr<Channel> client,
                      const std::string& address)
    : owner_(owner), id_(id), client_(std::move(client)) {
  Channel::Handler& handler = *this;
  Hello hello = client_->remote();
  hello.kind = ChannelKind::kClient;
  target_ = std::make_unique<Channel>(owner.context_.runtime, address, std::move(hello), handler);
  client_->set_handler(handler);
}

bool Relay::Tunnel::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Channel& destination = GetOtherChannel(channel);
  destination.SendPayload(type, payload);
  if (destination.GetUnsentBytes() > kSmallMessageBytes) {
    channel.connection().SetReadingPaused(true);
    destination.connection().NotifyWhenDrained();
  }
  ChargeBuffers(channel);
  return true;
}

void Relay::Tunnel::OnDrained(Channel& channel) {
  GetOtherChannel(channel).connection().SetReadingPaused(false);
  ChargeBuffers(channel);
}

void Relay::Tunnel::OnClose(Channel& channel, const absl::Status& reason) {
  if (&channel == target_.get()) client_->SendRefusal(reason);
  owner_.tunnels_.erase(uint64_t{id_});
}

void Relay::Tunnel::ChargeBuffers(Channel& source) {
  size_t byte_count = 0;
  for (const Channel* channel : {client_.get(), target_.get()}) {
    // A buffer grows by doubling.
    byte_count += 2 * (channel->GetPartialInputBytes() + channel->GetUnsentBytes());
  }
  owner_.memory_.AddBytes(byte_count);
  owner_.memory_.RemoveBytes(std::exchange(charged_bytes_, byte_count));
  if (byte_count > 2 * kSmallMessageBytes && owner_.memory_.ExceedsShare()) {
    source.CloseLater(absl::ResourceExhaustedError(
        fmt::format("the relay has no memory for buffers of {} bytes", byte_count)));
  }
}

}  // namespace pairkv
