#include "cli/admin_session.h"

#include <fmt/core.h>

#include "cluster/readiness.h"
#include "cluster/status_macros.h"

namespace pairkv {

const NodeSummary* FindNodeSummary(const ClusterStatus& status, NodeId node) {
  for (const NodeSummary& summary : status.nodes) {
    if (summary.node == node) return &summary;
  }
  return nullptr;
}

absl::StatusOr<AdminSession> AdminSession::Connect(const ConnectionOptions& options) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(options));
  PAIRKV_TRY_VALUE(controllers, probe.FindControllers());
  AdminOptions admin{.controller_addresses = controllers, .password = probe.settings().password};
  return AdminSession(std::move(probe), std::move(admin));
}

absl::StatusOr<ClusterStatus> AdminSession::GetStatus() {
  return probe_.Await<absl::StatusOr<ClusterStatus>>(
      [&](auto done) { admin_->GetStatus(std::move(done)); });
}

absl::Status AdminSession::Run(Command command, uint32_t id) {
  return probe_.Await<absl::Status>([&](auto done) { (*admin_.*command)(id, std::move(done)); });
}

absl::Status AdminSession::DrainNode(NodeId node, Duration timeout) {
  PAIRKV_TRY(Run(&AdminClient::DrainNode, node));
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY_VALUE(status, GetStatus());
    const NodeSummary* summary = FindNodeSummary(status, node);
    if (summary == nullptr) return absl::NotFoundError(fmt::format("there is no node {}", node));
    if (summary->state == NodeState::kDrained) return absl::OkStatus();
    const std::string message =
        fmt::format("node {} is {}, and holds {} buckets", node, GetNodeStateName(summary->state),
                    summary->primary_count + summary->backup_count);
    return summary->state == NodeState::kDraining ? absl::UnavailableError(message)
                                                  : absl::AbortedError(message);
  });
}

absl::Status AdminSession::WaitUntilBalanced(Duration timeout) {
  return RetryUntilReady(timeout, [&]() -> absl::Status {
    PAIRKV_TRY_VALUE(status, GetStatus());
    if (status.is_balanced && status.serving_bucket_count == status.bucket_count) {
      return absl::OkStatus();
    }
    return absl::UnavailableError(fmt::format("{} of {} buckets serve, and {} are moving",
                                              status.serving_bucket_count, status.bucket_count,
                                              status.move_count));
  });
}

}  // namespace pairkv
