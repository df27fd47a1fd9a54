// One child process of `pairkv node --shards`, which runs the supervisor's own command line.
#ifndef PAIRKV_CLI_SHARD_PROCESS_H_
#define PAIRKV_CLI_SHARD_PROCESS_H_

#include <functional>
#include <memory>
#include <thread>

#include "cli/shard_channel.h"
#include "runtime/file_descriptor.h"

namespace pairkv {

class ShardProcess {
 public:
  // Both run on the loop. `on_exit` is the last call, and may destroy the object.
  struct Handlers {
    std::function<void(const ShardMessage&)> on_message;
    std::function<void(int wait_status)> on_exit;
  };

  static absl::StatusOr<std::unique_ptr<ShardProcess>> Start(EventLoop& loop, uint32_t index,
                                                             Handlers handlers);
  // Kills a process that still runs. The loop must not run again in that case.
  ~ShardProcess();

  void Send(const ShardMessage& message) const;
  void Signal(int signal_number) const;
  void RequestStop() const;

 private:
  ShardProcess(int pid, FileDescriptor socket) : pid_(pid), socket_(std::move(socket)) {}

  int pid_;  // 0 once it is reaped, which only the loop does, so that no signal meets a reused PID.
  const FileDescriptor socket_;
  std::jthread reader_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_SHARD_PROCESS_H_
