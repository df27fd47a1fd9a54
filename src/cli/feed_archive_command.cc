// `pairkv feed archive`.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <future>

#include "archive/feed_archiver.h"
#include "archive/feed_time.h"
#include "backup/directory_storage.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/heap.h"
#include "cluster/cluster_probe.h"
#include "cluster/files.h"
#include "cluster/status_macros.h"
#include "monitoring/metrics.h"

namespace pairkv {
namespace {

constexpr Duration kArchiverCheckInterval = std::chrono::seconds(1);

struct ArchiveFlags {
  ConnectionOptions connection;
  std::string directory;
  std::optional<std::string> keep;
  std::string http_address;
  SecurityOptions security;  // Of the HTTP port.
};

void AddArchiverMetrics(const FeedArchiver& archiver, int64_t now_ms, MetricSet& metrics) {
  const ArchiverProgress& progress = archiver.progress();
  const auto add = [&](const std::string& name, const std::string& help, auto value) {
    metrics.Add("feed_archive_" + name, help, static_cast<double>(value));
  };
  const double end_seconds = static_cast<double>(progress.end) / 1e6;
  add("lag_seconds", "The age of the archive's end",
      static_cast<double>(now_ms) / 1e3 - end_seconds);
  add("start_timestamp_seconds", "The Unix time of the archive's start",
      progress.start / 1'000'000);
  add("stored_bytes", "The size of the archive", progress.stored_bytes);
  add("events_total", "Transactions, expiries and gaps received", progress.event_count);
  add("written_bytes_total", "Bytes of events synced", progress.event_bytes);
  add("gaps_total", "Gaps received, after which transactions may be missing", progress.gap_count);
  add("write_failures_total", "Failed writes, as on a full disk", progress.write_failure_count);
}

// The archiver presents the admin's password, which also protects its own HTTP port.
absl::StatusOr<Credentials> LoadArchiverCredentials(const ArchiveFlags& flags,
                                                    const ConnectionSettings& settings) {
  PAIRKV_TRY_VALUE(metrics_password, ReadPasswordFile(flags.security.metrics_password_file));
  const bool is_secure = !settings.password.empty() && !settings.tls.certificate_file.empty();
  if (!flags.http_address.empty() && !IsLoopbackHost(GetAddressHost(flags.http_address)) &&
      !is_secure && !flags.security.allow_insecure) {
    return MarkUsageError(absl::FailedPreconditionError(
        fmt::format("refusing to listen on {} without a password and TLS: it is not a loopback "
                    "address. Give those files, or --allow-insecure on an isolated network",
                    flags.http_address)));
  }
  return Credentials{.admin_password = settings.password, .metrics_password = metrics_password};
}

absl::Status RunArchiver(const ArchiveFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("archiver"));
  PAIRKV_TRY_VALUE(keep_us, flags.keep ? MarkUsageError(ParseFeedDuration(*flags.keep))
                                       : absl::StatusOr<uint64_t>(0));
  if (flags.keep && keep_us == 0) {
    return MarkUsageError(absl::InvalidArgumentError("--keep is 0; omit it to keep everything"));
  }
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY_VALUE(credentials, LoadArchiverCredentials(flags, probe.settings()));
  PAIRKV_TRY_VALUE(map, probe.FetchMap());
  PAIRKV_TRY_VALUE(storage, OpenStorageForWriting(flags.directory));
  PAIRKV_TRY_VALUE(writer, ArchiveWriter::Open(*storage, map.cluster_id()));
  spdlog::info("archiving the feed of cluster {:016x} to {}{}", map.cluster_id(), flags.directory,
               writer.position().watermark == 0
                   ? ""
                   : ", from " + FormatFeedTime(writer.position().watermark));
  EnableHugePages();  // The merge of a backlog is bound by TLB and cache misses.
  EventLoop& loop = probe.loop();
  loop.StopOnSignals();
  std::optional<FeedArchiver> archiver;
  std::future<void> write;  // Its destructor waits for the thread.
  archiver.emplace(
      loop, ArchiverOptions{{probe.settings().seed_addresses, probe.settings().password}, keep_us},
      std::move(writer), [&](Callback work, Callback done) {
        write = std::async(std::launch::async,
                           [&loop, work = std::move(work), done = std::move(done)]() mutable {
                             work();
                             loop.Post(std::move(done));
                           });
      });
  HttpServer http(loop, credentials);
  AddMonitoringRoutes(http, loop, probe.settings().tls,
                      {.is_ready =
                           [&] {
                             const ArchiverProgress& progress = archiver->progress();
                             return progress.end != 0 && progress.write_status.ok() &&
                                    archiver->GetReaderStatus().ok();
                           },
                       .add_metrics =
                           [&](MetricSet& metrics) {
                             AddArchiverMetrics(*archiver, loop.GetUnixTimeMs(), metrics);
                             AddDiskMetrics(flags.directory, metrics);
                           }});
  if (!flags.http_address.empty()) PAIRKV_TRY(http.Listen(flags.http_address));
  absl::Status reader_status;
  Timer check_timer(loop, [&] {
    check_timer.Start(kArchiverCheckInterval);
    if (std::exchange(reader_status, archiver->GetReaderStatus()) == reader_status) return;
    if (absl::IsPermissionDenied(reader_status)) return loop.Stop();
    reader_status.ok()
        ? spdlog::info("the feed advances again")
        : spdlog::warn("the feed is stalled: {}", std::string(reader_status.message()));
  });
  check_timer.Start(kArchiverCheckInterval);
  loop.Run();
  return absl::IsPermissionDenied(reader_status) ? reader_status : absl::OkStatus();
}

}  // namespace

void AddFeedArchiveCommand(CLI::App& feed, int& exit_code) {
  CLI::App& command =
      *feed.add_subcommand("archive", "Copy the feed into a directory, until SIGINT or SIGTERM");
  ArchiveFlags& flags = BindCommand(command, exit_code, RunArchiver);
  AddConfigFileOption(command);
  command.add_option("--to", flags.directory, "The archive's directory")->required();
  AddConnectionOptions(command, flags.connection);
  command.remove_option(command.get_option("--json"));
  command
      .add_option_function<std::string>(
          "--keep", [&flags](const std::string& text) { flags.keep = text; },
          R"(Delete what is older than a duration such as "7d"; by default nothing)")
      ->type_name("DURATION");
  command
      .add_option("--http-address", flags.http_address, "Serve /metrics, /livez and /readyz here")
      ->type_name("HOST:PORT");
  command.add_option("--metrics-password-file", flags.security.metrics_password_file,
                     "Grants only /metrics");
  command.add_option("--tls-certificate-file", flags.connection.tls.certificate_file,
                     "Require TLS on the HTTP port");
  command.add_option("--tls-key-file", flags.connection.tls.key_file,
                     "The certificate's private key");
  command.add_flag("--allow-insecure", flags.security.allow_insecure,
                   "Serve HTTP beyond loopback without a password or TLS");
}

}  // namespace pairkv
