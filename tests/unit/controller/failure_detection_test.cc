// Every duration in these tests is simulated time.
#include <gtest/gtest.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

size_t CountSharedBuckets(const ClusterMap& map, NodeId first, NodeId second) {
  return std::count_if(map.routes().begin(), map.routes().end(), [&](const Route& route) {
    return route.IsHolder(first) && route.IsHolder(second);
  });
}

TEST(FailureDetectionTest, EvictsKilledNodeWithoutWaitingForTimeout) {
  ModelCluster cluster;
  cluster.KillNode(2);
  EXPECT_LT(cluster.RunUntilEvacuated(2), 80ms);
  const ClusterStatus status = cluster.GetStatus();
  EXPECT_EQ(status.failover_count, 1);
  ASSERT_EQ(status.recent_failovers.size(), 1);
  EXPECT_EQ(status.recent_failovers[0].node, 2);
  EXPECT_EQ(status.recent_failovers[0].pending_bucket_count, 0);
  EXPECT_EQ(status.nodes[2].down_reason,
            "its connections to the controller and to its partners closed");
}

TEST(FailureDetectionTest, PausedNodeIsEvictedAndReturnsWithSameIncarnation) {
  ModelCluster cluster;
  cluster.nodes[2]->process.Pause();
  EXPECT_LT(cluster.RunUntilEvacuated(2), 150ms);
  cluster.simulation.RunFor(10s);
  cluster.nodes[2]->process.Resume();
  cluster.RunUntilBalanced();
  const NodeSummary node = cluster.GetStatus().nodes[2];
  EXPECT_EQ(node.incarnation, 1);
  EXPECT_GE(node.primary_count + node.backup_count, 20);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 1);
}

Duration RunUntilDown(ModelCluster& cluster, NodeId node) {
  return cluster.RunUntil([&] { return !cluster.GetMap().nodes()[node].is_up; }, 1ms);
}

TEST(FailureDetectionTest, PausedIdleNodeIsDownWithinATenthOfASecondInAClusterOfAnySize) {
  for (const uint32_t node_count : {2, 3, 4, 10, 60}) {
    ModelCluster cluster({.node_count = node_count, .bucket_count = 512, .partner_count = 4});
    cluster.nodes[1]->process.Pause();
    EXPECT_LT(RunUntilDown(cluster, 1), 100ms) << node_count;
  }
}

TEST(FailureDetectionTest, PartitionedNodeReturnsOnlyOnceItHearsItsPeers) {
  ModelCluster cluster;
  const HostIndex host = cluster.nodes[0]->process.host();
  for (NodeId node = 1; node < 6; ++node)
    cluster.network.BlockPath(cluster.nodes[node]->process.host(), host);
  for (const auto& entry : cluster.controllers)
    cluster.network.BlockPath(host, entry.process->host());
  cluster.simulation.RunFor(1500ms);
  for (const auto& entry : cluster.controllers)
    cluster.network.UnblockPath(host, entry.process->host());
  for (int step = 0; step < 200; ++step) {
    cluster.simulation.RunFor(10ms);
    ASSERT_FALSE(cluster.GetMap().nodes()[0].is_up);
  }
  for (NodeId node = 1; node < 6; ++node)
    cluster.network.UnblockPath(cluster.nodes[node]->process.host(), host);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.GetMap().nodes()[0].is_up; }), 300ms);
}

TEST(FailureDetectionTest, ClosedControlConnectionAloneEvictsNoNodeQuickly) {
  ModelCluster cluster;
  for (const auto& entry : cluster.controllers) {
    cluster.network.BlockPath(cluster.nodes[0]->process.host(), entry.process->host());
  }
  cluster.network.ResetConnections(cluster.nodes[0]->process.host());
  EXPECT_GT(RunUntilDown(cluster, 0), 2s);
}

TEST(FailureDetectionTest, UnreportedPausedNodeIsEvictedOnHeartbeatTimeout) {
  ModelCluster cluster({.monitors_peers = false});
  cluster.nodes[2]->process.Pause();
  const Duration duration = cluster.RunUntilEvacuated(2);
  EXPECT_GT(duration, 2s);
  EXPECT_LT(duration, 4s);
}

TEST(FailureDetectionTest, ReportsAloneDoNotEvictResponsiveNode) {
  ModelCluster cluster;
  for (int round = 0; round < 100; ++round) {
    for (NodeId node = 1; node < 6; ++node) cluster.nodes[node]->agent->AddSuspect(0, 90ms);
    cluster.simulation.RunFor(50ms);
    for (NodeId node = 1; node < 6; ++node) cluster.nodes[node]->agent->RemoveSuspect(0);
    cluster.simulation.RunFor(1ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
  EXPECT_EQ(cluster.GetControllerCounter("controller_cut_links"), 0);
}

TEST(FailureDetectionTest, TimeoutAdaptsToSlowCluster) {
  ModelCluster cluster({.node_count = 20});
  cluster.network.options().max_latency = 150ms;
  cluster.simulation.RunFor(5s);
  for (int round = 0; round < 200; ++round) {
    for (NodeId node = 1; node < 4; ++node) cluster.nodes[0]->agent->AddSuspect(node, 90ms);
    cluster.simulation.RunFor(50ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
}

void StallNode(ModelCluster& cluster, NodeId node, Duration duration) {
  cluster.nodes[node]->process.Pause();
  cluster.simulation.RunFor(duration);
  cluster.nodes[node]->process.Resume();
}

TEST(FailureDetectionTest, RepeatedBriefEvictionsRaiseTheTimeoutTemporarily) {
  ModelCluster cluster({.node_count = 40, .bucket_count = 256, .drains_slow_nodes = false});
  for (NodeId node = 0; node < 20; ++node) {
    StallNode(cluster, node, 350ms);
    cluster.simulation.RunFor(100ms);
  }
  EXPECT_LE(cluster.GetControllerCounter("controller_evictions"), 4);
  cluster.simulation.RunFor(1min);
  cluster.nodes[30]->process.Pause();
  EXPECT_LT(cluster.RunUntilEvacuated(30), 200ms);
}

TEST(FailureDetectionTest, EarlierStallsDelayNoEvictionBeyondTheExtendedTimeout) {
  ModelCluster cluster({.node_count = 4});
  for (int stall = 0; stall < 40; ++stall) {
    StallNode(cluster, stall % 3, 300ms + stall % 8 * 100ms);
    cluster.simulation.RunFor(700ms);
  }
  cluster.RunUntilBalanced();
  cluster.nodes[3]->process.Pause();
  EXPECT_LT(cluster.RunUntilEvacuated(3), 700ms);
}

TEST(FailureDetectionTest, CutPairMovesToOtherPairs) {
  ModelCluster cluster;
  ASSERT_GT(CountSharedBuckets(cluster.GetMap(), 0, 1), 0);
  cluster.network.BlockPath(cluster.nodes[0]->process.host(), cluster.nodes[1]->process.host());
  EXPECT_LT(cluster.RunUntil([&] { return CountSharedBuckets(cluster.GetMap(), 0, 1) == 0; }), 1s);
  cluster.simulation.RunFor(100ms);
  EXPECT_EQ(cluster.GetStatus().nodes[1].primary_count, 0);
  EXPECT_EQ(cluster.GetStatus().serving_bucket_count, 64);
  cluster.simulation.RunFor(20s);
  EXPECT_EQ(CountSharedBuckets(cluster.GetMap(), 0, 1), 0);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
}

TEST(FailureDetectionTest, NodeCutFromAllPeersLosesItsBuckets) {
  for (const uint32_t node_count : {3, 6, 40}) {
    ModelCluster cluster({.node_count = node_count, .bucket_count = 512});
    for (NodeId node = 1; node < node_count; ++node) {
      cluster.network.BlockPath(cluster.nodes[0]->process.host(),
                                cluster.nodes[node]->process.host());
    }
    EXPECT_LT(cluster.RunUntilEvacuated(0), 700ms) << node_count;
  }
}

// A node that receives nothing still sends pings, each of which ends its partners' suspicions.
TEST(FailureDetectionTest, SuspicionsShorterThanTheTimeoutEvictANodeThatDoesNotAnswer) {
  ModelCluster cluster({.monitors_peers = false});
  cluster.nodes[0]->process.Pause();
  for (int round = 0; round < 10; ++round) {
    for (NodeId node = 1; node <= 3; ++node) cluster.nodes[node]->agent->AddSuspect(0, 0ms);
    cluster.simulation.RunFor(20ms);
    for (NodeId node = 1; node <= 3; ++node) cluster.nodes[node]->agent->RemoveSuspect(0);
    cluster.simulation.RunFor(5ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 1);
}

TEST(FailureDetectionTest, NodeCutFromControllersOnlyIsNotEvictedQuickly) {
  ModelCluster cluster;
  for (const auto& entry : cluster.controllers) {
    cluster.network.BlockPath(entry.process->host(), cluster.nodes[0]->process.host());
  }
  EXPECT_GT(cluster.RunUntilEvacuated(0), 2s);
}

TEST(FailureDetectionTest, EvictsNodeWithFailedOrStalledDisk) {
  ModelCluster cluster;
  cluster.nodes[0]->has_disk_failed = true;
  cluster.nodes[0]->agent->ReportDiskHealth();
  cluster.nodes[1]->stall_start_time = cluster.simulation.now();
  cluster.RunUntilEvacuated(0);
  EXPECT_LT(cluster.RunUntilEvacuated(1) + RunUntilDown(cluster, 1), 2s);
  EXPECT_EQ(cluster.GetStatus().nodes[0].down_reason, "its disk failed");
  EXPECT_EQ(cluster.GetStatus().nodes[1].down_reason, "its disk stalled");
  cluster.nodes[1]->stall_start_time.reset();
  cluster.RunUntil([&] { return cluster.GetMap().nodes()[1].is_up; });
  cluster.simulation.RunFor(4min);
  EXPECT_GT(cluster.GetStatus().nodes[1].primary_count, 0);
}

TEST(FailureDetectionTest, EvictsNobodyWhenAllDisksStall) {
  ModelCluster cluster;
  for (auto& entry : cluster.nodes) entry.second->stall_start_time = cluster.simulation.now();
  cluster.simulation.RunFor(5s);
  EXPECT_TRUE(cluster.GetStatus().is_eviction_suspended);
  for (auto& entry : cluster.nodes) entry.second->stall_start_time.reset();
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
}

TEST(FailureDetectionTest, EvictsNobodyWhenMostNodesAreSilent) {
  ModelCluster cluster({.node_count = 10});
  for (NodeId node = 0; node < 7; ++node) cluster.nodes[node]->process.Pause();
  cluster.simulation.RunFor(10s);
  EXPECT_TRUE(cluster.GetStatus().is_eviction_suspended);
  for (NodeId node = 0; node < 7; ++node) {
    cluster.nodes[node]->process.Resume();
    cluster.simulation.RunFor(5ms);
  }
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
}

TEST(FailureDetectionTest, PausedControllerEvictsNobody) {
  ModelCluster cluster;
  const size_t active_index = *cluster.FindActiveController();
  for (size_t offset = 1; offset < ModelCluster::kControllerCount; ++offset) {
    cluster.KillController((active_index + offset) % ModelCluster::kControllerCount);
  }
  cluster.controllers[active_index].process->Pause();
  cluster.simulation.RunFor(10s);
  cluster.controllers[active_index].process->Resume();
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_own_pauses"), 1);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 0);
}

TEST(FailureDetectionTest, RecoversFromLossOfHostWithTenOfTwoHundredNodes) {
  ModelCluster cluster({.node_count = 200, .bucket_count = 2048, .nodes_per_host = 10});
  for (NodeId node = 20; node < 30; ++node) {
    cluster.network.SetPower(cluster.nodes[node]->process.host(), false);
    cluster.KillNode(node);
  }
  Duration duration{};
  for (NodeId node = 20; node < 30; ++node) duration += cluster.RunUntilEvacuated(node);
  EXPECT_LT(duration, 500ms);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 10);
}

}  // namespace
}  // namespace pairkv
