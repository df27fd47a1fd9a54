// The compact encoding of a MapDelta with whole routes, for etcd and the nodes. Clients have
// protocol/packed_delta.h. See journal/failover-bytes.md.
#ifndef PAIRKV_AGENT_PACKED_ROUTES_H_
#define PAIRKV_AGENT_PACKED_ROUTES_H_

#include <optional>
#include <string>
#include <string_view>

#include "protocol/cluster_map.h"

namespace pairkv {

// Takes 2 to 5 bytes for each route of a failover. `delta` has at most kMaxBucketCount routes.
std::string PackWholeRoutes(const MapDelta& delta);
// Returns nullopt if `input` is malformed. ClusterMap::Apply validates the content.
std::optional<MapDelta> UnpackWholeRoutes(std::string_view input);

}  // namespace pairkv

#endif  // PAIRKV_AGENT_PACKED_ROUTES_H_
