// `pairkv feed on` and `off`.
#include <fmt/core.h>

#include <optional>

#include "cli/commands.h"
#include "cli/progress_printer.h"
#include "cluster/cluster_probe.h"
#include "cluster/status_macros.h"
#include "feed/feed_switch.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

struct FeedSwitchFlags {
  ConnectionOptions connection;
  uint32_t retention_mib = 0;
  uint32_t timeout_s = 30;
};

absl::Status RunFeedSwitch(const FeedSwitchFlags& flags) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY(probe.FetchMap().status());
  const FeedSwitchOptions options{probe.settings().seed_addresses, probe.settings().password,
                                  uint64_t{flags.retention_mib} << 20U,
                                  std::chrono::seconds(flags.timeout_s)};
  std::optional<FeedSwitch> feed_switch;
  PAIRKV_TRY(probe.Await<absl::Status>(
      [&](auto done) { feed_switch.emplace(probe.loop(), options, std::move(done)); }));
  if (flags.connection.print_json) {
    fmt::print("{}", FormatJson({{"on", options.retention_bytes != 0},
                                 {"retention_bytes", options.retention_bytes}}));
  } else if (options.retention_bytes == 0) {
    fmt::print("the feed is off\n");
  } else {
    fmt::print("the feed is on; each node keeps up to {} for `pairkv feed archive`\n",
               FormatByteCount(options.retention_bytes));
  }
  return absl::OkStatus();
}

}  // namespace

void AddFeedSwitchCommands(CLI::App& feed, int& exit_code) {
  const auto add_command = [&](CLI::App& command) -> FeedSwitchFlags& {
    FeedSwitchFlags& flags = BindCommand(command, exit_code, RunFeedSwitch);
    AddConnectionOptions(command, flags.connection);
    command.add_option("--timeout-s", flags.timeout_s, "Fail if a bucket does not serve by then")
        ->check(CLI::PositiveNumber)
        ->capture_default_str();
    return flags;
  };
  CLI::App& on =
      *feed.add_subcommand("on", "Start recording transactions, or change the retention");
  FeedSwitchFlags& flags = add_command(on);
  flags.retention_mib = kDefaultFeedRetentionBytes >> 20U;
  on.add_option("--retention-mib", flags.retention_mib,
                "The unarchived changes that each node keeps in memory for its primaries")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  add_command(*feed.add_subcommand("off", "Stop recording, and drop what is not archived yet"));
}

}  // namespace pairkv
