// The state of each zone, and whether the cluster would survive its loss.
#ifndef PAIRKV_CONTROLLER_ZONE_REPORT_H_
#define PAIRKV_CONTROLLER_ZONE_REPORT_H_

#include <span>
#include <vector>

#include "controller/admin.h"
#include "controller/cluster_view.h"
#include "controller/memory_ledger.h"

namespace pairkv {

// Returns the zones in the order of their names. It visits each route once, whatever their number.
// `nodes` gives the reasons of the slow ones.
std::vector<ZoneSummary> SummarizeZones(const ClusterMap& map, const ClusterView& view,
                                        const MemoryLedger& memory,
                                        std::span<const NodeSummary> nodes = {});

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_ZONE_REPORT_H_
