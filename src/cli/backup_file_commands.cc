#include "cli/backup_file_commands.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <future>
#include <map>

#include "backup/backup_catalog.h"
#include "backup/directory_storage.h"
#include "backup/json_lines.h"
#include "cli/commands.h"
#include "cli/point_in_time.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "protocol/keys.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;

struct FileFlags {
  PointInTimeFlags point;  // Only export has a time.
  bool prints_json = false;
  bool is_quiet = false;
  bool is_quick = false;    // list
  KeySelection keys;        // export
  std::string output_file;  // export
};

std::string_view GetStateName(BackupState state) {
  if (state == BackupState::kComplete) return "complete";
  return state == BackupState::kIncomplete ? "incomplete" : "damaged";
}

absl::StatusOr<std::vector<CatalogItem>> ReadCatalog(BackupStorage& storage, CatalogCheck check,
                                                     ProgressPrinter& printer) {
  return ListBackups(storage, check, [&](uint64_t byte_count) {
    printer.PrintLineIfDue("checked {} of data files", FormatByteCount(byte_count));
  });
}

Json ConvertCatalogToJson(const std::vector<CatalogItem>& items) {
  Json backups = Json::array();
  for (const CatalogItem& item : items) {
    Json json = item.manifest ? ConvertBackupToJson(*item.manifest) : Json{{"backup", item.number}};
    json.update({{"state", GetStateName(item.state)}, {"stored_bytes", item.stored_bytes}});
    if (!item.problem.empty()) json["problem"] = item.problem;
    backups.push_back(std::move(json));
  }
  return backups;
}

void PrintCatalog(const std::vector<CatalogItem>& items) {
  constexpr const char* kRowFormat = "{:>6}  {:20}  {:>10}  {:>12}  {}{}\n";
  fmt::print(kRowFormat, "BACKUP", "TIME", "KEYS", "STORED", "STATE", "");
  for (const CatalogItem& item : items) {
    std::string note = item.problem.empty() ? "" : ": " + item.problem;
    if (item.manifest && !item.manifest->unproven_buckets.empty()) {
      note += fmt::format(" ({} unproven buckets)", item.manifest->unproven_buckets.size());
    }
    fmt::print(kRowFormat, item.number,
               item.manifest ? FormatTime(item.manifest->unix_time_ms) : "-",
               item.manifest ? std::to_string(item.manifest->user_key_count) : "-",
               FormatByteCount(item.stored_bytes), GetStateName(item.state), note);
  }
}

absl::Status CheckNoneDamaged(const std::vector<CatalogItem>& items) {
  const auto damaged = std::ranges::find(items, BackupState::kDamaged, &CatalogItem::state);
  if (damaged == items.end()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} of {} backups are damaged, first backup {}: {}",
                  std::ranges::count(items, BackupState::kDamaged, &CatalogItem::state),
                  items.size(), damaged->number, damaged->problem));
}

absl::Status RunList(const FileFlags& flags) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(storage, OpenStorageForReading(flags.point.backup.directory));
  const CatalogCheck check =
      flags.is_quick ? CatalogCheck::kFileSizes : CatalogCheck::kFileChecksums;
  PAIRKV_TRY_VALUE(items, ReadCatalog(*storage, check, printer));
  if (flags.prints_json) {
    fmt::print("{}", FormatJson(Json{{"backups", ConvertCatalogToJson(items)}}));
  } else {
    PrintCatalog(items);
  }
  return CheckNoneDamaged(items);
}

// Sets `json` to what it has checked so far.
absl::Status VerifySelection(const FileFlags& flags, Json& json) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(storage, OpenStorageForReading(flags.point.backup.directory));
  PAIRKV_TRY_VALUE(reader, BackupReader::Open(*storage, flags.point.backup.number));
  json = ConvertBackupToJson(reader.manifest());
  PAIRKV_TRY(VerifyBackup(reader, printer));
  if (!flags.prints_json) fmt::print("{} is whole\n", DescribeBackup(reader.manifest()));
  PrintUnprovenBuckets(reader.manifest());
  if (flags.point.backup.number) return absl::OkStatus();
  PAIRKV_TRY_VALUE(items, ReadCatalog(*storage, CatalogCheck::kFileChecksums, printer));
  json["backups"] = ConvertCatalogToJson(items);
  PAIRKV_TRY(CheckNoneDamaged(items));
  if (flags.prints_json) return absl::OkStatus();
  fmt::print("the files of all {} complete backups have the right checksums\n",
             std::ranges::count(items, BackupState::kComplete, &CatalogItem::state));
  if (const CatalogItem& last = items.back(); last.state == BackupState::kIncomplete) {
    fmt::print("backup {} is incomplete: {}\n", last.number, last.problem);
  }
  return absl::OkStatus();
}

absl::Status RunVerify(const FileFlags& flags) {
  Json json = Json::object();
  absl::Status status = VerifySelection(flags, json);
  json["ok"] = status.ok();
  if (!status.ok()) json["problem"] = std::string(status.message());
  if (flags.prints_json) fmt::print("{}", FormatJson(json));
  return status;
}

// Returns the number of lines.
absl::StatusOr<size_t> WriteJsonLines(const BackupReader& reader, const FileFlags& flags,
                                      ProgressPrinter& printer, std::FILE* output) {
  const std::string name = flags.output_file.empty() ? "stdout" : flags.output_file;
  size_t key_count = 0;
  for (BucketId bucket = 0; bucket < reader.manifest().bucket_count; ++bucket) {
    PAIRKV_TRY_VALUE(content, reader.ReadBucket(bucket));
    std::erase_if(content.records, [&](const EncodedRecord& record) {
      return IsTokenKey(record.key) || !flags.keys.Contains(record.key);
    });
    std::ranges::sort(content.records, {}, &EncodedRecord::key);
    for (const EncodedRecord& record : content.records)
      fmt::print(output, "{}", FormatJsonLine(record));
    key_count += content.records.size();
    printer.PrintLineIfDue("exported {} keys from {} of {} buckets", key_count, bucket + 1,
                           reader.manifest().bucket_count);
  }
  PAIRKV_TRY(CheckResult(std::fflush(output), "write", name));
  return key_count;
}

// The file only appears once it is complete.
absl::StatusOr<size_t> WriteJsonFile(const BackupReader& reader, const FileFlags& flags,
                                     ProgressPrinter& printer) {
  const std::string& path = flags.output_file;
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return absl::AlreadyExistsError(fmt::format("{} already exists", path));
  }
  const std::string partial_path = path + ".partial";
  umask(S_IRWXG | S_IRWXO);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(partial_path.c_str(), "w"),
                                                             std::fclose);
  if (file == nullptr) return MakeFileError("create", partial_path);
  PAIRKV_TRY_VALUE(key_count, WriteJsonLines(reader, flags, printer, file.get()));
  PAIRKV_TRY(CheckResult(fsync(fileno(file.get())), "sync", partial_path));
  PAIRKV_TRY(CheckResult(std::rename(partial_path.c_str(), path.c_str()), "rename", partial_path));
  return key_count;
}

absl::Status RunExport(const FileFlags& flags) {
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(point, OpenPointInTime(flags.point, flags.keys, printer));
  const BackupReader reader = point.CreateReader();
  // A reader of a pipe would take the lines before a damaged bucket for the whole export.
  PAIRKV_TRY(VerifyBackup(point.backup.value(), printer));
  PrintUnprovenBuckets(reader.manifest());
  PAIRKV_TRY_VALUE(key_count, flags.output_file.empty()
                                  ? WriteJsonLines(reader, flags, printer, stdout)
                                  : WriteJsonFile(reader, flags, printer));
  printer.PrintLine("exported {} keys from {}", key_count, point.Describe());
  if (flags.prints_json && !flags.output_file.empty()) {
    Json json = point.ConvertToJson();
    json["exported_keys"] = key_count;
    fmt::print("{}", FormatJson(json));
  }
  return absl::OkStatus();
}

FileFlags& AddFileCommand(CLI::App& command, int& exit_code,
                          absl::Status (*run)(const FileFlags&)) {
  FileFlags& flags = BindCommand(command, exit_code, run);
  command.add_flag("--json", flags.prints_json, "Print the result as JSON");
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
  return flags;
}

void AddDirectoryOption(CLI::App& command, BackupSelection& selection) {
  command.add_option("--from,PATH", selection.directory, "The backup directory")->required();
}

}  // namespace

void AddBackupFileCommands(CLI::App& backup, int& exit_code) {
  CLI::App& list =
      *backup.add_subcommand("list", "Show the backups of a directory and their state");
  FileFlags& list_flags = AddFileCommand(list, exit_code, RunList);
  AddDirectoryOption(list, list_flags.point.backup);
  list.add_flag("--quick", list_flags.is_quick,
                "Check the sizes of data files, not their checksums");

  CLI::App& verify = *backup.add_subcommand(
      "verify", "Read a backup as a restore would; without --backup, also check all other files");
  AddBackupSelection(verify, AddFileCommand(verify, exit_code, RunVerify).point.backup);

  CLI::App& export_command = *backup.add_subcommand("export", "Write a backup as JSON Lines");
  FileFlags& export_flags = AddFileCommand(export_command, exit_code, RunExport);
  AddPointInTimeOptions(export_command, "--until", export_flags.point);
  AddKeySelectionOptions(export_command, export_flags.keys);
  export_command.add_option("--to", export_flags.output_file, "A new file, instead of stdout");
}

void AddBackupSelection(CLI::App& command, BackupSelection& selection) {
  AddDirectoryOption(command, selection);
  command
      .add_option_function<BackupNumber>(
          "--backup", [&selection](BackupNumber number) { selection.number = number; },
          "The number from `pairkv backup list`; by default the newest")
      ->check(CLI::Range(1, 999'999'999));
}

std::string FormatRecoveryMarkerName(BackupNumber number) {
  return fmt::format("unfinished-recovery-after-{}", number);
}

absl::StatusOr<BackupReader> OpenSelectedBackup(BackupStorage& storage,
                                                const BackupSelection& selection) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  const BackupNumber newest = FindNewestBackup(files);
  if (!selection.number && files.contains(FormatRecoveryMarkerName(newest))) {
    return absl::FailedPreconditionError(fmt::format(
        "the last `backup recover` to {0} wrote no backup, and backup {1} is older; repeat that "
        "command, or accept the older data with --backup {1}",
        storage.GetPath(), newest));
  }
  return BackupReader::Open(storage, selection.number);
}

std::string FormatTime(int64_t unix_time_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(unix_time_ms / 1000));
}

std::string DescribeBackup(const BackupManifest& manifest) {
  return fmt::format("backup {} ({}, {} keys, {})", manifest.number,
                     FormatTime(manifest.unix_time_ms), manifest.user_key_count,
                     FormatByteCount(manifest.record_bytes));
}

Json ConvertBackupToJson(const BackupManifest& manifest) {
  Json unproven = Json::array();
  for (const auto& [bucket, reason] : manifest.unproven_buckets) {
    unproven.push_back({{"bucket", bucket}, {"reason", reason}});
  }
  return {{"backup", manifest.number},
          {"time", FormatTime(manifest.unix_time_ms)},
          {"cluster_id", fmt::format("{:016x}", manifest.cluster_id)},
          {"buckets", manifest.bucket_count},
          {"keys", manifest.user_key_count},
          {"data_bytes", manifest.record_bytes},
          {"unproven_buckets", unproven}};
}

void PrintNewBackup(const BackupResult& result, const ProgressPrinter& printer, bool prints_json,
                    const Json& details) {
  if (!prints_json) {
    return fmt::print("{} is complete; stored {} in {:.1f} s\n", DescribeBackup(result.manifest),
                      FormatByteCount(result.stored_bytes), printer.GetElapsedSeconds());
  }
  Json json = ConvertBackupToJson(result.manifest);
  json.update({{"stored_bytes", result.stored_bytes},
               {"committed_prepared_writes", result.committed_write_count},
               {"aborted_prepared_writes", result.aborted_write_count},
               {"seconds", printer.GetElapsedSeconds()}});
  json.update(details);
  fmt::print("{}", FormatJson(json));
}

void PrintUnprovenBuckets(const BackupManifest& manifest) {
  std::map<std::string_view, std::vector<BucketId>> buckets_by_reason;
  for (const auto& [bucket, reason] : manifest.unproven_buckets) {
    buckets_by_reason[reason].push_back(bucket);
  }
  for (const auto& [reason, buckets] : buckets_by_reason) {
    fmt::print(stderr, "not proven current, because {}: buckets {}\n", reason,
               fmt::join(buckets, " "));
  }
}

absl::Status RunInThreads(absl::FunctionRef<absl::Status(size_t)> run) {
  std::vector<std::future<absl::Status>> results;
  for (size_t index = 1; index < std::min(std::thread::hardware_concurrency(), 4U); ++index) {
    results.push_back(std::async(std::launch::async, run, index));
  }
  absl::Status status = run(0);
  for (std::future<absl::Status>& result : results) status.Update(result.get());
  return status;
}

absl::Status VerifyBackup(const BackupReader& reader, ProgressPrinter& printer) {
  const BackupManifest& manifest = reader.manifest();
  std::atomic<BucketId> next_bucket = 0;
  const absl::Status status = RunInThreads([&](size_t thread_index) -> absl::Status {
    for (BucketId bucket = next_bucket++; bucket < manifest.bucket_count; bucket = next_bucket++) {
      PAIRKV_TRY(reader.ReadBucket(bucket).status());
      if (thread_index != 0) continue;
      printer.PrintLineIfDue("verified {} of {} buckets", bucket, manifest.bucket_count);
    }
    return absl::OkStatus();
  });
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(
      fmt::format("backup {} is damaged: {}", manifest.number, std::string(status.message())));
}

}  // namespace pairkv
