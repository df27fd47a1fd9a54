// Blocking queries for the map and the status of nodes.
#ifndef PAIRKV_CLUSTER_CLUSTER_PROBE_H_
#define PAIRKV_CLUSTER_CLUSTER_PROBE_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/connection_options.h"
#include "protocol/client_messages.h"
#include "protocol/key_statistics.h"

namespace pairkv {

// Owns an event loop, which runs only inside its methods. Each query opens new connections and
// gives a node 1 s to answer, so a paused node delays it by no more.
class ClusterProbe {
 public:
  static absl::StatusOr<ClusterProbe> Create(ConnectionSettings settings);
  static absl::StatusOr<ClusterProbe> Connect(const ConnectionOptions& options);

  EventLoop& loop() { return *loop_; }
  const ConnectionSettings& settings() const { return settings_; }

  // Returns the newest map among the first group of three seeds in which any has one.
  absl::StatusOr<ClusterMap> FetchMap() { return FetchMap(settings_.seed_addresses); }
  absl::StatusOr<ClusterMap> FetchMap(const std::vector<std::string>& seeds);
  // Returns those of `nodes` that do not answer, or that have had no map since they started.
  std::vector<NodeId> ListUnavailableNodes(const ClusterMap& map, const std::vector<NodeId>& nodes);
  // Returns one result for each of `addresses`, in order. Needs Role::kAdmin.
  std::vector<absl::StatusOr<NodeStatus>> FetchStatuses(const std::vector<std::string>& addresses);
  // The same. A node before format 5 closes the channel.
  std::vector<absl::StatusOr<KeyStatistics>> FetchKeyStatistics(
      const std::vector<std::string>& addresses);
  // Returns those of the settings, or else asks the seeds. Needs Role::kAdmin.
  absl::StatusOr<std::vector<std::string>> FindControllers();

  // Calls `start` with a callback on the loop, runs the loop until the callback is called, and
  // returns its argument.
  template <typename Value, typename Start>
  Value Await(Start start) {
    std::optional<Value> result;
    loop_->Post([&] {
      start([&](Value value) {
        result = std::move(value);
        loop_->Stop();
      });
    });
    while (!result) loop_->Run();
    return *std::move(result);
  }

 private:
  ClusterProbe(std::unique_ptr<EventLoop> loop, ConnectionSettings settings)
      : loop_(std::move(loop)), settings_(std::move(settings)) {}

  template <typename Response, typename Query>
  std::vector<absl::StatusOr<Response>> QueryAll(const std::vector<std::string>& addresses,
                                                 const Query& query);

  std::unique_ptr<EventLoop> loop_;
  ConnectionSettings settings_;
};

// True if the epoch is active and both members are up, in their current incarnations.
bool IsBucketServing(const ClusterMap& map, const Route& route);

// Returns 0 if `metrics` lacks `name`.
uint64_t GetMetric(const std::vector<NodeStatus::Metric>& metrics, std::string_view name);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_CLUSTER_PROBE_H_
