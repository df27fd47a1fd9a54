// The options that every command which talks to a running cluster shares.
#ifndef PAIRKV_CLUSTER_CONNECTION_OPTIONS_H_
#define PAIRKV_CLUSTER_CONNECTION_OPTIONS_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/event_loop.h"

namespace CLI {
class App;
}

namespace pairkv {

// As typed by the user.
struct ConnectionOptions {
  std::string directory;                 // --dir; empty if --seeds was given.
  std::vector<std::string> seeds;        // --seeds
  std::string password_file;             // --password-file
  TlsOptions tls;                        // --tls-ca-file
  bool print_json = false;               // --json
  std::vector<std::string> controllers;  // --controllers
};

// For EventLoopOptions and ClientCoreOptions.
struct ConnectionSettings {
  std::vector<std::string> seed_addresses;
  std::string password;
  TlsOptions tls;
  std::vector<std::string> controller_addresses;  // Only known with --dir or --controllers.
};

// `options` must outlive `command`.
void AddConnectionOptions(CLI::App& command, ConnectionOptions& options);
// Follows AddConnectionOptions, for a command that needs no node.
void AddControllersOption(CLI::App& command, ConnectionOptions& options);

// Reads the password file. With a directory, ListEndpoints supplies the addresses, and
// cluster.json the defaults for the password file (the admin's) and the CA file.
absl::StatusOr<ConnectionSettings> ResolveConnection(const ConnectionOptions& options);

// Returns the exit code for `status`, after printing an error to stderr unless it is OK.
int ReportStatus(const absl::Status& status);

inline constexpr int kUsageExitCode = 2;
// For an error in the flags, which a restart cannot repair. ReportStatus gives it kUsageExitCode.
absl::Status MarkUsageError(absl::Status status);
template <typename Value>
absl::StatusOr<Value> MarkUsageError(absl::StatusOr<Value> result) {
  if (result.ok()) return result;
  return MarkUsageError(result.status());
}

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_CONNECTION_OPTIONS_H_
