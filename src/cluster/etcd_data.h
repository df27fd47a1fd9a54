// Checks an etcd member's data directory before the member starts.
#ifndef PAIRKV_CLUSTER_ETCD_DATA_H_
#define PAIRKV_CLUSTER_ETCD_DATA_H_

#include <filesystem>
#include <string_view>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace pairkv {

// Fails if `data_directory` holds a member list that lacks `peer_address`. etcd connects to the
// stored peers whatever its configuration says, so such a copy would join the original's members.
absl::Status CheckEtcdPeerAddress(const std::filesystem::path& data_directory,
                                  std::string_view peer_address);

bool HasEtcdData(const std::filesystem::path& data_directory);

// Returns true if the etcd `member` of the cluster `directory` has no data although it has had
// some, or although a node has registered. Under its old ID it could elect a member that lags.
bool HasLostEtcdData(const std::filesystem::path& directory, const ClusterManifest& manifest,
                     const ProcessRecord& member);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_ETCD_DATA_H_
