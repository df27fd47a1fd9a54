// Shows the controller that a node's process runs, while its event loop is slow to answer.
#ifndef PAIRKV_AGENT_STALL_RESPONDER_H_
#define PAIRKV_AGENT_STALL_RESPONDER_H_

#include <memory>
#include <string>

#include "protocol/channel.h"

namespace pairkv {

// Answers the pings of one controller on a second control channel. Its `runtime` belongs to another
// thread than the node's. See ControllerTuning::running_process_timeout.
class StallResponder final : private Channel::Handler {
 public:
  struct Options {
    NodeId node = kNoNode;
    std::string node_address;
    std::string controller_address;
    Password cluster_password;
  };

  StallResponder(Runtime& runtime, Options options);

 private:
  void Connect();
  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  Runtime& runtime_;
  const Options options_;
  std::unique_ptr<Channel> channel_;
  Timer connect_timer_{runtime_, [this] { Connect(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_AGENT_STALL_RESPONDER_H_
