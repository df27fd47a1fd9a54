// The default memory limit of a node, from the limits that the operating system sets.
#ifndef PAIRKV_CLUSTER_SYSTEM_MEMORY_H_
#define PAIRKV_CLUSTER_SYSTEM_MEMORY_H_

#include <filesystem>

#include "protocol/cluster_map.h"

namespace pairkv {

// The process name of the child that shares a node's memory and command line.
inline constexpr char kMemoryHolderName[] = "pairkv-memory";

// Returns the least of the process's address space and data limits, the limits of its cgroups, and
// the machine's memory. The last is divided by `machine_node_count`, and so is the limit of a
// cgroup that may hold other nodes. Reads /proc and /sys below `root`.
size_t ReadDefaultMemoryLimit(size_t machine_node_count, const std::filesystem::path& root = "/");

// Counts the nodes of `map` on the machine of `node`: those at the same host name or IP address,
// and with `is_label_per_machine` those with its host label. Returns at least 1.
size_t CountMachineNodes(const ClusterMap& map, NodeId node, bool is_label_per_machine);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_SYSTEM_MEMORY_H_
