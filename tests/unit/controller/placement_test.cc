// Drives the planner directly; every copy finishes between two passes.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "agent/messages.h"
#include "controller/controller.h"
#include "controller/planner.h"
#include "protocol/packed_delta.h"

namespace pairkv {
namespace {

struct Spread {
  size_t min = SIZE_MAX;
  size_t max = 0;
  void Add(size_t value) {
    min = std::min(min, value);
    max = std::max(max, value);
  }
};

struct Shape {
  uint32_t node_count;
  uint32_t bucket_count;
  uint32_t nodes_per_host = 1;
  uint32_t partner_count = 16;
};

class PlacementTest : public testing::TestWithParam<Shape> {
 protected:
  PlacementTest() {
    for (NodeId node = 0; node < shape_.node_count; ++node) SetUsable(node, true);
    Settle();
  }

  void SetUsable(NodeId node, bool is_usable) {
    if (node >= view_.nodes.size()) view_.node_ids.push_back(node);
    view_.nodes.resize(std::max<size_t>(view_.nodes.size(), node + 1));
    view_.nodes[node] = {.incarnation = 1,
                         .host_hash = node / shape_.nodes_per_host,
                         .is_usable = is_usable,
                         .is_responsive = is_usable,
                         .is_stable = is_usable,
                         .inventory = &empty_inventory_};
    planner_.RequestFullScan();
  }

  void RunPass() {
    planner_.Plan(view_, now_);
    MapDelta delta;
    ASSERT_TRUE(DecodeMapDelta(state_.TakeDelta(), delta));
    for (const Route& route : delta.routes) {
      ASSERT_NE(view_.nodes[route.primary.node].host_hash,
                view_.nodes[route.backup.node].host_hash);
      if (route.is_active && !HasMove(route)) continue;
      control::BucketReport report;
      report.set_kind(route.is_active ? control::BucketReport::MOVE_READY
                                      : control::BucketReport::COPY_READY);
      report.set_bucket(route.bucket);
      report.set_epoch(route.epoch);
      report.set_target_node(route.move_target.node);
      report.set_target_incarnation(route.move_target.incarnation);
      planner_.AddReport(route.is_active ? view_.GetMember(route.move_source) : route.source(),
                         report);
    }
  }

  // Returns the number of planned moves.
  uint64_t Settle() {
    const uint64_t old_move_count = counters_.Get("controller_moves");
    const uint64_t old_swap_count = counters_.Get("controller_role_swaps");
    int pass_count = 0;
    do {
      RunPass();
    } while (!planner_.is_balanced() && ++pass_count < 500);
    EXPECT_TRUE(planner_.is_balanced());
    const uint64_t move_count = counters_.Get("controller_moves") - old_move_count;
    summary_ = fmt::format("passes {} moves {} swaps {}", pass_count, move_count,
                           counters_.Get("controller_role_swaps") - old_swap_count);
    return move_count;
  }

  // The summary is in the test's XML output; journal/placement.md quotes it.
  void ExpectBalanced() {
    Spread copies, primaries, partners, shared;
    size_t usable_count = 0;
    for (const NodeId node : view_.node_ids) {
      if (!view_.nodes[node].is_usable || view_.nodes[node].is_draining) continue;
      const PairGraph::Vertex& vertex = planner_.graph().GetVertex(node);
      ++usable_count;
      copies.Add(vertex.copy_count);
      primaries.Add(vertex.primary_count);
      partners.Add(vertex.partners.size());
      for (const auto& entry : vertex.partners) shared.Add(entry.second.size());
    }
    RecordProperty("summary",
                   fmt::format("{}; copies {}-{} primaries {}-{} partners {}-{} shared {}-{}",
                               summary_, copies.min, copies.max, primaries.min, primaries.max,
                               partners.min, partners.max, shared.min, shared.max));
    const size_t tolerance = 4 + shape_.bucket_count / usable_count / 10;
    EXPECT_LE(copies.max - copies.min, tolerance);
    EXPECT_LE(primaries.max - primaries.min, tolerance);
    EXPECT_LE(partners.max, shape_.partner_count + 2);
  }

  const Shape shape_ = GetParam();
  ClusterState state_{1, shape_.bucket_count};
  Counters counters_;
  Planner planner_{state_, {shape_.node_count, shape_.partner_count}, counters_};
  const CopyInventory empty_inventory_;
  ClusterView view_;
  std::string summary_;
  Time now_{};
};

TEST_P(PlacementTest, InitialPlacementIsBalanced) { ExpectBalanced(); }

TEST_P(PlacementTest, RepeatedFaultsKeepPartnerSetsBounded) {
  std::mt19937 random(1);
  const uint32_t mean_copy_count = 2 * shape_.bucket_count / shape_.node_count;
  const int fault_count = mean_copy_count > 1000 ? 4 : 60;
  for (int fault = 0; fault < fault_count; ++fault) {
    const auto node = static_cast<NodeId>(random() % shape_.node_count);
    SetUsable(node, false);
    Settle();
    EXPECT_EQ(planner_.graph().GetVertex(node).copy_count, 0);
    SetUsable(node, true);
    EXPECT_LE(Settle(), 2 * mean_copy_count + 4);
  }
  ExpectBalanced();
}

TEST_P(PlacementTest, DoublingClusterRestoresBalance) {
  for (NodeId node = 0; node < shape_.node_count; ++node) SetUsable(shape_.node_count + node, true);
  Settle();
  ExpectBalanced();
}

TEST_P(PlacementTest, DrainEmptiesNode) {
  view_.nodes[1].is_draining = true;
  planner_.RequestFullScan();
  Settle();
  EXPECT_EQ(planner_.graph().GetVertex(1).copy_count, 0);
  ExpectBalanced();
}

TEST_P(PlacementTest, FailoverSpreadsOverExistingPairs) {
  const PairGraph old_graph = planner_.graph();
  SetUsable(0, false);
  RunPass();
  std::set<NodeId> targets;
  for (const Route& route : state_.map().routes()) {
    if (route.is_active) continue;
    targets.insert(route.target().node);
    if (old_graph.GetDegree(route.source().node) == 1) continue;
    EXPECT_GT(old_graph.GetSharedCount(route.source().node, route.target().node), 0);
  }
  RecordProperty("summary", fmt::format("targets {}", targets.size()));
  EXPECT_GE(targets.size(), old_graph.GetDegree(0));
}

class OverlappingFaultTest : public PlacementTest {};

// One fault every 2 s, each 10 s long, so that nodes are down or half refilled all the time.
TEST_P(OverlappingFaultTest, CopiesSpreadOverSourcesAndTargets) {
  constexpr size_t kDownCount = 5;
  constexpr int kFaultCount = 100;
  constexpr int kPassesPerFault = 10;
  std::mt19937 random(1);
  std::deque<NodeId> down_nodes;
  Spread sent, received;
  size_t copy_count = 0;
  size_t rank_sum = 0;
  for (int fault = 0; fault < kFaultCount; ++fault) {
    const auto node = static_cast<NodeId>(random() % shape_.node_count);
    if (!view_.nodes[node].is_usable) continue;
    const PairGraph::Vertex vertex = planner_.graph().GetVertex(node);
    down_nodes.push_back(node);
    SetUsable(node, false);
    RunPass();
    std::map<NodeId, size_t> sent_counts, received_counts;
    for (const auto& [partner, buckets] : vertex.partners) {
      for (const BucketId bucket : buckets) {
        const Route& route = state_.map().GetRoute(bucket);
        if (route.is_active) continue;
        ++copy_count;
        rank_sum += ++sent_counts[route.source().node];
        sent.Add(sent_counts[route.source().node]);
        received.Add(++received_counts[route.target().node]);
      }
    }
    if (down_nodes.size() > kDownCount) {
      SetUsable(down_nodes.front(), true);
      down_nodes.pop_front();
    }
    for (int pass = 0; pass < kPassesPerFault; ++pass) RunPass();
  }
  RecordProperty("summary",
                 fmt::format("most per source {} per target {}; mean position in a source's queue "
                             "{:.2f}",
                             sent.max, received.max, 1.0 * rank_sum / copy_count));
  const size_t copies_per_pair = 2 * shape_.bucket_count / shape_.node_count / shape_.partner_count;
  EXPECT_LE(received.max, 5);
  EXPECT_LE(sent.max, 3 * (copies_per_pair + 1));
}

class LargeClusterTest : public PlacementTest {};

TEST_P(LargeClusterTest, DefaultsGiveEvenSharesAndASmallMap) {
  for (const NodeId node : view_.node_ids) {
    state_.SetNodeInfo({.node = node,
                        .incarnation = 1,
                        .is_up = true,
                        .address = fmt::format("10.20.{}.{}:7412", node / 250, node % 250),
                        .host = fmt::format("host-{}", node)});
  }
  const size_t map_bytes = PackDelta(state_.map().BuildDelta(0)).size();
  RecordProperty("map_bytes", static_cast<int>(map_bytes));
  EXPECT_LT(map_bytes, 400'000);
  ExpectBalanced();
}

class HostPlacementTest : public PlacementTest {
 protected:
  void ExpectPartnerHosts(size_t max_count) {
    Spread spread;
    size_t sum = 0;
    for (const NodeId node : view_.node_ids) {
      std::set<uint64_t> hosts;
      for (const NodeId other : view_.node_ids) {
        if (view_.nodes[other].host_hash != view_.nodes[node].host_hash) continue;
        for (const auto& entry : planner_.graph().GetVertex(other).partners) {
          hosts.insert(view_.nodes[entry.first].host_hash);
        }
      }
      spread.Add(hosts.size());
      sum += hosts.size();
    }
    const double mean = 1.0 * sum / view_.node_ids.size();
    RecordProperty("hosts", fmt::format("{}-{}, mean {:.1f}", spread.min, spread.max, mean));
    EXPECT_GE(spread.min, 4);
    EXPECT_LE(spread.max, max_count);
    ExpectBalanced();
  }
};

TEST_P(HostPlacementTest, HostHasFewPartnerHosts) { ExpectPartnerHosts(10); }

TEST_P(HostPlacementTest, RepeatedFaultsOfHostsAndNodesKeepFewPartnerHosts) {
  std::mt19937 random(1);
  for (int fault = 0; fault < 30; ++fault) {
    const uint32_t count = fault % 2 == 0 ? shape_.nodes_per_host : 1;
    const auto first_node = static_cast<NodeId>(random() % shape_.node_count / count * count);
    for (const bool is_usable : {false, true}) {
      for (NodeId node = first_node; node < first_node + count; ++node) SetUsable(node, is_usable);
      Settle();
    }
  }
  ExpectPartnerHosts(12);
}

TEST_P(HostPlacementTest, DoublingClusterKeepsFewPartnerHosts) {
  for (NodeId node = 0; node < shape_.node_count; ++node) SetUsable(shape_.node_count + node, true);
  Settle();
  ExpectPartnerHosts(12);
}

class CapacityPlacementTest : public PlacementTest {
 protected:
  // Returns the copy count of each node once they have `capacities`.
  std::vector<uint32_t> PlaceByCapacity(const std::vector<uint64_t>& capacities) {
    for (const NodeId node : view_.node_ids) {
      control::MemoryReport report;
      report.set_capacity_bytes(capacities[node]);
      planner_.AddMemoryReport(node, report);
    }
    RunPass();
    now_ += PlannerTuning().capacity_report_delay;
    Settle();
    std::vector<uint32_t> counts;
    for (const NodeId node : view_.node_ids) {
      counts.push_back(planner_.graph().GetVertex(node).copy_count);
    }
    return counts;
  }
};

TEST_P(CapacityPlacementTest, SmallNodeGetsItsShareAlsoInAFailover) {
  const std::vector<uint32_t> counts = PlaceByCapacity({500, 2000, 2000, 2000, 2000, 2000});
  // The weights may give up 4% of the data, and the rebalancer tolerates a few copies.
  EXPECT_NEAR(counts[0], 2048.0 * 500 / 10'500, 8);
  EXPECT_EQ(planner_.weights().max_data_bytes, 8500 / 2);
  SetUsable(1, false);
  RunPass();
  EXPECT_NEAR(planner_.graph().GetVertex(0).copy_count, 2048.0 * 500 / 8500, 10);
}

TEST_P(CapacityPlacementTest, SharesStayEqualIfOthersWouldHoldNoMoreAfterAFailure) {
  const std::vector<uint32_t> counts = PlaceByCapacity({1000, 1000, 1000, 1000, 1000, 1000});
  EXPECT_EQ(PlaceByCapacity({1000, 1000, 1000, 1000, 1000, 9000}), counts);
  EXPECT_EQ(PlaceByCapacity({1000, 1020, 990, 1000, 1030, 1000}), counts);
  EXPECT_EQ(PlaceByCapacity({1000, 1000, 1000, 1000, 1000, kUnlimitedMemoryBytes}), counts);
}

std::string FormatShape(const testing::TestParamInfo<Shape>& info) {
  return fmt::format("Nodes{}Buckets{}Partners{}", info.param.node_count, info.param.bucket_count,
                     info.param.partner_count);
}

INSTANTIATE_TEST_SUITE_P(Shapes, PlacementTest,
                         testing::Values(Shape{3, 4}, Shape{7, 16, 1, 2}, Shape{8, 16'384},
                                         Shape{12, 1024, 3, 4}, Shape{32, 16'384},
                                         Shape{200, 16'384, 10}, Shape{200, 16'384, 1, 64},
                                         Shape{1000, 16'384}, Shape{1000, 16'384, 1, 64}),
                         FormatShape);
INSTANTIATE_TEST_SUITE_P(Shapes, LargeClusterTest,
                         testing::Values(Shape{1000, ControllerOptions().bucket_count, 1,
                                               kDefaultPartnerCount}),
                         FormatShape);
INSTANTIATE_TEST_SUITE_P(Shapes, HostPlacementTest,
                         testing::Values(Shape{200, 16'384, 4, 8}, Shape{400, 16'384, 8, 8}),
                         FormatShape);
INSTANTIATE_TEST_SUITE_P(Shapes, CapacityPlacementTest, testing::Values(Shape{6, 1024, 1, 8}),
                         FormatShape);
INSTANTIATE_TEST_SUITE_P(Shapes, OverlappingFaultTest,
                         testing::Values(Shape{200, 16'384}, Shape{200, 16'384, 1, 64}),
                         FormatShape);

}  // namespace
}  // namespace pairkv
