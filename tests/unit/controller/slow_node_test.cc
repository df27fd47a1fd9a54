// Every duration in these tests is simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/slow_node_detector.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SlowNodeDetectorTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 32;
  static constexpr Duration kWindow = 8s;

  SlowNodeDetectorTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) detector_.AddNode(node);
    detector_.Update(now_, kWindow);
  }

  // All heartbeats but the first of each window wait for `delays_`. Returns the quarantined nodes.
  std::vector<NodeId> RunWindows(int window_count) {
    for (int window = 0; window < window_count; ++window) {
      for (NodeId node = 0; node < kNodeCount; ++node) {
        for (int index = 0; index < SlowNodeDetector::kHeartbeatsPerWindow; ++index) {
          detector_.RecordHeartbeat(node, distances_[node] + (index == 0 ? 0ms : delays_[node]),
                                    sync_ages_[node]);
        }
      }
      detector_.Update(now_ += kWindow, kWindow);
    }
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (detector_.IsQuarantined(node)) nodes.push_back(node);
    }
    return nodes;
  }

  Counters counters_;
  SlowNodeDetector detector_{counters_};
  Time now_{};
  std::vector<Duration> distances_ = std::vector<Duration>(kNodeCount, 1ms);
  std::vector<Duration> delays_ = std::vector<Duration>(kNodeCount, 1ms);
  std::vector<Duration> sync_ages_ = std::vector<Duration>(kNodeCount, 0ms);
};

TEST_F(SlowNodeDetectorTest, NeedsConsecutiveSlowWindows) {
  delays_[5] = 10ms;
  EXPECT_THAT(RunWindows(1), IsEmpty());
  delays_[5] = 1ms;
  RunWindows(1);
  delays_[5] = 10ms;
  EXPECT_THAT(RunWindows(1), IsEmpty());
  EXPECT_THAT(RunWindows(1), ElementsAre(5));
}

TEST_F(SlowNodeDetectorTest, CountsSlowSyncsButNotDistanceOrSmallDifferences) {
  sync_ages_[1] = 10ms;
  distances_[2] = 40ms;
  delays_[3] = 2500us;
  EXPECT_THAT(RunWindows(4), ElementsAre(1));
}

TEST_F(SlowNodeDetectorTest, QuarantinesOnlyTheSlowestFew) {
  for (NodeId node = 0; node < 6; ++node) delays_[node] = 10ms + node * 1ms;
  EXPECT_THAT(RunWindows(4), ElementsAre(4, 5));
}

TEST_F(SlowNodeDetectorTest, QuarantinesNobodyInAnOverloadedCluster) {
  delays_.assign(kNodeCount, 10ms);
  delays_[0] = 1s;
  EXPECT_THAT(RunWindows(4), IsEmpty());
}

TEST_F(SlowNodeDetectorTest, RepeatedQuarantineLastsLongerAndRestartEndsIt) {
  delays_[5] = 10ms;
  RunWindows(2);
  EXPECT_THAT(RunWindows(2min / kWindow - 1), ElementsAre(5));
  delays_[5] = 1ms;
  EXPECT_THAT(RunWindows(1), IsEmpty());
  delays_[5] = 10ms;
  RunWindows(2);
  delays_[5] = 1ms;
  EXPECT_THAT(RunWindows(4min / kWindow - 1), ElementsAre(5));
  detector_.AddNode(5);
  EXPECT_THAT(RunWindows(1), IsEmpty());
}

TEST(SlowNodeTest, SlowNodeIsDrainedWithoutAnEvictionAndLaterRefilled) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256});
  const auto get_summary = [&] { return cluster.GetStatus().nodes[7]; };
  for (int step = 0; step < 1200; ++step) {
    cluster.nodes[7]->process.Pause();
    cluster.simulation.RunFor(23ms);
    cluster.nodes[7]->process.Resume();
    cluster.simulation.RunFor(4ms);
  }
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_summary().state, NodeState::kDrained);
  EXPECT_EQ(cluster.GetControllerCounter("controller_quarantines"), 1);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
  cluster.simulation.RunFor(2min);
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_summary().state, NodeState::kUp);
  EXPECT_GT(get_summary().primary_count, 0);
}

}  // namespace
}  // namespace pairkv
