// `pairkv admin ...`: commands for the active controller.
#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cluster/local_cluster.h"
#include "cluster/status_macros.h"
#include "common/label.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

struct AdminFlags {
  ConnectionOptions connection;
  NodeId node = kNoNode;
  std::string host;
  std::string zone;
  bool is_until_restart = false;
  std::vector<BucketId> buckets;
  bool recover_all = false;
  bool allow_down_nodes = false;
  uint32_t timeout_seconds = 3600;

  Duration GetTimeout() const { return std::chrono::seconds(timeout_seconds); }
};

absl::Status PrintSuccess(const AdminFlags& flags, const std::string& message) {
  fmt::print("{}", flags.connection.print_json ? FormatJson({{"ok", true}, {"message", message}})
                                               : message + "\n");
  return absl::OkStatus();
}

std::string DescribeSelection(const AdminFlags& flags) {
  if (flags.node != kNoNode) return fmt::format("node {}", flags.node);
  return flags.host.empty() ? "zone " + flags.zone : "host " + flags.host;
}

// Returns at least one node.
absl::StatusOr<std::vector<NodeId>> SelectNodes(const AdminFlags& flags, AdminSession& session) {
  if (flags.node != kNoNode) return std::vector{flags.node};
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  std::vector<NodeId> nodes;
  for (const NodeSummary& node : status.nodes) {
    if (flags.host.empty() ? AreLabelsEqual(node.zone, flags.zone)
                           : AreLabelsEqual(node.host, flags.host)) {
      nodes.push_back(node.node);
    }
  }
  if (nodes.empty()) return absl::NotFoundError("no node is in " + DescribeSelection(flags));
  return nodes;
}

absl::StatusOr<AdminSession> ConnectForSelection(const AdminFlags& flags) {
  const std::array selectors = {flags.node != kNoNode, !flags.host.empty(), !flags.zone.empty()};
  if (std::ranges::count(selectors, true) != 1) {
    return absl::InvalidArgumentError("expected one of ID, --host and --zone");
  }
  return AdminSession::Connect(flags.connection);
}

absl::Status RunDrain(const AdminFlags& flags) {
  PAIRKV_TRY_VALUE(session, ConnectForSelection(flags));
  PAIRKV_TRY_VALUE(nodes, SelectNodes(flags, session));
  PAIRKV_TRY(session.RunOnNodes(
      flags.is_until_restart ? &AdminClient::DrainNodeUntilRestart : &AdminClient::DrainNode,
      nodes));
  PAIRKV_TRY(session.WaitUntilDrained(nodes, flags.GetTimeout()));
  return PrintSuccess(flags, DescribeSelection(flags) + " is drained");
}

absl::Status RunUndrain(const AdminFlags& flags) {
  PAIRKV_TRY_VALUE(session, ConnectForSelection(flags));
  PAIRKV_TRY_VALUE(nodes, SelectNodes(flags, session));
  PAIRKV_TRY(session.RunOnNodes(&AdminClient::UndrainNode, nodes));
  return PrintSuccess(flags, DescribeSelection(flags) + " takes buckets again");
}

absl::Status RemoveNode(const std::string& directory, AdminSession& session, NodeId node) {
  std::optional<LocalCluster> local_cluster;
  bool is_running_locally = false;
  if (!directory.empty()) {
    PAIRKV_TRY_VALUE(cluster, LocalCluster::Open(directory));
    // The node may belong to another host's directory.
    if (const auto record = cluster.manifest().FindRecord(ProcessKind::kNode, node); record.ok()) {
      is_running_locally = IsProcessRunning((*record)->identity);
      local_cluster = std::move(cluster);
    }
  }
  PAIRKV_TRY(session.CheckDownNodeStopped(node, is_running_locally));
  PAIRKV_TRY(session.Run(&AdminClient::RemoveNode, node));
  return local_cluster ? local_cluster->ForgetNode(node) : absl::OkStatus();
}

// A removal is final, so a selection that the controller would refuse in part is refused as a
// whole.
absl::Status CheckNoNodeServes(AdminSession& session, const std::vector<NodeId>& nodes) {
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  for (const NodeSummary& node : status.nodes) {
    if ((node.state == NodeState::kUp || node.state == NodeState::kDraining) &&
        std::ranges::count(nodes, node.node) > 0) {
      return absl::FailedPreconditionError(
          fmt::format("node {} is up, so no node is removed; drain it and wait until it is drained",
                      node.node));
    }
  }
  return absl::OkStatus();
}

absl::Status RunRemove(const AdminFlags& flags) {
  PAIRKV_TRY_VALUE(session, ConnectForSelection(flags));
  PAIRKV_TRY_VALUE(nodes, SelectNodes(flags, session));
  if (nodes.size() > 1) PAIRKV_TRY(CheckNoNodeServes(session, nodes));
  for (const NodeId node : nodes) {
    PAIRKV_TRY(RemoveNode(flags.connection.directory, session, node));
    if (nodes.size() > 1) fmt::print(stderr, "removed node {}\n", node);
  }
  return PrintSuccess(flags, DescribeSelection(flags) + " is removed");
}

absl::Status RunSafeToStop(const AdminFlags& flags) {
  PAIRKV_TRY_VALUE(session, ConnectForSelection(flags));
  PAIRKV_TRY_VALUE(nodes, SelectNodes(flags, session));
  const AdminSession::Command check =
      flags.host.empty() ? &AdminClient::CheckSafeToStop : &AdminClient::CheckHostSafeToStop;
  PAIRKV_TRY(flags.zone.empty() ? session.Run(check, nodes.front())
                                : session.CheckZoneSafeToStop(flags.zone));
  return PrintSuccess(flags, DescribeSelection(flags) + " is safe to stop");
}

absl::Status RunWaitBalanced(const AdminFlags& flags) {
  PAIRKV_TRY_VALUE(session, AdminSession::Connect(flags.connection));
  PAIRKV_TRY(session.WaitUntilBalanced(flags.GetTimeout(),
                                       [&](NodeId /*node*/) { return flags.allow_down_nodes; }));
  return PrintSuccess(flags, "all buckets serve, and no move is left");
}

absl::StatusOr<std::vector<BucketId>> ListLostBuckets(AdminSession& session) {
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  std::vector<BucketId> buckets;
  for (const BucketRefusal& refusal : status.refusals) {
    if (refusal.is_lost) buckets.push_back(refusal.bucket);
  }
  return buckets;
}

absl::Status RunRecoverBucket(const AdminFlags& flags) {
  if (flags.recover_all == !flags.buckets.empty()) {
    return absl::InvalidArgumentError("expected either BUCKET or --all-lost");
  }
  PAIRKV_TRY_VALUE(session, AdminSession::Connect(flags.connection));
  std::set<BucketId> recovered;
  // The status lists a limited number of buckets, so --all-lost repeats until it has no new one.
  for (size_t previous_count = SIZE_MAX; recovered.size() != previous_count;) {
    previous_count = recovered.size();
    PAIRKV_TRY_VALUE(buckets, flags.recover_all ? ListLostBuckets(session) : flags.buckets);
    for (const BucketId bucket : buckets) {
      if (!recovered.insert(bucket).second) continue;
      PAIRKV_TRY(session.Run(&AdminClient::ForceRecoverBucket, bucket));
    }
  }
  std::string message =
      fmt::format("{} buckets restart from their best copy, or empty", recovered.size());
  if (!flags.recover_all) return PrintSuccess(flags, message);
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  if (status.waiting_bucket_count == 0) return PrintSuccess(flags, message);
  std::string refusal = fmt::format("{} buckets are not known to be lost, and were not recovered",
                                    status.waiting_bucket_count);
  if (!status.awaited_nodes.empty()) {
    refusal += fmt::format(
        ": they wait for node {}. Start each such node, or remove it if it has stopped for good",
        fmt::join(status.awaited_nodes, ", node "));
  }
  if (!status.confirmations.empty()) refusal += "; " + FormatConfirmations(status.confirmations);
  if (recovered.empty()) return absl::FailedPreconditionError(refusal);
  return PrintSuccess(flags, fmt::format("{}. {}", message, refusal));
}

}  // namespace

void AddAdminCommands(CLI::App& app, int& exit_code) {
  CLI::App& admin = *app.add_subcommand("admin", "Change the membership of a running cluster");
  admin.require_subcommand(1);
  AddConfirmCommands(admin, exit_code);
  const auto add_command = [&](const char* name, const char* help, auto run) {
    CLI::App& command = *admin.add_subcommand(name, help);
    AdminFlags& flags = BindCommand<AdminFlags>(command, exit_code, run);
    AddConnectionOptions(command, flags.connection);
    if (run == RunDrain || run == RunWaitBalanced) {
      command.add_option("--timeout", flags.timeout_seconds, "Seconds to wait");
    }
    return std::pair{&command, &flags};
  };
  const auto drain =
      add_command("drain", "Move every bucket off nodes, and wait for that", RunDrain);
  for (const auto& [command, flags] :
       {drain, add_command("undrain", "Let drained nodes take buckets again", RunUndrain),
        add_command("remove", "Retire drained or failed nodes and their IDs", RunRemove),
        add_command("safe-to-stop", "Exit with 0 if the buckets of the nodes can fail over",
                    RunSafeToStop)}) {
    command->add_option("ID", flags->node, "The node")->default_str("");
    command->add_option("--host", flags->host, "Instead, all nodes with this host label");
    command->add_option("--zone", flags->zone, "Instead, all nodes of this zone");
  }
  drain.first->add_flag("--until-restart", drain.second->is_until_restart,
                        "The drain of a node ends when its next process registers");
  const auto [wait, wait_flags] = add_command(
      "wait-balanced", "Wait until every node is up, all buckets serve and no move is left",
      RunWaitBalanced);
  wait->add_flag("--allow-down-nodes", wait_flags->allow_down_nodes,
                 "Do not wait for nodes that are down");

  const auto [recover, flags] = add_command(
      "recover-bucket", "Restart buckets that lost both copies from the best remaining data",
      RunRecoverBucket);
  recover->add_option("BUCKET", flags->buckets, "A bucket that `pairkv status` reports as lost");
  recover->add_flag("--all-lost", flags->recover_all, "Recover every lost bucket");
  recover->add_flag("--accept-data-loss")
      ->description("Acknowledged writes and parts of trades may be lost")
      ->required();
}

}  // namespace pairkv
