// Runs the comparison of `pairkv verify` on random buckets while load and faults continue.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_COPY_VERIFIER_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_COPY_VERIFIER_H_

#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// Must outlive the last event of the simulation.
class CopyVerifier {
 public:
  explicit CopyVerifier(SimCluster& cluster) : cluster_(cluster) {}

  void Start();
  void Stop() { is_running_ = false; }
  // Not OK once a primary has reported that its backup differs.
  const absl::Status& status() const { return status_; }

 private:
  void ScheduleRequest();
  void HandleReply(BucketId bucket, const absl::StatusOr<std::string>& body);

  SimCluster& cluster_;
  bool is_running_ = false;
  absl::Status status_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_COPY_VERIFIER_H_
