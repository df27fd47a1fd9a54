// The backup commands that need no cluster, and the output that all backup commands share.
#ifndef PAIRKV_CLI_BACKUP_FILE_COMMANDS_H_
#define PAIRKV_CLI_BACKUP_FILE_COMMANDS_H_

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "backup/backup_writer.h"
#include "cli/progress_printer.h"

namespace pairkv {

struct BackupSelection {
  std::string directory;
  std::optional<BackupNumber> number;  // Empty for the newest.
};

void AddBackupFileCommands(CLI::App& backup, int& exit_code);  // list, verify, export
void AddRecoverCommand(CLI::App& backup, int& exit_code);
void AddBackupSelection(CLI::App& command, BackupSelection& selection);

// While this file exists, backup `number` is older than a `backup recover` that has not finished.
std::string FormatRecoveryMarkerName(BackupNumber number);
// As BackupReader::Open, but a backup with a recovery marker must be selected by its number.
absl::StatusOr<BackupReader> OpenSelectedBackup(BackupStorage& storage,
                                                const BackupSelection& selection);

std::string FormatTime(int64_t unix_time_ms);
std::string DescribeBackup(const BackupManifest& manifest);
nlohmann::ordered_json ConvertBackupToJson(const BackupManifest& manifest);
// `details` are added to the JSON form.
void PrintNewBackup(const BackupResult& result, const ProgressPrinter& printer, bool prints_json,
                    const nlohmann::ordered_json& details);
void PrintUnprovenBuckets(const BackupManifest& manifest);
// Calls `run` with the index of each of up to four threads, where 0 is the calling one. Returns the
// first failure.
absl::Status RunInThreads(absl::FunctionRef<absl::Status(size_t)> run);
absl::Status VerifyBackup(const BackupReader& reader, ProgressPrinter& printer);

}  // namespace pairkv

#endif  // PAIRKV_CLI_BACKUP_FILE_COMMANDS_H_
