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
  explicit SlowNodeDetectorTest(NodeId node_count = 24) : node_count_(node_count) {
    distances_[2] = 40ms;
    for (NodeId node = 0; node < node_count_; ++node) {
      detector_.AddNode(node);
      detector_.RecordHeartbeat(node, {.round_trip = distances_[node]});
    }
    RunFor(10s);
  }

  // Returns the nodes that are quarantined afterwards.
  std::vector<NodeId> RunFor(Duration duration) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      for (NodeId node = 0; node < node_count_; ++node) {
        if (now_ % 250ms != 0ms && !detector_.NeedsMoreSamples(node)) continue;
        // A node has one ping outstanding at a time.
        if (now_ < pong_times_[node]) continue;
        pong_times_[node] = now_ + delays_[node];
        detector_.RecordHeartbeat(
            node, {now_, distances_[node] + delays_[node], sync_ages_[node], log_position_});
      }
      log_position_ += log_bytes_per_second_ / 20;
      detector_.Update(now_ += 50ms);
    }
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < node_count_; ++node) {
      if (detector_.IsQuarantined(node)) nodes.push_back(node);
    }
    return nodes;
  }

  const NodeId node_count_;
  Counters counters_;
  SlowNodeDetector detector_{counters_};
  Time now_{};
  LogPosition log_position_ = 0;
  uint64_t log_bytes_per_second_ = 1'000'000;
  std::vector<Duration> distances_ = std::vector<Duration>(node_count_, 1ms);
  std::vector<Duration> delays_ = std::vector<Duration>(node_count_, 1ms);
  std::vector<Time> pong_times_ = std::vector<Time>(node_count_);
  std::vector<Duration> sync_ages_ = std::vector<Duration>(node_count_, 0ms);
};

TEST_F(SlowNodeDetectorTest, FindsSlowerNodeSooner) {
  delays_[5] = 20ms;
  delays_[6] = 7500us;
  EXPECT_THAT(RunFor(2s), ElementsAre(5));
  EXPECT_THAT(RunFor(6s), ElementsAre(5, 6));
}

TEST_F(SlowNodeDetectorTest, FindsSlowNodeWhileTheControllersOwnQueueVaries) {
  for (int burst = 0; burst < 10; ++burst) {
    for (const Duration queue_delay : {14ms, 2ms}) {
      delays_.assign(node_count_, queue_delay);
      delays_[5] += 12ms;
      RunFor(1s);
    }
  }
  EXPECT_THAT(RunFor(0s), ElementsAre(5));
}

TEST_F(SlowNodeDetectorTest, IgnoresOccasionalPauses) {
  for (int pause = 0; pause < 100; ++pause) {
    delays_[5] = 1s;
    RunFor(300ms);
    delays_[5] = 1ms;
    ASSERT_THAT(RunFor(5s), IsEmpty());
  }
}

TEST_F(SlowNodeDetectorTest, CountsSlowSyncsButNotDistanceOrSmallDifferences) {
  sync_ages_[1] = 10ms;
  delays_[3] = 3ms;
  EXPECT_THAT(RunFor(1min), ElementsAre(1));
}

TEST_F(SlowNodeDetectorTest, IgnoresDelaysDuringBulkWrites) {
  delays_[5] = 20ms;
  log_bytes_per_second_ = 20'000'000;
  EXPECT_THAT(RunFor(1min), IsEmpty());
  log_bytes_per_second_ = 1'000'000;
  EXPECT_THAT(RunFor(3s), ElementsAre(5));
}

TEST_F(SlowNodeDetectorTest, AtTheLimitOnlyAMuchSlowerNodeReplacesTheFastest) {
  delays_[4] = 7ms;
  delays_[5] = 8ms;
  EXPECT_THAT(RunFor(1min), ElementsAre(4, 5));
  delays_[6] = 9ms;
  EXPECT_THAT(RunFor(1min), ElementsAre(4, 5));
  delays_[6] = 20ms;
  EXPECT_THAT(RunFor(1min), ElementsAre(5, 6));
  EXPECT_EQ(counters_.Get("controller_quarantines"), 3);
}

TEST_F(SlowNodeDetectorTest, AtTheLimitAPersistentlySlowNodeReplacesOneThatWasBrieflySlower) {
  delays_[4] = delays_[5] = 35ms;
  EXPECT_THAT(RunFor(1s), ElementsAre(4, 5));
  delays_[4] = 1ms;
  RunFor(10s);
  delays_[6] = 15ms;
  EXPECT_THAT(RunFor(10s), ElementsAre(5, 6));
}

TEST_F(SlowNodeDetectorTest, BusyNodeIsSlowButNotQuarantined) {
  delays_[5] = 20ms;
  log_bytes_per_second_ = 20'000'000;
  EXPECT_THAT(RunFor(3s), IsEmpty());
  EXPECT_TRUE(detector_.IsSlow(5));
  EXPECT_FALSE(detector_.IsSlow(6));
}

TEST_F(SlowNodeDetectorTest, QuarantinesNobodyDuringOrAfterAnOverload) {
  delays_.assign(node_count_, 15ms);
  delays_[0] = 1s;
  EXPECT_THAT(RunFor(1min), IsEmpty());
  EXPECT_TRUE(detector_.IsSlow(1));
  delays_.assign(node_count_, 1ms);
  EXPECT_THAT(RunFor(1min), IsEmpty());
}

TEST_F(SlowNodeDetectorTest, RepeatedQuarantineLastsLongerAndRestartEndsIt) {
  const auto slow_down_node = [this] {
    delays_[5] = 20ms;
    RunFor(2s);
    delays_[5] = 1ms;
  };
  slow_down_node();
  EXPECT_THAT(RunFor(9min), ElementsAre(5));
  EXPECT_THAT(RunFor(1min), IsEmpty());
  slow_down_node();
  EXPECT_THAT(RunFor(19min), ElementsAre(5));
  detector_.AddNode(5);
  EXPECT_THAT(RunFor(1s), IsEmpty());
}

TEST_F(SlowNodeDetectorTest, IgnoresPauseAndItsBacklog) {
  for (int pause = 0; pause < 100; ++pause) {
    for (const Duration delay : {150ms, 80ms, 30ms}) {
      detector_.RecordHeartbeat(5, {now_, distances_[5] + delay, {}, log_position_});
    }
    ASSERT_THAT(RunFor(5s), IsEmpty());
  }
}

TEST_F(SlowNodeDetectorTest, EvacuatesOnlyASeverelySlowNode) {
  delays_[5] = 90ms;
  delays_[6] = 20ms;
  EXPECT_THAT(RunFor(400ms), ElementsAre(5));
  EXPECT_THAT(RunFor(2s), ElementsAre(5, 6));
  EXPECT_TRUE(detector_.NeedsEvacuation(5));
  EXPECT_FALSE(detector_.NeedsEvacuation(6));
}

TEST_F(SlowNodeDetectorTest, QuarantinesNobodyWhileManyNodesAreSlowAtOnce) {
  delays_.assign(node_count_, 9ms);
  std::fill_n(delays_.begin(), node_count_ / 4, 35ms);
  EXPECT_THAT(RunFor(10s), IsEmpty());
  delays_.assign(node_count_, 1ms);
  delays_[3] = 35ms;
  EXPECT_THAT(RunFor(3s), ElementsAre(3));
}

TEST_F(SlowNodeDetectorTest, QuarantineLastsWhileTheIdleNodeIsSlow) {
  delays_[5] = 20ms;
  EXPECT_THAT(RunFor(11min), ElementsAre(5));
  EXPECT_EQ(counters_.Get("controller_quarantines"), 1);
  delays_[5] = 1ms;
  EXPECT_THAT(RunFor(5s), IsEmpty());

  delays_[5] = delays_[6] = 15ms;  // Node 5 is on probation.
  EXPECT_THAT(RunFor(900ms), ElementsAre(5));
}

class LargeSlowNodeDetectorTest : public SlowNodeDetectorTest {
 protected:
  LargeSlowNodeDetectorTest() : SlowNodeDetectorTest(32) {}
};

TEST_F(LargeSlowNodeDetectorTest, MildCasesNeitherFillTheReserveNorEndAQuarantine) {
  delays_[4] = delays_[5] = delays_[6] = 20ms;
  EXPECT_THAT(RunFor(2s), ElementsAre(4, 5, 6));
  delays_.assign(node_count_, 1ms);
  delays_[7] = 10ms;
  EXPECT_THAT(RunFor(5min), ElementsAre(4, 5, 6));
  delays_[8] = 30ms;
  EXPECT_THAT(RunFor(1s), ElementsAre(4, 5, 6, 8));
}

void SlowDownNode(ModelCluster& cluster, NodeId node) {
  for (int step = 0; step < 400; ++step) {
    cluster.nodes[node]->process.Pause();
    cluster.simulation.RunFor(23ms);
    cluster.nodes[node]->process.Resume();
    cluster.simulation.RunFor(4ms);
  }
}

TEST(SlowNodeTest, SlowNodeStaysIfDrainingIsOff) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256, .drains_slow_nodes = false});
  SlowDownNode(cluster, 7);
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kUp);
}

TEST(SlowNodeTest, BucketsOfSeverelySlowNodeFailOverWithoutAnEviction) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256});
  const NodeSummary summary = cluster.GetStatus().nodes[7];
  cluster.network.SetExtraLatency(cluster.nodes[7]->process.host(), 45ms);
  cluster.RunUntilEvacuated(7);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evacuated_buckets"),
            summary.primary_count + summary.backup_count);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kDrained);
}

TEST(SlowNodeTest, QuarantineOutlastsATakeoverButNotARestart) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256});
  const auto get_state_after_takeover = [&] {
    cluster.RestartControllers(cluster.store);
    cluster.simulation.RunFor(5s);
    cluster.RunUntilBalanced();
    return cluster.GetStatus().nodes[7].state;
  };
  SlowDownNode(cluster, 7);
  EXPECT_EQ(get_state_after_takeover(), NodeState::kDrained);
  cluster.StartNode(7, cluster.KillNode(7));
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_state_after_takeover(), NodeState::kUp);
}

TEST(SlowNodeTest, TurningDrainingOffEndsAStoredQuarantine) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256});
  SlowDownNode(cluster, 7);
  ASSERT_EQ(cluster.GetControllerCounter("controller_quarantines"), 1);
  cluster.drains_slow_nodes = false;
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kUp);
}

TEST(SlowNodeTest, SlowNodeIsDrainedWithoutAnEvictionAndLaterRefilled) {
  ModelCluster cluster({.node_count = 20, .bucket_count = 256});
  const auto get_summary = [&] { return cluster.GetStatus().nodes[7]; };
  SlowDownNode(cluster, 7);
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_summary().state, NodeState::kDrained);
  EXPECT_EQ(cluster.GetControllerCounter("controller_quarantines"), 1);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
  cluster.simulation.RunFor(10min);
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_summary().state, NodeState::kUp);
  EXPECT_GT(get_summary().primary_count, 0);
}

}  // namespace
}  // namespace pairkv
