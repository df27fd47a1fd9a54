// `pairkv import`.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <iostream>

#include "backup/import_guard.h"
#include "backup/import_writer.h"
#include "backup/json_lines.h"
#include "backup/redis_reader.h"
#include "cli/commands.h"
#include "cli/feed_pacer.h"
#include "cli/progress_printer.h"
#include "cluster/files.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kChunkBytes = size_t{64} << 20U;

struct ImportFlags {
  ConnectionOptions connection;
  std::string source;
  std::string source_password_file;
  std::string source_tls_ca_file;
  bool skips_unsupported = false;
  bool overwrites = false;
  uint32_t timeout_s = 60;
  bool is_quiet = false;
};

absl::Status ReadFileSource(const std::string& path, ImportSpool& spool) {
  if (path == "-") {
    std::ios::sync_with_stdio(false);
    return ReadJsonLines(std::cin, "stdin", spool);
  }
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is a directory; for a backup, use `pairkv backup restore` or `export`", path));
  }
  std::ifstream file(path, std::ios::binary);
  return file.is_open() ? ReadJsonLines(file, path, spool) : MakeFileError("open", path);
}

Json DescribeSkippedKey(std::string_view key, std::string_view reason) {
  return {{"key", Json::parse(FormatJsonBytes(key))}, {"reason", reason}};
}

// Returns the keys that are skipped.
absl::StatusOr<Json> ReadSource(const ImportFlags& flags, ImportSpool& spool) {
  Json skipped = Json::array();
  if (!IsRedisUrl(flags.source)) {
    PAIRKV_TRY(ReadFileSource(flags.source, spool));
    return skipped;
  }
  PAIRKV_TRY_VALUE(password, ReadPasswordFile(flags.source_password_file));
  PAIRKV_TRY_VALUE(report,
                   ReadRedisKeys({flags.source, password, flags.source_tls_ca_file}, spool));
  for (const std::string& warning : report.warnings) fmt::print(stderr, "warning: {}\n", warning);
  for (const auto& [key, reason] : report.unsupported_keys) {
    fmt::print(stderr, "unsupported key {}: {}\n", FormatJsonBytes(key), reason);
    skipped.push_back(DescribeSkippedKey(key, reason));
  }
  if (skipped.empty() || flags.skips_unsupported) return skipped;
  return absl::FailedPreconditionError(
      fmt::format("{} keys are not supported, and --skip-unsupported imports the other {}",
                  skipped.size(), spool.key_count()));
}

absl::Status AppendToMessage(const absl::Status& status, std::string_view text) {
  return {status.code(), fmt::format("{}; {}", std::string(status.message()), text)};
}

absl::Status RunImport(const ImportFlags& flags) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY(probe.FetchMap().status());
  PAIRKV_TRY_VALUE(spool, ImportSpool::Create(
                              [&](size_t key_count) {
                                printer.PrintLineIfDue("read and checked {} keys", key_count);
                              },
                              [&] { return probe.loop().GetUnixTimeMs(); }));
  absl::StatusOr<Json> skipped = ReadSource(flags, spool);
  if (!skipped.ok()) return AppendToMessage(skipped.status(), "nothing was written");

  const auto client = ClientCore::Create(
      probe.loop(),
      {.seed_addresses = probe.settings().seed_addresses, .password = probe.settings().password});
  PAIRKV_TRY(probe.Await<absl::Status>([&](auto done) { client->WaitForMap(std::move(done)); }));
  const Duration timeout = std::chrono::seconds(flags.timeout_s);
  if (!flags.overwrites) {
    const absl::Status status = CheckClusterHasOnlySpooledKeys(probe, *client, spool, timeout);
    if (!status.ok()) return AppendToMessage(status, "nothing was written");
  }
  ImportWriter writer(probe.loop(), *client, timeout);
  FeedPacer pacer(probe, printer, timeout);
  size_t key_count = 0;
  while (true) {
    absl::Status status =
        key_count < spool.key_count() ? pacer.WaitForCapacity() : absl::OkStatus();
    PAIRKV_TRY_VALUE(keys, spool.ReadKeys(pacer.chunk_bytes().value_or(kChunkBytes)));
    if (keys.empty()) break;
    key_count += keys.size();
    if (status.ok()) {
      status = probe.Await<absl::Status>(
          [&](auto done) { writer.WriteKeys(std::move(keys), std::move(done)); });
    }
    if (!status.ok()) return AppendToMessage(status, "other keys may be written, so import again");
    printer.PrintLineIfDue("wrote {} of {} keys", key_count, spool.key_count());
  }
  for (const std::string& key : spool.expired_keys()) {
    fmt::print(stderr, "skipped key {}: it has expired\n", FormatJsonBytes(key));
    skipped->push_back(DescribeSkippedKey(key, "it has expired"));
  }
  if (flags.connection.print_json) {
    fmt::print("{}", FormatJson(Json{{"keys", key_count},
                                     {"replaced_keys", writer.replaced_key_count()},
                                     {"skipped_keys", *skipped},
                                     {"seconds", printer.GetElapsedSeconds()}}));
  } else {
    fmt::print("imported {} keys in {:.1f} s; {} replaced an existing key, and {} were skipped\n",
               key_count, printer.GetElapsedSeconds(), writer.replaced_key_count(),
               skipped->size());
  }
  return absl::OkStatus();
}

}  // namespace

void AddImportCommand(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("import", "Write keys from JSON Lines, Redis or Valkey");
  ImportFlags& flags = BindCommand(command, exit_code, RunImport);
  command
      .add_option("--from,SOURCE", flags.source,
                  "A file, - for stdin, or redis[s]://[USER@]HOST[:PORT][/DATABASE]")
      ->required();
  AddConnectionOptions(command, flags.connection);
  command.add_option("--source-password-file", flags.source_password_file,
                     "File with the password of the Redis or Valkey server");
  command.add_option("--source-tls-ca-file", flags.source_tls_ca_file,
                     "For rediss://, trust this PEM certificate authority");
  command.add_flag("--skip-unsupported", flags.skips_unsupported,
                   "Import the other keys if the server has some of another type or above a limit");
  command.add_flag("--overwrite", flags.overwrites,
                   "Import into a cluster with other data, replacing keys of the same name");
  command.add_option("--timeout", flags.timeout_s, "Seconds to wait for an unavailable bucket")
      ->check(CLI::Range(1, 86'400));
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
}

}  // namespace pairkv
