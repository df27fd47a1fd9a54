// A simulated etcd cluster, which processes use through ConfigStore.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_CONFIG_SERVICE_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_CONFIG_SERVICE_H_

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "runtime/config_store.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {

struct SimConfigOptions {
  Duration min_latency{200};
  Duration max_latency{5000};
  Duration timeout = std::chrono::seconds(1);
  // The share of reads that return one of the recent earlier states.
  double stale_read_probability = 0;
  // The share of reads that return the state of a member with an empty disk.
  double empty_read_probability = 0;
  // The share of calls that fail. Such a swap is applied at once, much later or never.
  double error_probability = 0;
};

// Runs on the host "config", so partitions apply to it. Must outlive its stores.
class SimConfigService {
 public:
  using State = std::map<std::string, std::string>;

  explicit SimConfigService(SimNetwork& network, SimConfigOptions options = {});

  std::unique_ptr<ConfigStore> OpenStore(SimProcess& process);

  SimConfigOptions& options() { return options_; }
  HostIndex host() const { return host_; }
  const State& state() const { return states_.back(); }
  // Without a quorum every call times out, but a swap may be applied once the quorum returns.
  void SetAvailable(bool is_available);

 private:
  class SimConfigStore;

  Duration DrawLatency();
  bool DrawFailure(HostIndex client);
  std::vector<ConfigStore::Item> ReadRange(const ConfigStore::KeyRange& range);
  bool ApplySwap(const ConfigStore::Swap& swap);
  void ApplyLateSwap(ConfigStore::Swap swap);

  SimNetwork& network_;
  Simulation& simulation_;
  SimConfigOptions options_;
  const HostIndex host_;
  bool is_available_ = true;
  std::deque<State> states_{State()};  // The current one is last.
  std::vector<ConfigStore::Swap> waiting_swaps_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_CONFIG_SERVICE_H_
