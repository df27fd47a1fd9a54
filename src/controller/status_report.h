// Summaries of the cluster for operators, and their wire encoding.
#ifndef PAIRKV_CONTROLLER_STATUS_REPORT_H_
#define PAIRKV_CONTROLLER_STATUS_REPORT_H_

#include "controller/admin.h"
#include "controller/cluster_state.h"
#include "controller/cluster_view.h"
#include "controller/pair_graph.h"

namespace pairkv {

// Fills in every field that follows from the arguments.
ClusterStatus SummarizeCluster(const ClusterState& state, const ClusterView& view,
                               const PairGraph& graph);

// Returns true if `node` is a member, a holder or a move target of `route`.
bool IsInvolved(const Route& route, NodeId node);

absl::Status CheckSafeToStop(const ClusterMap& map, const ClusterView& view, NodeId node);

control::StatusReport EncodeStatus(const ClusterStatus& status);
ClusterStatus DecodeStatus(const control::StatusReport& report);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_STATUS_REPORT_H_
