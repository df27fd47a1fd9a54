// The addresses that a command with --dir may connect to. A copy of a cluster directory lists the
// same ports as the original, so a port counts only while a process of this directory listens on
// it.
#ifndef PAIRKV_CLUSTER_ENDPOINTS_H_
#define PAIRKV_CLUSTER_ENDPOINTS_H_

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/manifest.h"

namespace pairkv {

struct ClusterEndpoints {
  std::vector<std::string> node_addresses;  // Native ports.
  std::vector<std::string> controller_addresses;
  std::vector<std::string> etcd_addresses;  // Client ports.
};

// Returns the addresses of the running processes of `manifest`, and those on other hosts. Fails if
// no process runs from `directory`, unless it is a planned host directory that has no data.
absl::StatusOr<ClusterEndpoints> ListEndpoints(const std::filesystem::path& directory,
                                               const ClusterManifest& manifest);

// Fails if another program listens on a port of a stopped process of `manifest`. A process that
// started now could join that program's cluster. The caller holds the directory's lock.
absl::Status CheckStoppedPortsFree(const ClusterManifest& manifest);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_ENDPOINTS_H_
