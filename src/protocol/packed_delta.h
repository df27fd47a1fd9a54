// The compact encoding of a MapDelta. See docs/formats.md.
#ifndef PAIRKV_PROTOCOL_PACKED_DELTA_H_
#define PAIRKV_PROTOCOL_PACKED_DELTA_H_

#include <optional>
#include <string>
#include <string_view>

#include "protocol/cluster_map.h"

namespace pairkv {

// Clients get routes as Route::RemoveBase returns them. Nodes and controllers need them whole.
enum class RouteDetail { kWithoutBases, kWhole };

// Stores the members and flags that many routes share only once. `delta.routes` is ordered by
// bucket, as ClusterMap::BuildDelta returns it.
std::string PackDelta(const MapDelta& delta, RouteDetail detail = RouteDetail::kWithoutBases);
// Returns nullopt if `input` is malformed. ClusterMap::Apply validates the content.
std::optional<MapDelta> UnpackDelta(std::string_view input, RouteDetail detail = RouteDetail::kWithoutBases);

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_PACKED_DELTA_H_
