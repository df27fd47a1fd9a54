#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "cluster/endpoints.h"
#include "cluster/etcd_data.h"
#include "cluster/files.h"
#include "cluster/readiness.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

namespace fs = std::filesystem;

constexpr std::array kStartOrder = {ProcessKind::kEtcd, ProcessKind::kController,
                                    ProcessKind::kNode};

fs::path NormalizeDirectory(const fs::path& directory) {
  return fs::weakly_canonical(fs::absolute(directory));
}

fs::path GetSavedDirectory(const fs::path& data_directory) {
  return data_directory.string() + ".saved";
}

absl::Status ReplaceDirectory(const fs::path& source, const fs::path& target) {
  if (!fs::is_directory(source)) {
    return absl::NotFoundError(fmt::format("{} does not exist", source.string()));
  }
  std::error_code error;
  fs::remove_all(target, error);
  if (!error) fs::copy(source, target, fs::copy_options::recursive, error);
  return ConvertFileError(error, "replace", target);
}

constexpr auto kNodeStopTimeout = kFrontEndShutdownTimeout + std::chrono::minutes(1);

// `admin remove --seeds` leaves such a node in cluster.json. It exits whenever it registers.
bool IsRemovedNode(const ClusterMap& map, const ProcessRecord& record) {
  const NodeInfo* info = record.kind == ProcessKind::kNode ? map.FindNode(record.id) : nullptr;
  return info != nullptr && info->incarnation != 0 && info->host.empty();
}

// Erases the removed nodes from `records`, and fails if another process has exited.
absl::Status CheckRunningOrRemoved(const fs::path& directory, bool has_remote_nodes,
                                   ClusterProbe& probe, std::vector<ProcessRecord>& records) {
  const auto has_node = [&](bool is_running) {
    return std::ranges::any_of(records, [&](const ProcessRecord& record) {
      return record.kind == ProcessKind::kNode && IsProcessRunning(record.identity) == is_running;
    });
  };
  absl::Status status = CheckStillRunning(directory, records);
  if (status.ok() || !has_node(/*is_running=*/false)) return status;
  const absl::StatusOr<ClusterMap> map = probe.FetchMap();
  const auto is_removed = [&](const ProcessRecord& record) { return IsRemovedNode(*map, record); };
  // Without a map, the other nodes may still be reading their logs, or their hosts be starting.
  const bool may_succeed = map.ok() ? std::erase_if(records, is_removed) > 0
                                    : absl::IsUnavailable(map.status()) &&
                                          (has_remote_nodes || has_node(/*is_running=*/true));
  return may_succeed ? absl::UnavailableError(status.message()) : status;
}

}  // namespace

absl::StatusOr<LocalCluster> LocalCluster::Create(const fs::path& directory, uint32_t node_count,
                                                  const LayoutOptions& options) {
  const HostSpec host{
      .name = "127.0.0.1", .node_count = node_count, .directory = NormalizeDirectory(directory)};
  PAIRKV_TRY(LoadCredentials(options.security, {}).status());
  std::vector<uint16_t> ports(
      std::min(kControlPortCount + kPortsPerNode * node_count, 65'536U - options.base_port));
  std::iota(ports.begin(), ports.end(), options.base_port);
  if (const absl::Status status = CheckPortsFree(host.name, ports); !status.ok()) {
    return absl::FailedPreconditionError(fmt::format(
        "{}. Free the port, or choose another --base-port", std::string(status.message())));
  }
  PAIRKV_TRY(WriteLayout({host}, options));
  return Open(directory);
}

absl::StatusOr<LocalCluster> LocalCluster::Open(const fs::path& directory) {
  LocalCluster cluster(NormalizeDirectory(directory));
  PAIRKV_TRY(cluster.Reload());
  return cluster;
}

absl::Status LocalCluster::Reload() {
  PAIRKV_TRY_VALUE(manifest, LoadManifest(directory_));
  manifest_ = std::move(manifest);
  return absl::OkStatus();
}

absl::Status LocalCluster::Update(absl::FunctionRef<absl::Status()> change) {
  const int descriptor = open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, "cannot open " + directory_.string());
  const absl::Cleanup unlock = [descriptor] { close(descriptor); };
  if (flock(descriptor, LOCK_EX) != 0) {
    return absl::ErrnoToStatus(errno, "cannot lock " + directory_.string());
  }
  PAIRKV_TRY(Reload());
  absl::Status status = change();
  for (ProcessRecord& member : manifest_.etcd_members) {
    member.has_had_data |= HasEtcdData(directory_ / member.GetName());
  }
  status.Update(SaveManifest(directory_, manifest_));
  return status;
}

absl::Status LocalCluster::UpdateRecord(ProcessKind kind, uint32_t id,
                                        absl::FunctionRef<absl::Status(ProcessRecord&)> change) {
  return Update([&]() -> absl::Status {
    PAIRKV_TRY_VALUE(record, manifest_.FindRecord(kind, id));
    std::vector<ProcessRecord>& records = manifest_.GetRecords(kind);
    return change(records[record - records.data()]);
  });
}

absl::Status LocalCluster::Spawn(ProcessRecord& record) {
  PAIRKV_TRY(CheckPortsFree(manifest_.listen_host,
                            {record.port, record.resp_port, record.http_port, record.peer_port}));
  const std::string config_file = directory_ / (record.GetName() + ".conf");
  std::vector<std::string> arguments = {FindProgram("etcd"), "--config-file", config_file};
  if (record.kind == ProcessKind::kEtcd) {
    PAIRKV_TRY(CheckEtcdPeerAddress(directory_ / record.GetName(),
                                    manifest_.FormatAddress(record.peer_port)));
  } else {
    const char* command = record.kind == ProcessKind::kNode ? "node" : "controller";
    arguments = {GetExecutablePath(), command, "--config", config_file};
  }
  arguments.insert(arguments.end(), record.extra_arguments.begin(), record.extra_arguments.end());
  PAIRKV_TRY_VALUE(identity, SpawnProcess(std::move(arguments), directory_,
                                          directory_ / (record.GetName() + ".log")));
  record.identity = identity;
  return absl::OkStatus();
}

absl::Status LocalCluster::StartMissing(std::vector<ProcessRecord>& started) {
  return Update([&]() -> absl::Status {
    PAIRKV_TRY(CheckStoppedPortsFree(manifest_));
    std::set<std::string> empty_members;
    for (ProcessRecord& member : manifest_.etcd_members) {
      if (IsProcessRunning(member.identity)) continue;
      member.identity = {};
      if (HasLostEtcdData(directory_, manifest_, member)) empty_members.insert(member.GetName());
    }
    // Without any old member they form a new store, whose cluster ID the nodes refuse.
    if (empty_members.size() == kControlReplicaCount) empty_members.clear();
    if (empty_members.size() > 1) {
      return absl::FailedPreconditionError(
          fmt::format("{} have lost their data; see \"etcd lost its data\" in docs/operations.md",
                      fmt::join(empty_members, " and ")));
    }
    for (const ProcessKind kind : kStartOrder) {
      for (ProcessRecord& record : manifest_.GetRecords(kind)) {
        if (IsProcessRunning(record.identity)) continue;
        if (empty_members.contains(record.GetName())) {
          fmt::print(stderr,
                     "pairkv: {} has lost its data, and stays stopped. Once the other members run, "
                     "use `pairkv cluster replace-etcd {}`\n",
                     record.GetName(), record.id);
          continue;
        }
        PAIRKV_TRY(Spawn(record));
        started.push_back(record);
      }
    }
    return absl::OkStatus();
  });
}

// Controllers stop first, so that they do not start to repair after the nodes that stop.
absl::Status LocalCluster::StopRecords(const std::vector<ProcessRecord>& records) {
  std::vector<ProcessIdentity> controllers;
  std::vector<ProcessIdentity> nodes;
  std::vector<ProcessIdentity> etcd_members;
  for (const ProcessRecord& record : records) {
    if (record.kind == ProcessKind::kController) controllers.push_back(record.identity);
    if (record.kind == ProcessKind::kNode) nodes.push_back(record.identity);
    if (record.kind == ProcessKind::kEtcd) etcd_members.push_back(record.identity);
  }
  absl::Status status = StopProcesses(controllers, SIGTERM);
  status.Update(StopProcesses(nodes, SIGTERM, kNodeStopTimeout));
  // One at a time: a leader that stops together with its followers waits seconds to hand over.
  for (const ProcessIdentity& member : etcd_members)
    status.Update(StopProcesses({member}, SIGTERM));
  status.Update(Update([&] {
    for (const ProcessKind kind : kStartOrder) {
      for (ProcessRecord& record : manifest_.GetRecords(kind)) {
        if (!IsProcessRunning(record.identity)) record.identity = {};
      }
    }
    return absl::OkStatus();
  }));
  return status;
}

absl::Status LocalCluster::Up(Duration timeout, const OperatorCheck& check_operator) {
  std::vector<ProcessRecord> started;
  absl::Status status = StartMissing(started);
  if (status.ok() && timeout > Duration::zero()) {
    status = WaitUntilServing(timeout, check_operator);
    if (status.ok()) PAIRKV_TRY(ForgetRemovedNodes());
  }
  // The update records which etcd members have data.
  if (status.ok()) return Update(absl::OkStatus);
  if (check_operator && absl::IsDeadlineExceeded(status)) {
    if (const absl::Status wait = check_operator(); !wait.ok()) {
      status = absl::CancelledError(wait.message());
    }
  }
  if (absl::IsCancelled(status)) {
    PAIRKV_TRY(Update(absl::OkStatus));
    return absl::CancelledError(
        fmt::format("the processes keep running: {}", std::string(status.message())));
  }
  if (absl::IsDeadlineExceeded(status)) {
    absl::StatusOr<ClusterProbe> probe = ClusterProbe::Connect({.directory = directory_});
    if (probe.ok() && CheckAllBucketsServe(*probe, {}).ok()) {
      PAIRKV_TRY(Update(absl::OkStatus));
      return absl::DeadlineExceededError(fmt::format(
          "{}; all buckets serve, so the processes keep running", std::string(status.message())));
    }
  }
  StopRecords(started).IgnoreError();
  return status;
}

absl::Status LocalCluster::ForgetRemovedNodes() {
  absl::StatusOr<ClusterProbe> probe = ClusterProbe::Connect({.directory = directory_});
  const absl::StatusOr<ClusterMap> map = probe.ok() ? probe->FetchMap() : probe.status();
  if (!map.ok()) return absl::OkStatus();
  for (const ProcessRecord& node : std::vector(manifest_.nodes)) {
    if (!IsRemovedNode(*map, node)) continue;
    PAIRKV_TRY(ForgetNode(node.id));
    fmt::print(stderr, "pairkv: node {} was removed, so {} no longer lists it\n", node.id,
               kManifestFileName);
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::Down() {
  PAIRKV_TRY(Reload());
  return StopRecords(manifest_.ListAllRecords());
}

absl::Status LocalCluster::WaitUntilServing(Duration timeout,
                                            const OperatorCheck& check_operator) const {
  std::vector<ProcessRecord> running = manifest_.ListAllRecords();
  std::erase_if(running, [](const ProcessRecord& record) { return record.identity.pid == 0; });
  absl::StatusOr<ClusterProbe> probe = ClusterProbe::Connect({.directory = directory_});
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY(probe.status());
    PAIRKV_TRY(CheckRunningOrRemoved(directory_, !manifest_.remote_seeds.empty(), *probe, running));
    std::vector<std::string> addresses;
    for (const ProcessRecord& record : running) {
      if (record.kind == ProcessKind::kNode)
        addresses.push_back(manifest_.FormatAddress(record.port));
    }
    absl::Status status = CheckAllBucketsServe(*probe, addresses);
    if (status.ok() || !check_operator) return status;
    absl::Status wait = check_operator();
    return absl::IsCancelled(wait) ? wait : status;
  });
}

absl::Status LocalCluster::WaitForNode(NodeId node, Duration timeout) const {
  PAIRKV_TRY_VALUE(record, manifest_.FindRecord(ProcessKind::kNode, node));
  absl::StatusOr<ClusterProbe> probe = ClusterProbe::Connect({.directory = directory_});
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY(CheckStillRunning(directory_, {*record}));
    PAIRKV_TRY(probe.status());
    return CheckNodesReady(*probe, {manifest_.FormatAddress(record->port)}).status();
  });
}

absl::Status LocalCluster::Start(ProcessKind kind, uint32_t id) {
  std::vector<ProcessIdentity> started;
  absl::Status status = UpdateRecord(kind, id, [&](ProcessRecord& record) -> absl::Status {
    if (IsProcessRunning(record.identity)) {
      return absl::AlreadyExistsError(fmt::format("{} is already running as process {}",
                                                  record.GetName(), record.identity.pid));
    }
    PAIRKV_TRY(CheckStoppedPortsFree(manifest_));
    PAIRKV_TRY(Spawn(record));
    started.push_back(record.identity);
    return absl::OkStatus();
  });
  // No later command could stop a process that cluster.json does not list.
  if (!status.ok()) StopProcesses(started, SIGTERM).IgnoreError();
  return status;
}

absl::Status LocalCluster::Stop(ProcessKind kind, uint32_t id, int signal_number) {
  return UpdateRecord(kind, id, [&](ProcessRecord& record) -> absl::Status {
    PAIRKV_TRY(kind == ProcessKind::kNode && signal_number != SIGKILL
                   ? StopProcesses({record.identity}, signal_number, kNodeStopTimeout)
                   : StopProcesses({record.identity}, signal_number));
    record.identity = {};
    return absl::OkStatus();
  });
}

absl::Status LocalCluster::Signal(ProcessKind kind, uint32_t id, int signal_number) {
  PAIRKV_TRY(Reload());
  PAIRKV_TRY_VALUE(record, manifest_.FindRecord(kind, id));
  return SignalProcess(record->identity, signal_number);
}

absl::StatusOr<NodeId> LocalCluster::AddNode(std::optional<NodeId> node, const std::string& label) {
  PAIRKV_TRY(Update([&]() -> absl::Status {
    if (!manifest_.remote_seeds.empty() && (!node || label.empty())) {
      return absl::InvalidArgumentError(
          "this directory holds one host of several, so --id and --host-label are required");
    }
    if (node && *node < manifest_.next_node_id) {
      return absl::AlreadyExistsError(
          fmt::format("--id {} is taken; use at least {}", *node, manifest_.next_node_id));
    }
    PAIRKV_TRY(CheckStoppedPortsFree(manifest_));
    PAIRKV_TRY_VALUE(arguments, FindNodeArguments(manifest_));
    manifest_.next_node_id = node.value_or(manifest_.next_node_id);
    return AppendNode(directory_, label, arguments, manifest_);
  }));
  return manifest_.nodes.back().id;
}

absl::Status LocalCluster::ForgetNode(NodeId node) {
  return UpdateRecord(ProcessKind::kNode, node, [&](ProcessRecord& record) -> absl::Status {
    PAIRKV_TRY(StopProcesses({record.identity}, SIGTERM, kNodeStopTimeout));
    std::erase_if(manifest_.nodes, [&](const ProcessRecord& other) { return other.id == node; });
    return absl::OkStatus();
  });
}

absl::StatusOr<fs::path> LocalCluster::GetNodeDirectory(NodeId node, bool must_be_stopped) {
  PAIRKV_TRY(Reload());
  PAIRKV_TRY_VALUE(record, manifest_.FindRecord(ProcessKind::kNode, node));
  if (must_be_stopped && IsProcessRunning(record->identity)) {
    return absl::FailedPreconditionError(fmt::format("node {} is running", node));
  }
  return directory_ / record->GetName();
}

absl::Status LocalCluster::WipeNodeData(NodeId node) {
  PAIRKV_TRY_VALUE(data_directory, GetNodeDirectory(node, /*must_be_stopped=*/true));
  std::error_code error;
  fs::remove_all(data_directory, error);
  return ConvertFileError(error, "delete", data_directory);
}

absl::Status LocalCluster::SaveNodeData(NodeId node) {
  PAIRKV_TRY_VALUE(data_directory, GetNodeDirectory(node, /*must_be_stopped=*/false));
  return ReplaceDirectory(data_directory, GetSavedDirectory(data_directory));
}

absl::Status LocalCluster::RestoreNodeData(NodeId node) {
  PAIRKV_TRY_VALUE(data_directory, GetNodeDirectory(node, /*must_be_stopped=*/true));
  return ReplaceDirectory(GetSavedDirectory(data_directory), data_directory);
}

}  // namespace pairkv
