#include "cli/point_in_time.h"

#include <fmt/core.h>

#include <filesystem>
#include <thread>

#include "archive/feed_time.h"
#include "backup/directory_storage.h"
#include "cluster/connection_options.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr auto kArchivePollInterval = std::chrono::milliseconds(50);
// An archive that has not grown for this long has no archiver, or one that waits for a failover.
constexpr uint64_t kArchiveStallUs = 15'000'000;

absl::StatusOr<std::string> FindArchiveDirectory(const PointInTimeFlags& flags) {
  if (!flags.archive_directory.empty()) return flags.archive_directory;
  for (const char* name : {"feed", "../feed"}) {
    const std::filesystem::path path = std::filesystem::path(flags.backup.directory) / name;
    if (std::error_code error; is_directory(path, error)) return weakly_canonical(path, error);
  }
  return absl::NotFoundError(
      fmt::format("there is no directory `feed` in or beside {}; name the feed archive with --feed",
                  flags.backup.directory));
}

absl::StatusOr<FeedTimestamp> ResolveTime(const std::string& text, BackupStorage& archive,
                                          ProgressPrinter& printer) {
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(archive));
  if (text == "end" && !extent.is_recorded) return MakeUnknownEndError(archive, extent.end);
  if (text == "end") return extent.end;
  PAIRKV_TRY_VALUE(timestamp, MarkUsageError(ParseFeedTime(text, ReadUnixTimeUs())));
  if (timestamp <= extent.start) {
    return absl::OutOfRangeError(fmt::format("{} starts at {}, after {}", archive.GetPath(),
                                             FormatFeedTime(extent.start),
                                             FormatFeedTime(timestamp)));
  }
  PAIRKV_TRY(WaitForArchive(archive, timestamp, printer).status());
  return timestamp;
}

}  // namespace

CLI::Option* AddPointInTimeOptions(CLI::App& command, const std::string& time_option,
                                   PointInTimeFlags& flags) {
  AddBackupSelection(command, flags.backup);
  CLI::Option* time =
      command
          .add_option_function<std::string>(
              time_option, [&flags](const std::string& text) { flags.time = text; },
              R"(Replay the feed up to a time such as "14:03 UTC", a position, or "end")")
          ->type_name("TIME");
  command
      .add_option("--feed", flags.archive_directory,
                  "The feed archive; by default `feed` in or beside the backup directory")
      ->needs(time);
  return time;
}

void AddKeySelectionOptions(CLI::App& command, KeySelection& selection) {
  command.add_option("--prefix", selection.prefixes, "The keys that start with this; repeatable")
      ->default_str("")
      ->allow_extra_args(false);
  command
      .add_option_function<std::vector<std::string>>(
          "--key",
          [&selection](const std::vector<std::string>& keys) {
            selection.keys.insert(keys.begin(), keys.end());
          },
          "Exactly this key; repeatable")
      ->allow_extra_args(false);
}

uint64_t ReadUnixTimeUs() {
  return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() /
                               std::chrono::microseconds(1));
}

absl::StatusOr<ArchiveExtent> WaitForArchive(BackupStorage& archive, FeedTimestamp timestamp,
                                             ProgressPrinter& printer) {
  std::optional<FeedTimestamp> previous_end;
  for (uint64_t growth_time_us = ReadUnixTimeUs();;) {
    PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(archive));
    if (extent.end >= timestamp) return extent;
    const uint64_t now_us = ReadUnixTimeUs();
    if (previous_end.value_or(extent.end) != extent.end) growth_time_us = now_us;
    previous_end = extent.end;
    if (timestamp > now_us + 1'000'000 || now_us > growth_time_us + kArchiveStallUs) {
      return absl::OutOfRangeError(fmt::format(
          "{} ends at {}, before {}{}", archive.GetPath(), FormatFeedTime(extent.end),
          FormatFeedTime(timestamp),
          timestamp > now_us ? ", which is in the future" : ", and no archiver is extending it"));
    }
    printer.PrintLineIfDue("waiting for the archive, which ends at {}", FormatFeedTime(extent.end));
    std::this_thread::sleep_for(kArchivePollInterval);
  }
}

absl::Status ReadFeedUntil(FeedReplay& replay, FeedTimestamp until, ProgressPrinter& printer,
                           FeedReplay::EventObserver observe) {
  size_t event_count = 0;
  PAIRKV_TRY(replay.ReadEvents(until, [&](const FeedEvent& event, bool is_inside, bool is_outside) {
    observe(event, is_inside, is_outside);
    if (++event_count % 4096 != 0) return;
    printer.PrintLineIfDue("read the feed up to {}", FormatFeedTime(event.timestamp));
  }));
  if (replay.position() >= until) return absl::OkStatus();
  return absl::DataLossError(fmt::format("the feed archive is unreadable from {} to {}",
                                         FormatFeedTime(replay.position()), FormatFeedTime(until)));
}

BackupReader PointInTime::CreateReader() const {
  BackupReader reader = backup.value();
  if (replay != nullptr) replay->ExtendBackup(reader, timestamp);
  return reader;
}

std::string PointInTime::Describe() const {
  const std::string description = DescribeBackup(backup.value().manifest());
  if (replay == nullptr) return description;
  return fmt::format("{} and {} transactions up to {}", description, replay->transaction_count(),
                     FormatFeedTime(timestamp));
}

nlohmann::ordered_json PointInTime::ConvertToJson() const {
  nlohmann::ordered_json json = ConvertBackupToJson(backup.value().manifest());
  if (replay == nullptr) return json;
  json.update({{"until", FormatFeedTime(timestamp)},
               {"position", std::to_string(timestamp)},
               {"replayed_transactions", replay->transaction_count()}});
  return json;
}

absl::StatusOr<PointInTime> OpenPointInTime(const PointInTimeFlags& flags, KeySelection selection,
                                            ProgressPrinter& printer) {
  PAIRKV_TRY_VALUE(backups, OpenStorageForReading(flags.backup.directory));
  PointInTime point{std::move(backups)};
  if (!flags.time) {
    PAIRKV_TRY_VALUE(reader, OpenSelectedBackup(*point.backups, flags.backup));
    point.backup = std::move(reader);
    return point;
  }
  PAIRKV_TRY_VALUE(archive_directory, FindArchiveDirectory(flags));
  PAIRKV_TRY_VALUE(archive, OpenStorageForReading(archive_directory));
  point.archive = std::move(archive);
  PAIRKV_TRY_VALUE(timestamp, ResolveTime(*flags.time, *point.archive, printer));
  point.timestamp = timestamp;
  PAIRKV_TRY_VALUE(number, flags.backup.number ? absl::StatusOr<BackupNumber>(*flags.backup.number)
                                               : FindBackupBefore(*point.backups, timestamp));
  for (;; --number) {
    PAIRKV_TRY_VALUE(reader, BackupReader::Open(*point.backups, number));
    const BackupManifest& candidate = point.backup.emplace(std::move(reader)).manifest();
    if (IsBackupBefore(candidate, timestamp) &&
        !HasTransactionAfter(*point.archive, candidate, timestamp))
      break;
    if (flags.backup.number || number == 1) {
      return absl::OutOfRangeError(fmt::format("{} was taken after {}; use an earlier backup",
                                               DescribeBackup(candidate),
                                               FormatFeedTime(timestamp)));
    }
  }
  const BackupManifest& manifest = point.backup.value().manifest();
  PAIRKV_TRY_VALUE(replay,
                   FeedReplay::Create(*point.archive, manifest, timestamp, std::move(selection)));
  point.replay = std::move(replay);
  PAIRKV_TRY(ReadFeedUntil(*point.replay, timestamp, printer, [](const FeedEvent&, bool, bool) {}));
  return point;
}

}  // namespace pairkv
