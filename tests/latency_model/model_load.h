// The main job as an open loop on a simulated cluster, whose keys start absent.
#ifndef PAIRKV_TESTS_LATENCY_MODEL_MODEL_LOAD_H_
#define PAIRKV_TESTS_LATENCY_MODEL_MODEL_LOAD_H_

#include <array>
#include <memory>
#include <vector>

#include "bench/arrival_process.h"
#include "bench/backend.h"
#include "bench/results.h"
#include "client/optimistic_update.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

struct LoadStatistics {
  // Without the operations that had a key in a bucket during its outage.
  std::array<bench::KindStatistics, bench::kOperationKindCount> kinds;
  uint64_t outage_trade_count = 0;  // The trades among those.
  uint64_t late_outage_trade_count = 0;
  // From the end of the outage of a trade's last bucket to the end of that trade.
  bench::KindStatistics resumed_trades;
  uint64_t retry_count = 0;
};

class ModelLoad {
 public:
  ModelLoad(SimCluster& cluster, const bench::WorkloadOptions& workload, bench::RateStep load,
            Duration warm_up, uint64_t seed);

  // Sends all operations through the RESP port of their client, as `pairkv bench --gateways` does.
  void ConnectGateways(bool uses_provisional_values);
  // A bucket is in an outage while it has a copy on `node` or its route is inactive.
  void RecordFault(NodeId node);
  bool is_finished() const { return !has_arrivals_ && pending_count_ == 0; }
  const LoadStatistics& statistics() const { return statistics_; }
  Duration max_outage() const { return max_outage_; }

 private:
  struct Task;
  using TaskPointer = std::shared_ptr<Task>;

  void ScheduleArrival();
  void StartOperation();
  void Execute(const TaskPointer& task, CallRequest request, ClientCore::ResultCallback done);
  void ReadTradeKey(const TaskPointer& task, size_t index);
  void CommitVersionedTrade(const TaskPointer& task);
  void FinishOperation(const Task& task, Outcome outcome);
  void WatchOutages();
  // A client that has run for a minute has seen the write rate of every bank.
  void ReadAllBanks();

  SimCluster& cluster_;
  Simulation& simulation_;
  const bench::TradeStyle trade_style_;
  const bench::KeySpace keys_;
  bench::Workload workload_;
  bench::ArrivalProcess arrivals_;
  SimRandom random_;
  bench::Backends gateways_;  // By client, or empty.
  const Time origin_;         // The end of the warm-up.
  bool has_arrivals_ = true;
  size_t pending_count_ = 0;
  std::vector<Time> last_outage_times_;  // By bucket.
  Member failed_member_;
  Time fault_time_{};
  Duration max_outage_{};
  LoadStatistics statistics_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_LATENCY_MODEL_MODEL_LOAD_H_
