#include "controller/return_planner.h"

#include "controller/pair_graph.h"

namespace pairkv {

void ReturnPlanner::AddBucket(const Route& route, Time now) {
  Candidate& candidate = candidates_[route.bucket];
  if (candidate.base != route.base.member) candidate = {route.base.member, now};
}

void ReturnPlanner::PlanReturns(const ClusterMap& map, const ClusterView& view, Time now,
                                ActionHandler handler) {
  for (const auto& [bucket, candidate] : candidates_) {
    const Route& route = map.GetRoute(bucket);
    if (!route.has_base()) {
      candidates_.Erase(bucket);
      continue;
    }
    const std::optional<Action> action = ChooseAction(route, candidate, view, now);
    if (!action) continue;
    const Outcome outcome = handler(route, *action);
    if (outcome == Outcome::kStopped) return;
    if (outcome == Outcome::kPostponed) continue;
    (route.has_log_only_holder() ? candidate.has_moved_early : candidate.has_moved_late) = true;
  }
}

std::optional<ReturnPlanner::Action> ReturnPlanner::ChooseAction(const Route& route,
                                                                 const Candidate& candidate,
                                                                 const ClusterView& view,
                                                                 Time now) const {
  if (!view.IsServing(route) || HasMove(route)) return std::nullopt;
  const NodeId primary = route.primary.node;
  const NodeId base = route.base.member.node;
  const NodeView& node = view.nodes[base];
  const bool has_copy = view.HasCopyAt(route.base.member, route.bucket, route.base.position);
  const bool is_useless =
      node.is_removed || node.is_draining || node.is_slow ||
      now - candidate.start_time >= base_retention_ ||
      (route.has_log_only_holder() ? candidate.has_moved_early : candidate.has_moved_late) ||
      (node.is_usable && node.inventory != nullptr &&
       (!has_copy || !view.CanPair(primary, base))) ||
      (!route.has_log_only_holder() && !view.KeepsSeparation(primary, route.backup.node, base));
  if (is_useless)
    return route.has_log_only_holder() ? std::nullopt : std::optional(Action::kReleaseBase);
  const bool is_healthy = node.is_responsive && node.cut_link_count == 0;
  return has_copy && is_healthy && view.nodes[primary].is_responsive
             ? std::optional(Action::kMoveToBase)
             : std::nullopt;
}

}  // namespace pairkv
