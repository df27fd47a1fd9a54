// The promises about versions that outlast a forced recovery.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_

#include <set>

#include "checker/history.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

// For an idle cluster that has recovered `forced_buckets`. Reads and overwrites each string key
// that a committed call of `history` wrote. A version from `history` must still have its value, and
// no version may decrease, except by the partial loss of a call that included a forced bucket.
absl::Status CheckVersionsNeverRepeat(SimCluster& cluster, const checker::History& history,
                                      const std::set<BucketId>& forced_buckets);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_VERSION_CHECK_H_
