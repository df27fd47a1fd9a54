// `pairkv cluster ...`: commands for the processes of one cluster directory.
#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/maintenance.h"
#include "cluster/cluster_probe.h"
#include "cluster/gateway_registry.h"
#include "cluster/status_macros.h"
#include "protocol/cluster_map.h"

namespace pairkv {
namespace {

constexpr uint32_t kDefaultNodeCount = 4;

struct ClusterFlags {
  std::string directory;
  uint32_t timeout_seconds = 120;
  uint32_t id = kNoNode;
  std::string host_label;
  std::string hosts_file;
  uint32_t node_count = kDefaultNodeCount;
  LayoutOptions layout;
  std::vector<const CLI::Option*> layout_options;

  Duration GetTimeout() const { return std::chrono::seconds(timeout_seconds); }
};

// An existing directory keeps its layout. Only the size and the ports may be repeated, because
// silently ignoring a password or a bucket count would mislead.
absl::Status CheckReopenFlags(const ClusterFlags& flags, const ClusterManifest& manifest) {
  for (const CLI::Option* option : flags.layout_options) {
    if (option->count() == 0) continue;
    const std::string name = option->get_name();
    if (name == "--nodes" && flags.node_count == manifest.nodes.size()) continue;
    if (name == "--base-port" && flags.layout.base_port == manifest.base_port) continue;
    if (name.ends_with("-file") && manifest.GetNodeSetting(name.substr(2)).empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "{} was created without {}; see docs/security.md to add it", flags.directory, name));
    }
    fmt::print(stderr, "pairkv: ignoring {}: {} keeps the layout that it was created with\n", name,
               flags.directory);
  }
  return absl::OkStatus();
}

absl::Status RunUp(const ClusterFlags& flags) {
  const bool exists =
      std::filesystem::exists(std::filesystem::path(flags.directory) / kManifestFileName);
  PAIRKV_TRY_VALUE(cluster,
                   exists ? LocalCluster::Open(flags.directory)
                          : LocalCluster::Create(flags.directory, flags.node_count, flags.layout));
  const ClusterManifest& manifest = cluster.manifest();
  if (exists) PAIRKV_TRY(CheckReopenFlags(flags, manifest));
  PAIRKV_TRY(cluster.Up(flags.GetTimeout(), [&] {
    return exists ? CheckNoConfirmationPending(flags.directory) : absl::OkStatus();
  }));
  fmt::print("{} nodes {} in {}\n", manifest.nodes.size(),
             flags.timeout_seconds > 0 ? "serve" : "are starting", cluster.directory().string());
  if (!manifest.nodes.empty()) {
    fmt::print("RESP:        {}\n", manifest.FormatAddress(manifest.nodes.front().resp_port));
  }
  if (!manifest.controllers.empty()) {
    fmt::print("status page: http{}://{}/\n",
               manifest.GetNodeSetting("tls-ca-file").empty() ? "" : "s",
               manifest.FormatAddress(manifest.controllers.front().http_port));
  }
  return absl::OkStatus();
}

absl::Status RunPlan(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(hosts, ReadHostsFile(flags.hosts_file));
  for (HostSpec& host : hosts)
    host.directory = std::filesystem::absolute(flags.directory) / host.name;
  PAIRKV_TRY(WriteLayout(hosts, flags.layout));
  PAIRKV_TRY_VALUE(manifest, LoadManifest(hosts.front().directory));
  fmt::print(
      "Wrote {} host directories under {}. Copy each to its host, and there run\n"
      "`pairkv cluster up --dir DIRECTORY`, on all hosts at the same time.\nseeds: {}\n",
      hosts.size(), flags.directory, fmt::join(manifest.remote_seeds, ","));
  return absl::OkStatus();
}

absl::Status RunDown(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  return cluster.Down();
}

absl::Status StartNode(LocalCluster& cluster, NodeId node, Duration timeout) {
  PAIRKV_TRY(cluster.Start(ProcessKind::kNode, node));
  return timeout > Duration::zero() ? cluster.WaitForNode(node, timeout) : absl::OkStatus();
}

absl::Status RunStartNode(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  return StartNode(cluster, flags.id, flags.GetTimeout());
}

absl::Status RunStopNode(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  return cluster.Stop(ProcessKind::kNode, flags.id);
}

// A new process with the ID of a node that is down would replace it.
absl::Status CheckIdUnused(const LocalCluster& cluster, NodeId node) {
  absl::StatusOr<ClusterProbe> probe = ClusterProbe::Connect({.directory = cluster.directory()});
  const absl::StatusOr<ClusterMap> map = probe.ok() ? probe->FetchMap() : probe.status();
  if (!map.ok()) return cluster.manifest().remote_seeds.empty() ? absl::OkStatus() : map.status();
  if (map->FindNode(node) == nullptr) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("--id {} is taken; use at least {}", node, map->nodes().size()));
}

absl::Status RunAddNode(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  const std::optional<NodeId> id = flags.id == kNoNode ? std::nullopt : std::optional(flags.id);
  if (id) PAIRKV_TRY(CheckIdUnused(cluster, *id));
  PAIRKV_TRY_VALUE(node, cluster.AddNode(id, flags.host_label));
  PAIRKV_TRY(StartNode(cluster, node, flags.GetTimeout()));
  fmt::print("added node {}\n", node);
  return absl::OkStatus();
}

absl::Status RunRestart(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  return RestartRolling(cluster, flags.GetTimeout());
}

absl::Status RunReload(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  const ClusterManifest& manifest = cluster.manifest();
  // A process only logs an invalid file, so this command checks them first.
  PAIRKV_TRY(LoadCredentials({manifest.GetNodeSetting("application-password-file"),
                              manifest.GetNodeSetting("admin-password-file"),
                              manifest.GetNodeSetting("cluster-password-file"),
                              manifest.GetNodeSetting("metrics-password-file")},
                             {})
                 .status());
  std::vector<ProcessIdentity> processes;
  for (const ProcessRecord& record : manifest.ListAllRecords()) {
    if (record.kind != ProcessKind::kEtcd) processes.push_back(record.identity);
  }
  PAIRKV_TRY_VALUE(gateways, ListGateways(flags.directory));
  processes.insert(processes.end(), gateways.begin(), gateways.end());
  for (const ProcessIdentity& process : processes) {
    const absl::Status status = SignalProcess(process, SIGHUP);
    if (!absl::IsNotFound(status)) PAIRKV_TRY(status);
  }
  return absl::OkStatus();
}

absl::Status RunReplaceEtcd(const ClusterFlags& flags) {
  PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(flags.directory));
  PAIRKV_TRY(ReplaceEtcdMember(cluster, flags.id, flags.GetTimeout()));
  fmt::print("etcd member {} is replaced\n", flags.id);
  return absl::OkStatus();
}

struct Subcommand {
  CLI::App& app;
  ClusterFlags& flags;

  const Subcommand& AddTimeout(const std::string& help) const {
    app.add_option("--timeout", flags.timeout_seconds, help)->type_name("SECONDS");
    return *this;
  }
  const Subcommand& AddId(const std::string& help) const {
    app.add_option("ID", flags.id, help)->required()->default_str("");
    return *this;
  }
  void AddLayoutOptions() const {
    LayoutOptions& layout = flags.layout;
    app.add_option("--base-port", layout.base_port, "The first of 12 ports, plus 3 for each node");
    app.add_option("--buckets", layout.bucket_count, "The bucket count, fixed for good")
        ->default_str("16384")
        ->check(CLI::Range(size_t{1}, kMaxBucketCount));
    app.add_option("--partners", layout.partner_count, "The nodes that one node pairs with")
        ->default_str("automatic")
        ->check(CLI::PositiveNumber);
    app.add_option("--node-flag", layout.node_arguments,
                   "An extra argument for every node, as in --node-flag=--log-level=debug; "
                   "{id} stands for its ID");
    app.add_option("--controller-flag", layout.controller_arguments, "The same for controllers");
    AddSecurityOptions(app, layout.security);
    for (const CLI::Option* option : app.get_options()) {
      const std::string name = option->get_name();
      if (name != "--dir" && name != "--timeout") flags.layout_options.push_back(option);
    }
  }
};

}  // namespace

void AddClusterCommands(CLI::App& app, int& exit_code) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Start and stop processes on this machine");
  cluster.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* help, auto run) {
    CLI::App& command = *cluster.add_subcommand(name, help);
    ClusterFlags& flags = BindCommand<ClusterFlags>(command, exit_code, run);
    command.add_option("--dir", flags.directory, "The cluster directory")->required();
    return Subcommand{command, flags};
  };
  const std::string start_help = "How long to wait for the node to register; 0 returns at once";

  const Subcommand up = add_command(
      "up", "Create or reopen a cluster directory, and start what is not running", RunUp);
  up.app.add_option("--nodes", up.flags.node_count, "The node count of a new cluster")
      ->check(CLI::Range(NodeId{2}, kNoNode));
  up.app.add_option("--zones", up.flags.layout.zone_count, "Spread the nodes over this many zones")
      ->default_str("none")
      ->check(CLI::Range(NodeId{2}, kNoNode));
  up.AddTimeout("How long to wait until all buckets serve; 0 returns at once").AddLayoutOptions();
  add_command("down", "Stop every process and keep the data", RunDown);
  add_command("start-node", "Start a stopped node", RunStartNode)
      .AddId("The node")
      .AddTimeout(start_help);
  add_command("stop-node", "Stop a node", RunStopNode).AddId("The node");

  const Subcommand add = add_command("add-node", "Create and start another node", RunAddNode);
  add.app.add_option("--id", add.flags.id, "By default the next one")->default_str("");
  add.app.add_option("--host-label", add.flags.host_label, "By default a label of its own");
  add.AddTimeout(start_help);

  const Subcommand restart = add_command(
      "restart", "Restart the controllers, then one zone or host at a time", RunRestart);
  restart.flags.timeout_seconds = 3600;
  restart.AddTimeout("How long to wait for each step");
  add_command("reload", "Make the controllers, nodes and gateways reread their password files",
              RunReload);
  add_command("replace-etcd", "Replace an etcd member with an empty one", RunReplaceEtcd)
      .AddId("The member: 0, 1 or 2")
      .AddTimeout("How long to wait for each step");

  const Subcommand plan =
      add_command("plan", "Write a cluster directory DIR/HOST for each of several hosts", RunPlan);
  plan.app
      .add_option("--hosts", plan.flags.hosts_file, "Lines of HOST [NODE_COUNT [LABEL [ZONE]]]")
      ->required();
  plan.AddLayoutOptions();
}

}  // namespace pairkv
