#include "cli/shard_process.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "cluster/process.h"

namespace pairkv {

absl::StatusOr<std::unique_ptr<ShardProcess>> ShardProcess::Start(EventLoop& loop, uint32_t index,
                                                                  Handlers handlers) {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  arguments.push_back(fmt::format("--shard-index={}", index));
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& text) { return text.data(); });

  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return absl::ErrnoToStatus(errno, "socketpair");
  }
  FileDescriptor own_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_socket.get(), kShardDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kShardDescriptor + 1);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, GetExecutablePath().c_str(), &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, fmt::format("cannot start shard {}", index));

  std::unique_ptr<ShardProcess> process(new ShardProcess(pid, std::move(own_socket)));
  process->reader_ = std::jthread([&loop, &self = *process, pid, handlers = std::move(handlers)] {
    while (std::optional<ShardMessage> message = ReceiveShardMessage(self.socket_.get())) {
      loop.Post(
          [handler = handlers.on_message, message = *std::move(message)] { handler(message); });
    }
    siginfo_t exit_info{};
    TEMP_FAILURE_RETRY(waitid(P_PID, pid, &exit_info, WEXITED | WNOWAIT));
    loop.Post([handler = handlers.on_exit, &self] {
      int wait_status = 0;
      waitpid(std::exchange(self.pid_, 0), &wait_status, 0);
      handler(wait_status);
    });
  });
  return process;
}

ShardProcess::~ShardProcess() { Signal(SIGKILL); }

void ShardProcess::Send(const ShardMessage& message) const {
  SendShardMessage(socket_.get(), message, /*may_block=*/false);
}

void ShardProcess::Signal(int signal_number) const {
  if (pid_ != 0) kill(pid_, signal_number);
}

void ShardProcess::RequestStop() const {
  shutdown(socket_.get(), SHUT_WR);
  Signal(SIGCONT);
}

}  // namespace pairkv
