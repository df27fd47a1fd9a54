// The operator's interface to the controllers: cluster status and administrative commands.
#ifndef PAIRKV_CONTROLLER_ADMIN_H_
#define PAIRKV_CONTROLLER_ADMIN_H_

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/runtime.h"

namespace pairkv {

enum class NodeState : uint8_t { kUp, kDown, kDraining, kDrained, kRemoved };

// Returns "up", "down", "draining", "drained" or "removed".
std::string_view GetNodeStateName(NodeState state);

struct NodeSummary {
  NodeId node = kNoNode;
  Incarnation incarnation = 0;
  NodeState state = NodeState::kDown;
  std::string address;
  std::string host;
  uint32_t primary_count = 0;
  uint32_t backup_count = 0;
  uint32_t partner_count = 0;     // The nodes with which it shares a bucket.
  std::string down_reason;        // Empty unless `state` is kDown.
  std::string slow_reason;        // Empty unless the node is much slower than the others.
  std::vector<NodeId> cut_peers;  // The other ends of its cut links.
  std::string zone;
  bool is_drained_until_restart = false;
};

struct ZoneSummary {
  std::string name;
  uint32_t node_count = 0;  // Without the removed ones.
  uint32_t up_node_count = 0;
  std::string loss_problem;  // Empty if every bucket would serve again after the loss of the zone.
  std::string problem;       // Empty unless the zone is slow, or cut off from another.
};

// A bucket that does not serve and that the controller cannot repair now.
struct BucketRefusal {
  BucketId bucket = 0;
  // Every node that may have a copy is up or removed, and no copy is known to hold every
  // acknowledged write.
  bool is_lost = false;
  std::string reason;
};

struct FailoverSummary {
  NodeId node = kNoNode;
  std::string reason;
  int64_t start_unix_time_ms = 0;  // When the controller decided that the node had failed.
  uint32_t bucket_count = 0;
  uint32_t pending_bucket_count = 0;  // 0 once every bucket serves again.
  Duration duration{};                // Until the last bucket served, or until now.
};

// A fact that the controller cannot check, and that the operator states. The values are sent.
enum class Confirmation : uint8_t {
  kDisks,    // Neither the store nor the disk of a registered node was rolled back.
  kStopped,  // The processes of the removed and the replaced nodes have ended.
  kMove,     // The originals of the copied nodes never run again.
  kFork,     // The copied nodes and the store are a second cluster, which gets a new ID.
};

struct PendingConfirmation {
  Confirmation kind = Confirmation::kDisks;
  std::string condition;  // What waits, and an if-clause under which the confirmation is true.
};

// Returns "disks", "stopped", "move" or "fork".
std::string_view GetConfirmationName(Confirmation kind);
std::string FormatConfirmationCommand(Confirmation kind);
// Returns each condition with its command, on one line.
std::string FormatConfirmations(const std::vector<PendingConfirmation>& confirmations);

struct ClusterStatus {
  std::string active_controller;   // Its advertised address.
  std::string controller_problem;  // Set by a caller that has found no active controller.
  ClusterId cluster_id = 0;
  MapVersion map_version = 0;
  uint32_t bucket_count = 0;
  // Every bucket is in exactly one of these six counts.
  uint32_t serving_bucket_count = 0;   // Active, with both members up.
  uint32_t log_only_bucket_count = 0;  // Of those, the ones whose backup awaits its image.
  uint32_t copying_bucket_count = 0;   // A new epoch is being copied.
  uint32_t one_copy_bucket_count = 0;  // One good copy, and no node to copy it to.
  uint32_t waiting_bucket_count = 0;   // No source before a node's start or a confirmation.
  uint32_t lost_bucket_count = 0;      // See BucketRefusal::is_lost.
  uint32_t unplaced_bucket_count = 0;  // Waiting for the initial nodes.
  uint32_t move_count = 0;             // Planned moves in progress.
  bool is_balanced = false;            // No move is in progress or left to start.
  bool is_eviction_suspended = false;  // Most nodes appear dead, or this controller was paused.
  uint64_t failover_count = 0;         // Since the cluster was created.
  // Set while the controller changes nothing because its store has lost confirmed changes.
  std::string halt_reason;
  uint32_t format_version = 1;  // ClusterFormat::active_version.
  std::vector<NodeSummary> nodes;
  std::vector<ZoneSummary> zones;                 // Only from the active controller.
  std::vector<BucketRefusal> refusals;            // At most 1,000; lost buckets first.
  std::vector<NodeId> awaited_nodes;              // By the waiting buckets.
  std::vector<FailoverSummary> recent_failovers;  // Seen by this controller; oldest first.
  std::vector<PendingConfirmation> confirmations;
};

struct AdminOptions {
  std::vector<std::string> controller_addresses;
  std::string password;  // Must grant Role::kAdmin.
  Duration timeout = std::chrono::seconds(5);
};

// Finds the active controller for each call. A call fails with kUnavailable if none answers
// within the timeout (a command may then still take effect), with kPermissionDenied for a wrong
// password, and with kNotFound or kFailedPrecondition and an explanation if it is refused.
// A command succeeds once it is stored. The destructor drops callbacks.
class AdminClient {
 public:
  using ClusterStatusCallback = absl::AnyInvocable<void(absl::StatusOr<ClusterStatus>)>;
  using CommandCallback = absl::AnyInvocable<void(absl::Status)>;

  static std::unique_ptr<AdminClient> Create(Runtime& runtime, AdminOptions options);
  virtual ~AdminClient() = default;

  virtual void GetStatus(ClusterStatusCallback done) = 0;
  // Starts moving every bucket off `node`, whose state becomes kDrained when none is left.
  virtual void DrainNode(NodeId node, CommandCallback done) = 0;
  virtual void UndrainNode(NodeId node, CommandCallback done) = 0;
  // As DrainNode, but the drain ends when the next process of `node` registers. Neither of these
  // two changes a drain by DrainNode.
  virtual void DrainNodeUntilRestart(NodeId node, CommandCallback done) = 0;
  virtual void CancelDrainUntilRestart(NodeId node, CommandCallback done) = 0;
  // Retires `node` and its ID for good. It must be drained, or down by all evidence.
  virtual void RemoveNode(NodeId node, CommandCallback done) = 0;
  // Succeeds if every bucket that `node` holds would fail over to other nodes when it stops.
  virtual void CheckSafeToStop(NodeId node, CommandCallback done) = 0;
  // The same if all nodes with the host label of `node` stop together.
  virtual void CheckHostSafeToStop(NodeId node, CommandCallback done) = 0;
  // Restarts a lost bucket from its best copy, or empty. Acknowledged writes may be lost. It is
  // refused while a node that may have a copy is neither up nor removed.
  virtual void ForceRecoverBucket(BucketId bucket, CommandCallback done) = 0;
  // Refused unless ClusterStatus::confirmations has `kind`.
  virtual void Confirm(Confirmation kind, CommandCallback done) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_ADMIN_H_
