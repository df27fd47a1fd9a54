// The processes of one cluster directory on this machine: a whole cluster, or one host's share.
#ifndef PAIRKV_CLUSTER_LOCAL_CLUSTER_H_
#define PAIRKV_CLUSTER_LOCAL_CLUSTER_H_

#include <csignal>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/layout.h"
#include "cluster/manifest.h"

namespace pairkv {

// Every method blocks. Those that start or stop a process lock, reload and save cluster.json, so
// several processes may use one directory. An object belongs to one thread; it can be copied.
// Its destructor stops nothing.
class LocalCluster {
 public:
  // Fails if the cluster waits for a confirmation: with kUnavailable while the start of a node may
  // still end that wait, and otherwise with kCancelled.
  using OperatorCheck = std::function<absl::Status()>;

  static constexpr Duration kDefaultTimeout = std::chrono::seconds(120);

  // Writes the layout of a loopback cluster in which each node has its own host label, after
  // checking that its ports are free. Starts nothing.
  static absl::StatusOr<LocalCluster> Create(const std::filesystem::path& directory,
                                             uint32_t node_count, const LayoutOptions& options);
  static absl::StatusOr<LocalCluster> Open(const std::filesystem::path& directory);

  const std::filesystem::path& directory() const { return directory_; }  // Absolute.
  const ClusterManifest& manifest() const { return manifest_; }
  const std::vector<ProcessRecord>& nodes() const { return manifest_.nodes; }
  // Picks up processes that another object or command has started.
  absl::Status Reload();

  // Starts every process that is not running and waits until all buckets serve. After a failure
  // it stops the processes that it started, unless they wait for the operator. With a `timeout` of
  // 0 it only starts them.
  absl::Status Up(Duration timeout = kDefaultTimeout, const OperatorCheck& check_operator = {});
  absl::Status Down();
  // Waits until every running node of this directory has a map in which all buckets serve.
  absl::Status WaitUntilServing(Duration timeout = kDefaultTimeout,
                                const OperatorCheck& check_operator = {}) const;
  // Waits until the node has registered with a controller. Fails early if it exits.
  absl::Status WaitForNode(NodeId node, Duration timeout = kDefaultTimeout) const;

  // Returns once the process exists; absl::StatusCode::kAlreadyExists if it was running.
  absl::Status Start(ProcessKind kind, uint32_t id);
  // Returns once the process has exited. Pass SIGKILL for a crash.
  absl::Status Stop(ProcessKind kind, uint32_t id, int signal_number = SIGTERM);
  // For SIGSTOP and SIGCONT. Does not wait.
  absl::Status Signal(ProcessKind kind, uint32_t id, int signal_number);

  // Adds a node without starting it. An empty `label` gives it a label of its own.
  absl::StatusOr<NodeId> AddNode(std::optional<NodeId> node, const std::string& label);
  // Stops the node and deletes it from cluster.json. Its files stay.
  absl::Status ForgetNode(NodeId node);

  // Wipe and Restore need a stopped node; Save a stopped or paused one. Each node has one saved
  // copy, which Save replaces and Restore keeps.
  absl::Status WipeNodeData(NodeId node);
  absl::Status SaveNodeData(NodeId node);
  absl::Status RestoreNodeData(NodeId node);

 private:
  explicit LocalCluster(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Runs `change` on the current manifest under the directory's lock, and saves the manifest.
  absl::Status Update(absl::FunctionRef<absl::Status()> change);
  absl::Status UpdateRecord(ProcessKind kind, uint32_t id,
                            absl::FunctionRef<absl::Status(ProcessRecord&)> change);
  absl::Status Spawn(ProcessRecord& record);
  absl::Status StartMissing(std::vector<ProcessRecord>& started);
  // Applies ForgetNode to the nodes that the cluster's map shows as removed, if a node has a map.
  absl::Status ForgetRemovedNodes();
  absl::Status StopRecords(const std::vector<ProcessRecord>& records);
  // Returns the node's data directory, or an error if `must_be_stopped` and it runs.
  absl::StatusOr<std::filesystem::path> GetNodeDirectory(NodeId node, bool must_be_stopped);

  std::filesystem::path directory_;
  ClusterManifest manifest_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_LOCAL_CLUSTER_H_
