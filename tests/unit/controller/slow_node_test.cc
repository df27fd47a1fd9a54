// Every duration in these tests is simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "policy/machine_delay.h"
#include "tests/unit/controller/model_cluster.h"
#include "tests/unit/known_issue.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

ModelOptions MakeOptions(uint32_t node_count = 20) {
  return {.node_count = node_count, .bucket_count = 128, .partner_count = 4};
}

void StallRepeatedly(ModelCluster& cluster, NodeId node, Duration stall_duration = 23ms,
                     Duration run_duration = 4ms, Duration total_duration = 10s) {
  for (Duration time{}; time < total_duration; time += stall_duration + run_duration) {
    cluster.nodes[node]->process.Pause();
    cluster.simulation.RunFor(stall_duration);
    cluster.nodes[node]->process.Resume();
    cluster.simulation.RunFor(run_duration);
  }
}

void SetExtraLatency(ModelCluster& cluster, NodeId node, Duration max_latency) {
  cluster.network.SetExtraLatency(cluster.nodes[node]->process.host(), max_latency);
}

std::vector<NodeId> ListSlowNodes(const ModelCluster& cluster) {
  std::vector<NodeId> nodes;
  for (const NodeSummary& node : cluster.GetStatus().nodes) {
    if (!node.slow_reason.empty()) nodes.push_back(node.node);
  }
  return nodes;
}

uint32_t CountCopies(const ModelCluster& cluster, NodeId node) {
  const NodeSummary summary = cluster.GetStatus().nodes[node];
  return summary.primary_count + summary.backup_count;
}

TEST(SlowNodeTest, StatusNamesANodeThatIsStalledHalfOfTheTimeInAClusterOfAnySize) {
  for (const uint32_t node_count : {2, 3, 4, 10, 40}) {
    for (const Duration stall_duration : {30ms, 50ms, 200ms, 1000ms}) {
      ModelCluster cluster(MakeOptions(node_count));
      StallRepeatedly(cluster, 1, stall_duration, stall_duration, 20s);
      EXPECT_THAT(ListSlowNodes(cluster), ElementsAre(1))
          << node_count << " nodes, stalls of " << ToMilliseconds(stall_duration) << " ms";
    }
  }
}

TEST(SlowNodeTest, SlowNodeStaysIfDrainingIsOff) {
  ModelOptions options = MakeOptions();
  options.drains_slow_nodes = false;
  ModelCluster cluster(options);
  StallRepeatedly(cluster, 7);
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kUp);
  EXPECT_THAT(cluster.GetStatus().nodes[7].slow_reason, HasSubstr("it is slow"));
}

TEST(SlowNodeTest, BucketsOfSeverelySlowNodeFailOverWithinASecond) {
  ModelCluster cluster(MakeOptions());
  SetExtraLatency(cluster, 7, 45ms);
  EXPECT_LT(cluster.RunUntilEvacuated(7), 1s);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kDrained);
  EXPECT_THAT(cluster.GetStatus().recent_failovers.back().reason, HasSubstr("it is slow"));
}

TEST(SlowNodeTest, NodeWithPromptHeartbeatsIsExcludedByItsMachineDelay) {
  ModelCluster cluster(MakeOptions());
  for (int step = 0; step < 100; ++step) {
    for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
      MachineDelayRecorder recorder(cluster.nodes[node]->process.counters());
      for (size_t count = 0; count < MachineDelayRecorder::kWindowSampleCount; ++count) {
        recorder.AddSample(node == 7 ? 14ms : 1ms);
      }
    }
    cluster.simulation.RunFor(20ms);
  }
  EXPECT_THAT(ListSlowNodes(cluster), ElementsAre(7));
  EXPECT_EQ(CountCopies(cluster, 7), 0);
}

TEST(SlowNodeTest, NodeThatClientsCannotReachGivesUpOnlyItsPrimaries) {
  ModelCluster cluster(MakeOptions(4));
  cluster.nodes[0]->agent->ReportUnreachableByClients(2);
  cluster.simulation.RunFor(1min);
  EXPECT_THAT(ListSlowNodes(cluster), IsEmpty());
  const uint32_t copy_count = CountCopies(cluster, 2);
  for (int round = 0; round < 4; ++round) {
    cluster.nodes[0]->agent->ReportUnreachableByClients(2);
    cluster.simulation.RunFor(200ms);
  }
  EXPECT_EQ(cluster.GetStatus().nodes[2].primary_count, 0);
  EXPECT_THAT(cluster.GetStatus().nodes[2].slow_reason, HasSubstr("clients report"));
  StallRepeatedly(cluster, 2, 20ms, 1ms, 200ms);
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(CountCopies(cluster, 2), copy_count);
  EXPECT_EQ(cluster.GetControllerCounter("controller_exclusions"), 0);
}

TEST(SlowNodeTest, NodeThatClientsCannotReachKeepsNoCopy) {
  ModelCluster cluster(MakeOptions(4));
  for (int round = 0; round < 4; ++round) {
    cluster.nodes[0]->agent->ReportUnreachableByClients(2);
    cluster.simulation.RunFor(200ms);
  }
  ASSERT_EQ(cluster.GetStatus().nodes[2].primary_count, 0);
  cluster.simulation.RunFor(10s);
  ExpectKnownIssue(CountCopies(cluster, 2) != 0, "G23: the node stays a backup");
}

TEST(SlowNodeTest, OccasionalPausesExcludeNoNode) {
  ModelCluster cluster(MakeOptions(4));
  for (const Duration pause_duration : {20ms, 150ms, 1000ms, 10'000ms, 150ms}) {
    StallRepeatedly(cluster, 2, pause_duration, 1min, 1ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_exclusions"), 0);
}

TEST(SlowNodeTest, NodeThatStillStallsIsNotRefilled) {
  for (const uint32_t node_count : {3, 10}) {
    ModelCluster cluster(MakeOptions(node_count));
    StallRepeatedly(cluster, 2, 300ms, 15s, 1min);
    for (int round = 0; round < 40; ++round) {
      ASSERT_EQ(CountCopies(cluster, 2), 0) << node_count << " nodes, round " << round;
      StallRepeatedly(cluster, 2, 300ms, 2s, 15s);
    }
  }
}

TEST(SlowNodeTest, ASixthOfTheNodesAreExcludedAndNoOther) {
  ModelCluster cluster(MakeOptions(30));
  for (NodeId node = 0; node < 30; node += 6) SetExtraLatency(cluster, node, 40ms);
  cluster.simulation.RunFor(30s);
  EXPECT_THAT(ListSlowNodes(cluster), ElementsAre(0, 6, 12, 18, 24));
  EXPECT_EQ(cluster.GetControllerCounter("controller_exclusions"), 5);
}

TEST(SlowNodeTest, ExclusionOutlastsATakeoverAndARestart) {
  ModelCluster cluster(MakeOptions());
  const auto get_state_after_takeover = [&] {
    cluster.RestartControllers(cluster.store);
    cluster.simulation.RunFor(5s);
    cluster.RunUntilBalanced();
    return cluster.GetStatus().nodes[7].state;
  };
  StallRepeatedly(cluster, 7);
  EXPECT_EQ(get_state_after_takeover(), NodeState::kDrained);
  cluster.StartNode(7, cluster.KillNode(7));
  cluster.RunUntilBalanced();
  EXPECT_EQ(get_state_after_takeover(), NodeState::kDrained);
  cluster.simulation.RunFor(150s);
  EXPECT_EQ(get_state_after_takeover(), NodeState::kUp);
}

TEST(SlowNodeTest, TurningDrainingOffEndsAStoredExclusion) {
  ModelCluster cluster(MakeOptions());
  StallRepeatedly(cluster, 7);
  ASSERT_EQ(cluster.GetControllerCounter("controller_exclusions"), 1);
  cluster.drains_slow_nodes = false;
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kUp);
}

TEST(SlowNodeTest, SlowNodeIsDrainedWithoutAnEvictionAndLaterRefilled) {
  ModelCluster cluster(MakeOptions(10));
  StallRepeatedly(cluster, 7);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kDrained);
  EXPECT_EQ(cluster.GetControllerCounter("controller_exclusions"), 1);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
  cluster.simulation.RunFor(10min);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[7].state, NodeState::kUp);
  EXPECT_GT(cluster.GetStatus().nodes[7].primary_count, 0);
}

}  // namespace
}  // namespace pairkv
