// `pairkv standby`.
#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <thread>

#include "archive/feed_time.h"
#include "backup/directory_storage.h"
#include "cli/commands.h"
#include "cluster/cluster_probe.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "standby/standby_follower.h"

namespace pairkv {
namespace {

constexpr Duration kFollowerLogInterval = std::chrono::seconds(1);
// A running archiver extends its archive twice a second, unless a bucket of its source is down.
constexpr Duration kArchiveIdleTimeout = std::chrono::seconds(5);

struct StandbyFlags {
  ConnectionOptions connection;
  std::string directory;  // Of the archive.
  bool accepts_loss = false;
  uint32_t timeout_s = 30;
};

ClientCoreOptions MakeStandbyClientOptions(ClusterProbe& probe, const StandbyFlags& flags) {
  ClientCoreOptions options{.seed_addresses = probe.settings().seed_addresses,
                            .password = probe.settings().password};
  options.timeout = std::chrono::seconds(flags.timeout_s);
  return options;
}

absl::StatusOr<StandbyState> InspectCluster(ClusterProbe& probe, StandbyClient& client) {
  return probe.Await<absl::StatusOr<StandbyState>>(
      [&](auto done) { client.Inspect(std::move(done)); });
}

void PrintPosition(std::string_view state, const StandbyMarker& marker, int64_t now_ms,
                   bool prints_json) {
  using Json = nlohmann::ordered_json;
  const std::string source = fmt::format("{:016x}", marker.source_cluster);
  const bool has_position = marker.position != 0;
  const double lag_seconds =
      static_cast<double>(now_ms - static_cast<int64_t>(marker.position / 1000)) / 1e3;
  if (prints_json) {
    fmt::print("{}",
               FormatJson({{"state", state},
                           {"source_cluster_id", source},
                           {"position", std::to_string(marker.position)},
                           {"time", has_position ? Json(FormatFeedTime(marker.position)) : Json()},
                           {"lag_seconds", has_position ? Json(lag_seconds) : Json()}}));
  } else if (has_position) {
    fmt::print("{}: has the transactions of cluster {} up to {}, {:.1f} s ago\n", state, source,
               FormatFeedTime(marker.position), lag_seconds);
  } else {
    fmt::print("{}: has the backup of cluster {}, and no later transaction\n", state, source);
  }
}

absl::Status RunStandbyStatus(const StandbyFlags& flags) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  StandbyClient client(probe.loop(), MakeStandbyClientOptions(probe, flags));
  PAIRKV_TRY_VALUE(state, InspectCluster(probe, client));
  PAIRKV_TRY(state.CheckIntact());
  PrintPosition("standby", state.buckets[kStandbyHome].marker.value_or(StandbyMarker()),
                probe.loop().GetUnixTimeMs(), flags.connection.print_json);
  return absl::OkStatus();
}

absl::Status RunStandbyFollow(const StandbyFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("standby"));
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY_VALUE(archive, OpenStorageForReading(flags.directory));
  EventLoop& loop = probe.loop();
  loop.StopOnSignals();
  absl::Status result;
  const StandbyFollower follower(loop, MakeStandbyClientOptions(probe, flags), {}, *archive,
                                 [&](absl::Status status) {
                                   result = std::move(status);
                                   loop.Stop();
                                 });
  spdlog::info("applying the feed in {}", flags.directory);
  absl::Status logged_error;
  Timer log_timer(loop, [&] {
    log_timer.Start(kFollowerLogInterval);
    if (std::exchange(logged_error, follower.last_error()) == logged_error) return;
    logged_error.ok() ? spdlog::info("the standby advances again")
                      : spdlog::warn("retrying: {}", std::string(logged_error.message()));
  });
  log_timer.Start(kFollowerLogInterval);
  loop.Run();
  spdlog::info("applied {} transactions", follower.transaction_count());
  return result;
}

// Waits until the archive has the transactions before `time_ms`, or has stopped growing.
absl::Status WaitWhileArchiveGrows(BackupStorage& archive, int64_t time_ms) {
  FeedTimestamp end = 0;
  auto growth_time = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - growth_time < kArchiveIdleTimeout) {
    PAIRKV_TRY_VALUE(extent, ReadArchiveExtent(archive));
    if (static_cast<int64_t>(extent.end / 1000) > time_ms) return absl::OkStatus();
    if (std::exchange(end, extent.end) != extent.end)
      growth_time = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  fmt::print(stderr, "warning: the archive has stopped at {}; any later transaction is lost\n",
             FormatFeedTime(end));
  return absl::OkStatus();
}

absl::Status ApplyRestOfArchive(ClusterProbe& probe, const StandbyFlags& flags) {
  PAIRKV_TRY_VALUE(archive, OpenStorageForReading(flags.directory));
  PAIRKV_TRY(WaitWhileArchiveGrows(*archive, probe.loop().GetUnixTimeMs()));
  std::optional<StandbyFollower> follower;
  return probe.Await<absl::Status>([&](auto done) {
    follower.emplace(probe.loop(), MakeStandbyClientOptions(probe, flags),
                     FollowOptions{.stops_at_end = true}, *archive, std::move(done));
  });
}

absl::Status RunStandbyPromote(const StandbyFlags& flags) {
  if (flags.directory.empty() && !flags.accepts_loss) {
    return MarkUsageError(absl::InvalidArgumentError(
        "give the archive with --archive, or --accept-loss to promote without its last events"));
  }
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  StandbyClient client(probe.loop(), MakeStandbyClientOptions(probe, flags));
  PAIRKV_TRY_VALUE(state, InspectCluster(probe, client));
  absl::Status status = state.CheckIntact();
  if (absl::IsFailedPrecondition(status)) return status;
  if (status.ok() && !flags.directory.empty()) status = ApplyRestOfArchive(probe, flags);
  if (!status.ok()) {
    const std::string message(status.message());
    if (!flags.accepts_loss) return {status.code(), message + "; --accept-loss promotes anyway"};
    fmt::print(stderr, "warning: {}\n", message);
  }
  const auto marker = probe.Await<absl::StatusOr<std::optional<StandbyMarker>>>(
      [&](auto done) { client.Promote(std::move(done)); });
  if (!marker.ok()) {
    return {marker.status().code(),
            fmt::format("{}; either all buckets are promoted or none, so run the command again",
                        std::string(marker.status().message()))};
  }
  // A repeated request finds no marker.
  const std::optional<StandbyMarker>& last_marker = *marker;
  if (!last_marker && !flags.connection.print_json) {
    fmt::print("promoted\n");
    return absl::OkStatus();
  }
  PrintPosition("promoted", last_marker.value_or(StandbyMarker()), probe.loop().GetUnixTimeMs(),
                flags.connection.print_json);
  return absl::OkStatus();
}

}  // namespace

void AddStandbyCommands(CLI::App& app, int& exit_code) {
  CLI::App& standby = *app.add_subcommand(
      "standby", "Keep a cluster from `backup restore --standby` current, and promote it");
  standby.require_subcommand(1);
  const auto add_command = [&](CLI::App& command, auto run) -> StandbyFlags& {
    StandbyFlags& flags = BindCommand(command, exit_code, run);
    AddConnectionOptions(command, flags.connection);
    command.add_option("--timeout", flags.timeout_s, "Seconds to wait for an unavailable bucket")
        ->check(CLI::Range(1, 86'400));
    return flags;
  };
  CLI::App& follow =
      *standby.add_subcommand("follow", "Apply a feed archive, until SIGINT or SIGTERM");
  follow
      .add_option("--archive", add_command(follow, RunStandbyFollow).directory,
                  "The directory of `pairkv feed archive`")
      ->required();
  follow.remove_option(follow.get_option("--json"));
  add_command(*standby.add_subcommand("status", "Show the standby's position and lag"),
              RunStandbyStatus);
  CLI::App& promote =
      *standby.add_subcommand("promote", "Let clients write, and end the following");
  StandbyFlags& flags = add_command(promote, RunStandbyPromote);
  promote.add_option("--archive", flags.directory, "First apply the rest of this archive");
  promote.add_flag("--accept-loss", flags.accepts_loss,
                   "Promote without the archive's end, or with buckets recovered by force");
}

}  // namespace pairkv
