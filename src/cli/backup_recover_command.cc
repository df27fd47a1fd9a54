// `pairkv backup recover`.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "backup/directory_storage.h"
#include "backup/disk_recovery.h"
#include "cli/backup_file_commands.h"
#include "cli/commands.h"
#include "cluster/manifest.h"
#include "cluster/status_macros.h"
#include "runtime/data_directory.h"

namespace pairkv {
namespace {

struct RecoverFlags {
  std::string backup_directory;
  std::string cluster_directory;
  std::vector<std::string> data_directories;
  size_t node_count = 0;
  bool prints_json = false;
  bool is_quiet = false;
};

// Adds the nodes of --dir to `flags.data_directories`, and sets `flags.node_count`.
absl::Status ResolveDirectories(RecoverFlags& flags) {
  for (const std::string& directory : flags.data_directories) {
    if (std::error_code error; std::filesystem::is_directory(directory, error)) continue;
    return absl::NotFoundError(fmt::format("{} is not a directory", directory));
  }
  if (!flags.cluster_directory.empty()) {
    PAIRKV_TRY_VALUE(manifest, LoadManifest(flags.cluster_directory));
    if (flags.node_count == 0 && manifest.remote_seeds.empty() && flags.data_directories.empty()) {
      flags.node_count = manifest.nodes.size();
    }
    for (const ProcessRecord& node : manifest.nodes) {
      flags.data_directories.push_back(std::filesystem::path(flags.cluster_directory) /
                                       node.GetName());
    }
  }
  if (flags.data_directories.empty()) {
    return absl::InvalidArgumentError("--dir or the data directories of the nodes are required");
  }
  if (flags.node_count >= flags.data_directories.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--nodes must give the number of nodes that the cluster had on all hosts, at least {}",
      flags.data_directories.size()));
}

// Returns the name of the marker, or "" if `directory` has no backup that needs one.
absl::StatusOr<std::string> CreateRecoveryMarker(const std::string& directory) {
  if (std::error_code error; !std::filesystem::is_directory(directory, error)) return "";
  PAIRKV_TRY_VALUE(storage, OpenStorageForWriting(directory));
  PAIRKV_TRY_VALUE(files, storage->ListFiles());
  const BackupNumber newest = FindNewestBackup(files);
  if (newest == 0) return "";
  std::string name = FormatRecoveryMarkerName(newest);
  PAIRKV_TRY(storage->AppendBytes(name, ""));
  PAIRKV_TRY(storage->SyncFile(name));
  return name;
}

void PrintRecoveredBackup(const BackupResult& result, int64_t complete_unix_time_ms,
                          const ProgressPrinter& printer, bool prints_json) {
  nlohmann::ordered_json time;
  if (complete_unix_time_ms != 0) time = FormatTime(complete_unix_time_ms);
  PrintNewBackup(result, printer, prints_json, {{"complete_until", time}});
  if (prints_json) return;
  if (time.is_null())
    return fmt::print("The disks do not show up to which time it has all writes\n");
  fmt::print(
      "Its buckets{} are complete up to {}. If the cluster ran after that time, check that "
      "the directories are the current ones\n",
      result.manifest.unproven_buckets.empty() ? "" : ", apart from those named below,",
      time.get<std::string>());
}

absl::Status RunRecover(const RecoverFlags& given_flags) {
  RecoverFlags flags = given_flags;
  PAIRKV_TRY_VALUE(marker_name, CreateRecoveryMarker(flags.backup_directory));
  ProgressPrinter printer(flags.is_quiet);
  spdlog::set_level(spdlog::level::off);  // The log's messages describe what a node would do.
  PAIRKV_TRY(ResolveDirectories(flags));
  PAIRKV_TRY_VALUE(loop, EventLoop::Create({.use_io_uring_for_disk = false}));
  // Their locks prove that no node is running, and keep any from starting.
  std::vector<std::pair<std::string, std::unique_ptr<Disk>>> disks;
  for (const std::string& directory : flags.data_directories) {
    if (std::error_code error; !std::filesystem::exists(directory, error)) {
      fmt::print(stderr, "warning: {} is missing\n", directory);
    } else if (auto disk = loop->OpenDisk(directory); disk.ok()) {
      disks.emplace_back(directory, *std::move(disk));
    } else {
      return absl::FailedPreconditionError(fmt::format(
          "{}; all nodes must be stopped, and each directory named once. While all buckets serve, "
          "`pairkv backup create` works without etcd",
          std::string(disk.status().message())));
    }
  }
  PAIRKV_TRY_VALUE(storage, OpenStorageForWriting(flags.backup_directory));
  PAIRKV_TRY_VALUE(writer, BackupWriter::Open(*storage, /*is_full=*/true));
  DiskRecovery recovery(*loop, *writer);
  for (const auto& [directory, disk] : disks) {
    DiskEvidence evidence{InspectDiskOrigin(directory), ReadStoredMap(directory),
                          ReadLogModificationTimeMs(directory)};
    PAIRKV_TRY_VALUE(summary, recovery.ReadDisk(*disk, directory, std::move(evidence)));
    if (summary.node == kNoNode) {
      fmt::print(stderr, "warning: {} has no log, or a damaged one\n", directory);
    } else {
      printer.PrintLine("{}: node {} has {} copies", directory, summary.node, summary.copy_count);
    }
  }
  PAIRKV_TRY_VALUE(result, recovery.FinishBackup(flags.node_count));
  if (!marker_name.empty()) PAIRKV_TRY(storage->RemoveFile(marker_name));
  for (const auto& [node, defect] : recovery.proof().defects()) {
    fmt::print(stderr, "warning: the disk of node {} may lack writes: {}\n", node, defect);
  }
  PrintRecoveredBackup(result, recovery.proof().GetCompleteUnixTimeMs(), printer,
                       flags.prints_json);
  PrintUnprovenBuckets(result.manifest);
  if (result.manifest.unproven_buckets.empty()) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "{} of {} buckets are not proven current; add the missing disks, or restore this backup with "
      "--accept-unproven",
      result.manifest.unproven_buckets.size(), result.manifest.bucket_count));
}

}  // namespace

void AddRecoverCommand(CLI::App& backup, int& exit_code) {
  CLI::App& command = *backup.add_subcommand(
      "recover", "Build a backup from the disks of stopped nodes, after the loss of etcd");
  RecoverFlags& flags = BindCommand(command, exit_code, RunRecover);
  command.add_option("--to", flags.backup_directory, "The backup directory")->required();
  command.add_option("--dir", flags.cluster_directory, "Directory of `pairkv cluster up`");
  command.add_option("DATA_DIRECTORY", flags.data_directories, "The data directory of each node");
  command.add_option("--nodes", flags.node_count,
                     "The number of nodes that the cluster had; by default those of --dir");
  command.add_flag("--json", flags.prints_json, "Print the result as JSON");
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
}

}  // namespace pairkv
