// Real controllers and control agents under the simulator, with a model in place of each node.
#ifndef PAIRKV_TESTS_UNIT_CONTROLLER_MODEL_CLUSTER_H_
#define PAIRKV_TESTS_UNIT_CONTROLLER_MODEL_CLUSTER_H_

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "agent/control_agent.h"
#include "controller/controller.h"
#include "policy/peer_monitor.h"
#include "tests/simulation/environment/sim_config_service.h"

namespace pairkv {

class ModelCluster;

// A copy is only its position, whose index counts the writes that it holds.
struct ModelDisk {
  ClusterId cluster_id = 0;
  Incarnation incarnation = 0;
  LogPosition position = 0;
  std::map<BucketId, CopyPosition> copies;
  uint32_t marked_format_version = 1;
  uint32_t incarnation_tag = 0;
  DiskOrigin origin;  // By default a restart proves nothing, as after a power loss.
};

// Copies buckets after a delay, and monitors its partners as a node without requests does.
class ModelNode final : private ControlAgent::Delegate, private PeerMonitor::Delegate {
 public:
  ModelNode(ModelCluster& cluster, NodeId node, ModelDisk initial_disk,
            std::string_view host_prefix = "node");

  Member GetMember() const { return {node_, incarnation_}; }

  SimProcess process;
  ModelDisk disk;
  ClusterMap map;
  std::optional<absl::Status> rejection;
  std::optional<Time> stall_start_time;
  bool has_disk_failed = false;
  bool accepts_copies = true;
  bool writes_version_marker = true;
  ClusterFormat format;
  std::unique_ptr<ControlAgent> agent;
  PeerMonitor monitor;

 private:
  void OnFormatRaised(const ClusterFormat& new_format) override;
  void OnRegistered(ClusterId cluster_id, Incarnation incarnation) override;
  void OnMapDelta(const MapDelta& delta) override;
  void OnRejected(const absl::Status& reason) override { rejection = reason; }
  DiskHealth GetDiskHealth() const override;
  std::vector<InventoryItem> ListCopies() const override;

  void SendPing(NodeId peer) override;
  void OnSuspicionStart(NodeId peer, Duration duration) override {
    agent->AddSuspect(peer, duration);
  }
  void OnSuspicionEnd(NodeId peer) override { agent->RemoveSuspect(peer); }

  // Runs `handler` in the process of `peer`, unless the message cannot get there.
  void SendToPeer(NodeId peer, absl::AnyInvocable<void(ModelNode&)> handler);
  ModelNode* FindReachablePeer(const Member& peer);
  void FinishCopies();
  void UpdatePartners();

  ModelCluster& cluster_;
  NodeId node_;
  Incarnation incarnation_ = 0;
  std::set<BucketId> copying_buckets_;
  std::set<BucketId> involved_buckets_;
  std::unique_ptr<Listener> listener_;
  Timer copy_timer_;
};

struct ModelOptions {
  uint32_t node_count = 6;
  uint32_t bucket_count = 64;
  uint32_t partner_count = 16;
  uint32_t nodes_per_host = 1;
  uint32_t zone_count = 0;  // Unless 0, host N is in "zone" + N % zone_count.
  bool monitors_peers = true;
  bool drains_slow_nodes = true;
  uint64_t seed = 1;
  SimConfigOptions store;
  Credentials credentials;
  uint32_t max_format_version = kMaxFormatVersion;
};

class ModelCluster {
 public:
  static constexpr size_t kControllerCount = 3;
  using Command = absl::FunctionRef<void(AdminClient&, AdminClient::CommandCallback)>;

  struct ControllerProcess {
    std::unique_ptr<SimProcess> process;
    std::unique_ptr<Controller> controller;
  };

  explicit ModelCluster(ModelOptions model_options = {});

  void StartController(size_t index, SimConfigService& service);
  void KillController(size_t index);
  void RestartControllers(SimConfigService& service);
  void CopyStore(SimConfigService& destination);
  std::optional<size_t> FindActiveController() const;
  void StartNode(NodeId node, ModelDisk disk = {});
  ModelDisk KillNode(NodeId node);

  // Adds one acknowledged write to each bucket that both members serve.
  void WriteAllBuckets();
  // These return an empty status and map while no controller is active.
  ClusterStatus GetStatus() const;
  const ClusterMap& GetMap() const;
  absl::Status RunCommand(Command command);
  absl::Status Confirm(Confirmation kind);

  // Each returns the time that it took, and fails the test after a minute.
  Duration RunUntil(absl::FunctionRef<bool()> condition, Duration step = Duration(5000));
  Duration RunUntilBalanced();
  Duration RunUntilEvacuated(NodeId node);
  uint64_t GetControllerCounter(std::string_view name);
  // Returns an empty string without zones.
  std::string GetZone(NodeId node) const;

  const ModelOptions options;
  const ControllerTuning tuning;
  // For the processes that start from now on.
  uint32_t controller_format_version = options.max_format_version;
  bool waits_for_all_controllers = false;
  uint32_t node_format_version = options.max_format_version;
  bool drains_slow_nodes = options.drains_slow_nodes;
  uint32_t zone_count = options.zone_count;
  Simulation simulation;
  SimNetwork network;
  SimConfigService store;
  std::vector<std::string> controller_addresses;
  std::vector<ControllerProcess> controllers;
  std::map<NodeId, std::unique_ptr<ModelNode>> nodes;
  std::vector<LogIndex> acknowledged_counts;
  size_t transfer_count = 0;  // Of copies that were not skipped.
  SimProcess admin_process;
  std::unique_ptr<AdminClient> admin;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_CONTROLLER_MODEL_CLUSTER_H_
