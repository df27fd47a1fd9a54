// The options and the steps that the commands share which combine a backup with the feed.
#ifndef PAIRKV_CLI_POINT_IN_TIME_H_
#define PAIRKV_CLI_POINT_IN_TIME_H_

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>
#include <string>

#include "archive/feed_replay.h"
#include "cli/backup_file_commands.h"

namespace pairkv {

struct PointInTimeFlags {
  BackupSelection backup;
  std::optional<std::string> time;  // As typed. Without it, the state is that of the backup.
  std::string archive_directory;    // Empty for `feed` in or beside the backup directory.
};

// Adds --from, --backup, --feed, and `time_option`, which it returns.
CLI::Option* AddPointInTimeOptions(CLI::App& command, const std::string& time_option,
                                   PointInTimeFlags& flags);
void AddKeySelectionOptions(CLI::App& command, KeySelection& selection);

uint64_t ReadUnixTimeUs();
// Returns the extent of `archive` once it reaches `timestamp`. It waits only while an archiver
// extends the archive, and not for the future.
absl::StatusOr<ArchiveExtent> WaitForArchive(BackupStorage& archive, FeedTimestamp timestamp,
                                             ProgressPrinter& printer);
// As FeedReplay::ReadEvents, with progress lines. Fails unless the archive reaches `until`.
absl::Status ReadFeedUntil(FeedReplay& replay, FeedTimestamp until, ProgressPrinter& printer,
                           FeedReplay::EventObserver observe);

struct PointInTime {
  std::unique_ptr<BackupStorage> backups;
  std::unique_ptr<BackupStorage> archive;  // These three are only set with a time.
  std::unique_ptr<FeedReplay> replay;      // It has read up to `timestamp`.
  FeedTimestamp timestamp = 0;
  std::optional<BackupReader> backup;  // Returns the state of the backup itself.

  // Returns a reader of the state at `timestamp`, in the selected keys. This object outlives it.
  BackupReader CreateReader() const;
  std::string Describe() const;
  nlohmann::ordered_json ConvertToJson() const;
};

absl::StatusOr<PointInTime> OpenPointInTime(const PointInTimeFlags& flags, KeySelection selection,
                                            ProgressPrinter& printer);

}  // namespace pairkv

#endif  // PAIRKV_CLI_POINT_IN_TIME_H_
