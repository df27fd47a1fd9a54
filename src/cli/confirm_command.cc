// `pairkv admin confirm`.
#include <fmt/core.h>

#include <map>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

struct ConfirmFlags {
  ConnectionOptions connection;
  Confirmation kind = Confirmation::kDisks;
};

absl::Status RunConfirm(const ConfirmFlags& flags) {
  PAIRKV_TRY_VALUE(session, AdminSession::Connect(flags.connection));
  PAIRKV_TRY(session.Confirm(flags.kind));
  const std::string message = fmt::format("\"{}\" is confirmed", GetConfirmationName(flags.kind));
  fmt::print("{}", flags.connection.print_json ? FormatJson({{"ok", true}, {"message", message}})
                                               : message + "\n");
  return absl::OkStatus();
}

}  // namespace

void AddConfirmCommands(CLI::App& admin, int& exit_code) {
  CLI::App& confirm =
      *admin.add_subcommand("confirm", "End a wait that `pairkv status` lists with this command");
  confirm.require_subcommand(1);
  const std::map<Confirmation, const char*> statements = {
      {Confirmation::kDisks, "Neither etcd nor the disk of a running node was rolled back"},
      {Confirmation::kStopped, "The processes of removed and replaced nodes have ended"},
      {Confirmation::kMove, "The copied nodes replace their originals, which never run again"},
      {Confirmation::kFork, "The copied nodes and etcd become a cluster with a new ID"}};
  for (const auto& [kind, statement] : statements) {
    CLI::App& command = *confirm.add_subcommand(std::string(GetConfirmationName(kind)), statement);
    ConfirmFlags& flags = BindCommand<ConfirmFlags>(command, exit_code, RunConfirm);
    flags.kind = kind;
    AddConnectionOptions(command, flags.connection);
    AddControllersOption(command, flags.connection);
  }
}

}  // namespace pairkv
