// The largest group of nodes that may fail together: a node's zone, or else its host.
#ifndef PAIRKV_PROTOCOL_FAILURE_DOMAIN_H_
#define PAIRKV_PROTOCOL_FAILURE_DOMAIN_H_

#include <string>

#include "common/label.h"
#include "protocol/cluster_map.h"

namespace pairkv {

inline constexpr size_t kMaxZoneBytes = 63;

// Returns a string that is equal for exactly the nodes of one failure domain.
inline std::string GetFailureDomain(const NodeInfo& info) {
  return info.zone.empty() ? "host " + NormalizeLabel(info.host)
                           : "zone " + NormalizeLabel(info.zone);
}

inline uint64_t HashFailureDomain(const NodeInfo& info) {
  return std::hash<std::string>()(GetFailureDomain(info));
}

inline uint64_t HashHost(const NodeInfo& info) {
  return std::hash<std::string>()(NormalizeLabel(info.host));
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_FAILURE_DOMAIN_H_
