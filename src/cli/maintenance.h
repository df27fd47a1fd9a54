// Procedures that replace the processes of a cluster directory while the cluster serves.
#ifndef PAIRKV_CLI_MAINTENANCE_H_
#define PAIRKV_CLI_MAINTENANCE_H_

#include "cluster/local_cluster.h"

namespace pairkv {

// Restarts the controllers, then drains and restarts one zone, host or node at a time. `timeout`
// applies to each step. Prints its progress.
absl::Status RestartRolling(LocalCluster& cluster, Duration timeout);

// Replaces the etcd member `id` with an empty one at the same address, which copies the state
// from the others. They must have a quorum without it. Its old data directory is renamed.
absl::Status ReplaceEtcdMember(LocalCluster& cluster, uint32_t id, Duration timeout);

}  // namespace pairkv

#endif  // PAIRKV_CLI_MAINTENANCE_H_
