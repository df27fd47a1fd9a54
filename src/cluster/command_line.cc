#include "cluster/command_line.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>

#include "cluster/connection_options.h"
#include "cluster/number_options.h"

namespace pairkv {
namespace {

// A node holds a socket for each client and peer, far more than the usual soft limit of 1,024.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Growing the kernel's descriptor table blocks a process with threads for tens of milliseconds,
  // so it grows now. See journal/tail-latency.md.
  constexpr rlim_t kReservedDescriptorCount = 16'384;
  const int last = static_cast<int>(std::min(limit.rlim_cur, kReservedDescriptorCount)) - 1;
  if (const int copy = fcntl(STDERR_FILENO, F_DUPFD, last); copy >= 0) close(copy);
}

}  // namespace

std::string_view GetProgramVersion() { return PAIRKV_VERSION; }

int RunCommandLine(int argc, char** argv, absl::FunctionRef<void(CLI::App&, int&)> add_commands) {
  RaiseOpenFileLimit();
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("A replicated key-value store with atomic multi-key writes", "pairkv");
  app.set_version_flag("--version", "pairkv " PAIRKV_VERSION);
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  int exit_code = EXIT_SUCCESS;
  add_commands(app, exit_code);
  RequireDecimalNumbers(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::broken_pipe) return EXIT_FAILURE;  // As in `pairkv ... | head`.
    return ReportStatus(absl::UnknownError(error.what()));
  }
  return exit_code;
}

}  // namespace pairkv
