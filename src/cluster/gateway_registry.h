// The gateways that were started with a cluster directory, which has one file for each.
#ifndef PAIRKV_CLUSTER_GATEWAY_REGISTRY_H_
#define PAIRKV_CLUSTER_GATEWAY_REGISTRY_H_

#include <filesystem>
#include <vector>

#include "cluster/process.h"

namespace pairkv {

// These two apply to the calling process.
absl::Status RegisterGateway(const std::filesystem::path& directory);
void UnregisterGateway(const std::filesystem::path& directory);

// Returns the running gateways, and deletes the files of the others.
absl::StatusOr<std::vector<ProcessIdentity>> ListGateways(const std::filesystem::path& directory);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_GATEWAY_REGISTRY_H_
