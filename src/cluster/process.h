// Detached operating system processes, identified so that a reused PID is never signalled.
#ifndef PAIRKV_CLUSTER_PROCESS_H_
#define PAIRKV_CLUSTER_PROCESS_H_

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace pairkv {

struct ProcessIdentity {
  int pid = 0;           // 0 if never started, or stopped by LocalCluster.
  std::string start_id;  // The boot ID and the start time in clock ticks.
};

struct ProcessUsage {
  double cpu_seconds = 0;  // User and system time of all threads.
  uint64_t rss_bytes = 0;
};

// Starts `arguments` in its own session, with `directory` as its working directory, output
// appended to `log_file`, and no other inherited file descriptor.
absl::StatusOr<ProcessIdentity> SpawnProcess(std::vector<std::string> arguments,
                                             const std::filesystem::path& directory,
                                             const std::filesystem::path& log_file);

// Returns nullopt once every thread of the process has exited. A paused process is running.
std::optional<ProcessUsage> ReadProcessUsage(const ProcessIdentity& process);
inline bool IsProcessRunning(const ProcessIdentity& process) {
  return ReadProcessUsage(process).has_value();
}
ProcessUsage ReadOwnUsage();
ProcessIdentity ReadOwnIdentity();

// Returns true if `process` is running, and SpawnProcess started it in a directory other than
// `directory`. Renaming a directory does not change its identity.
bool IsRunningInOtherDirectory(const ProcessIdentity& process,
                               const std::filesystem::path& directory);

// Returns absl::StatusCode::kNotFound if the process is not running.
absl::Status SignalProcess(const ProcessIdentity& process, int signal_number);

// A stopping server waits this long for a RESP client that is still reading its replies.
inline constexpr std::chrono::seconds kFrontEndShutdownTimeout{20};

// Sends `signal_number` and SIGCONT, and waits until all have exited. After `timeout` it sends
// SIGKILL, and returns an error.
absl::Status StopProcesses(const std::vector<ProcessIdentity>& processes, int signal_number,
                           std::chrono::seconds timeout = std::chrono::seconds(40));

// Identifies the running kernel, which all containers of a machine share. Empty if it is
// unreadable.
const std::string& GetBootId();
// True if another file is mounted over the boot ID, as LXC and systemd-nspawn do for each
// container.
bool IsBootIdReplaced();

// The environment variable in which the pairkv program passes its path to pairkv-tools.
inline constexpr const char* kServerProgramVariable = "PAIRKV_SERVER_PROGRAM";

// Returns the path of the pairkv program: this executable, unless SetExecutablePath was called.
std::filesystem::path GetExecutablePath();
// Call it before any thread starts.
void SetExecutablePath(std::filesystem::path path);

// Returns the path of `name` in the directory of GetExecutablePath() if it exists there, else
// `name`, which SpawnProcess looks up in PATH.
std::string FindProgram(const std::string& name);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_PROCESS_H_
