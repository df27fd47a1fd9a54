// The compact encoding of a MapDelta for clients. See docs/formats.md.
#ifndef PAIRKV_PROTOCOL_PACKED_DELTA_H_
#define PAIRKV_PROTOCOL_PACKED_DELTA_H_

#include <optional>
#include <string>
#include <string_view>

#include "protocol/cluster_map.h"

namespace pairkv {

enum class DeltaFormat : bool {
  kAbsolute,  // The only one that a client of release 0.2.1 reads.
  kRelative,  // Omits an epoch or a version that follows from the previous route's.
};

// Stores the members and flags that many routes share only once. `delta.routes` is ordered by
// bucket, as ClusterMap::BuildDelta returns it.
std::string PackDelta(const MapDelta& delta, DeltaFormat format = DeltaFormat::kAbsolute);
// Returns nullopt if `input` is malformed. ClusterMap::Apply validates the content.
std::optional<MapDelta> UnpackDelta(std::string_view input);

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_PACKED_DELTA_H_
