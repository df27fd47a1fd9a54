#include "cli/maintenance.h"

#include <fmt/core.h>
#include <httplib.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/admin_session.h"
#include "cluster/endpoints.h"
#include "cluster/files.h"
#include "cluster/readiness.h"
#include "cluster/security_options.h"
#include "cluster/status_macros.h"
#include "common/label.h"
#include "runtime/tls.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;
using NodeSet = std::set<NodeId>;

void PrintProgress(const std::string& message) {
  fmt::print("{}\n", message);
  std::fflush(stdout);
}

httplib::Client CreateHttpClient(const ClusterManifest& manifest, const std::string& address) {
  const std::string ca_file = manifest.GetNodeSetting("tls-ca-file");
  httplib::Client client((ca_file.empty() ? "http://" : "https://") + address,
                         manifest.GetNodeSetting("tls-certificate-file"),
                         manifest.GetNodeSetting("tls-key-file"));
  if (!ca_file.empty()) client.set_ca_cert_path(ca_file);
  if (SSL_CTX* context = client.ssl_context()) {
    // It fails only for an empty host, to which no connection succeeds.
    std::ignore = RequireCertificateHost(SSL_CTX_get0_param(context), GetAddressHost(address));
  }
  client.set_connection_timeout(1);
  return client;
}

// The cluster looks healthy as long as one other controller reaches etcd.
absl::Status WaitUntilControllerReady(const LocalCluster& cluster, uint32_t id, Duration timeout) {
  const ClusterManifest& manifest = cluster.manifest();
  PAIRKV_TRY_VALUE(record, manifest.FindRecord(ProcessKind::kController, id));
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY(CheckStillRunning(cluster.directory(), {*record}));
    const httplib::Result result =
        CreateHttpClient(manifest, manifest.FormatAddress(record->http_port)).Get("/readyz");
    if (result && result->status == 200) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("controller {} has not read the cluster from etcd; see its log", id));
  });
}

// `ignored_nodes` were down before the rolling restart. Any other node that is down stops it.
absl::Status RestartController(LocalCluster& cluster, uint32_t id, const NodeSet& ignored_nodes,
                               Duration timeout) {
  PAIRKV_TRY(cluster.Stop(ProcessKind::kController, id));
  PAIRKV_TRY(cluster.Start(ProcessKind::kController, id));
  PAIRKV_TRY(WaitUntilControllerReady(cluster, id, timeout));
  PAIRKV_TRY_VALUE(session, AdminSession::Connect({.directory = cluster.directory()}));
  // Every node is reported as up only once the active controller is in contact with it.
  PAIRKV_TRY(session.WaitUntilBalanced(timeout,
                                       [&](NodeId node) { return ignored_nodes.contains(node); }));
  PAIRKV_TRY(cluster.WaitUntilServing(timeout));
  PrintProgress(fmt::format("controller {} restarted", id));
  return absl::OkStatus();
}

absl::Status ReplaceNodeProcesses(LocalCluster& cluster, const std::vector<NodeId>& nodes,
                                  Duration timeout) {
  for (const NodeId node : nodes) {
    PAIRKV_TRY(cluster.Stop(ProcessKind::kNode, node));
    PAIRKV_TRY(cluster.Start(ProcessKind::kNode, node));
  }
  for (const NodeId node : nodes) PAIRKV_TRY(cluster.WaitForNode(node, timeout));
  return absl::OkStatus();
}

// A node whose drain had finished may have been stopped, or may still be stopping.
absl::Status FinishInterruptedRestarts(LocalCluster& cluster, AdminSession& session,
                                       Duration timeout) {
  for (const NodeSummary& node : session.GetStatus().value_or(ClusterStatus{}).nodes) {
    if (node.state == NodeState::kRemoved || !node.is_drained_until_restart ||
        !cluster.manifest().FindRecord(ProcessKind::kNode, node.node).ok()) {
      continue;
    }
    if (node.state != NodeState::kDraining) {
      PAIRKV_TRY(ReplaceNodeProcesses(cluster, {node.node}, timeout));
    }
    PAIRKV_TRY(session.Run(&AdminClient::CancelDrainUntilRestart, node.node));
  }
  return absl::OkStatus();
}

// Groups the running nodes of `manifest` by zone, or else by host, if a drain of one such group
// leaves two others for the pairs.
std::vector<std::vector<NodeId>> GroupNodes(const ClusterManifest& manifest,
                                            const ClusterStatus& status) {
  const auto has_three_labels = [&](std::string NodeSummary::*label) {
    std::set<std::string> labels;
    for (const NodeSummary& node : status.nodes) {
      if (node.state != NodeState::kUp || (node.*label).empty()) continue;
      labels.insert(NormalizeLabel(node.*label));
    }
    return labels.size() >= 3;
  };
  const bool groups_zones = has_three_labels(&NodeSummary::zone);
  const bool groups_hosts = has_three_labels(&NodeSummary::host);
  std::vector<std::vector<NodeId>> groups;
  std::map<std::string, size_t> group_indexes;
  for (const ProcessRecord& record : manifest.nodes) {
    if (!IsProcessRunning(record.identity)) continue;
    std::string name = fmt::format("node {}", record.id);
    if (const NodeSummary* node = FindNodeSummary(status, record.id)) {
      if (groups_hosts) name = "host " + NormalizeLabel(node->host);
      if (groups_zones && !node->zone.empty()) name = "zone " + NormalizeLabel(node->zone);
    }
    const auto [entry, is_new] = group_indexes.try_emplace(name, groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(record.id);
  }
  return groups;
}

absl::Status RestartNodes(LocalCluster& cluster, const std::vector<NodeId>& nodes,
                          NodeSet ignored_nodes, Duration timeout) {
  PAIRKV_TRY_VALUE(session, AdminSession::Connect({.directory = cluster.directory()}));
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  std::vector<NodeId> serving_nodes;
  for (const NodeId node : nodes) {
    ignored_nodes.erase(node);
    const NodeSummary* summary = FindNodeSummary(status, node);
    if (summary != nullptr && summary->state == NodeState::kUp) serving_nodes.push_back(node);
  }
  const auto replace_processes = [&]() -> absl::Status {
    PAIRKV_TRY(session.RunOnNodes(&AdminClient::DrainNodeUntilRestart, serving_nodes));
    PAIRKV_TRY(session.WaitUntilDrained(serving_nodes, timeout));
    // Any other node may still hold buckets, so those stop one at a time.
    for (const NodeId node : nodes) {
      if (std::ranges::count(serving_nodes, node) > 0) continue;
      PAIRKV_TRY(session.Run(&AdminClient::CheckSafeToStop, node));
      PAIRKV_TRY(ReplaceNodeProcesses(cluster, {node}, timeout));
    }
    PAIRKV_TRY(session.RunOnNodes(&AdminClient::CheckSafeToStop, serving_nodes));
    return ReplaceNodeProcesses(cluster, serving_nodes, timeout);
  };
  absl::Status result = replace_processes();
  // This also ends the drains on a controller of 0.2.1, which takes them for plain ones.
  result.Update(session.RunOnNodes(&AdminClient::CancelDrainUntilRestart, serving_nodes));
  PAIRKV_TRY(result);
  PAIRKV_TRY(session.WaitUntilBalanced(timeout,
                                       [&](NodeId node) { return ignored_nodes.contains(node); }));
  for (const NodeId node : nodes) PrintProgress(fmt::format("node {} restarted", node));
  return absl::OkStatus();
}

// etcd's JSON gateway, with retries across members.
class EtcdGateway {
 public:
  EtcdGateway(const ClusterManifest& manifest, std::vector<std::string> addresses, Duration timeout)
      : manifest_(manifest), addresses_(std::move(addresses)), timeout_(timeout) {}

  absl::StatusOr<Json> CallOnce(const std::string& path, const Json& request) {
    const std::string& address = addresses_[call_count_++ % addresses_.size()];
    httplib::Client client = CreateHttpClient(manifest_, address);
    const httplib::Result result = client.Post(path, request.dump(), "application/json");
    if (result && result->status == 200) return Json::parse(result->body);
    return absl::UnavailableError(
        fmt::format("etcd at {}: {}", address, result ? result->body : to_string(result.error())));
  }

  // A linearizable read succeeds only while the member is part of a quorum.
  absl::Status WaitForQuorum() {
    return RetryUntilReady(timeout_, [&] {
      return CallOnce("/v3/kv/range", {{"key", "AA=="}}).status();
    });
  }

  // Removes the member at `peer_url`, or adds one. A call that timed out may have applied, so
  // each attempt reads the membership first.
  absl::Status SetMembership(const std::string& peer_url, bool is_member) {
    return RetryUntilReady(timeout_, [&]() -> absl::Status {
      PAIRKV_TRY_VALUE(list, CallOnce("/v3/cluster/member/list", Json::object()));
      for (const Json& member : list.at("members")) {
        if (member.at("peerURLs").at(0) != peer_url) continue;
        // A member that has been added but never started has no name.
        if (!member.contains("name")) return absl::OkStatus();
        if (is_member) return absl::UnavailableError("the old etcd member is still listed");
        return CallOnce("/v3/cluster/member/remove", {{"ID", member.at("ID")}}).status();
      }
      if (!is_member) return absl::OkStatus();
      return CallOnce("/v3/cluster/member/add", {{"peerURLs", Json::array({peer_url})}}).status();
    });
  }

 private:
  const ClusterManifest& manifest_;
  std::vector<std::string> addresses_;
  Duration timeout_;
  size_t call_count_ = 0;
};

absl::Status SetAsideDirectory(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) return absl::OkStatus();
  const std::filesystem::path target = directory.string() + ".replaced";
  std::error_code error;
  std::filesystem::remove_all(target, error);
  if (!error) std::filesystem::rename(directory, target, error);
  return ConvertFileError(error, "rename", directory);
}

}  // namespace

absl::Status RestartRolling(LocalCluster& cluster, Duration timeout) {
  PAIRKV_TRY_VALUE(session, AdminSession::Connect({.directory = cluster.directory()}));
  PAIRKV_TRY(FinishInterruptedRestarts(cluster, session, timeout));
  const ClusterManifest manifest = cluster.manifest();
  NodeSet ignored_nodes;
  for (const ProcessRecord& node : manifest.nodes) {
    if (IsProcessRunning(node.identity)) continue;
    ignored_nodes.insert(node.id);
    // Records the exit of a node that crashed, which would otherwise fail the first step.
    PAIRKV_TRY(cluster.Stop(ProcessKind::kNode, node.id));
  }
  // Without an active controller, only this directory's stopped nodes are known.
  for (const NodeSummary& node : session.GetStatus().value_or(ClusterStatus{}).nodes) {
    if (node.state == NodeState::kDown) ignored_nodes.insert(node.node);
  }
  for (const ProcessRecord& controller : manifest.controllers) {
    PAIRKV_TRY(RestartController(cluster, controller.id, ignored_nodes, timeout));
  }
  PAIRKV_TRY_VALUE(status, session.GetStatus());
  for (const std::vector<NodeId>& nodes : GroupNodes(manifest, status)) {
    PAIRKV_TRY(RestartNodes(cluster, nodes, ignored_nodes, timeout));
  }
  return absl::OkStatus();
}

absl::Status ReplaceEtcdMember(LocalCluster& cluster, uint32_t id, Duration timeout) {
  const ClusterManifest manifest = cluster.manifest();
  PAIRKV_TRY_VALUE(record, manifest.FindRecord(ProcessKind::kEtcd, id));
  const std::string own_address = manifest.FormatAddress(record->port);
  const std::filesystem::path config_file = cluster.directory() / (record->GetName() + ".conf");
  PAIRKV_TRY_VALUE(config_text, ReadTextFile(config_file));
  PAIRKV_TRY_VALUE(endpoints, ListEndpoints(cluster.directory(), manifest));
  std::vector<std::string>& other_addresses = endpoints.etcd_addresses;
  std::erase(other_addresses, own_address);
  if (other_addresses.size() != kControlReplicaCount - 1) {
    return absl::FailedPreconditionError(
        fmt::format("replacing etcd member {} needs the other {} members, but {} of them run", id,
                    kControlReplicaCount - 1, other_addresses.size()));
  }
  try {
    Json config = Json::parse(config_text);
    const std::string peer_url = config.at("initial-advertise-peer-urls");
    for (const std::string& address : other_addresses) {
      PAIRKV_TRY(EtcdGateway(manifest, {address}, timeout).WaitForQuorum());
    }
    EtcdGateway others(manifest, other_addresses, timeout);
    PAIRKV_TRY(cluster.Stop(ProcessKind::kEtcd, id));
    PAIRKV_TRY(others.SetMembership(peer_url, /*is_member=*/false));
    PAIRKV_TRY(SetAsideDirectory(cluster.directory() / record->GetName()));
    PAIRKV_TRY(others.SetMembership(peer_url, /*is_member=*/true));
    config["initial-cluster-state"] = "existing";
    PAIRKV_TRY(WriteTextFile(config_file, config.dump(2) + "\n"));
    PAIRKV_TRY(cluster.Start(ProcessKind::kEtcd, id));
    return EtcdGateway(manifest, {own_address}, timeout).WaitForQuorum();
  } catch (const Json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("unexpected JSON in {} or from etcd: {}", config_file.string(), error.what()));
  }
}

}  // namespace pairkv
