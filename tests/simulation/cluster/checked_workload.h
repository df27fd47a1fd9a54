// The chaos workload on the clients of a simulated cluster, with the checks that end every run.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_

#include <memory>

#include "checker/checker.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// From the repair of the last fault until every bucket serves.
inline constexpr Duration kRecoveryTimeout = std::chrono::seconds(15);

// Must outlive the last event of the simulation.
class CheckedWorkload {
 public:
  CheckedWorkload(SimCluster& cluster, WorkloadOptions options);

  void Start() { workload_->Start(); }
  checker::History& history() { return workload_->GetHistory(); }

  // For a healed cluster: waits until it serves, stops the load, reads every key, waits for
  // convergence, and checks the history. With `allows_lost_buckets`, a cluster that reports a lost
  // bucket only needs a correct history.
  absl::Status FinishAndCheck(const checker::CheckOptions& options = {},
                              bool allows_lost_buckets = false);

 private:
  absl::Status CheckLiveness(bool allows_lost_buckets);

  SimCluster& cluster_;
  std::unique_ptr<Workload> workload_;
  bool has_stopped_ = false;
  bool has_final_reads_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_
