// Each function adds subcommands whose callbacks do the work and set `exit_code`.
#ifndef PAIRKV_CLI_COMMANDS_H_
#define PAIRKV_CLI_COMMANDS_H_

#include <CLI/CLI.hpp>
#include <memory>

#include "cluster/connection_options.h"
#include "cluster/security_options.h"

namespace pairkv {

void AddServerCommands(CLI::App& app, int& exit_code);   // node, controller, gateway
void AddClusterCommands(CLI::App& app, int& exit_code);  // cluster ...
void AddQueryCommands(CLI::App& app, int& exit_code);    // status, locate, verify
void AddAdminCommands(CLI::App& app, int& exit_code);    // admin ...
void AddConfirmCommands(CLI::App& admin, int& exit_code);
void AddBackupCommands(CLI::App& app, int& exit_code);       // backup ...
void AddFeedCommands(CLI::App& app, int& exit_code);         // feed ...
void AddStandbyCommands(CLI::App& app, int& exit_code);      // standby ...
void AddFeedSwitchCommands(CLI::App& feed, int& exit_code);  // on, off
void AddFeedArchiveCommand(CLI::App& feed, int& exit_code);
void AddFeedRollbackCommand(CLI::App& feed, int& exit_code);
void AddImportCommand(CLI::App& app, int& exit_code);

void AddSecurityOptions(CLI::App& command, SecurityOptions& options);

// Makes `command` call `run`, and returns the flags that it will pass.
template <typename Flags>
Flags& BindCommand(CLI::App& command, int& exit_code, absl::Status (*run)(const Flags&)) {
  const auto flags = std::make_shared<Flags>();
  command.callback([flags, run, &exit_code] { exit_code = ReportStatus(run(*flags)); });
  return *flags;
}

}  // namespace pairkv

#endif  // PAIRKV_CLI_COMMANDS_H_
