// Finds planned moves that drain nodes, separate pairs, bound partner sets, and even out copies and
// primaries. See journal/placement.md.
#ifndef PAIRKV_CONTROLLER_REBALANCER_H_
#define PAIRKV_CONTROLLER_REBALANCER_H_

#include <optional>
#include <vector>

#include "controller/memory_ledger.h"
#include "controller/placement.h"

namespace pairkv {

// `source` keeps its copy and `target` replaces the other member. If `target` is the other member,
// the move is a role swap that makes it the primary.
struct Move {
  BucketId bucket = 0;
  NodeId source = kNoNode;
  NodeId target = kNoNode;
};

// Lives for one planning pass.
class Rebalancer {
 public:
  // Starts `move` and updates the map and the graph. Returns false to end the pass.
  using StartMove = absl::FunctionRef<bool(const Move& move)>;

  using BucketFilter = absl::FunctionRef<bool(BucketId)>;

  // A bucket that `is_pinned` moves only off a draining node, or off a pair that is demoted or in
  // one zone.
  Rebalancer(const ClusterMap& map, const PairGraph& graph, const MemoryLedger& memory,
             const ClusterView& view, uint32_t partner_count, BucketFilter is_pinned);

  // Returns the number of moves in which one node may take part at a time.
  static uint32_t GetSlotCount(size_t mean_copy_count);

  // Counts a copy that is in progress against the limits of both nodes.
  void ReserveSlots(NodeId source, NodeId target);
  void PlanMoves(StartMove start_move);

 private:
  using MoveFinder = std::optional<Move> (Rebalancer::*)(NodeId node) const;

  bool StartMoves(MoveFinder finder, const std::vector<NodeId>& nodes, StartMove start_move);
  std::optional<Move> FindDemotedPairMove(NodeId source) const;
  std::optional<Move> FindDrainMove(NodeId node) const;
  std::optional<Move> FindSeparatingMove(NodeId source) const;
  std::optional<Move> FindPruneMove(NodeId node) const;
  std::optional<Move> FindCopyMove(NodeId receiver) const;
  std::optional<Move> FindNewPairMove(NodeId receiver) const;
  // Returns, for each node ID, whether `receiver` should replace one of that node's partners.
  std::vector<bool> MarkPartnersOfDonors(NodeId receiver) const;
  std::optional<Move> FindCopyMoveFrom(NodeId source, NodeId receiver) const;
  std::optional<Move> FindRoleSwap(NodeId receiver) const;
  // With `primary`, only considers buckets that have that primary.
  std::optional<BucketId> FindIdleBucket(NodeId first, NodeId second,
                                         NodeId primary = kNoNode) const;
  bool IsSurplusPair(NodeId first, NodeId second) const;
  bool HasSlot(NodeId node) const;
  bool CanReceive(NodeId node) const;
  bool HasRoom(NodeId node, BucketId bucket, double fill_ratio) const {
    return memory_.HasRoom(node, map_.GetRoute(bucket), fill_ratio);
  }
  double GetLoad(NodeId node) const { return graph_.GetLoad(node); }
  // Returns true if `receiver` should take a copy from a node that then has `remaining_load`.
  bool NeedsCopy(NodeId receiver, double remaining_load) const {
    return graph_.GetLoad(receiver, 1) + load_tolerance_ <= remaining_load;
  }

  const ClusterMap& map_;
  const PairGraph& graph_;
  const MemoryLedger& memory_;
  const ClusterView& view_;
  uint32_t partner_count_;
  BucketFilter is_pinned_;
  std::vector<NodeId> receivers_;  // Stable and not draining.
  std::vector<uint32_t> used_slots_;
  bool is_idle_ = true;               // No slot is in use.
  bool allows_any_new_pair_ = false;  // The pass began with no slot in use and no node down.
  uint32_t new_pair_count_ = 0;
  uint32_t slot_count_ = 0;
  uint32_t mean_load_ = 0;
  double max_remaining_load_ = 0;  // Of any node that gives up one copy.
  uint32_t max_primary_count_ = 0;
  uint32_t load_tolerance_ = 0;
  uint32_t primary_threshold_ = 0;  // The smallest difference that justifies a role swap.
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_REBALANCER_H_
