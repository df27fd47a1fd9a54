#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "cli/commands.h"
#include "cluster/command_line.h"
#include "cluster/process.h"

namespace pairkv {
namespace {

struct ToolCommand {
  const char* name;
  const char* help;
};

// The commands of pairkv-tools. The servers contain no load generator and no fault injector.
constexpr std::array<ToolCommand, 3> kToolCommands = {
    {{"bench", "Run the main job and check every answer"},
     {"chaos", "Start a cluster, inject faults under load, and check what the clients saw"},
     {"check-history", "Merge history files and check them"}}};

// Replaces this process with pairkv-tools. Returns only after an error.
absl::Status ExecuteTools(char** argv) {
  const std::string program = FindProgram("pairkv-tools");
  setenv(kServerProgramVariable, GetExecutablePath().c_str(), /*replace=*/1);
  execvp(program.c_str(), argv);
  return absl::ErrnoToStatus(
      errno,
      fmt::format("`pairkv {}` needs the program pairkv-tools, beside pairkv or in PATH", argv[1]));
}

void AddCommands(CLI::App& app, int& exit_code) {
  AddClusterCommands(app, exit_code);
  AddQueryCommands(app, exit_code);
  AddAdminCommands(app, exit_code);
  AddBackupCommands(app, exit_code);
  AddFeedCommands(app, exit_code);
  AddStandbyCommands(app, exit_code);
  AddImportCommand(app, exit_code);
  AddServerCommands(app, exit_code);
  for (const ToolCommand& tool : kToolCommands) app.add_subcommand(tool.name, tool.help);
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (std::ranges::any_of(pairkv::kToolCommands,
                          [&](const auto& tool) { return command == tool.name; })) {
    return pairkv::ReportStatus(pairkv::ExecuteTools(argv));
  }
  return pairkv::RunCommandLine(argc, argv, pairkv::AddCommands);
}
