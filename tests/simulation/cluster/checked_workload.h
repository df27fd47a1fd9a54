// The chaos workload on the clients of a simulated cluster, with the checks that end every run.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_

#include <deque>
#include <memory>

#include "chaos/resp_executor.h"
#include "checker/checker.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// From the repair of the last fault until every bucket serves.
inline constexpr Duration kRecoveryTimeout = std::chrono::seconds(15);

// Must outlive the last event of the simulation.
class CheckedWorkload {
 public:
  // With `uses_resp`, half of the calls go through the gateways.
  CheckedWorkload(SimCluster& cluster, WorkloadOptions options, bool uses_resp = false);

  void Start() { workload_->Start(); }
  checker::History& history() { return workload_->GetHistory(); }

  // For a healed cluster: waits until it serves, stops the load, reads every key, checks the
  // history, and waits for convergence. With `allows_lost_buckets` it skips the reads if a bucket
  // is reported as lost, forces the recovery of such buckets after the check of the history, and
  // then checks that no version repeats.
  absl::Status FinishAndCheck(const checker::CheckOptions& options = {},
                              bool allows_lost_buckets = false);

  bool has_lost_buckets() const { return has_lost_buckets_; }

 private:
  absl::Status FinishLoad(bool allows_lost_buckets);
  absl::Status CheckHistory(const checker::CheckOptions& options);
  absl::Status RecoverLostBuckets();

  SimCluster& cluster_;
  std::deque<RespExecutor> resp_executors_;
  std::unique_ptr<Workload> workload_;
  bool has_lost_buckets_ = false;
  bool has_stopped_ = false;
  bool has_final_reads_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_CHECKED_WORKLOAD_H_
