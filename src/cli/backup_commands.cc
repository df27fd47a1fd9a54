// `pairkv backup create` and `restore`, which need a running cluster.
#include <fmt/core.h>

#include <optional>

#include "backup/backup_creator.h"
#include "backup/backup_restorer.h"
#include "backup/directory_storage.h"
#include "cli/backup_file_commands.h"
#include "cli/commands.h"
#include "cli/point_in_time.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kProgressInterval = std::chrono::milliseconds(100);

struct CreateFlags {
  ConnectionOptions connection;
  std::string directory;
  bool is_full = false;
  uint32_t max_hold_ms = ToMilliseconds(CreateOptions().max_hold);
  uint32_t node_rate_mb = CreateOptions().node_bytes_per_second / 1'000'000;
  uint32_t timeout_s = 60;
  bool is_quiet = false;
};

struct RestoreFlags {
  ConnectionOptions connection;
  PointInTimeFlags point;
  bool accepts_unproven = false;
  bool is_standby = false;
  uint32_t timeout_s = 60;
  bool is_quiet = false;
};

// Calls `print` at intervals while it exists.
class ProgressTimer {
 public:
  ProgressTimer(Runtime& runtime, Callback print)
      : timer_(runtime, [this, print = std::move(print)]() mutable {
          print();
          timer_.Start(kProgressInterval);
        }) {
    timer_.Start(kProgressInterval);
  }

 private:
  Timer timer_;
};

void PrintCreateProgress(const CreateProgress& progress, ProgressPrinter& printer) {
  if (progress.is_waiting_for_cut) {
    return printer.PrintLineIfDue("waiting for a consistent cut: {}", progress.last_failure);
  }
  printer.PrintLineIfDue("cut {}: read {} of {} buckets; received {}{}{}", progress.cut_count,
                         progress.read_bucket_count, progress.bucket_count,
                         FormatByteCount(progress.received_bytes),
                         progress.last_failure.empty() ? "" : "; ", progress.last_failure);
}

absl::Status RunCreate(const CreateFlags& flags) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY(probe.FetchMap().status());
  PAIRKV_TRY_VALUE(storage,
                   OpenStorageForWriting(flags.directory, std::chrono::seconds(flags.timeout_s)));
  PAIRKV_TRY_VALUE(writer, BackupWriter::Open(*storage, flags.is_full));
  if (!writer->base_status().ok()) {
    fmt::print(stderr, "warning: the previous backup is damaged, so this one is full: {}\n",
               std::string(writer->base_status().message()));
  }
  std::optional<BackupCreator> creator;
  const ProgressTimer timer(probe.loop(), [&] {
    if (creator) PrintCreateProgress(creator->GetProgress(), printer);
  });
  const CreateOptions options{.seed_addresses = probe.settings().seed_addresses,
                              .password = probe.settings().password,
                              .max_hold = std::chrono::milliseconds(flags.max_hold_ms),
                              .timeout = std::chrono::seconds(flags.timeout_s),
                              .node_bytes_per_second = size_t{flags.node_rate_mb} * 1'000'000};
  PAIRKV_TRY_VALUE(result, probe.Await<absl::StatusOr<BackupResult>>([&](auto done) {
    creator.emplace(probe.loop(), options, *writer, std::move(done));
  }));
  const CreateProgress progress = creator->GetProgress();
  printer.PrintLine("cut {}: read {} of {} buckets; received {}", progress.cut_count,
                    progress.read_bucket_count, progress.bucket_count,
                    FormatByteCount(progress.received_bytes));
  PrintNewBackup(result, printer, flags.connection.print_json,
                 {{"received_bytes", progress.received_bytes},
                  {"cuts", progress.cut_count},
                  {"holds", progress.hold_count},
                  {"hold_ms", static_cast<double>(progress.hold_duration.count()) / 1000}});
  return absl::OkStatus();
}

absl::Status RunRestorePhases(ClusterProbe& probe, const RestoreOptions& options,
                              const BackupReader& reader, RestoreJob& job) {
  const ClientCoreOptions client_options{.seed_addresses = probe.settings().seed_addresses,
                                         .password = probe.settings().password};
  BackupRestorer restorer(probe.loop(), client_options, options, reader, job);
  for (const RestorePhase phase : kRestorePhases) {
    PAIRKV_TRY(RunInThreads([&](size_t thread_index) -> absl::Status {
      if (thread_index == 0) {
        return probe.Await<absl::Status>(
            [&](auto done) { restorer.RunPhase(phase, std::move(done)); });
      }
      if (phase != RestorePhase::kWrite) return absl::OkStatus();
      PAIRKV_TRY_VALUE(own_probe, ClusterProbe::Create(probe.settings()));
      BackupRestorer writer(own_probe.loop(), client_options, options, reader, job);
      return own_probe.Await<absl::Status>(
          [&](auto done) { writer.RunPhase(phase, std::move(done)); });
    }));
  }
  return absl::OkStatus();
}

absl::Status RunRestore(const RestoreFlags& flags) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(point, OpenPointInTime(flags.point, {}, printer));
  const BackupReader reader = point.CreateReader();
  const BackupManifest& manifest = reader.manifest();
  if (!manifest.unproven_buckets.empty() && !flags.accepts_unproven) {
    PrintUnprovenBuckets(manifest);
    return absl::FailedPreconditionError(
        fmt::format("{} buckets of backup {} may lack acknowledged writes; --accept-unproven "
                    "restores it anyway",
                    manifest.unproven_buckets.size(), manifest.number));
  }
  if (flags.is_standby && (flags.point.time || !manifest.unproven_buckets.empty() ||
                           manifest.entries[0].max_version == 0)) {
    return MarkUsageError(absl::InvalidArgumentError(
        "--standby needs a backup from `pairkv backup create` of this release, and no --until"));
  }
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY(probe.FetchMap().status());
  printer.PrintLine("restoring {}", point.Describe());
  PAIRKV_TRY(VerifyBackup(point.backup.value(), printer));

  RestoreJob job(manifest, probe.loop().GenerateRandom());
  const ProgressTimer timer(probe.loop(), [&] {
    const RestoreProgress progress = job.GetProgress();
    printer.PrintLineIfDue("restored {} of {} buckets; wrote {}", progress.restored_bucket_count,
                           manifest.bucket_count, FormatByteCount(progress.written_bytes));
  });
  const absl::Status status = RunRestorePhases(
      probe, {.timeout = std::chrono::seconds(flags.timeout_s), .is_standby = flags.is_standby},
      reader, job);
  if (absl::IsUnavailable(status)) {
    return absl::UnavailableError(
        fmt::format("{}; run the command with --backup {}{} to resume the restore",
                    std::string(status.message()), manifest.number,
                    flags.point.time ? fmt::format(" --until {}", point.timestamp) : ""));
  }
  PAIRKV_TRY(status);
  const RestoreProgress progress = job.GetProgress();
  if (flags.connection.print_json) {
    Json json = point.ConvertToJson();
    json.update({{"resumed", progress.is_resumed},
                 {"written_bytes", progress.written_bytes},
                 {"seconds", printer.GetElapsedSeconds()}});
    fmt::print("{}", FormatJson(json));
  } else {
    fmt::print("restored {} in {:.1f} s{}\n", point.Describe(), printer.GetElapsedSeconds(),
               progress.is_resumed ? fmt::format(", resumed after an interruption at bucket {}",
                                                 progress.first_bucket)
                                   : "");
  }
  return absl::OkStatus();
}

void AddCreateCommand(CLI::App& backup, int& exit_code) {
  CLI::App& command = *backup.add_subcommand(
      "create", "Take a consistent backup of a serving cluster, storing only what has changed");
  CreateFlags& flags = BindCommand(command, exit_code, RunCreate);
  command.add_option("--to", flags.directory, "The backup directory")->required();
  AddConnectionOptions(command, flags.connection);
  command.add_flag("--full", flags.is_full, "Store everything, and depend on no earlier backup");
  command
      .add_option("--max-hold-ms", flags.max_hold_ms,
                  "Repeat a cut if a node takes longer to answer; commits wait meanwhile")
      ->check(CLI::Range(int64_t{2}, ToMilliseconds(kMaxHoldTimeout) / 2));
  command.add_option("--node-rate-mb", flags.node_rate_mb, "MB per second to read from each node")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--timeout", flags.timeout_s, "Seconds to wait until all buckets serve")
      ->check(CLI::Range(1, 86'400));
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
}

void AddRestoreCommand(CLI::App& backup, int& exit_code) {
  CLI::App& command =
      *backup.add_subcommand("restore", "Fill an empty cluster from a backup, or resume that");
  RestoreFlags& flags = BindCommand(command, exit_code, RunRestore);
  AddPointInTimeOptions(command, "--until", flags.point);
  AddConnectionOptions(command, flags.connection);
  command.add_flag("--standby", flags.is_standby,
                   "Keep the cluster read-only, for `pairkv standby follow`");
  command.add_flag("--accept-unproven", flags.accepts_unproven,
                   "Restore a backup from `recover` that has buckets not proven current");
  command.add_option("--timeout", flags.timeout_s, "Seconds to wait for an unavailable bucket")
      ->check(CLI::Range(1, 86'400));
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
}

}  // namespace

void AddBackupCommands(CLI::App& app, int& exit_code) {
  CLI::App& backup = *app.add_subcommand("backup", "Create, check, restore and export backups");
  backup.require_subcommand(1);
  AddCreateCommand(backup, exit_code);
  AddRestoreCommand(backup, exit_code);
  AddBackupFileCommands(backup, exit_code);
  AddRecoverCommand(backup, exit_code);
}

}  // namespace pairkv
