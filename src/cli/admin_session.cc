#include "cli/admin_session.h"

#include <fmt/core.h>

#include "absl/algorithm/container.h"
#include "cluster/readiness.h"
#include "cluster/status_macros.h"
#include "common/label.h"

namespace pairkv {

const NodeSummary* FindNodeSummary(const ClusterStatus& status, NodeId node) {
  for (const NodeSummary& summary : status.nodes) {
    if (summary.node == node) return &summary;
  }
  return nullptr;
}

absl::Status CheckNoConfirmationPending(const std::string& directory) {
  constexpr Duration kStatusTimeout = std::chrono::milliseconds(200);
  absl::StatusOr<AdminSession> session =
      AdminSession::Connect({.directory = directory}, kStatusTimeout);
  const absl::StatusOr<ClusterStatus> status =
      session.ok() ? session->GetStatus() : session.status();
  if (!status.ok() || status->confirmations.empty()) return absl::OkStatus();
  const bool is_final =
      status->awaited_nodes.empty() || status->confirmations.back().kind >= Confirmation::kMove;
  return {is_final ? absl::StatusCode::kCancelled : absl::StatusCode::kUnavailable,
          FormatConfirmations(status->confirmations)};
}

absl::StatusOr<AdminSession> AdminSession::Connect(const ConnectionOptions& options,
                                                   Duration timeout) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(options));
  PAIRKV_TRY_VALUE(controllers, probe.FindControllers());
  AdminOptions admin{.controller_addresses = controllers,
                     .password = probe.settings().password,
                     .timeout = timeout};
  return AdminSession(std::move(probe), std::move(admin));
}

absl::StatusOr<ClusterStatus> AdminSession::GetStatus() {
  return probe_.Await<absl::StatusOr<ClusterStatus>>(
      [&](auto done) { admin_->GetStatus(std::move(done)); });
}

absl::Status AdminSession::Run(Command command, uint32_t id) {
  return probe_.Await<absl::Status>([&](auto done) { (*admin_.*command)(id, std::move(done)); });
}

absl::Status AdminSession::CheckZoneSafeToStop(const std::string& zone) {
  PAIRKV_TRY_VALUE(status, GetStatus());
  if (!status.halt_reason.empty()) {
    return absl::FailedPreconditionError("the controller is halted: " + status.halt_reason);
  }
  for (const ZoneSummary& summary : status.zones) {
    if (!AreLabelsEqual(summary.name, zone)) continue;
    if (summary.loss_problem.empty()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("zone {} is not safe to stop: {}", zone, summary.loss_problem));
  }
  return absl::NotFoundError(fmt::format("no node is in zone {}", zone));
}

absl::Status AdminSession::Confirm(Confirmation kind) {
  return probe_.Await<absl::Status>([&](auto done) { admin_->Confirm(kind, std::move(done)); });
}

absl::Status AdminSession::RunOnNodes(Command command, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) PAIRKV_TRY(Run(command, node));
  return absl::OkStatus();
}

absl::Status AdminSession::WaitUntilDrained(const std::vector<NodeId>& nodes, Duration timeout) {
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY_VALUE(status, GetStatus());
    for (const NodeId node : nodes) {
      const NodeSummary* summary = FindNodeSummary(status, node);
      if (summary == nullptr) return absl::NotFoundError(fmt::format("there is no node {}", node));
      if (summary->state == NodeState::kDrained) continue;
      const std::string message =
          fmt::format("node {} is {}, and holds {} buckets", node, GetNodeStateName(summary->state),
                      summary->primary_count + summary->backup_count);
      return summary->state == NodeState::kDraining ? absl::UnavailableError(message)
                                                    : absl::AbortedError(message);
    }
    return absl::OkStatus();
  });
}

absl::Status AdminSession::CheckDownNodeStopped(NodeId node, bool is_running_locally) {
  PAIRKV_TRY_VALUE(status, GetStatus());
  const NodeSummary* summary = FindNodeSummary(status, node);
  // The node may be the base of a log-only backup.
  const bool has_pending_copies = status.log_only_bucket_count + status.copying_bucket_count > 0;
  if (summary == nullptr || summary->state != NodeState::kDown ||
      (summary->primary_count + summary->backup_count == 0 && !has_pending_copies &&
       !absl::c_linear_search(status.awaited_nodes, node))) {
    return absl::OkStatus();
  }
  bool is_running = is_running_locally;
  if (!is_running && !summary->address.empty()) {
    const absl::StatusOr<NodeStatus> reply = probe_.FetchStatuses({summary->address})[0];
    is_running = reply.ok() ? reply->member.node == node
                            : absl::IsDeadlineExceeded(reply.status()) &&
                                  AcceptsConnections(summary->address);
  }
  if (!is_running) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("node {} still runs, and buckets may need its copies; let it reach the "
                  "controller, or stop it first",
                  node));
}

absl::Status AdminSession::CheckNodesUp(const ClusterStatus& status,
                                        absl::FunctionRef<bool(NodeId)> may_be_down) {
  std::vector<const NodeSummary*> nodes;
  std::vector<std::string> addresses;
  for (const NodeSummary& node : status.nodes) {
    if (node.state == NodeState::kRemoved || may_be_down(node.node)) continue;
    if (node.is_drained_until_restart) {
      return absl::UnavailableError(
          fmt::format("node {} is drained until its restart; restart or undrain it", node.node));
    }
    if (node.state == NodeState::kDrained) continue;
    if (node.state == NodeState::kDown) {
      return absl::UnavailableError(
          fmt::format("node {} is down; start it, drain it or remove it", node.node));
    }
    nodes.push_back(&node);
    addresses.push_back(node.address);
  }
  // The controller reports a node as up until it has noticed its stop.
  PAIRKV_TRY_VALUE(statuses, CheckNodesReady(probe_, addresses));
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (statuses[index].member == Member{nodes[index]->node, nodes[index]->incarnation}) continue;
    return absl::UnavailableError(fmt::format("node {} has just restarted", nodes[index]->node));
  }
  return absl::OkStatus();
}

absl::Status AdminSession::WaitUntilBalanced(Duration timeout,
                                             absl::FunctionRef<bool(NodeId)> may_be_down) {
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY_VALUE(status, GetStatus());
    if (status.is_balanced && status.serving_bucket_count == status.bucket_count) {
      return CheckNodesUp(status, may_be_down);
    }
    return absl::UnavailableError(fmt::format("{} of {} buckets serve, and {} are moving",
                                              status.serving_bucket_count, status.bucket_count,
                                              status.move_count));
  });
}

}  // namespace pairkv
