#include "cli/servers.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <asio/ip/host_name.hpp>
#include <csignal>

#include "backup/stored_map.h"
#include "cli/gateway_threads.h"
#include "cli/heap.h"
#include "cli/memory_holder.h"
#include "cli/password_reloader.h"
#include "cli/shard_layout.h"
#include "cli/shard_supervisor.h"
#include "cli/stall_responder_thread.h"
#include "cluster/command_line.h"
#include "cluster/cpu_limit.h"
#include "cluster/files.h"
#include "cluster/gateway_registry.h"
#include "cluster/process.h"
#include "cluster/status_macros.h"
#include "cluster/system_memory.h"
#include "common/check.h"
#include "monitoring/metrics.h"
#include "monitoring/stall_logger.h"
#include "monitoring/status_page.h"
#include "runtime/data_directory.h"
#include "runtime/hedged_etcd_store.h"
#include "runtime/synced_end_file.h"

namespace pairkv {
namespace {

// The buckets that a stopping node still has neither serve nor fail over during this time.
constexpr Duration kNodeShutdownTimeout = std::chrono::milliseconds(500);

absl::StatusOr<std::unique_ptr<EventLoop>> StartProcess(const std::string& name,
                                                        const ServerFlags& flags) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
  spdlog::set_level(spdlog::level::from_str(flags.log_level));
  SetCheckContext(name);
  absl::StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::Create(flags.GetLoopOptions());
  if (absl::IsInvalidArgument(loop.status())) return MarkUsageError(loop.status());
  if (loop.ok()) (*loop)->StopOnSignals();
  return loop;
}

absl::Status ServeUntilStopped(EventLoop& loop, HttpServer& http, const ServerFlags& flags,
                               const Credentials& credentials) {
  const PasswordReloader reloader(loop, flags.security, credentials);
  if (!flags.http_address.empty()) PAIRKV_TRY(http.Listen(flags.http_address));
  spdlog::info("pairkv {} started", GetProgramVersion());
  const StallLogger stall_logger(loop, std::chrono::milliseconds(flags.stall_log_ms));
  loop.Run();
  spdlog::info("stopping");
  return absl::OkStatus();
}

absl::StatusOr<std::string> ChooseAdvertiseAddress(const std::string& advertise_address,
                                                   const std::string& listen_address) {
  const std::string& address = advertise_address.empty() ? listen_address : advertise_address;
  const std::string host = GetAddressHost(address);
  if (host != "0.0.0.0" && host != "::") return address;
  return absl::InvalidArgumentError(
      fmt::format("other processes cannot connect to {}; set --advertise-address", address));
}

// Runs `loop` until `server` has answered what it has started, `timeout`, or another stop signal.
template <typename Server>
void ShutDownServer(EventLoop& loop, Server& server, Duration timeout) {
  Timer timer(loop, [&] {
    spdlog::warn("some requests have no reply after {} ms", ToMilliseconds(timeout));
    loop.Stop();
  });
  timer.Start(timeout);
  const auto is_waiting = std::make_shared<bool>(true);
  server.BeginShutdown([&loop, is_waiting] {
    if (*is_waiting) loop.Stop();
  });
  loop.Run();
  *is_waiting = false;
}

void ShutDownFrontEnd(EventLoop& loop, FrontEnd& front_end) {
  front_end.is_stopping = true;
  if (front_end.server != nullptr)
    ShutDownServer(loop, *front_end.server, kFrontEndShutdownTimeout);
}

// Sets the node's memory limit, and keeps the largest buffers in proportion to it.
void ApplyMemoryLimit(const NodeFlags& flags, NodeOptions& node) {
  node.get_memory_limit = [&flags](const ClusterMap& map) {
    if (flags.max_memory_bytes != 0) return flags.max_memory_bytes;
    // The shards also share a cgroup that holds no other node.
    return std::min(
        ReadDefaultMemoryLimit(CountMachineNodes(map, flags.node.node, flags.node.host.empty())),
        ReadDefaultMemoryLimit(1) / std::max(flags.shard_count, 1U));
  };
  node.measure_process_memory = MeasureProcessMemory;
  const size_t limit_bytes = std::max(node.get_memory_limit(ClusterMap()), kMinProcessLimitBytes);
  // A restart maps one segment into memory, beside the data.
  node.log.max_segment_bytes = std::min(node.log.max_segment_bytes, limit_bytes / 16);
}

absl::Status SuperviseShards(const NodeFlags& flags) {
  PAIRKV_TRY_VALUE(credentials, MarkUsageError(LoadCredentials(flags.server.security,
                                                               {flags.server.http_address})));
  PAIRKV_TRY_VALUE(loop, StartProcess("supervisor", flags.server));
  ShardSupervisor supervisor(*loop, flags.shard_count);
  const auto reload_listener = credentials.AddListener([&] { supervisor.SignalShards(SIGHUP); });
  HttpServer http(*loop, credentials);
  supervisor.AddRoutes(http);
  PAIRKV_TRY(ServeUntilStopped(*loop, http, flags.server, credentials));
  return supervisor.StopShards();
}

absl::Status RunNodeProcess(const NodeFlags& flags) {
  // All shards share a quota, so it is compared with the cores of all.
  const std::optional<double> cpu_limit = FindThrottlingCpuLimit();
  if (flags.shard_index) PinShard(*flags.shard_index, flags.shard_count);
  const absl::Status holder_status = StartMemoryHolder();
  LimitThreadStacks();
  if (flags.use_huge_pages) EnableHugePages();
  NodeOptions options = flags.node;
  PAIRKV_TRY_VALUE(credentials, MarkUsageError(LoadCredentials(
                                    flags.server.security,
                                    {options.listen_address, flags.front_end.resp.listen_address,
                                     flags.server.http_address})));
  PAIRKV_TRY_VALUE(address, MarkUsageError(ChooseAdvertiseAddress(options.advertise_address,
                                                                  options.listen_address)));
  options.credentials = credentials;
  options.advertise_address = address;
  if (options.host.empty()) {
    options.host = asio::ip::host_name();
    options.machine_id = GetBootId();
    if (options.machine_id.empty()) {
      return absl::FailedPreconditionError(
          "cannot read the kernel's boot ID, which identifies this machine; set --host-label");
    }
    if (IsBootIdReplaced()) {
      return MarkUsageError(absl::FailedPreconditionError(
          "this container has a boot ID of its own, so its machine is unknown; set --host-label to "
          "the name of the physical machine"));
    }
  }
  ApplyMemoryLimit(flags, options);
  options.log.min_segment_bytes =
      std::min(options.log.min_segment_bytes, options.log.max_segment_bytes);

  PAIRKV_TRY_VALUE(loop, StartProcess(fmt::format("node-{}", options.node), flags.server));
  if (!holder_status.ok()) {
    spdlog::warn("a crash of this node will be detected later: {}", holder_status.ToString());
  }
  if (cpu_limit) {
    loop->counters().Increment(kCpuLimitCounter);
    spdlog::warn("a CPU limit of {} cores can pause this node long enough for a failover",
                 *cpu_limit);
  }
  PAIRKV_TRY_VALUE(disk, loop->OpenDisk(flags.data_directory));
  PAIRKV_TRY_VALUE(disk_origin, LoadDiskOrigin(flags.data_directory));
  options.disk_origin = disk_origin;
  SyncedEndFile synced_end(*loop);
  if (const absl::Status status = synced_end.Open(flags.data_directory, disk_origin.files_id);
      !status.ok()) {
    spdlog::warn("a rollback of this node's disk may go undetected: {}", status.ToString());
  }
  options.on_synced = [&synced_end](const LogEnd& end) { synced_end.WriteEnd(end); };
  const auto stall_responder =
      StallResponderThread::Start(*loop, options, flags.server.loop, flags.server.security.tls);
  PAIRKV_TRY(stall_responder.status());
  absl::Status fatal_error;
  PAIRKV_TRY_VALUE(node, Node::Start(*loop, std::move(disk), std::move(options),
                                     [&](const absl::Status& reason) {
                                       fatal_error = reason;
                                       loop->Stop();
                                     }));
  const StoredMapWriter map_writer(*loop, node->GetMap(), flags.data_directory,
                                   disk_origin.files_id);
  PAIRKV_TRY_VALUE(
      front_end, StartFrontEnd(*loop, flags.front_end, credentials, {.seed_addresses = {address}}));
  HttpServer http(*loop, credentials);
  const auto is_ready = [&] { return !front_end.is_stopping && node->GetStatus().is_ready; };
  AddProbeRoute(http, "/readyz/replicated", "not ready, or a bucket lacks its second copy",
                [&] { return is_ready() && node->GetMap().IsFullyReplicated(); });
  AddMonitoringRoutes(http, *loop, flags.server.security.tls,
                      {.is_ready = is_ready,
                       .add_metrics =
                           [&](MetricSet& metrics) {
                             AddNodeMetrics(node->GetStatus(), metrics);
                             AddDiskMetrics(flags.data_directory, metrics);
                             front_end.AddMetrics(metrics);
                           },
                       .is_live = [&] { return !node->HasDiskFailed(); }});
  {
    const auto channel = flags.shard_index ? std::make_unique<ShardChannel>(*loop, http) : nullptr;
    PAIRKV_TRY(ServeUntilStopped(*loop, http, flags.server, credentials));
  }
  // The front end goes first, because it is a client of this node.
  if (fatal_error.ok()) ShutDownFrontEnd(*loop, front_end);
  if (fatal_error.ok()) ShutDownServer(*loop, *node, kNodeShutdownTimeout);
  const bool is_registered = node->GetStatus().member.incarnation != 0;
  if (!is_registered && !fatal_error.ok()) return fatal_error;
  const absl::Status status =
      is_registered
          ? RecordCleanStop(flags.data_directory, node->GetLogEnd(), loop->GetUnixTimeMs())
          : RecordUnregisteredStop(flags.data_directory, disk_origin, node->GetLogEnd());
  if (!status.ok()) {
    fatal_error.Update(
        {status.code(), fmt::format("this stop counts as a crash: {}", status.ToString())});
  }
  return fatal_error;
}

}  // namespace

absl::Status RunNode(const NodeFlags& flags) {
  PasswordReloader::BlockReloadSignal();
  PAIRKV_TRY(MarkUsageError(CheckShardLayout(flags)));
  if (flags.shard_count == 0) return RunNodeProcess(flags);
  if (!flags.shard_index) return SuperviseShards(flags);
  return RunNodeProcess(DeriveShardFlags(flags, *flags.shard_index));
}

absl::Status RunController(const ControllerFlags& flags) {
  PasswordReloader::BlockReloadSignal();
  ControllerOptions options = flags.controller;
  PAIRKV_TRY_VALUE(credentials, MarkUsageError(LoadCredentials(
                                    flags.server.security,
                                    {options.listen_address, flags.server.http_address})));
  PAIRKV_TRY_VALUE(address, MarkUsageError(ChooseAdvertiseAddress(options.advertise_address,
                                                                  options.listen_address)));
  options.credentials = credentials;
  options.advertise_address = address;
  EtcdOptions etcd = flags.etcd;
  etcd.tls = flags.server.security.tls;
  PAIRKV_TRY(MarkUsageError(CheckEtcdIsEncrypted(flags.server.security, etcd.endpoints)));
  if (etcd.user.empty() != flags.etcd_password_file.empty()) {
    return MarkUsageError(
        absl::InvalidArgumentError("--etcd-user and --etcd-password-file must be given together"));
  }
  PAIRKV_TRY_VALUE(etcd_password, MarkUsageError(ReadPasswordFile(flags.etcd_password_file)));
  etcd.password = etcd_password;

  PAIRKV_TRY_VALUE(loop, StartProcess("controller", flags.server));
  absl::Status fatal_error;
  etcd.on_unsafe_version = [&](const absl::Status& reason) {
    fatal_error = reason;
    loop->Stop();
  };
  PAIRKV_TRY_VALUE(store, MarkUsageError(CreateHedgedEtcdStore(*loop, etcd)));
  PAIRKV_TRY_VALUE(controller, Controller::Start(*loop, std::move(store), std::move(options)));
  HttpServer http(*loop, credentials);
  AddMonitoringRoutes(http, *loop, flags.server.security.tls,
                      {.is_ready = [&] { return controller->GetMap().cluster_id() != 0; },
                       .add_metrics =
                           [&](MetricSet& metrics) {
                             AddControllerMetrics(controller->IsActive(), controller->GetStatus(),
                                                  metrics);
                           }});
  StatusPage page(*loop);
  http.AddRoute("/", Role::kAdmin, [&](HttpServer::Responder respond) {
    ConnectionSettings settings{.password = credentials.admin_password,
                                .tls = {.ca_file = flags.server.security.tls.ca_file},
                                .controller_addresses = {address}};
    const ClusterStatus status = controller->GetStatus();
    if (!status.active_controller.empty())
      settings.controller_addresses = {status.active_controller};
    for (const NodeSummary& node : status.nodes) {
      if (node.state == NodeState::kUp) settings.seed_addresses.push_back(node.address);
    }
    page.Serve(std::move(settings), std::move(respond));
  });
  PAIRKV_TRY(ServeUntilStopped(*loop, http, flags.server, credentials));
  return fatal_error;
}

absl::Status RunGateway(const GatewayFlags& flags) {
  PasswordReloader::BlockReloadSignal();
  const SecurityOptions& security = flags.server.security;
  PAIRKV_TRY_VALUE(
      credentials,
      MarkUsageError(LoadGatewayCredentials(
          security, {flags.front_end.resp.listen_address, flags.server.http_address})));
  PAIRKV_TRY_VALUE(connection,
                   ResolveConnection({.directory = flags.cluster_directory, .seeds = flags.seeds}));
  if (connection.seed_addresses.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("no node runs from {}", flags.cluster_directory));
  }
  PAIRKV_TRY_VALUE(loop, StartProcess("gateway", flags.server));
  GatewayThreads threads(*loop, flags, credentials, connection.seed_addresses);
  PAIRKV_TRY_VALUE(front_end, threads.StartFirstFrontEnd());
  // Without this a wrong password would only show as failing commands.
  absl::Status fatal_error;
  front_end.client->WaitForMap([&](const absl::Status& status) {
    if (status.ok()) return;
    spdlog::warn("no map yet: {}", std::string(status.message()));
    if (!absl::IsPermissionDenied(status)) return;
    fatal_error = status;
    loop->Stop();
  });
  HttpServer http(*loop, credentials);
  AddMonitoringRoutes(
      http, *loop, security.tls,
      {.is_ready =
           [&] { return !front_end.is_stopping && front_end.client->GetMap().bucket_count() > 0; },
       .add_metrics = [&](MetricSet& metrics) { front_end.AddMetrics(metrics); },
       .get_thread_counters = [&] { return threads.SumCounters(); }});
  const bool is_registered = !flags.cluster_directory.empty() && !credentials.empty();
  if (is_registered) {
    if (const absl::Status status = RegisterGateway(flags.cluster_directory); !status.ok()) {
      spdlog::warn("`cluster reload` will not reach this gateway: {}", status.ToString());
    }
  }
  PAIRKV_TRY(ServeUntilStopped(*loop, http, flags.server, credentials));
  if (is_registered) UnregisterGateway(flags.cluster_directory);
  ShutDownFrontEnd(*loop, front_end);
  return fatal_error;
}

}  // namespace pairkv
