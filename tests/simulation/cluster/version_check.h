// The promise that outlasts a forced recovery: a version of a key never has two values.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_

#include "checker/history.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// For an idle cluster in which every bucket serves. Reads and overwrites each string key that a
// committed call of `history` wrote. A version from `history` must still have its value, and the
// new version must exceed all of them.
absl::Status CheckVersionsNeverRepeat(SimCluster& cluster, const checker::History& history);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_
