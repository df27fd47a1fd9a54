#include "cluster/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <spawn.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "absl/strings/strip.h"

namespace pairkv {
namespace {

constexpr char kBootIdPath[] = "/proc/sys/kernel/random/boot_id";

struct ProcessStat {
  bool has_exited = false;
  std::string start_id;
  ProcessUsage usage;
};

std::string ReadFirstLine(const std::string& path) {
  std::ifstream input(path);
  std::string line;
  std::getline(input, line);
  return line;
}

// The field numbers are those of /proc/pid/stat in proc(5).
std::optional<ProcessStat> ReadProcessStat(int pid) {
  const std::string line = ReadFirstLine(fmt::format("/proc/{}/stat", pid));
  const size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream input(line.substr(name_end + 1));
  std::vector<std::string> fields(25);
  for (size_t number = 3; number < fields.size(); ++number) input >> fields[number];
  if (!input) return std::nullopt;
  // The main thread is a zombie while other threads may still hold sockets and file locks.
  return ProcessStat{
      .has_exited = (fields[3] == "Z" || fields[3] == "X") && std::stoi(fields[20]) <= 1,
      .start_id = fmt::format("{}/{}", GetBootId(), fields[22]),
      .usage = {.cpu_seconds = (std::stod(fields[14]) + std::stod(fields[15])) /
                               static_cast<double>(sysconf(_SC_CLK_TCK)),
                .rss_bytes = std::stoull(fields[24]) * sysconf(_SC_PAGESIZE)}};
}

// Removes the processes that exit within `timeout` from `processes`.
void WaitForExit(std::vector<ProcessIdentity>& processes, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::erase_if(processes, [](const auto& process) { return !IsProcessRunning(process); });
    if (processes.empty() || std::chrono::steady_clock::now() > deadline) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

std::filesystem::path& GetExecutablePathStorage() {
  static std::filesystem::path path = [] {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink("/proc/self/exe", error);
    // The kernel appends this suffix if the file was replaced after this process started.
    return std::string(absl::StripSuffix(target, " (deleted)"));
  }();
  return path;
}

}  // namespace

absl::StatusOr<ProcessIdentity> SpawnProcess(std::vector<std::string> arguments,
                                             const std::filesystem::path& directory,
                                             const std::filesystem::path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, fmt::format("cannot start {}", arguments[0]));
  const std::optional<ProcessStat> stat = ReadProcessStat(pid);
  return ProcessIdentity{.pid = pid, .start_id = stat ? stat->start_id : ""};
}

std::optional<ProcessUsage> ReadProcessUsage(const ProcessIdentity& process) {
  if (process.pid <= 0) return std::nullopt;
  const std::optional<ProcessStat> stat = ReadProcessStat(process.pid);
  if (!stat || stat->start_id != process.start_id) return std::nullopt;
  if (!stat->has_exited) return stat->usage;
  waitpid(process.pid, nullptr, WNOHANG);  // Reaps it if it is a child of this process.
  return std::nullopt;
}

ProcessUsage ReadOwnUsage() { return ReadProcessStat(getpid()).value_or(ProcessStat{}).usage; }

ProcessIdentity ReadOwnIdentity() {
  return {getpid(), ReadProcessStat(getpid()).value_or(ProcessStat{}).start_id};
}

bool IsRunningInOtherDirectory(const ProcessIdentity& process,
                               const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  if (!IsProcessRunning(process)) return false;
  const fs::path process_directory = fmt::format("/proc/{}", process.pid);
  std::error_code error;
  const bool is_same = fs::equivalent(process_directory / "cwd", directory, error);
  if (error != std::errc::permission_denied)
    return !is_same && fs::exists(process_directory / "cwd", error);
  // Of another user's process, only the command line is readable. It names a file in its directory.
  const std::string prefix = '\0' + (fs::canonical(directory, error) / "").string();
  return ReadFirstLine(process_directory / "cmdline").find(prefix) == std::string::npos;
}

absl::Status SignalProcess(const ProcessIdentity& process, int signal_number) {
  if (!IsProcessRunning(process)) {
    return absl::NotFoundError(fmt::format("process {} is not running", process.pid));
  }
  if (kill(process.pid, signal_number) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, fmt::format("cannot signal process {}", process.pid));
}

absl::Status StopProcesses(const std::vector<ProcessIdentity>& processes, int signal_number,
                           std::chrono::seconds timeout) {
  std::vector<ProcessIdentity> remaining = processes;
  const auto stop_remaining = [&](int current_signal) {
    for (const ProcessIdentity& process : remaining) {
      SignalProcess(process, current_signal).IgnoreError();
      SignalProcess(process, SIGCONT).IgnoreError();
    }
    WaitForExit(remaining, timeout);
  };
  stop_remaining(signal_number);
  if (remaining.empty()) return absl::OkStatus();
  const int pid = remaining.front().pid;
  stop_remaining(SIGKILL);
  return absl::DeadlineExceededError(
      remaining.empty()
          ? fmt::format(
                "process {} did not stop within {} s and was killed, which counts as a crash", pid,
                timeout.count())
          : fmt::format("process {} is still running after SIGKILL", remaining.front().pid));
}

const std::string& GetBootId() {
  static const std::string kBootId = ReadFirstLine(kBootIdPath);
  return kBootId;
}

bool IsBootIdReplaced() {
  struct statfs file_system {};
  return statfs(kBootIdPath, &file_system) == 0 && file_system.f_type != PROC_SUPER_MAGIC;
}

std::filesystem::path GetExecutablePath() { return GetExecutablePathStorage(); }

void SetExecutablePath(std::filesystem::path path) { GetExecutablePathStorage() = std::move(path); }

std::string FindProgram(const std::string& name) {
  std::error_code error;
  const std::filesystem::path sibling = GetExecutablePath().parent_path() / name;
  return std::filesystem::is_regular_file(sibling, error) ? sibling.string() : name;
}

}  // namespace pairkv
