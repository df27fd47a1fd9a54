#include "controller/hot_bucket_placer.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// Two to three times the noise of NodeView::relative_delay.
constexpr Duration kMinSlowDelay = 1500us;
constexpr Duration kMaxTargetDelay = kMinSlowDelay / 4;
// These two bound the rate of map changes, and the buckets that pause at one time.
constexpr Duration kPlanInterval = 200ms;
constexpr size_t kMaxSwapsPerPass = 8;
constexpr Duration kReportLifetime = 5s;
// Doubles with each move of a bucket, whose own load may be what slows its nodes down.
constexpr Duration kMinMoveInterval = 1s;
constexpr uint32_t kMaxMoveIntervalExponent = 8;

bool CanReceive(const NodeView& node, Duration max_delay) {
  return node.is_stable && !node.is_draining && node.relative_delay <= max_delay;
}

}  // namespace

void HotBucketPlacer::PlanMoves(const ClusterMap& map, const PairGraph& graph,
                                const ClusterView& view, Time now,
                                Rebalancer::StartMove start_move) {
  if (buckets_.empty() || now < next_plan_time_) return;
  next_plan_time_ = now + kPlanInterval;
  UpdateBuckets(now);
  std::vector<NodeLoad> loads = MeasureLoads(map, view);
  std::vector<Route> routes;  // Of the buckets that may move.
  for (const auto& [bucket, state] : buckets_) {
    const Route& route = map.GetRoute(bucket);
    if (now >= state.next_move_time && view.IsServing(route) && !HasMove(route)) {
      routes.push_back(route);
    }
  }
  const auto try_start = [&](const Move& move) {
    BucketState& state = buckets_.at(move.bucket);
    state.next_move_time =
        now + kMinMoveInterval * (1U << std::min(state.move_count++, kMaxMoveIntervalExponent));
    std::erase_if(routes, [&](const Route& route) { return route.bucket == move.bucket; });
    return start_move(move);
  };
  if (const auto move = FindEvacuation(routes, loads, graph, view); move && !try_start(*move)) {
    return;
  }

  // A primary has several times the work of a backup, and the busiest node limits the throughput.
  const auto compute_gain = [&](const Route& route) -> int64_t {
    if (!view.nodes[route.primary.node].is_stable ||
        !CanReceive(view.nodes[route.backup.node], kMinSlowDelay)) {
      return 0;
    }
    return int64_t{loads[route.primary.node].primary_count} -
           loads[route.backup.node].primary_count - 1;
  };
  for (size_t count = 0; count < kMaxSwapsPerPass && !routes.empty(); ++count) {
    const Route route = std::ranges::max(routes, {}, compute_gain);
    if (compute_gain(route) <= 0 ||
        !try_start({route.bucket, route.primary.node, route.backup.node})) {
      return;
    }
    --loads[route.primary.node].primary_count;
    ++loads[route.backup.node].primary_count;
  }
}

void HotBucketPlacer::UpdateBuckets(Time now) {
  for (auto& [bucket, state] : buckets_) {
    if (!std::exchange(state.is_reported, false)) continue;
    // The first reports of the other nodes arrive meanwhile.
    if (!std::exchange(state.report_time, now)) state.next_move_time = next_plan_time_;
  }
  absl::erase_if(buckets_, [now](const auto& entry) {
    return now - entry.second.report_time.value_or(now) > kReportLifetime;
  });
}

std::vector<HotBucketPlacer::NodeLoad> HotBucketPlacer::MeasureLoads(
    const ClusterMap& map, const ClusterView& view) const {
  std::vector<NodeLoad> loads(view.nodes.size());
  for (const auto& [bucket, state] : buckets_) {
    const Route& route = map.GetRoute(bucket);
    ++loads[route.primary.node].primary_count;
    for (const NodeId node : {route.primary.node, route.backup.node, route.move_target.node}) {
      if (node != kNoNode) ++loads[node].copy_count;
    }
  }
  return loads;
}

std::optional<Move> HotBucketPlacer::FindEvacuation(const std::vector<Route>& routes,
                                                    const std::vector<NodeLoad>& loads,
                                                    const PairGraph& graph,
                                                    const ClusterView& view) {
  const auto get_delay = [&](NodeId node) { return view.nodes[node].relative_delay; };
  std::optional<Move> move;
  Duration max_delay = kMinSlowDelay;
  for (const Route& route : routes) {
    const auto [source, slower_member] =
        std::minmax({route.backup.node, route.primary.node},
                    [&](NodeId left, NodeId right) { return get_delay(left) < get_delay(right); });
    if (get_delay(slower_member) <= max_delay || !view.nodes[source].is_stable) continue;
    BestNode<std::pair<uint32_t, Duration>> target;
    for (const auto& [partner, shared_buckets] : graph.GetVertex(source).partners) {
      if (CanReceive(view.nodes[partner], kMaxTargetDelay) && view.CanPair(source, partner)) {
        target.Offer(partner, {loads[partner].copy_count, get_delay(partner)});
      }
    }
    if (!target.node()) continue;
    move = Move{route.bucket, source, *target.node()};
    max_delay = get_delay(slower_member);
  }
  return move;
}

}  // namespace pairkv
