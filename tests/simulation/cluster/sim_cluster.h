// Real nodes, controllers and clients on simulated hosts.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_SIM_CLUSTER_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_SIM_CLUSTER_H_

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chaos/workload.h"
#include "controller/admin.h"
#include "controller/controller.h"
#include "node/node.h"
#include "resp/resp_server.h"
#include "tests/simulation/environment/sim_config_service.h"
#include "tests/simulation/environment/sim_storage.h"

namespace pairkv {

// This client asks the backups to confirm its single-key reads, however few calls it makes.
inline constexpr size_t kParallelConfirmationClient = 2;

struct SimClusterOptions {
  size_t node_count = 5;
  size_t host_count = 5;  // For the initial nodes. Every other process has a host of its own.
  size_t zone_count = 0;  // Unless 0, the hosts of nodes and of controllers take turns.
  size_t controller_count = 3;
  size_t client_count = 3;
  uint32_t bucket_count = 16;
  uint32_t partner_count = 16;
  Duration client_timeout = ClientCoreOptions().timeout;
  OneRoundOptions one_round;
  bool confirms_all_reads_in_parallel = false;  // As kParallelConfirmationClient does.
  RespOptions resp{.requires_tokens = false};   // Without the listen_address.
  Tuning tuning;
  bool randomizes_tuning = false;          // Each program draws its own Tuning instead.
  bool waits_for_all_controllers = false;  // See AgentOptions. The random seeds set it.
  LogOptions log{
      .min_segment_bytes = 16 << 10, .max_segment_bytes = 64 << 10, .min_log_bytes = 128 << 10};
  SimNetworkOptions network;
  SimStorageOptions storage;
  SimConfigOptions config;
  uint32_t max_format_version = kMaxFormatVersion;
};

// One program on one host, across its restarts.
struct SimProgram {
  enum class Kind : uint8_t { kNode, kController, kClient };

  // Whether a stopped node has data, but no synced end that would prove its log.
  bool HasUnprovenLog() const {
    return last_incarnation > 0 && !storage->files().empty() &&
           synced_end.value_or(LogEnd()) == LogEnd();
  }
  bool is_running() const { return process != nullptr; }
  bool is_node() const { return kind == Kind::kNode; }

  Kind kind = Kind::kNode;
  uint32_t index = 0;  // The node ID of a node.
  std::string name;
  std::string host_name;
  std::string zone;  // Empty for a client, and without zones.
  HostIndex host = 0;
  Tuning tuning;
  size_t memory_limit_bytes = kUnlimitedMemoryBytes;  // Of a node, from its next start.
  bool is_retired = false;                            // Never starts again.
  Incarnation last_incarnation = 0;  // The highest that a node had when it stopped.
  absl::Status last_error;           // Why it last failed to start, or exited.
  // If set, a node has a SyncedEndFile, which a power loss clears.
  std::optional<LogEnd> synced_end = LogEnd();
  // Whether a node has ever restarted with an unproven log.
  bool has_unproven_restart = false;
  std::unique_ptr<SimStorage> storage;
  std::unique_ptr<SimProcess> process;
  std::unique_ptr<Node> node;
  std::unique_ptr<Controller> controller;
  std::unique_ptr<ClientCore> client;
  std::unique_ptr<RespServer> gateway;                           // Uses `client`.
  std::map<uint64_t, ClientCore::ResultCallback> pending_calls;  // Of `client`, in start order.
};

// Every client program is also a gateway, which listens on this address.
std::string GetRespAddress(const SimProgram& client);

std::string GetNativeAddress(const SimProgram& program);
std::vector<std::string> ListNativeAddresses(const std::vector<SimProgram*>& programs);

class SimCluster {
 public:
  // Starts every program.
  SimCluster(Simulation& simulation, const SimClusterOptions& options);
  ~SimCluster();

  Simulation& simulation() { return simulation_; }
  SimNetwork& network() { return network_; }
  SimConfigService& config() { return config_; }
  const SimClusterOptions& options() const { return options_; }
  // A random Tuning may make every delay of the programs four times as long.
  Duration ScaleTimeout(Duration timeout) const {
    return options_.randomizes_tuning ? 4 * timeout : timeout;
  }
  // A process that no fault affects, for the workload, its RESP connections and the admin client.
  SimProcess& driver() { return driver_; }
  AdminClient& admin() { return *admin_; }
  const std::vector<SimProgram*>& nodes() const { return nodes_; }
  const std::vector<SimProgram*>& controllers() const { return controllers_; }
  const std::vector<SimProgram*>& clients() const { return clients_; }
  SimProgram* FindProgram(std::string_view name);
  SimProgram* FindActiveController();

  // Does nothing if `program` is running, retired or without power. Like a service manager, the
  // cluster restarts a program that exits by itself.
  void StartProgram(SimProgram& program);
  void KillProgram(SimProgram& program);
  SimProgram& AddNode();
  // Starts a program with the node ID of `node` on a new host with an empty disk, and returns it.
  // It replaces `node` in nodes(). `node` is retired, but its process keeps running.
  SimProgram& ReplaceNode(SimProgram& node);
  // Restarts the running controllers without options().max_format_version.
  void AllowLatestFormat();
  // These two also stop and start the programs of `host`.
  void CutPower(HostIndex host);
  void RestorePower(HostIndex host);

  // Returns the newest map that any controller has had.
  const ClusterMap& GetMap();
  // The calls of a client that is killed end with Outcome::kUnknown.
  TransactionExecutor MakeExecutor(size_t client_index);
  // `hook` sees no RESP traffic.
  void set_frame_hook(SimNetwork::FrameHook hook);

  // Like the methods of Simulation; these also trace the changes of the map.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);
  void RunFor(Duration duration);
  // Like RunUntil, for a condition that is too expensive to test after every event.
  bool PollUntil(absl::FunctionRef<bool()> condition, Duration timeout);
  absl::StatusOr<ClusterStatus> FetchStatus();
  // From now on, confirms the disks whenever the status asks for that although every node is up.
  void StartDiskConfirmations();

 private:
  SimProgram& AddProgram(SimProgram::Kind kind, std::optional<size_t> node_host = std::nullopt);
  absl::Status CreateInstance(SimProgram& program);
  void AbandonCall(ClientCore::ResultCallback done);
  void HandleExit(SimProgram& program, const absl::Status& reason);

  Simulation& simulation_;
  SimClusterOptions options_;
  SimNetwork network_;
  SimConfigService config_;
  SimProcess driver_;
  std::deque<SimProgram> programs_;
  std::vector<SimProgram*> nodes_;
  std::vector<SimProgram*> controllers_;
  std::vector<SimProgram*> clients_;
  std::unique_ptr<AdminClient> admin_;
  ClusterMap map_;
  uint64_t next_call_id_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_SIM_CLUSTER_H_
