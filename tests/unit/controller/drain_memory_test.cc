#include <gtest/gtest.h>

#include "controller/cluster_state.h"
#include "controller/rebalancer.h"

namespace pairkv {
namespace {

constexpr NodeId kFullerNode = 2;
constexpr NodeId kEmptierNode = 3;

// Node 0 is draining. Its bucket would fill kFullerNode to 95%. Returns the target of the move.
NodeId PlanDrain(uint64_t emptier_capacity_bytes, bool is_emptier_node_busy) {
  ClusterState state(/*cluster_id=*/1, /*bucket_count=*/1);
  ClusterView view;
  for (NodeId node = 0; node <= kEmptierNode; ++node) {
    state.SetNodeInfo({.node = node, .incarnation = 1, .is_up = true});
    view.node_ids.push_back(node);
    view.nodes.push_back({.incarnation = 1,
                          .host_hash = node,
                          .is_usable = true,
                          .is_responsive = true,
                          .is_stable = true,
                          .is_draining = node == 0});
  }
  state.SetRoute({.epoch = 1,
                  .is_active = true,
                  .primary = {0, 1},
                  .backup = {1, 1},
                  .first_holder = {0, 1},
                  .second_holder = {1, 1}});
  MemoryLedger memory(state.map());
  control::MemoryReport report;
  report.add_copies()->set_memory_bytes(95);
  for (NodeId node = 0; node <= kEmptierNode; ++node) {
    report.set_capacity_bytes(node == kEmptierNode ? emptier_capacity_bytes : 100);
    memory.AddReport(node, report);
  }
  const PairGraph graph(state.map());
  const auto is_contended = [](BucketId) { return false; };
  Rebalancer rebalancer(state.map(), graph, memory, view, /*partner_count=*/8, is_contended);
  if (is_emptier_node_busy) rebalancer.ReserveSlots(kEmptierNode, kEmptierNode);
  NodeId target = kNoNode;
  rebalancer.PlanMoves([&](const Move& move) {
    target = move.target;
    return false;
  });
  return target;
}

TEST(DrainMemoryTest, WaitsForANodeThatStaysBelowItsGrowthLimit) {
  EXPECT_EQ(PlanDrain(200, /*is_emptier_node_busy=*/false), kEmptierNode);
  EXPECT_EQ(PlanDrain(200, /*is_emptier_node_busy=*/true), kNoNode);
}

TEST(DrainMemoryTest, UsesTheWholeCapacityIfNoOtherNodeHasRoom) {
  EXPECT_EQ(PlanDrain(50, /*is_emptier_node_busy=*/false), kFullerNode);
}

}  // namespace
}  // namespace pairkv
