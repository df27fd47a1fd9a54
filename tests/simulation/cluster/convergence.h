// What a cluster must look like some time after its last fault.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_CONVERGENCE_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_CONVERGENCE_H_

#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// Returns the format version that the running node `program` may write.
uint32_t GetFormatVersion(SimProgram& program);

// Both members are running, are up, and have different hosts, and the epoch is active.
absl::Status CheckRouteServes(SimCluster& cluster, const Route& route);
// Every bucket serves.
absl::Status CheckServing(SimCluster& cluster);
// Every bucket serves and has exactly two equal copies without locks, outcomes or results. Every
// node that is not retired is up and has the current map and the highest allowed format version.
// Only holds while no client writes.
absl::Status CheckConverged(SimCluster& cluster);

// Runs the simulation until `check` passes. Returns its last error after the scaled `timeout`.
absl::Status WaitForCheck(SimCluster& cluster, absl::FunctionRef<absl::Status(SimCluster&)> check,
                          Duration timeout);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_CONVERGENCE_H_
