#include "controller/rebalancer.h"

#include <algorithm>
#include <array>
#include <queue>
#include <tuple>

namespace pairkv {
namespace {

// A node has 1/32 of its buckets in flight, so the bytes in flight do not depend on bucket size.
constexpr uint32_t kCopiesPerSlot = 32;
constexpr uint32_t kMinSlotCount = 2;
constexpr uint32_t kMaxSlotCount = 256;
// Differences below 1/64 of the mean are tolerated.
constexpr uint32_t kToleranceDivisor = 64;
// Finding a new partner examines every node, and a long pass would delay failure detection.
constexpr uint32_t kMaxNewPairsPerPass = 256;
// A node refuses growth at 90% of its capacity. Only a drain goes beyond the first of these ratios,
// and to each further one only if no node has room within the one before.
constexpr std::array kFillRatios = {0.85, 0.88, 1.0};

}  // namespace

Rebalancer::Rebalancer(const ClusterMap& map, const PairGraph& graph, const MemoryLedger& memory,
                       const ClusterView& view, uint32_t partner_count, BucketFilter is_pinned)
    : map_(map),
      graph_(graph),
      memory_(memory),
      view_(view),
      partner_count_(partner_count),
      is_pinned_(is_pinned),
      used_slots_(view.nodes.size()) {
  size_t usable_count = 0;
  double total_weight = 0;
  for (const NodeId node : view.node_ids) {
    const NodeView& info = view.nodes[node];
    if (!info.is_usable || info.is_draining) continue;
    ++usable_count;
    total_weight += graph.GetVertex(node).weight;
    if (info.is_stable && !info.is_slow && !info.is_demoted) receivers_.push_back(node);
    max_remaining_load_ = std::max(max_remaining_load_, graph.GetLoad(node, -1));
    max_primary_count_ = std::max(max_primary_count_, graph.GetVertex(node).primary_count);
  }
  std::stable_sort(receivers_.begin(), receivers_.end(), [this](NodeId first, NodeId second) {
    return GetLoad(first) < GetLoad(second);
  });
  const size_t copy_count = 2 * map.bucket_count();
  const size_t mean_copy_count = copy_count / std::max<size_t>(usable_count, 1);
  mean_load_ = static_cast<uint32_t>(static_cast<double>(copy_count) / std::max(total_weight, 1.0));
  slot_count_ = GetSlotCount(mean_copy_count);
  load_tolerance_ = mean_load_ / kToleranceDivisor;
  primary_threshold_ = static_cast<uint32_t>(2 + mean_copy_count / 2 / kToleranceDivisor);
}

uint32_t Rebalancer::GetSlotCount(size_t mean_copy_count) {
  return std::clamp(static_cast<uint32_t>(mean_copy_count / kCopiesPerSlot), kMinSlotCount,
                    kMaxSlotCount);
}

void Rebalancer::ReserveSlots(NodeId source, NodeId target) {
  is_idle_ = false;
  ++used_slots_[source];
  ++used_slots_[target];
}

void Rebalancer::PlanMoves(StartMove start_move) {
  allows_any_new_pair_ =
      is_idle_ && std::none_of(view_.nodes.begin(), view_.nodes.end(), [](const NodeView& node) {
        return node.incarnation != 0 && !node.is_usable && !node.is_removed;
      });
  std::vector<NodeId> draining_nodes;
  for (const NodeId node : view_.node_ids) {
    if (view_.nodes[node].is_draining) draining_nodes.push_back(node);
  }
  if (!StartMoves(&Rebalancer::FindDemotedPairMove, view_.node_ids, start_move) ||
      !StartMoves(&Rebalancer::FindDrainMove, draining_nodes, start_move) ||
      !StartMoves(&Rebalancer::FindSeparatingMove, receivers_, start_move) ||
      !StartMoves(&Rebalancer::FindCopyMove, receivers_, start_move) ||
      !StartMoves(&Rebalancer::FindPruneMove, receivers_, start_move)) {
    return;
  }
  // A move assigns the roles when it ends, so earlier swaps would partly be undone.
  if (is_idle_) StartMoves(&Rebalancer::FindRoleSwap, receivers_, start_move);
}

// Takes one move from each node in turn, until no node has any.
bool Rebalancer::StartMoves(MoveFinder finder, const std::vector<NodeId>& nodes,
                            StartMove start_move) {
  std::vector<NodeId> queue = nodes;
  for (size_t index = 0; index < queue.size(); ++index) {
    const NodeId node = queue[index];
    const std::optional<Move> move = (this->*finder)(node);
    if (!move) continue;
    if (graph_.GetSharedCount(move->source, move->target) == 0) ++new_pair_count_;
    if (new_pair_count_ > kMaxNewPairsPerPass || !start_move(*move)) return false;
    ReserveSlots(move->source, move->target);
    queue.push_back(node);
  }
  return true;
}

bool Rebalancer::HasSlot(NodeId node) const {
  const NodeView& info = view_.nodes[node];
  return info.is_stable && used_slots_[node] < slot_count_;
}

// Each cut link has a demoted end, so two nodes that pass this test have a working link.
bool Rebalancer::CanReceive(NodeId node) const {
  const NodeView& info = view_.nodes[node];
  return HasSlot(node) && !info.is_draining && !info.is_slow && !info.is_demoted;
}

bool Rebalancer::IsSurplusPair(NodeId first, NodeId second) const {
  const size_t first_degree = graph_.GetDegree(first);
  const size_t second_degree = graph_.GetDegree(second);
  return std::min(first_degree, second_degree) > partner_count_ ||
         std::max(first_degree, second_degree) > partner_count_ + kPartnerSlack;
}

std::optional<BucketId> Rebalancer::FindIdleBucket(NodeId first, NodeId second,
                                                   NodeId primary) const {
  const bool must_move = view_.nodes[second].is_draining ||
                         (view_.has_several_domains &&
                          view_.GetSeparation(first, second) != Separation::kIndependent) ||
                         (view_.nodes[first].is_demoted && view_.nodes[second].is_demoted);
  std::optional<BucketId> bucket_with_base;
  for (const BucketId bucket : graph_.GetVertex(first).partners.at(second)) {
    const Route& route = map_.GetRoute(bucket);
    if (view_.IsServing(route) && !HasMove(route) && !route.has_log_only_holder() &&
        (primary == kNoNode || route.primary.node == primary) &&
        (must_move || !is_pinned_(bucket))) {
      // A new epoch releases the base, which then needs an image to return.
      if (!route.has_base()) return bucket;
      bucket_with_base = bucket;
    }
  }
  return bucket_with_base;
}

// No role swap gives such a pair a primary that reaches all others. Unlike a failover, a move stops
// no request if the link to its target turns out to be cut too.
std::optional<Move> Rebalancer::FindDemotedPairMove(NodeId source) const {
  const NodeView& info = view_.nodes[source];
  if (!info.is_demoted || info.cut_link_count == 0 || !HasSlot(source)) return std::nullopt;
  for (const auto& [partner, buckets] : graph_.GetVertex(source).partners) {
    if (!view_.nodes[partner].is_demoted) continue;
    const std::optional<BucketId> bucket = FindIdleBucket(source, partner);
    if (!bucket) continue;
    const std::optional<NodeId> target = ChooseTarget(graph_, view_, source, [&](NodeId candidate) {
      return CanReceive(candidate) && !view_.IsLinkCut(source, candidate) &&
             HasRoom(candidate, *bucket, kFillRatios[0]);
    });
    if (target) return Move{*bucket, source, *target};
  }
  return std::nullopt;
}

std::optional<Move> Rebalancer::FindDrainMove(NodeId node) const {
  for (const auto& entry : graph_.GetVertex(node).partners) {
    const NodeId source = entry.first;
    if (!HasSlot(source)) continue;
    const std::optional<BucketId> bucket = FindIdleBucket(source, node);
    if (!bucket) continue;
    size_t ratio_index = 0;
    const auto is_eligible = [&](NodeId candidate) {
      return view_.IsMoveTarget(source, candidate) && !view_.nodes[candidate].is_slow &&
             HasRoom(candidate, *bucket, kFillRatios[ratio_index]);
    };
    while (ratio_index + 1 < kFillRatios.size() &&
           !ChooseTarget(graph_, view_, source, is_eligible)) {
      ++ratio_index;
    }
    // Waiting for the least loaded partner would send every copy to a node that is being refilled.
    std::optional<NodeId> target = ChoosePartner(graph_, view_, source, [&](NodeId candidate) {
      return HasSlot(candidate) && IsPreferredZone(graph_, view_, source, candidate) &&
             is_eligible(candidate);
    });
    // This choice ignores slots: a busy partner is no reason to create a new pair.
    if (!target) target = ChooseTarget(graph_, view_, source, is_eligible);
    if (target && HasSlot(*target)) return Move{*bucket, source, *target};
  }
  return std::nullopt;
}

// A pair shares a zone after a failover without another choice, and a host after a change of
// labels.
std::optional<Move> Rebalancer::FindSeparatingMove(NodeId source) const {
  if (!HasSlot(source)) return std::nullopt;
  for (const auto& entry : graph_.GetVertex(source).partners) {
    const NodeId partner = entry.first;
    const Separation separation = view_.GetSeparation(source, partner);
    if (separation == Separation::kIndependent ||
        (separation == Separation::kSameZone && !view_.has_several_domains)) {
      continue;
    }
    const std::optional<BucketId> bucket = FindIdleBucket(source, partner);
    if (!bucket) continue;
    const auto is_eligible = [&](NodeId candidate) {
      const NodeView& info = view_.nodes[candidate];
      return view_.IsMoveTarget(source, candidate) && !info.is_slow && !info.is_demoted &&
             (separation == Separation::kSameHost ||
              IsPreferredZone(graph_, view_, source, candidate)) &&
             HasRoom(candidate, *bucket, kFillRatios[0]);
    };
    const std::optional<NodeId> target = ChooseTarget(graph_, view_, source, is_eligible);
    if (target && HasSlot(*target)) return Move{*bucket, source, *target};
  }
  return std::nullopt;
}

// Empties the smallest surplus pair of `node`.
std::optional<Move> Rebalancer::FindPruneMove(NodeId node) const {
  if (graph_.GetDegree(node) <= partner_count_) return std::nullopt;
  BestNode<size_t> smallest;
  for (const auto& [partner, buckets] : graph_.GetVertex(node).partners) {
    if (IsSurplusPair(node, partner)) smallest.Offer(partner, buckets.size());
  }
  if (!smallest.node()) return std::nullopt;
  NodeId source = node;
  NodeId donor = *smallest.node();
  if (GetLoad(source) > GetLoad(donor)) std::swap(source, donor);
  const std::optional<BucketId> bucket = FindIdleBucket(source, donor);
  if (!bucket || !HasSlot(source)) return std::nullopt;
  const size_t shared_count = graph_.GetSharedCount(source, donor);
  // Between surplus pairs buckets only move towards the larger one, which rules out a cycle.
  const std::optional<NodeId> target = ChoosePartner(graph_, view_, source, [&](NodeId candidate) {
    return candidate != donor && CanReceive(candidate) &&
           view_.KeepsSeparation(source, donor, candidate) &&
           HasRoom(candidate, *bucket, kFillRatios[0]) && !view_.IsLinkCut(source, candidate) &&
           (!IsSurplusPair(source, candidate) ||
            graph_.GetSharedCount(source, candidate) >= shared_count);
  });
  if (!target) return std::nullopt;
  return Move{*bucket, source, *target};
}

std::optional<Move> Rebalancer::FindCopyMove(NodeId receiver) const {
  if (!HasSlot(receiver) || !NeedsCopy(receiver, max_remaining_load_)) {
    return std::nullopt;
  }
  // A nearly balanced node avoids new pairs: its missing partner may be about to return.
  const bool is_underloaded = 4 * GetLoad(receiver) <= 3 * mean_load_;
  if (is_underloaded) {
    if (const std::optional<Move> move = FindNewPairMove(receiver)) return move;
  }
  // The smallest pair grows first, because the largest pair sets the duration of a failover.
  std::vector<std::pair<size_t, NodeId>> sources;
  for (const auto& [partner, buckets] : graph_.GetVertex(receiver).partners) {
    if (!IsSurplusPair(receiver, partner)) sources.emplace_back(buckets.size(), partner);
  }
  std::sort(sources.begin(), sources.end());
  for (const auto& entry : sources) {
    if (const std::optional<Move> move = FindCopyMoveFrom(entry.second, receiver)) return move;
  }
  return !is_underloaded && allows_any_new_pair_ ? FindNewPairMove(receiver) : std::nullopt;
}

// Tries the nodes with the fewest partners first. For a node that returns, those are the ones
// that lost it as a partner, so the pair graph regains its earlier shape.
std::optional<Move> Rebalancer::FindNewPairMove(NodeId receiver) const {
  if (graph_.GetDegree(receiver) >= partner_count_ || GetLoad(receiver) > mean_load_) {
    return std::nullopt;
  }
  std::vector<std::tuple<size_t, size_t, uint64_t, NodeId>> candidates;
  const std::vector<bool> has_donor = MarkPartnersOfDonors(receiver);
  for (const NodeId node : receivers_) {
    if (!has_donor[node]) continue;
    const size_t degree = graph_.GetDegree(node);
    if (degree < partner_count_ + kPartnerSlack && HasSlot(node)) {
      candidates.emplace_back(RankPartnerHost(graph_, receiver, node), degree,
                              HashNodes(receiver, node), node);
    }
  }
  std::priority_queue queue(std::greater<>{}, std::move(candidates));
  for (; !queue.empty(); queue.pop()) {
    const NodeId source = std::get<NodeId>(queue.top());
    if (graph_.GetSharedCount(receiver, source) > 0) continue;
    if (const std::optional<Move> move = FindCopyMoveFrom(source, receiver)) return move;
  }
  return std::nullopt;
}

// In a nearly balanced cluster most searches for a new pair fail, and this rules out most nodes.
std::vector<bool> Rebalancer::MarkPartnersOfDonors(NodeId receiver) const {
  std::vector<bool> has_donor(view_.nodes.size());
  for (const NodeId donor : view_.node_ids) {
    if (!NeedsCopy(receiver, graph_.GetLoad(donor, -1))) continue;
    for (const auto& [partner, buckets] : graph_.GetVertex(donor).partners) {
      if (view_.KeepsSeparation(partner, donor, receiver)) has_donor[partner] = true;
    }
  }
  return has_donor;
}

// Takes a bucket that `source` shares with its most loaded partner.
std::optional<Move> Rebalancer::FindCopyMoveFrom(NodeId source, NodeId receiver) const {
  if (!CanReceive(source) || !view_.CanPair(source, receiver)) return std::nullopt;
  BestNode<std::pair<double, int64_t>> donor;
  for (const auto& [partner, buckets] : graph_.GetVertex(source).partners) {
    if (NeedsCopy(receiver, graph_.GetLoad(partner, -1)) &&
        view_.KeepsSeparation(source, partner, receiver) && FindIdleBucket(source, partner)) {
      donor.Offer(partner, {-GetLoad(partner), -std::ssize(buckets)});
    }
  }
  if (!donor.node()) return std::nullopt;
  const BucketId bucket = *FindIdleBucket(source, *donor.node());
  if (!HasRoom(receiver, bucket, kFillRatios[0])) return std::nullopt;
  return Move{bucket, source, receiver};
}

std::optional<Move> Rebalancer::FindRoleSwap(NodeId receiver) const {
  const uint32_t min_donor_count = graph_.GetVertex(receiver).primary_count + primary_threshold_;
  if (!HasSlot(receiver) || min_donor_count > max_primary_count_) return std::nullopt;
  BestNode<int64_t> donor;
  for (const auto& entry : graph_.GetVertex(receiver).partners) {
    const NodeId partner = entry.first;
    const uint32_t primary_count = graph_.GetVertex(partner).primary_count;
    if (primary_count >= min_donor_count && HasSlot(partner) &&
        FindIdleBucket(partner, receiver, partner)) {
      donor.Offer(partner, -int64_t{primary_count});
    }
  }
  if (!donor.node()) return std::nullopt;
  return Move{*FindIdleBucket(*donor.node(), receiver, *donor.node()), *donor.node(), receiver};
}

}  // namespace pairkv
