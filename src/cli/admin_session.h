// Blocking administrative operations on a running cluster.
#ifndef PAIRKV_CLI_ADMIN_SESSION_H_
#define PAIRKV_CLI_ADMIN_SESSION_H_

#include <memory>

#include "absl/functional/function_ref.h"
#include "cluster/cluster_probe.h"
#include "controller/admin.h"

namespace pairkv {

class AdminSession {
 public:
  using Command = void (AdminClient::*)(uint32_t, AdminClient::CommandCallback);

  static absl::StatusOr<AdminSession> Connect(const ConnectionOptions& options,
                                              Duration timeout = AdminOptions().timeout);

  absl::StatusOr<ClusterStatus> GetStatus();
  // Runs `command` on the node or bucket `id`.
  absl::Status Run(Command command, uint32_t id);
  // Stops at the first failure.
  absl::Status RunOnNodes(Command command, const std::vector<NodeId>& nodes);

  // Succeeds if every bucket would serve without the nodes of `zone`.
  absl::Status CheckZoneSafeToStop(const std::string& zone);
  absl::Status Confirm(Confirmation kind);

  // Waits until `nodes`, which are draining, hold no bucket. After a timeout the drain continues.
  absl::Status WaitUntilDrained(const std::vector<NodeId>& nodes, Duration timeout);
  // Fails if the controller reports `node` as down, but it is a member of a bucket and its process
  // exists: at its address, or on this machine if `is_running_locally`.
  absl::Status CheckDownNodeStopped(NodeId node, bool is_running_locally);
  // Waits until all buckets serve, no move is left, and every node is up, apart from the drained,
  // the removed, and those for which `may_be_down` returns true.
  absl::Status WaitUntilBalanced(Duration timeout, absl::FunctionRef<bool(NodeId)> may_be_down);

 private:
  AdminSession(ClusterProbe probe, AdminOptions options)
      : probe_(std::move(probe)), admin_(AdminClient::Create(probe_.loop(), std::move(options))) {}

  absl::Status CheckNodesUp(const ClusterStatus& status,
                            absl::FunctionRef<bool(NodeId)> may_be_down);

  ClusterProbe probe_;
  std::unique_ptr<AdminClient> admin_;
};

// The LocalCluster::OperatorCheck of the cluster directory `directory`.
absl::Status CheckNoConfirmationPending(const std::string& directory);

// Returns null if `status` has no such node.
const NodeSummary* FindNodeSummary(const ClusterStatus& status, NodeId node);

}  // namespace pairkv

#endif  // PAIRKV_CLI_ADMIN_SESSION_H_
