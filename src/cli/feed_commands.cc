// The `pairkv feed` group, and its commands `read` and `info`, which need no cluster.
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <limits>

#include "archive/event_json.h"
#include "archive/feed_time.h"
#include "backup/directory_storage.h"
#include "cli/commands.h"
#include "cli/point_in_time.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

constexpr size_t kFeedOutputBytes = size_t{256} << 10U;
constexpr int kFollowIntervalMs = 20;

struct FeedReadFlags {
  std::string directory;
  uint64_t after = 0;
  std::optional<std::string> since;
  std::optional<std::string> until;
  KeySelection selection;
  bool follows = false;
  bool skips_gaps = false;
  bool prints_json = false;  // info
};

// Its methods fail with absl::StatusCode::kCancelled once the reader of stdout has gone.
class FeedPrinter {
 public:
  FeedPrinter(const FeedReadFlags& flags, ArchiveReader reader, FeedTimestamp since)
      : flags_(flags),
        reader_(reader),
        since_(since),
        is_at_start_(flags.after == 0 && !flags.since) {}

  FeedTimestamp position() const { return reader_.position(); }

  // Prints up to `until` or the end of the archive.
  absl::Status PrintEvents(FeedTimestamp until) {
    while (true) {
      absl::Status output_status;
      const auto print_event = [&](const FeedEvent& event) {
        PAIRKV_TRY(AddEvent(event));
        return output_status = output_.size() < kFeedOutputBytes ? absl::OkStatus() : Flush();
      };
      const absl::Status status = flags_.follows ? reader_.PollEvents(until, print_event)
                                                 : reader_.ReadEvents(until, print_event);
      PAIRKV_TRY(output_status);
      PAIRKV_TRY(Flush());
      if (!absl::IsDataLoss(status) && !absl::IsOutOfRange(status)) return status;
      if (is_at_start_ && absl::IsOutOfRange(status)) continue;
      if (!flags_.skips_gaps) {
        return absl::DataLossError(fmt::format(
            "{}; {}, or print gaps as lines with --skip-gaps", std::string(status.message()),
            absl::IsOutOfRange(status) ? "omit --since and --after to read from its start"
                                       : fmt::format("continue with --after {}", position())));
      }
      fmt::print(stderr, "warning: {}\n", std::string(status.message()));
      PAIRKV_TRY(AppendEventLine({FeedEventKind::kGap, position()}, {}, output_));
    }
  }

  // Reports an earlier gap that reaches `since`. `reader` is 1 before position().
  absl::Status CheckEarlierGap(ArchiveReader reader) {
    const FeedTimestamp start = position();
    // PrintEvents reports a damaged or pruned range that continues after `start`.
    reader.ReadEvents(start, [](const FeedEvent&) { return absl::OkStatus(); }).IgnoreError();
    if (AddEvent({FeedEventKind::kGap, start, reader.gap_end_ms()}).ok()) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("the feed has a gap that may reach {}; start after that, or use --skip-gaps",
                    FormatFeedTime((reader.gap_end_ms() + 1) * 1000)));
  }

  static absl::Status WaitForNextPoll() {
    pollfd output{.fd = STDOUT_FILENO};
    return poll(&output, 1, kFollowIntervalMs) > 0 ? absl::CancelledError() : absl::OkStatus();
  }

 private:
  absl::Status AddEvent(const FeedEvent& event) {
    const bool is_gap = event.kind == FeedEventKind::kGap;
    if (event.timestamp < since_ && !(is_gap && event.commit_time_ms >= since_ / 1000))
      return absl::OkStatus();
    if (!is_gap) {
      is_at_start_ = false;
    } else if (is_at_start_) {
      return absl::OkStatus();
    } else if (!flags_.skips_gaps) {
      return absl::DataLossError(
          fmt::format("the feed has a gap at {}", FormatFeedTime(event.timestamp)));
    }
    return AppendEventLine(event, flags_.selection, output_);
  }

  absl::Status Flush() {
    for (std::string_view bytes = output_; !bytes.empty();) {
      const ssize_t result = write(STDOUT_FILENO, bytes.data(), bytes.size());
      if (result < 0 && errno == EPIPE) return absl::CancelledError();
      if (result < 0 && errno == EAGAIN) {  // The parent process has made stdout non-blocking.
        pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
        poll(&output, 1, -1);
        continue;
      }
      PAIRKV_TRY(CheckResult(result, "write", "stdout"));
      bytes.remove_prefix(static_cast<size_t>(result));
    }
    output_.clear();
    return absl::OkStatus();
  }

  const FeedReadFlags& flags_;
  ArchiveReader reader_;
  FeedTimestamp since_;
  bool is_at_start_;  // The user has named no start, and no transaction has been read.
  std::string output_;
};

absl::StatusOr<FeedTimestamp> ParseOptionalTime(const std::optional<std::string>& text,
                                                FeedTimestamp default_timestamp) {
  if (!text) return default_timestamp;
  return MarkUsageError(ParseFeedTime(*text, ReadUnixTimeUs()));
}

absl::Status PrintFeed(const FeedReadFlags& flags) {
  PAIRKV_TRY_VALUE(since, ParseOptionalTime(flags.since, 0));
  PAIRKV_TRY_VALUE(until, ParseOptionalTime(flags.until, std::numeric_limits<uint64_t>::max()));
  if (since > until) {
    return MarkUsageError(absl::InvalidArgumentError(fmt::format(
        "--since {} is after --until {}", FormatFeedTime(since), FormatFeedTime(until))));
  }
  PAIRKV_TRY_VALUE(archive, OpenStorageForReading(flags.directory));
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(*archive));
  if (flags.after > extent.end) {
    return absl::OutOfRangeError(
        fmt::format("--after {} is no position of {}, which ends at position {}", flags.after,
                    flags.directory, extent.end));
  }
  if (!flags.follows) {
    ProgressPrinter printer(/*is_quiet=*/true);
    if (flags.until) PAIRKV_TRY(WaitForArchive(*archive, until, printer).status());
    if (!flags.until && extent.is_recorded) until = extent.end;  // Else the reader fails there.
  }
  const FeedTimestamp start =
      flags.since ? std::min(std::max<FeedTimestamp>(since, 2) - 1, extent.end) : flags.after;
  FeedPrinter printer(flags, ArchiveReader(*archive, extent.cluster_id, start), since);
  if (flags.since) PAIRKV_TRY(printer.CheckEarlierGap({*archive, extent.cluster_id, start - 1}));
  while (true) {
    PAIRKV_TRY(printer.PrintEvents(until));
    if (!flags.follows || printer.position() >= until) return absl::OkStatus();
    PAIRKV_TRY(FeedPrinter::WaitForNextPoll());
  }
}

absl::Status RunFeedRead(const FeedReadFlags& flags) {
  const absl::Status status = PrintFeed(flags);
  return absl::IsCancelled(status) ? absl::OkStatus() : status;
}

absl::Status RunFeedInfo(const FeedReadFlags& flags) {
  PAIRKV_TRY_VALUE(archive, OpenStorageForReading(flags.directory));
  PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(*archive));
  PAIRKV_TRY_VALUE(missing_ranges, FindMissingRanges(*archive, extent));
  const std::string cluster_id = fmt::format("{:016x}", extent.cluster_id);
  if (flags.prints_json) {
    fmt::print("{}", FormatJson(nlohmann::ordered_json{{"cluster_id", cluster_id},
                                                       {"start", FormatFeedTime(extent.start)},
                                                       {"end", FormatFeedTime(extent.end)},
                                                       {"end_position", std::to_string(extent.end)},
                                                       {"stored_bytes", extent.stored_bytes}}));
  } else {
    fmt::print("the feed of cluster {} from {} to {} (position {}), {}\n", cluster_id,
               FormatFeedTime(extent.start), FormatFeedTime(extent.end), extent.end,
               FormatByteCount(extent.stored_bytes));
  }
  if (!extent.is_recorded) return MakeUnknownEndError(*archive, extent.end);
  if (missing_ranges.empty()) return absl::OkStatus();
  std::string message = fmt::format("segments of {} are deleted or truncated:", flags.directory);
  for (const FeedRange& range : missing_ranges) {
    message += fmt::format("\n  the feed from {} to {} (position {}) is lost",
                           FormatFeedTime(range.start), FormatFeedTime(range.end), range.end);
  }
  return absl::DataLossError(message);
}

void AddFeedReadCommand(CLI::App& feed, int& exit_code) {
  CLI::App& command =
      *feed.add_subcommand("read", "Print the transactions of an archive as JSON Lines");
  FeedReadFlags& flags = BindCommand(command, exit_code, RunFeedRead);
  command.add_option("--from,PATH", flags.directory, "The archive's directory")->required();
  CLI::Option* after =
      command.add_option("--after", flags.after, "Start after the line with this position");
  const auto add_time = [&](const char* name, std::optional<std::string>& time, const char* help) {
    return command
        .add_option_function<std::string>(
            name, [&time](const std::string& text) { time = text; }, help)
        ->type_name("TIME");
  };
  add_time("--since", flags.since, R"(Start at a time such as "14:03 UTC" or "10m ago")")
      ->excludes(after);
  add_time("--until", flags.until, "End at this time");
  AddKeySelectionOptions(command, flags.selection);
  command.add_flag("-f,--follow", flags.follows, "Wait for new transactions at the archive's end");
  command.add_flag("--skip-gaps", flags.skips_gaps, "Print a line for a gap, instead of failing");
}

}  // namespace

void AddFeedCommands(CLI::App& app, int& exit_code) {
  CLI::App& feed = *app.add_subcommand("feed", "Archive, read and undo committed transactions");
  feed.require_subcommand(1);
  AddFeedSwitchCommands(feed, exit_code);
  AddFeedArchiveCommand(feed, exit_code);
  AddFeedReadCommand(feed, exit_code);
  CLI::App& info = *feed.add_subcommand("info", "Show the times that an archive covers");
  FeedReadFlags& flags = BindCommand(info, exit_code, RunFeedInfo);
  info.add_option("--from,PATH", flags.directory, "The archive's directory")->required();
  info.add_flag("--json", flags.prints_json, "Print the result as JSON");
  AddFeedRollbackCommand(feed, exit_code);
}

}  // namespace pairkv
