// Runs a node's StallResponders beside its event loop.
#ifndef PAIRKV_CLI_STALL_RESPONDER_THREAD_H_
#define PAIRKV_CLI_STALL_RESPONDER_THREAD_H_

#include <memory>
#include <string>
#include <thread>

#include "node/node.h"
#include "runtime/event_loop.h"

namespace pairkv {

class StallResponderThread {
 public:
  // `node_runtime` outlives the result.
  static absl::StatusOr<std::unique_ptr<StallResponderThread>> Start(Runtime& node_runtime,
                                                                     const NodeOptions& node,
                                                                     EventLoopOptions options,
                                                                     const TlsOptions& tls);

  StallResponderThread(Runtime& node_runtime, const NodeOptions& node,
                       std::unique_ptr<EventLoop> loop);
  ~StallResponderThread();

 private:
  // A Password belongs to one thread, so a reloaded one is copied.
  void ForwardPassword();

  const std::unique_ptr<EventLoop> loop_;
  const Password node_password_;
  Password thread_password_{node_password_.values()};
  Timer password_timer_;
  std::thread thread_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_STALL_RESPONDER_THREAD_H_
