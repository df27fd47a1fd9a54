// Every duration in these tests is simulated time.
#include <gtest/gtest.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class OverloadTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 64;
  static constexpr Duration kReportInterval = 40ms;

  // Every link of a ring is congested: in turn, a third of the nodes suspect the next one.
  void RunWithReports(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kReportInterval) {
      ++round_;
      for (const auto& [node, model] : cluster_.nodes) {
        model->agent->RemoveSuspect((node + 1) % kNodeCount);
        if ((node + round_) % 3 == 0) model->agent->AddSuspect((node + 1) % kNodeCount, 80ms);
      }
      cluster_.simulation.RunFor(kReportInterval);
    }
  }

  void EndReports() {
    for (const auto& [node, model] : cluster_.nodes)
      model->agent->RemoveSuspect((node + 1) % kNodeCount);
  }

  void SetExtraLatency(NodeId node, Duration max_latency) {
    cluster_.network.SetExtraLatency(cluster_.nodes[node]->process.host(), max_latency);
  }

  uint64_t GetCounter(std::string_view name) { return cluster_.GetControllerCounter(name); }

  ModelCluster cluster_{{.node_count = kNodeCount, .bucket_count = 512, .partner_count = 6}};
  uint32_t round_ = 0;
};

TEST_F(OverloadTest, BriefCongestionDelaysNoLaterFailover) {
  RunWithReports(300ms);
  EndReports();
  cluster_.simulation.RunFor(1s);
  cluster_.nodes[9]->process.Pause();
  EXPECT_LT(cluster_.RunUntilEvacuated(9), 150ms);
}

TEST_F(OverloadTest, SimultaneousStallsOfASixthOfTheNodesEvictNobody) {
  for (NodeId node = 0; node < kNodeCount; node += 6) cluster_.nodes[node]->process.Pause();
  cluster_.simulation.RunFor(200ms);
  for (NodeId node = 0; node < kNodeCount; node += 6) cluster_.nodes[node]->process.Resume();
  cluster_.simulation.RunFor(1s);
  EXPECT_EQ(GetCounter("controller_evictions"), 0);
}

TEST_F(OverloadTest, ResetOfEveryConnectionEvictsNobody) {
  for (const auto& [node, model] : cluster_.nodes) {
    cluster_.network.ResetConnections(model->process.host());
    for (NodeId peer = 0; peer < kNodeCount; ++peer) model->monitor.RecordConnectionLoss(peer);
  }
  cluster_.simulation.RunFor(2s);
  EXPECT_EQ(GetCounter("controller_evictions"), 0);
}

TEST_F(OverloadTest, StallsInAnOverloadEvictNobody) {
  for (NodeId node = 0; node < 2; ++node) SetExtraLatency(node, 60ms);
  RunWithReports(1s);
  for (NodeId node = 2; node < 40; ++node) {
    cluster_.nodes[node]->process.Pause();
    RunWithReports(std::min<Duration>(280ms + 80ms * (node - 2), 1s));
    cluster_.nodes[node]->process.Resume();
  }
  EXPECT_EQ(GetCounter("controller_evictions"), 0);
  EXPECT_EQ(GetCounter("controller_exclusions"), 0);
}

TEST_F(OverloadTest, StallAtTheStartOfAnOverloadEvictsNobody) {
  RunWithReports(120ms);
  cluster_.nodes[5]->process.Pause();
  RunWithReports(320ms);
  cluster_.nodes[5]->process.Resume();
  cluster_.simulation.RunFor(1s);
  EXPECT_EQ(GetCounter("controller_evictions"), 0);
}

TEST_F(OverloadTest, RealFaultsAreStillRepairedInAnOverload) {
  RunWithReports(2s);
  cluster_.KillNode(3);
  EXPECT_LT(cluster_.RunUntilEvacuated(3), 100ms);
  cluster_.nodes[9]->process.Pause();
  EXPECT_LT(cluster_.RunUntilEvacuated(9), 800ms);
}

TEST_F(OverloadTest, RepeatedFalseEvictionsLimitTheirOwnRate) {
  for (NodeId node = 0; node < 20; ++node) {
    cluster_.nodes[node]->process.Pause();
    cluster_.simulation.RunFor(700ms);
    cluster_.nodes[node]->process.Resume();
    cluster_.simulation.RunFor(50ms);
  }
  EXPECT_EQ(GetCounter("controller_evictions"), 3);
  cluster_.simulation.RunFor(1min);
  cluster_.nodes[30]->process.Pause();
  EXPECT_LT(cluster_.RunUntilEvacuated(30), 200ms);
}

// The pattern of a mass reconnect: all nodes are congested, and a few recover after the others.
TEST_F(OverloadTest, UnevenRecoveryCutsNoLinkAndMovesOnlyTheSlowNodes) {
  const std::vector<Route> old_routes = cluster_.GetMap().routes();
  for (NodeId node = 0; node < 4; ++node) SetExtraLatency(node, 20ms);
  RunWithReports(2s);
  EXPECT_EQ(cluster_.GetMap().routes(), old_routes);
  EndReports();
  for (NodeId node = 0; node < 4; ++node) cluster_.nodes[node]->agent->AddSuspect(node + 10, 0ms);
  cluster_.simulation.RunFor(800ms);
  for (NodeId node = 0; node < 4; ++node) cluster_.nodes[node]->agent->RemoveSuspect(node + 10);
  cluster_.simulation.RunFor(2s);
  for (NodeId node = 0; node < 4; ++node) SetExtraLatency(node, 0ms);
  cluster_.simulation.RunFor(10s);
  EXPECT_EQ(GetCounter("controller_cut_links"), 0);
  for (NodeId node = 4; node < kNodeCount; ++node) {
    EXPECT_EQ(cluster_.GetStatus().nodes[node].state, NodeState::kUp) << node;
  }
  for (const FailoverSummary& failover : cluster_.GetStatus().recent_failovers) {
    EXPECT_LT(failover.node, 4);
  }
}

TEST_F(OverloadTest, LinkThatStaysSilentIsCutDespiteAnOverload) {
  const Route route = cluster_.GetMap().GetRoute(0);
  RunWithReports(1s);
  cluster_.network.BlockPath(cluster_.nodes[route.primary.node]->process.host(),
                             cluster_.nodes[route.backup.node]->process.host());
  RunWithReports(5s);
  EXPECT_EQ(GetCounter("controller_cut_links"), 1);
}

// Each node stalls once in 100 s, which in 200 nodes is twice a second.
TEST(LargeClusterTest, RareStallsOfEveryNodeDelayNoFailover) {
  ModelCluster cluster({.node_count = 200, .bucket_count = 2048, .partner_count = 8});
  NodeId node = 0;
  for (int round = 0; round < 8; ++round) {
    for (const Duration stall_duration : {50ms, 60ms, 400ms, 45ms}) {
      cluster.nodes[++node]->process.Pause();
      cluster.simulation.RunFor(stall_duration);
      cluster.nodes[node]->process.Resume();
      cluster.simulation.RunFor(500ms - stall_duration);
    }
    cluster.nodes[++node]->process.Pause();
    EXPECT_LT(cluster.RunUntil([&] { return !cluster.GetMap().nodes()[node].is_up; }, 1ms), 130ms)
        << "round " << round;
  }
}

}  // namespace
}  // namespace pairkv
