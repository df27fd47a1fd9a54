// Checks an etcd member's data directory before the member starts.
#ifndef PAIRKV_CLUSTER_ETCD_DATA_H_
#define PAIRKV_CLUSTER_ETCD_DATA_H_

#include <filesystem>
#include <string_view>

#include "absl/status/status.h"

namespace pairkv {

// Fails if `data_directory` holds a member list that lacks `peer_address`. etcd connects to the
// stored peers whatever its configuration says, so such a copy would join the original's members.
absl::Status CheckEtcdPeerAddress(const std::filesystem::path& data_directory,
                                  std::string_view peer_address);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_ETCD_DATA_H_
