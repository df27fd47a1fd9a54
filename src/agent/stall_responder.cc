#include "agent/stall_responder.h"

#include <utility>

#include "agent/control_agent.h"
#include "agent/messages.h"

namespace pairkv {

StallResponder::StallResponder(Runtime& runtime, Options options)
    : runtime_(runtime), options_(std::move(options)) {
  connect_timer_.Start(Duration::zero());
}

void StallResponder::Connect() {
  Channel::Handler& handler = *this;
  channel_ = std::make_unique<Channel>(
      runtime_, options_.controller_address,
      Hello{.kind = ChannelKind::kControl, .password = options_.cluster_password}, handler);
}

bool StallResponder::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  control::FromController message;
  if (type != MessageType::kControl || !DecodeControl(payload, message)) return false;
  control::ToController reply;
  reply.mutable_stall_responder()->set_node(options_.node);
  reply.mutable_stall_responder()->set_address(options_.node_address);
  reply.set_is_pong(message.is_ping());
  SendControl(channel, std::move(reply));
  return true;
}

void StallResponder::OnClose(Channel& /*channel*/, const absl::Status& /*reason*/) {
  channel_.reset();
  connect_timer_.Start(ControlAgent::kMaxReconnectDelay);
}

}  // namespace pairkv
