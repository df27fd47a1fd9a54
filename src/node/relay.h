// Carries the channels of clients that cannot reach another node. See journal/relay.md.
#ifndef PAIRKV_NODE_RELAY_H_
#define PAIRKV_NODE_RELAY_H_

#include <map>
#include <memory>

#include "replication/node_context.h"

namespace pairkv {

// The target gets the client's own Hello, so it authenticates and fences the channel as a direct
// one. Messages keep their order, and the end of either channel closes the other.
class Relay {
 public:
  explicit Relay(NodeContext& context) : context_(context) {}

  // Takes over an accepted channel of ChannelKind::kRelay, whose Hello has no answer yet.
  void Adopt(std::unique_ptr<Channel> channel);

 private:
  class Tunnel final : private Channel::Handler {
   public:
    Tunnel(Relay& owner, uint64_t id, std::unique_ptr<Channel> client, const std::string& address);
    ~Tunnel() override { owner_.memory_.RemoveBytes(charged_bytes_); }

   private:
    void OnOpen(Channel& channel) override { client_->AnswerHello(channel.remote()); }
    bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
    void OnClose(Channel& channel, const absl::Status& reason) override;
    void OnFragment(Channel& channel) override { ChargeBuffers(channel); }
    void OnDrained(Channel& channel) override;

    Channel& GetOtherChannel(const Channel& channel) {
      return &channel == client_.get() ? *target_ : *client_;
    }
    // Closes `source` if the tunnel has large buffers that do not fit.
    void ChargeBuffers(Channel& source);

    Relay& owner_;
    const uint64_t id_;
    std::unique_ptr<Channel> client_;
    std::unique_ptr<Channel> target_;
    size_t charged_bytes_ = 0;  // Its part of `owner_.memory_`.
  };

  NodeContext& context_;
  MemoryAccount memory_{context_.runtime.memory_pool()};
  std::map<uint64_t, Tunnel> tunnels_;
  uint64_t last_tunnel_id_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_RELAY_H_
