#include "controller/planner.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "controller/route_transitions.h"
#include "protocol/forced_epoch.h"

namespace pairkv {
namespace {

constexpr uint32_t kMaxBackoffExponent = 4;
constexpr size_t kMaxOneWayBucketCount = 32;

Duration ApplyBackoff(Duration duration, uint32_t attempt_count) {
  return duration * (1U << std::min(std::max(attempt_count, 1U) - 1, kMaxBackoffExponent));
}

}  // namespace

Planner::Planner(ClusterState& state, PlannerOptions options, Counters& counters)
    : state_(state), options_(options), counters_(counters), graph_(state.map()) {}

void Planner::AddReport(const Member& sender, const control::BucketReport& report) {
  if (report.bucket() >= state_.map().bucket_count()) return;
  const Route& route = state_.map().GetRoute(report.bucket());
  if (report.kind() == control::BucketReport::IMAGE_INSTALLED) {
    if (route.has_log_only_holder() && sender.node == route.second_holder.node &&
        report.epoch() >= state_.GetActivatedEpoch(route.bucket)) {
      unsettled_[route.bucket].has_image = true;
    }
    return;
  }
  if (report.epoch() != route.epoch || (sender != route.primary && sender != route.backup)) {
    counters_.Increment("controller_obsolete_reports");
    return;
  }
  const Member move_target{report.target_node(), report.target_incarnation()};
  if (report.kind() == control::BucketReport::BROKEN_EPOCH) {
    unsettled_[route.bucket].is_broken = true;
  } else if (report.kind() == control::BucketReport::CONTENDED) {
    hot_buckets_.RecordReport(route.bucket);
  } else if ((report.kind() == control::BucketReport::COPY_READY && !route.is_active &&
              sender == route.source()) ||
             (report.kind() == control::BucketReport::MOVE_READY &&
              sender.node == route.move_source && move_target == route.move_target)) {
    unsettled_[route.bucket].is_ready = true;
  } else if (const Member base{report.base_node(), report.base_incarnation()};
             report.kind() == control::BucketReport::SUFFIX_READY && !route.is_active &&
             sender == route.primary && sender == route.source() && base.node != kNoNode &&
             route.NeedsCopyOf(base.node)) {
    Progress& progress = unsettled_[route.bucket];
    progress.is_ready = true;
    progress.base = Base{base,
                         {report.base_marker_epoch(), report.base_index()},
                         /*is_second_holder_log_only=*/true};
  }
}

void Planner::AddMemoryReport(NodeId sender, const control::MemoryReport& report) {
  if (memory_.AddReport(sender, report)) is_balanced_ = false;
}

bool Planner::UpdateWeights(const ClusterView& view, Time now) {
  if (memory_.TakeCapacityChange() || needs_full_scan_) {
    if (weights_ == next_weights_)
      weight_change_time_ = now + options_.tuning.capacity_report_delay;
    next_weights_ = ComputeCapacityWeights(view, memory_);
  }
  if (weights_ == next_weights_) return true;
  is_balanced_ = false;
  if (now < weight_change_time_) return false;
  weights_ = next_weights_;
  for (const NodeId node : view.node_ids) graph_.SetWeight(node, weights_.GetWeight(node));
  return true;
}

void Planner::Plan(const ClusterView& view, Time now) {
  graph_.AddNodes(view.nodes.size());
  last_copy_times_.resize(view.nodes.size());
  const bool has_weights = UpdateWeights(view, now);
  if (std::exchange(needs_full_scan_, false)) {
    is_balanced_ = false;
    for (const NodeId node : view.node_ids) graph_.SetHost(node, view.nodes[node].host_hash);
    for (const Route& route : state_.map().routes()) {
      if (route.has_base()) returns_.AddBucket(route, now);
      if (!view.IsServing(route) || HasMove(route) || route.has_log_only_holder() ||
          view.nodes[route.primary.node].is_demoted || view.NeedsCutLink(route) ||
          view.FindSurvivor(route) != kNoNode) {
        unsettled_[route.bucket];
      }
    }
  }
  // A removed node never comes up, so the first placement does not wait for it.
  const auto arrived_count =
      std::count_if(view.nodes.begin(), view.nodes.end(),
                    [](const NodeView& node) { return node.is_usable || node.is_removed; });
  if (std::exchange(arrived_count_, arrived_count) != arrived_count) last_arrival_time_ = now;
  const bool has_enough_nodes = arrived_count >= options_.initial_node_count ||
                                (2 * arrived_count > options_.initial_node_count &&
                                 now - last_arrival_time_ >= options_.tuning.start_up_timeout);
  const Pass pass{view, now,
                  (has_enough_nodes && has_weights) || state_.map().GetRoute(0).epoch > 0,
                  options_.partner_count != 0 ? options_.partner_count : kDefaultPartnerCount};
  MeasureTransferLoads(view);
  if (!unsettled_.empty()) is_balanced_ = false;
  for (const auto& [bucket, progress] : unsettled_) {
    if (!state_.HasRoomForRoute()) return;
    if (ReconcileBucket(pass, bucket, progress)) unsettled_.Erase(bucket);
  }
  const bool have_returns_started = PlanReturns(pass);
  // A role swap in this pass could fence a repaired bucket again before it has served.
  if (std::exchange(has_repaired_bucket_, false)) return;
  if (const std::optional<Move> move = hot_buckets_.PlanMove(state_.map(), graph_, view, now);
      move && TryStartMove(pass, *move)) {
    counters_.Increment("controller_hot_bucket_moves");
  }
  // The rebalancer would fill a returning node with images of other buckets.
  if (!is_balanced_ && pass.can_place && have_returns_started && has_weights) Rebalance(pass);
}

void Planner::MeasureTransferLoads(const ClusterView& view) {
  transfer_loads_.assign(view.nodes.size(), {});
  for (const auto& [bucket, progress] : unsettled_) {
    const Route& route = state_.map().GetRoute(bucket);
    if (route.epoch == 0 || progress.is_ready) continue;
    if (!view.HasLiveMembers(route) || view.FindSurvivor(route) != kNoNode) {
      // The member that is left is about to become a source.
      transfer_loads_[route.primary.node].is_source = true;
      transfer_loads_[route.backup.node].is_source = true;
    } else if (!route.is_active) {
      transfer_loads_[route.source().node].is_source = true;
      ++transfer_loads_[route.target().node].incoming_count;
    } else if (HasMove(route)) {
      ++transfer_loads_[route.move_target.node].incoming_count;
    } else if (route.has_log_only_holder()) {
      ++transfer_loads_[route.backup.node].incoming_count;
    }
  }
}

bool Planner::ReconcileBucket(const Pass& pass, BucketId bucket, Progress& progress) {
  const ClusterView& view = pass.view;
  const Route& route = state_.map().GetRoute(bucket);  // Reflects each change below.
  if (!progress.start_time) progress.start_time = pass.now;
  if (std::exchange(progress.has_image, false)) {
    last_copy_times_[route.primary.node] = pass.now;
    Route changed_route = route;
    changed_route.base.is_second_holder_log_only = false;
    SetRoute(changed_route);
  }
  if (!route.is_active && progress.is_ready && view.IsCurrent(route.primary) &&
      view.IsCurrent(route.backup)) {
    Activate(pass, route, progress);
  }
  const bool is_copying =
      route.is_active ? route.has_log_only_holder() && !HasMove(route) : route.epoch > 0;
  const bool has_timed_out = is_copying && HasTimedOut(pass, route, progress);
  const bool has_lost_source = !route.is_active && !FindCurrentSource(route, view);
  const bool is_broken =
      progress.is_broken && (route.is_active || pass.now - *progress.start_time >=
                                                    ApplyBackoff(options_.tuning.broken_epoch_delay,
                                                                 progress.attempt_count));
  if (has_timed_out || is_broken || has_lost_source || !view.HasLiveMembers(route) ||
      view.NeedsCutLink(route)) {
    if (RepairBucket(pass, route, has_timed_out, progress)) return false;
    if (view.HasLiveMembers(route) && !has_lost_source && (has_timed_out || is_broken)) {
      // No other pair is possible, so the same one tries again.
      const Source source =
          route.is_active ? Source{route.primary.node} : *FindCurrentSource(route, view);
      const NodeId target = route.is_active ? route.backup.node : route.target().node;
      StartEpoch(pass, route, source, target, route.primary.node, progress);
    } else if (HasMove(route)) {
      CancelMove(route, progress);
    }
    return false;
  }
  if (!route.is_active && progress.was_first_holder_down) RetargetToSurvivor(pass, route, progress);
  if (const NodeId survivor = view.FindSurvivor(route); survivor != kNoNode) {
    ReplaceMember(pass, route, survivor, progress);
  }
  if (route.is_active && !route.has_log_only_holder() &&
      view.PrefersAsPrimary(route.backup.node, route.primary.node)) {
    counters_.Increment("controller_demotions");
    StartEpoch(pass, route, {route.primary.node}, route.backup.node, route.backup.node, progress);
  }
  if (HasMove(route)) AdvanceMove(pass, route, progress);
  return route.is_active && !HasMove(route) && !route.has_log_only_holder();
}

// A source with many buckets to copy makes progress as long as it finishes any of them.
bool Planner::HasTimedOut(const Pass& pass, const Route& route, const Progress& progress) const {
  const NodeId source = HasMove(route)    ? route.move_source
                        : route.is_active ? route.primary.node
                                          : route.source().node;
  const Duration timeout = ApplyBackoff(options_.tuning.copy_timeout, progress.attempt_count);
  const Duration age = pass.now - *progress.start_time;
  // The image for a log-only backup may wait behind all others of its source.
  const bool may_wait = route.is_active && !HasMove(route);
  return age >= timeout &&
         (pass.now - last_copy_times_[source] >= timeout || (!may_wait && age >= 8 * timeout));
}

bool Planner::RepairBucket(const Pass& pass, const Route& route, bool has_timed_out,
                           Progress& progress) {
  const ClusterView& view = pass.view;
  const Epoch activated_epoch = state_.GetActivatedEpoch(route.bucket);
  SourceList sources = ListSources(route, activated_epoch, view);
  if (sources.empty() && activated_epoch == 0 && pass.can_place) {
    auto pair = ChooseInitialPair(graph_, view, pass.partner_count);
    if (!pair) return false;
    // The members of a pair take turns as the primary. Otherwise a failed node's primaries would
    // all go to half of its partners, and the other half would await no answer from it. With only a
    // few buckets in each pair, that would unbalance the primaries instead.
    if (const size_t count = graph_.GetSharedCount(pair->first, pair->second);
        count > kMaxOneWayBucketCount && count % 2 == 1) {
      const BucketId last = *graph_.GetVertex(pair->first).partners.at(pair->second).rbegin();
      if (state_.map().GetRoute(last).primary.node == pair->first)
        std::swap(pair->first, pair->second);
    }
    StartEpoch(pass, route, {pair->first, Origin::kNew}, pair->second, pair->first, progress);
    return true;
  }
  const NodeId old_target = route.is_active ? route.backup.node : route.target().node;
  RankSources(route, view, has_timed_out || (!route.is_active && progress.is_broken), sources);

  // A pair with a dead member takes any target. Another one only changes for a reachable target.
  for (const bool is_last_resort : {false, true}) {
    if (is_last_resort && view.HasLiveMembers(route) &&
        (route.is_active || FindCurrentSource(route, view)))
      break;
    for (const Source& source : sources) {
      const auto target = ChooseRepairTarget(view, route, source.node, [&](NodeId node) {
        return is_last_resort ||
               (!view.IsLinkCut(source.node, node) && !(has_timed_out && node == old_target));
      });
      if (!target) continue;
      // The source is the primary, so that the target may be log-only. After a restart of both
      // holders, keeping their roles keeps the primaries balanced.
      const bool keeps_roles =
          *target == route.first_holder.node && view.GetMember(source.node) != route.second_holder;
      if (has_timed_out) counters_.Increment("controller_copy_timeouts");
      if (progress.is_broken) counters_.Increment("controller_broken_epochs");
      if (source.suffix_holder.node != kNoNode) counters_.Increment("controller_suffix_merges");
      if (source.origin == Origin::kHolder && view.GetMember(source.node) != route.first_holder &&
          view.GetMember(source.node) != route.second_holder) {
        counters_.Increment("controller_restarted_sources");
      }
      ++transfer_loads_[*target].incoming_count;
      StartEpoch(pass, route, source, *target, keeps_roles ? *target : source.node, progress);
      return true;
    }
  }
  return false;
}

// After a wrong verdict on a failover's survivor, requests wait for the base's image. The survivor
// needs none.
void Planner::RetargetToSurvivor(const Pass& pass, const Route& route, Progress& progress) {
  const ClusterView& view = pass.view;
  const NodeId source = route.source().node;
  const NodeId target = route.first_holder.node;
  if (!route.has_suffix_holder() || !view.IsLive(route.first_holder) ||
      target == route.target().node || !view.CanPair(source, target) ||
      !view.nodes[target].is_responsive || view.nodes[target].IsIsolated() ||
      view.IsLinkCut(source, target)) {
    return;
  }
  StartEpoch(pass, route, *FindCurrentSource(route, view), target, source, progress);
}

// An evacuating member is replaced at once, because a paced move would take about a second.
void Planner::ReplaceMember(const Pass& pass, const Route& route, NodeId survivor,
                            Progress& progress) {
  const ClusterView& view = pass.view;
  if (!view.nodes[survivor].is_stable) return;
  const std::optional<NodeId> target = ChooseRepairTarget(
      view, route, survivor, [&](NodeId node) { return view.IsMoveTarget(survivor, node); });
  if (!target) return;
  ++transfer_loads_[*target].incoming_count;
  counters_.Increment("controller_evacuated_buckets");
  StartEpoch(pass, route, {survivor}, *target, survivor, progress);
}

std::optional<NodeId> Planner::ChooseRepairTarget(const ClusterView& view, const Route& route,
                                                  NodeId source, NodeFilter is_allowed) const {
  const auto filter = [&](NodeId node) { return is_allowed(node) && memory_.HasRoom(node, route); };
  const auto is_healthy = [&](NodeId node) {
    const NodeView& info = view.nodes[node];
    return info.is_responsive && !info.is_draining && !info.IsIsolated() && filter(node);
  };
  const auto continues_copy = [&](const Member& member, CopyPosition position) {
    return member.node != kNoNode && view.CanPair(source, member.node) && is_healthy(member.node) &&
           view.HasCopyAt(member, route.bucket, position);
  };
  // A node that still has a copy needs only the end of the log.
  if (route.has_log_only_holder() && continues_copy(route.base.member, route.base.position)) {
    return route.base.member.node;
  }
  for (const Member& holder : {route.first_holder, route.second_holder}) {
    if (continues_copy(holder, {state_.GetActivatedEpoch(route.bucket), 0})) return holder.node;
  }
  if (route.move_source == source && view.IsLive(route.move_target) &&
      is_healthy(route.move_target.node)) {
    return route.move_target.node;
  }
  // The other nodes that the route names cannot become log-only, so requests would await an image.
  const auto accepts_suffix = [&](NodeId node) {
    return is_healthy(node) && !route.NeedsCopyOf(node);
  };
  if (memory_.IsLarge(route)) {
    // ComputeGrowthLimits has kept room for this choice.
    BestNode<int64_t> best;
    for (const NodeId node : view.node_ids) {
      if (!view.CanPair(source, node) || !accepts_suffix(node)) continue;
      best.Offer(
          node, -memory_.GetFreeBytesWithImage(node, memory_.GetAssignedBytes(node), route.bucket));
    }
    if (best.node()) return best.node();
  }
  std::optional<NodeId> target =
      ChooseLeastBusyPartner(graph_, view, transfer_loads_, source, [&](NodeId node) {
        return IsPreferredZone(graph_, view, source, node) && accepts_suffix(node);
      });
  if (!target) target = ChooseTarget(graph_, view, source, accepts_suffix);
  if (!target) target = ChooseTarget(graph_, view, source, is_healthy);
  return target ? target : ChooseTarget(graph_, view, source, filter);
}

void Planner::AdvanceMove(const Pass& pass, const Route& route, Progress& progress) {
  const ClusterView& view = pass.view;
  const NodeId source = route.move_source;
  const NodeId target = route.move_target.node;
  const bool has_timed_out = HasTimedOut(pass, route, progress);
  if (has_timed_out) ++move_timeout_counts_[route.bucket];
  if (!view.IsLive(route.move_target) || view.IsLinkCut(source, target) ||
      view.nodes[target].is_draining || has_timed_out) {
    CancelMove(route, progress);
  } else if (progress.is_ready && view.nodes[target].is_responsive &&
             view.nodes[source].is_responsive) {
    const uint32_t other_primary_count =
        graph_.GetVertex(source).primary_count - (route.primary.node == source ? 1 : 0);
    const bool is_target_primary = view.nodes[source].is_draining ||
                                   graph_.GetVertex(target).primary_count < other_primary_count;
    move_timeout_counts_.erase(route.bucket);
    StartEpoch(pass, route, {source}, target, is_target_primary ? target : source, progress);
    progress.is_planned = true;
  }
}

bool Planner::PlanReturns(const Pass& pass) {
  using Outcome = ReturnPlanner::Outcome;
  if (returns_.empty()) return true;
  std::vector<uint32_t> move_counts(pass.view.nodes.size());
  for (const auto& [bucket, progress] : unsettled_) {
    const Route& route = state_.map().GetRoute(bucket);
    if (!HasMove(route) && !progress.is_planned) continue;
    ++move_counts[HasMove(route) ? route.move_source : route.primary.node];
    ++move_counts[HasMove(route) ? route.move_target.node : route.backup.node];
  }
  const uint32_t slot_count = Rebalancer::GetSlotCount(graph_.GetMeanCopyCount());
  bool have_all_started = true;
  returns_.PlanReturns(
      state_.map(), pass.view, pass.now, [&](const Route& route, ReturnPlanner::Action action) {
        if (!state_.HasRoomForRoute()) return Outcome::kStopped;
        is_balanced_ = false;
        if (action == ReturnPlanner::Action::kReleaseBase) {
          SetRoute(route.RemoveBase());
          return Outcome::kDone;
        }
        const Move move{route.bucket, route.primary.node, route.base.member.node};
        // While the backup is log-only, a return is the quickest way to a second complete copy.
        if (!route.has_log_only_holder() &&
            std::max(move_counts[move.source], move_counts[move.target]) >= slot_count) {
          have_all_started = false;
          return Outcome::kPostponed;
        }
        ++move_counts[move.source];
        ++move_counts[move.target];
        counters_.Increment("controller_returns");
        StartMove(pass, move, unsettled_[route.bucket]);
        return Outcome::kDone;
      });
  return have_all_started;
}

void Planner::Rebalance(const Pass& pass) {
  const auto is_contended = [this](BucketId bucket) { return hot_buckets_.IsContended(bucket); };
  Rebalancer rebalancer(state_.map(), graph_, memory_, pass.view, pass.partner_count, is_contended);
  for (const auto& [bucket, progress] : unsettled_) {
    const Route& route = state_.map().GetRoute(bucket);
    if (HasMove(route)) {
      rebalancer.ReserveSlots(route.move_source, route.move_target.node);
    } else if ((!route.is_active || route.has_log_only_holder()) &&
               pass.view.HasLiveMembers(route)) {
      if (!progress.is_planned &&
          pass.now - *progress.start_time < options_.tuning.failover_priority_duration) {
        return;
      }
      rebalancer.ReserveSlots(route.primary.node, route.backup.node);
    } else if (pass.now - *progress.start_time < options_.tuning.start_up_timeout &&
               !pass.view.HasLiveMembers(route)) {
      return;
    }
  }
  rebalancer.PlanMoves([&](const Move& move) { return TryStartMove(pass, move); });
  const auto is_settled = [&](NodeId node) {
    const NodeView& info = pass.view.nodes[node];
    const bool has_unfinished_drain =
        info.is_draining && !info.is_evacuating && graph_.GetVertex(node).copy_count > 0;
    return !info.is_usable || (info.is_stable && !has_unfinished_drain);
  };
  is_balanced_ = unsettled_.empty() && state_.HasRoomForRoute() &&
                 std::ranges::all_of(pass.view.node_ids, is_settled);
}

bool Planner::TryStartMove(const Pass& pass, const Move& move) {
  if (!state_.HasRoomForRoute()) return false;
  const Route& route = state_.map().GetRoute(move.bucket);
  if (route.has_log_only_holder() || !memory_.HasRoom(move.target, route)) return false;
  Progress& progress = unsettled_[move.bucket];
  if (route.IsHolder(move.target)) {
    counters_.Increment("controller_role_swaps");
    StartEpoch(pass, route, {move.source}, move.target, move.target, progress);
    progress.is_planned = true;
    return true;
  }
  counters_.Increment("controller_moves");
  StartMove(pass, move, progress);
  return true;
}

void Planner::StartMove(const Pass& pass, const Move& move, Progress& progress) {
  Route route = state_.map().GetRoute(move.bucket);
  route.move_source = move.source;
  route.move_target = pass.view.GetMember(move.target);
  SetRoute(route);
  // A move has a lower priority than a failover, so its first timeout is longer.
  progress = {.start_time = pass.now, .attempt_count = 2 + move_timeout_counts_[move.bucket]};
}

void Planner::CancelMove(Route route, Progress& progress) {
  counters_.Increment("controller_cancelled_moves");
  SetRoute(RemoveMove(route));
  progress = {.attempt_count = 2, .is_broken = progress.is_broken};
}

void Planner::StartEpoch(const Pass& pass, const Route& route, Source source, NodeId target,
                         NodeId primary, Progress& progress) {
  progress = {.start_time = pass.now,
              .attempt_count =
                  route.is_active && !route.has_log_only_holder() ? 1 : progress.attempt_count + 1,
              .was_first_holder_down = !pass.view.IsLive(route.first_holder)};
  // A target without a copy can be log-only, which a primary cannot.
  const bool has_target_copy =
      route.IsHolder(target) ? !route.has_log_only_holder() : target == route.move_target.node;
  if (pass.view.PrefersAsPrimary(source.node, target)) primary = source.node;
  if (pass.view.PrefersAsPrimary(target, source.node) && has_target_copy) primary = target;
  SetRoute(
      MakeNextEpoch(route, source, target, /*is_target_primary=*/primary == target, pass.view));
}

void Planner::Activate(const Pass& pass, Route route, Progress& progress) {
  last_copy_times_[route.source().node] = pass.now;
  has_repaired_bucket_ |= !progress.is_planned;
  if (!progress.is_planned && route.epoch > 1) {
    spdlog::debug("bucket {} was copied from node {} to node {} in {} ms", route.bucket,
                  route.source().node, route.target().node,
                  ToMilliseconds(pass.now - *progress.start_time));
  }
  route = MakeActivatedRoute(route, progress.base);
  SetRoute(route);
  if (progress.base) {
    counters_.Increment("controller_log_only_activations");
    returns_.AddBucket(route, pass.now);
  }
  progress = {.start_time = pass.now,
              .attempt_count = progress.base ? std::max(progress.attempt_count, 2U) : 0,
              .is_broken = progress.is_broken};
}

void Planner::SetRoute(const Route& route) {
  graph_.ChangeRoute(state_.map().GetRoute(route.bucket), route);
  memory_.ChangeRoute(route);
  state_.SetRoute(route);
}

absl::Status Planner::CheckFailoverTargets(const std::vector<NodeId>& nodes, ClusterView view) {
  for (const NodeId node : nodes) view.nodes[node].is_usable = false;
  graph_.AddNodes(view.nodes.size());
  MeasureTransferLoads(view);
  for (const NodeId node : nodes) {
    for (const auto& entry : graph_.GetVertex(node).partners) {
      transfer_loads_[entry.first].is_source = true;
    }
  }
  MemoryLedger memory = memory_;
  for (Route route : state_.map().routes()) {
    const auto holder =
        std::ranges::find_if(nodes, [&](NodeId node) { return route.IsHolder(node); });
    if (holder == nodes.end()) continue;
    const NodeId node = *holder;
    const NodeId survivor = route.primary.node == node ? route.backup.node : route.primary.node;
    const auto target = ChooseRepairTarget(view, route, survivor, [&](NodeId candidate) {
      return view.nodes[candidate].is_responsive && !view.nodes[candidate].IsIsolated() &&
             !view.IsLinkCut(survivor, candidate) && memory.HasRoom(candidate, route);
    });
    if (!target) {
      return absl::FailedPreconditionError(fmt::format(
          "no other node can take the buckets that node {} shares with node {}: bucket {} needs "
          "one on another host, with enough memory and a working link to node {}",
          node, survivor, route.bucket, survivor));
    }
    ++transfer_loads_[*target].incoming_count;
    route.move_target = view.GetMember(*target);
    memory.ChangeRoute(route);
  }
  return absl::OkStatus();
}

absl::Status Planner::ForceRecoverBucket(BucketId bucket, const ClusterView& view, Time now) {
  if (bucket >= state_.map().bucket_count()) {
    return absl::NotFoundError(
        fmt::format("bucket {} is not below bucket_count {}", bucket, state_.map().bucket_count()));
  }
  const Route& route = state_.map().GetRoute(bucket);
  const Epoch activated_epoch = state_.GetActivatedEpoch(bucket);
  if (activated_epoch == 0 || !ListSources(route, activated_epoch, view).empty()) {
    return absl::FailedPreconditionError(fmt::format("bucket {} is not lost", bucket));
  }
  if (const std::optional<NodeId> node = FindAwaitedNode(route, activated_epoch, view)) {
    return absl::FailedPreconditionError(
        fmt::format("bucket {} is not known to be lost: it waits for node {}, which may have a "
                    "copy. Start that node, or remove it if it has stopped for good",
                    bucket, *node));
  }
  graph_.AddNodes(view.nodes.size());
  MeasureTransferLoads(view);
  BestNode<std::tuple<Epoch, LogIndex, uint32_t>> best;
  for (const NodeId node : view.node_ids) {
    if (!view.nodes[node].is_usable) continue;
    const CopyPosition position = view.nodes[node].GetCopyPosition(bucket);
    best.Offer(node, {~position.marker_epoch, ~position.index, graph_.GetVertex(node).copy_count});
  }
  std::optional<Source> source;
  if (const std::optional<NodeId> node = best.node()) {
    source = ChooseForcedSource(bucket, *node, view);
  }
  const std::optional<NodeId> target =
      source ? ChooseRepairTarget(view, route, source->node, [](NodeId) { return true; })
             : std::nullopt;
  if (!target) return absl::FailedPreconditionError("no two nodes on different hosts are up");
  counters_.Increment("controller_forced_recoveries");
  // The source may lack the version offset of a restore, so the epoch must cover that as well.
  uint64_t version_offset = 0;
  for (const auto& [node, record] : state_.records()) {
    version_offset = std::max(version_offset, record.version_offset());
  }
  Route advanced_route = route;
  if (version_offset != 0) advanced_route.epoch += (version_offset >> kForcedIndexShift) + 1;
  StartEpoch({view, now}, advanced_route, *source, *target, source->node, unsettled_[bucket]);
  return absl::OkStatus();
}

}  // namespace pairkv
