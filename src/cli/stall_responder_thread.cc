#include "cli/stall_responder_thread.h"

#include <list>
#include <utility>

#include "agent/stall_responder.h"
#include "cluster/status_macros.h"

namespace pairkv {

absl::StatusOr<std::unique_ptr<StallResponderThread>> StallResponderThread::Start(
    Runtime& node_runtime, const NodeOptions& node, EventLoopOptions options,
    const TlsOptions& tls) {
  options.tls = tls;
  options.use_datagrams = false;
  PAIRKV_TRY_VALUE(loop, EventLoop::Create(options));
  return std::make_unique<StallResponderThread>(node_runtime, node, std::move(loop));
}

StallResponderThread::StallResponderThread(Runtime& node_runtime, const NodeOptions& node,
                                           std::unique_ptr<EventLoop> loop)
    : loop_(std::move(loop)),
      node_password_(node.credentials.cluster_password),
      password_timer_(node_runtime, [this] { ForwardPassword(); }),
      thread_([this, node_id = node.node, node_address = node.advertise_address,
               addresses = node.controller_addresses] {
        std::list<StallResponder> responders;
        for (const std::string& address : addresses) {
          responders.emplace_back(
              *loop_, StallResponder::Options{node_id, node_address, address, thread_password_});
        }
        loop_->Run();
      }) {
  ForwardPassword();
}

StallResponderThread::~StallResponderThread() {
  loop_->Stop();
  thread_.join();
}

void StallResponderThread::ForwardPassword() {
  loop_->Post([this, values = node_password_.values()] {
    thread_password_.ReplaceValues(Password(values));
  });
  password_timer_.Start(std::chrono::seconds(1));
}

}  // namespace pairkv
