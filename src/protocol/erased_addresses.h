// A controller erases the addresses of the nodes that it cannot verify, although they may run.
#ifndef PAIRKV_PROTOCOL_ERASED_ADDRESSES_H_
#define PAIRKV_PROTOCOL_ERASED_ADDRESSES_H_

#include "protocol/cluster_map.h"

namespace pairkv {

// Gives each process without an address in `delta` the one that it has in `map`, unless `delta` is
// older than `map`.
inline void RestoreErasedAddresses(const ClusterMap& map, MapDelta& delta) {
  if (delta.version < map.version()) return;
  for (NodeInfo& info : delta.nodes) {
    const NodeInfo* known = map.FindNode(info.node);
    if (info.address.empty() && known != nullptr && known->incarnation == info.incarnation) {
      info.address = known->address;
    }
  }
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_ERASED_ADDRESSES_H_
