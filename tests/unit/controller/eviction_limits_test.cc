// When the failure detector must not evict, and when it must. Every duration is simulated time.
#include <gtest/gtest.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

void SetControllerLinksBlocked(ModelCluster& cluster, NodeId node, bool is_blocked) {
  const HostIndex host = cluster.nodes[node]->process.host();
  for (const auto& controller : cluster.controllers) {
    (cluster.network.*(is_blocked ? &SimNetwork::BlockPath : &SimNetwork::UnblockPath))(
        controller.process->host(), host);
  }
}

class UnreachableMajorityTest : public testing::Test {
 protected:
  UnreachableMajorityTest() {
    for (const NodeId node : {0, 1, 2}) SetControllerLinksBlocked(cluster_, node, true);
    cluster_.simulation.RunFor(20s);
  }

  ModelCluster cluster_{{.node_count = 5, .nodes_per_host = 3}};
};

TEST_F(UnreachableMajorityTest, EvictsNoNodeThatItsPartnersReach) {
  EXPECT_TRUE(cluster_.GetStatus().is_eviction_suspended);
  cluster_.nodes[0]->process.Pause();
  cluster_.simulation.RunFor(200ms);
  cluster_.nodes[0]->process.Resume();
  cluster_.simulation.RunFor(5s);
  for (const NodeId node : {0, 1, 2}) SetControllerLinksBlocked(cluster_, node, false);
  cluster_.simulation.RunFor(20s);
  EXPECT_FALSE(cluster_.GetStatus().is_eviction_suspended);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_evictions"), 0);
}

TEST_F(UnreachableMajorityTest, EvictsOnlyTheNodeThatItsPartnersReport) {
  cluster_.nodes[0]->process.Pause();
  EXPECT_LT(cluster_.RunUntil([&] { return !cluster_.GetMap().nodes()[0].is_up; }), 500ms);
  cluster_.simulation.RunFor(20s);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_evictions"), 1);
}

TEST(DrainedMajorityTest, EvictionWorksAfterTheDrainedNodesStopWithTheControllers) {
  ModelCluster cluster({.node_count = 7});
  for (NodeId node = 3; node < 7; ++node) {
    const absl::Status status = cluster.RunCommand(
        [&](AdminClient& admin, auto done) { admin.DrainNode(node, std::move(done)); });
    ASSERT_TRUE(status.ok());
    cluster.RunUntilEvacuated(node);
  }
  cluster.RunUntilBalanced();
  for (NodeId node = 3; node < 7; ++node) cluster.KillNode(node);
  cluster.RestartControllers(cluster.store);
  cluster.simulation.RunFor(10s);
  ASSERT_FALSE(cluster.GetStatus().is_eviction_suspended);
  cluster.KillNode(0);
  EXPECT_LT(cluster.RunUntilEvacuated(0), 200ms);
}

TEST(FailedMajorityTest, ExcludedNodeOfTheFailedHostDoesNotKeepEvictionSuspended) {
  ModelCluster cluster({.node_count = 9, .nodes_per_host = 5});
  cluster.network.SetExtraLatency(cluster.nodes[4]->process.host(), 45ms);
  cluster.simulation.RunFor(10s);
  cluster.network.SetExtraLatency(cluster.nodes[4]->process.host(), 0ms);
  cluster.simulation.RunFor(2s);
  ASSERT_EQ(cluster.GetStatus().nodes[4].state, NodeState::kDrained);
  for (NodeId node = 0; node < 5; ++node) SetControllerLinksBlocked(cluster, node, true);
  cluster.simulation.RunFor(10s);
  for (NodeId node = 0; node < 5; ++node) cluster.nodes[node]->process.Pause();
  cluster.simulation.RunFor(10s);
  EXPECT_FALSE(cluster.GetStatus().is_eviction_suspended);
}

TEST(FailedMajorityTest, EveryNodeOfAHostThatMissesARestartCanBeRemoved) {
  ModelCluster cluster({.node_count = 9, .nodes_per_host = 5});
  std::vector<ModelDisk> disks(9);
  for (NodeId node = 0; node < 9; ++node) disks[node] = cluster.KillNode(node);
  cluster.RestartControllers(cluster.store);
  for (NodeId node = 5; node < 9; ++node) cluster.StartNode(node, disks[node]);
  cluster.simulation.RunFor(10s);
  for (NodeId node = 0; node < 5; ++node) {
    const absl::Status status = cluster.RunCommand(
        [&](AdminClient& admin, auto done) { admin.RemoveNode(node, std::move(done)); });
    EXPECT_EQ(status, absl::OkStatus());
    cluster.simulation.RunFor(100ms);
  }
}

TEST(CutLinkTest, BriefSuspicionsDoNotKeepAHealedLinkCut) {
  ModelCluster cluster({.node_count = 2});
  const HostIndex first_host = cluster.nodes[0]->process.host();
  const HostIndex second_host = cluster.nodes[1]->process.host();
  cluster.network.BlockPath(first_host, second_host);
  cluster.RunUntil([&] { return !cluster.GetStatus().nodes[0].cut_peers.empty(); });
  cluster.network.UnblockPath(first_host, second_host);
  for (int round = 0; round < 8; ++round) {
    cluster.simulation.RunFor(1s);
    cluster.nodes[0]->agent->AddSuspect(1, 8ms);
    cluster.simulation.RunFor(5ms);
    cluster.nodes[0]->agent->RemoveSuspect(1);
  }
  EXPECT_EQ(cluster.GetStatus().serving_bucket_count, cluster.options.bucket_count);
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
    const Duration duration =
        cluster.RunUntil([&] { return !cluster.GetMap().nodes()[node].is_up; }, 1ms);
    EXPECT_LT(ToMilliseconds(duration), 130) << "round " << round;
  }
}

}  // namespace
}  // namespace pairkv
