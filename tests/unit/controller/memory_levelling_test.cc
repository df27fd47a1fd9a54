// Placement by bytes against capacity.
#include <gtest/gtest.h>

#include <numeric>

#include "controller/planner.h"

namespace pairkv::memory_levelling_test {
namespace {

class MemoryLevellingTest : public testing::Test {
 protected:
  static constexpr uint32_t kBucketCount = 1024;
  static constexpr NodeId kNodeCount = 6;

  MemoryLevellingTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      view_.node_ids.push_back(node);
      view_.nodes.push_back({.incarnation = 1,
                             .host_hash = node,
                             .is_usable = true,
                             .is_responsive = true,
                             .is_stable = true,
                             .inventory = &inventory_});
    }
  }

  // Makes the data `fill_ratio` of the summed capacities, and finishes every move. Returns their
  // count.
  uint64_t GrowData(double fill_ratio) {
    const uint64_t old_move_count = counters_.Get("controller_moves");
    const auto total_bytes =
        static_cast<double>(std::reduce(capacities_.begin(), capacities_.end()));
    RunUntilBalanced();
    for (NodeId node = 0; node < kNodeCount; ++node) {
      control::MemoryReport report;
      report.set_capacity_bytes(capacities_[node]);
      for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
        control::MemoryReport::Copy& copy = *report.add_copies();
        copy.set_bucket(bucket);
        copy.set_memory_bytes(static_cast<uint64_t>(fill_ratio * total_bytes / 2 / kBucketCount));
      }
      planner_.AddMemoryReport(node, report);
    }
    RunUntilBalanced();
    return counters_.Get("controller_moves") - old_move_count;
  }

  void RunUntilBalanced() {
    for (int pass = 0; pass < 500 && !planner_.is_balanced(); ++pass) {
      planner_.Plan(view_, {});
      state_.TakeDelta();
      for (const Route& route : state_.map().routes()) {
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
    EXPECT_TRUE(planner_.is_balanced());
  }

  std::vector<uint64_t> capacities_ = std::vector<uint64_t>(kNodeCount, 2'000'000'000);
  ClusterState state_{/*cluster_id=*/1, kBucketCount};
  Counters counters_;
  Planner planner_{state_, {.initial_node_count = kNodeCount}, counters_};
  ClusterView view_;
  CopyInventory inventory_;
};

TEST_F(MemoryLevellingTest, SmallNodeGivesUpCopiesAsTheDataGrows) {
  capacities_[0] /= 4;
  GrowData(0);
  EXPECT_EQ(GrowData(0.08), 0);
  for (const double fill_ratio : {0.2, 0.4, 0.6, 0.7}) {
    GrowData(fill_ratio);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      EXPECT_LE(planner_.memory().GetFillRatio(node), std::max(fill_ratio + 0.051, 0.376)) << node;
    }
    EXPECT_EQ(GrowData(fill_ratio), 0);
  }
}

TEST_F(MemoryLevellingTest, GrowthOfEqualNodesMovesNothing) {
  GrowData(0);
  for (const double fill_ratio : {0.2, 0.5, 0.8, 0.89}) EXPECT_EQ(GrowData(fill_ratio), 0);
}

}  // namespace
}  // namespace pairkv::memory_levelling_test
