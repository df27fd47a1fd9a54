// The changes of a route that a right answer depends on. The planner chooses among them.
#ifndef PAIRKV_CONTROLLER_ROUTE_TRANSITIONS_H_
#define PAIRKV_CONTROLLER_ROUTE_TRANSITIONS_H_

#include <optional>

#include "controller/source_selection.h"

namespace pairkv {

Route RemoveMove(Route route);

// Returns the inactive epoch that follows `route`. `source` is from ListSources, or forced.
Route MakeNextEpoch(Route route, const Source& source, NodeId target, bool is_target_primary,
                    const ClusterView& view);

// Returns the inactive `route` as activated. `base` is set if its backup is log-only.
Route MakeActivatedRoute(const Route& route, const std::optional<Base>& base);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_ROUTE_TRANSITIONS_H_
