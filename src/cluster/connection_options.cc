#include "cluster/connection_options.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "cluster/endpoints.h"
#include "cluster/files.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr char kUsageErrorPayload[] = "pairkv/usage-error";

}  // namespace

void AddConnectionOptions(CLI::App& command, ConnectionOptions& options) {
  CLI::Option* directory =
      command.add_option("--dir", options.directory, "Directory of `pairkv cluster up`");
  command.add_option("--seeds", options.seeds, "Native HOST:PORT of some nodes, comma-separated")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(directory);
  command.add_option("--password-file", options.password_file,
                     "File with the password; with --dir, the admin's by default");
  command.add_option("--tls-ca-file", options.tls.ca_file,
                     "Connect with TLS and trust this PEM certificate authority");
  command.add_flag("--json", options.print_json, "Print the result as JSON");
}

void AddControllersOption(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--controllers", options.controllers,
                  "HOST:PORT of the controllers, comma-separated; for when no node has registered")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes("--dir");
}

absl::StatusOr<ConnectionSettings> ResolveConnection(const ConnectionOptions& options) {
  ConnectionSettings settings{.seed_addresses = options.seeds, .tls = options.tls};
  settings.controller_addresses = options.controllers;
  std::string password_file = options.password_file;
  if (!options.directory.empty()) {
    PAIRKV_TRY_VALUE(manifest, LoadManifest(options.directory));
    PAIRKV_TRY_VALUE(endpoints, ListEndpoints(options.directory, manifest));
    settings.seed_addresses = std::move(endpoints.node_addresses);
    settings.controller_addresses = std::move(endpoints.controller_addresses);
    if (password_file.empty()) password_file = manifest.GetNodeSetting("admin-password-file");
    if (settings.tls.ca_file.empty()) settings.tls.ca_file = manifest.GetNodeSetting("tls-ca-file");
  } else if (settings.seed_addresses.empty() && settings.controller_addresses.empty()) {
    return absl::InvalidArgumentError("--dir or --seeds is required");
  }
  PAIRKV_TRY_VALUE(password, ReadPasswordFile(password_file));
  settings.password = password;
  return settings;
}

absl::Status MarkUsageError(absl::Status status) {
  status.SetPayload(kUsageErrorPayload, absl::Cord());
  return status;
}

int ReportStatus(const absl::Status& status) {
  if (status.ok()) return EXIT_SUCCESS;
  std::cerr << "pairkv: " << status.message() << '\n';
  return status.GetPayload(kUsageErrorPayload) ? kUsageExitCode : EXIT_FAILURE;
}

}  // namespace pairkv
