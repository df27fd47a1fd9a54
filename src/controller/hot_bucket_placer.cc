#include "controller/hot_bucket_placer.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// Two to three times the noise of NodeView::relative_delay.
constexpr Duration kMinSlowDelay = 1500us;
constexpr Duration kMaxTargetDelay = kMinSlowDelay / 4;
// Every move is three changes of the map, so this bounds their rate.
constexpr Duration kPlanInterval = 200ms;
constexpr Duration kReportLifetime = 5s;
// Doubles with each move of a bucket, whose own load may be what slows its nodes down.
constexpr Duration kMinMoveInterval = 1s;
constexpr uint32_t kMaxMoveIntervalExponent = 8;

}  // namespace

std::optional<Move> HotBucketPlacer::PlanMove(const ClusterMap& map, const PairGraph& graph,
                                              const ClusterView& view, Time now) {
  if (buckets_.empty() || now < next_plan_time_) return std::nullopt;
  next_plan_time_ = now + kPlanInterval;
  for (auto& [bucket, state] : buckets_) {
    if (std::exchange(state.is_reported, false)) state.report_time = now;
  }
  absl::erase_if(buckets_, [now](const auto& entry) {
    return now - entry.second.report_time > kReportLifetime;
  });
  const std::optional<Move> move = FindMove(map, graph, view, now);
  if (!move) return std::nullopt;
  BucketState& state = buckets_.at(move->bucket);
  state.next_move_time =
      now + kMinMoveInterval * (1U << std::min(state.move_count++, kMaxMoveIntervalExponent));
  return move;
}

std::optional<Move> HotBucketPlacer::FindMove(const ClusterMap& map, const PairGraph& graph,
                                              const ClusterView& view, Time now) const {
  const std::vector<uint32_t> copy_counts = CountContendedCopies(map, view);
  const auto get_delay = [&](NodeId node) { return view.nodes[node].relative_delay; };
  std::optional<Move> move;
  Duration max_delay = kMinSlowDelay;
  for (const auto& [bucket, state] : buckets_) {
    const Route& route = map.GetRoute(bucket);
    if (now < state.next_move_time || !view.IsServing(route) || HasMove(route)) continue;
    const auto [source, slower_member] =
        std::minmax({route.backup.node, route.primary.node},
                    [&](NodeId left, NodeId right) { return get_delay(left) < get_delay(right); });
    if (get_delay(slower_member) <= max_delay || !view.nodes[source].is_stable) continue;
    BestNode<std::pair<uint32_t, Duration>> target;
    for (const auto& [partner, shared_buckets] : graph.GetVertex(source).partners) {
      const NodeView& info = view.nodes[partner];
      if (view.IsMoveTarget(source, partner) && info.relative_delay <= kMaxTargetDelay &&
          view.CanPair(source, partner) && view.KeepsSeparation(source, slower_member, partner)) {
        target.Offer(partner, {copy_counts[partner], info.relative_delay});
      }
    }
    if (!target.node()) continue;
    move = Move{bucket, source, *target.node()};
    max_delay = get_delay(slower_member);
  }
  return move;
}

std::vector<uint32_t> HotBucketPlacer::CountContendedCopies(const ClusterMap& map,
                                                            const ClusterView& view) const {
  std::vector<uint32_t> copy_counts(view.nodes.size());
  for (const auto& [bucket, state] : buckets_) {
    const Route& route = map.GetRoute(bucket);
    for (const NodeId node : {route.primary.node, route.backup.node, route.move_target.node}) {
      if (node != kNoNode) ++copy_counts[node];
    }
  }
  return copy_counts;
}

}  // namespace pairkv
