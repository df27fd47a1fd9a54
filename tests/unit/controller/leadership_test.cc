#include <gmock/gmock.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

TEST(LeadershipTest, StandbyFinishesFailoverOfKilledLeader) {
  ModelCluster cluster;
  cluster.KillNode(0);
  cluster.simulation.RunFor(12ms);
  cluster.KillController(*cluster.FindActiveController());
  EXPECT_LT(cluster.RunUntilEvacuated(0), 1300ms);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 1);
}

TEST(LeadershipTest, ResumedLeaderIsFenced) {
  ModelCluster cluster;
  const auto& old_leader = cluster.controllers[*cluster.FindActiveController()];
  old_leader.process->Pause(/*freeze_clock=*/true);
  cluster.KillNode(0);
  cluster.RunUntilBalanced();
  const std::vector<Route> routes = cluster.GetMap().routes();
  old_leader.process->Resume();
  cluster.simulation.RunFor(2s);
  EXPECT_FALSE(old_leader.controller->IsActive());
  EXPECT_EQ(old_leader.controller->GetMap().routes(), routes);
  EXPECT_EQ(cluster.GetMap().routes(), routes);
}

TEST(LeadershipTest, StandbyReplacesLeaderThatIsCutFromNodes) {
  ModelCluster cluster;
  const HostIndex leader_host =
      cluster.controllers[*cluster.FindActiveController()].process->host();
  for (const auto& entry : cluster.nodes) {
    cluster.network.BlockPath(leader_host, entry.second->process.host());
  }
  cluster.KillNode(0);
  EXPECT_LT(cluster.RunUntilEvacuated(0), 10s);
  cluster.simulation.RunFor(20s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_evictions"), 1);
  EXPECT_EQ(cluster.GetControllerCounter("controller_takeovers"), 2);
}

TEST(LeadershipTest, NothingIsPushedWhileStoreIsUnavailable) {
  ModelCluster cluster;
  const MapVersion version = cluster.nodes[1]->map.version();
  cluster.store.SetAvailable(false);
  cluster.KillNode(0);
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(cluster.nodes[1]->map.version(), version);
  cluster.store.SetAvailable(true);
  cluster.RunUntilEvacuated(0);
  EXPECT_EQ(cluster.GetStatus().failover_count, 1);
}

TEST(LeadershipTest, AmbiguousSwapsDoNotDeposeLeader) {
  ModelCluster cluster;
  const size_t active_index = *cluster.FindActiveController();
  for (size_t offset = 1; offset < ModelCluster::kControllerCount; ++offset) {
    cluster.KillController((active_index + offset) % ModelCluster::kControllerCount);
  }
  cluster.store.options().error_probability = 0.3;
  cluster.KillNode(0);
  cluster.simulation.RunFor(30s);
  EXPECT_GT(cluster.GetControllerCounter("controller_ambiguous_swaps"), 5);
  EXPECT_EQ(cluster.GetControllerCounter("controller_depositions"), 0);
  cluster.RunUntilBalanced();
}

TEST(LeadershipTest, SlowStoreKeepsOneActiveControllerThatRepairsFailures) {
  ModelCluster cluster;
  cluster.store.options() = {.min_latency = 700ms, .max_latency = 900ms, .timeout = 8s};
  cluster.simulation.RunFor(10s);
  const uint64_t takeover_count = cluster.GetControllerCounter("controller_takeovers");
  for (int step = 0; step < 300; ++step) {
    cluster.simulation.RunFor(100ms);
    ASSERT_TRUE(cluster.FindActiveController().has_value());
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_takeovers"), takeover_count);
  cluster.KillController(*cluster.FindActiveController());
  cluster.KillNode(0);
  EXPECT_LT(cluster.RunUntilEvacuated(0), 30s);
}

TEST(LeadershipTest, AdminCommandNamesTheStoresProblem) {
  ModelCluster cluster;
  cluster.store.SetAvailable(false);
  cluster.simulation.RunFor(3s);
  const absl::Status status = cluster.RunCommand(
      [](AdminClient& admin, auto done) { admin.DrainNode(0, std::move(done)); });
  EXPECT_THAT(status.ToString(), testing::HasSubstr("the configuration store timed out"));
}

TEST(LeadershipTest, CheckpointsBoundLogAndPreserveState) {
  ModelCluster cluster({.node_count = 3, .bucket_count = 5000, .monitors_peers = false});
  const auto& standby = cluster.controllers[(*cluster.FindActiveController() + 1) % 3];
  standby.process->Pause();
  for (int round = 0; round < 1500; ++round) {
    ++cluster.nodes[0]->disk.position;
    cluster.simulation.RunFor(1s);
  }
  EXPECT_GE(cluster.GetControllerCounter("controller_checkpoints"), 2);
  EXPECT_LT(cluster.store.state().size(), 520);
  const ClusterMap map = cluster.GetMap();
  standby.process->Resume();
  cluster.simulation.RunFor(2s);
  EXPECT_EQ(standby.controller->GetMap().routes(), map.routes());
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetMap().routes(), map.routes());
  EXPECT_EQ(cluster.GetMap().nodes(), map.nodes());
}

TEST(LeadershipTest, StoreThatWentBackwardsHaltsController) {
  ModelCluster cluster;
  SimConfigService backup(cluster.network);
  cluster.CopyStore(backup);
  const MapVersion backup_version = cluster.GetMap().version();
  cluster.KillNode(0);
  cluster.RunUntilBalanced();
  cluster.RestartControllers(backup);
  cluster.simulation.RunFor(10s);
  EXPECT_THAT(cluster.GetStatus().halt_reason, testing::HasSubstr("the store has"));
  EXPECT_EQ(cluster.GetMap().version(), backup_version);
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
}

TEST(LeadershipTest, WipedStoreLeavesRunningNodesAlone) {
  ModelCluster cluster;
  const ClusterMap map = cluster.GetMap();
  SimConfigService empty_store(cluster.network);
  cluster.RestartControllers(empty_store);
  cluster.simulation.RunFor(10s);
  EXPECT_NE(cluster.GetMap().cluster_id(), map.cluster_id());
  EXPECT_TRUE(cluster.GetStatus().nodes.empty());
  for (const auto& entry : cluster.nodes) {
    EXPECT_FALSE(entry.second->rejection.has_value());
    EXPECT_EQ(entry.second->map.routes(), map.routes());
  }
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
}

TEST(LeadershipTest, NodesOfACopiedClusterLearnNoAddressOfTheOriginal) {
  ModelCluster cluster({.node_count = 300, .bucket_count = 512, .monitors_peers = false});
  std::vector<ModelDisk> disks;
  for (NodeId node = 0; node < 300; ++node) disks.push_back(cluster.KillNode(node));
  cluster.RestartControllers(cluster.store);
  for (NodeId node = 0; node < 3; ++node) {
    cluster.nodes[node] = std::make_unique<ModelNode>(cluster, node, disks[node], "copy");
  }
  for (int step = 0; step < 1000; ++step) {
    cluster.simulation.RunFor(2ms);
    for (const NodeInfo& info : cluster.nodes[0]->map.nodes()) {
      ASSERT_THAT(info.address, testing::Not(testing::StartsWith("node")));
    }
    for (const NodeSummary& node : cluster.GetStatus().nodes) {
      ASSERT_THAT(node.address, testing::Not(testing::StartsWith("node")));
    }
  }
  ASSERT_EQ(cluster.nodes[0]->map.nodes().size(), 300);
  EXPECT_EQ(cluster.nodes[0]->map.nodes()[2].address, "copy2:1");
}

TEST(LeadershipTest, NodeThatRestartsWithAllControllersChangesNoOtherAddress) {
  ModelCluster cluster;
  const NodeInfo expected_info = cluster.GetMap().nodes()[1];
  cluster.RestartControllers(cluster.store);
  cluster.StartNode(0, cluster.KillNode(0));
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetMap().nodes()[1], expected_info);
}

TEST(LeadershipTest, CopyOfAConnectedNodeWaitsUntilThatNodeStops) {
  ModelCluster cluster;
  auto copy = std::make_unique<ModelNode>(cluster, 0, cluster.nodes[0]->disk, "copy");
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(copy->GetMember().incarnation, 0);
  EXPECT_FALSE(cluster.nodes[0]->rejection.has_value());
  cluster.KillNode(0);
  cluster.nodes[0] = std::move(copy);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetMap().nodes()[0].address, "copy0:1");
}

TEST(LeadershipTest, SameSeedGivesSameRun) {
  const auto run = [] {
    ModelCluster cluster;
    cluster.StartNode(0, cluster.KillNode(0));
    cluster.RunUntilBalanced();
    return cluster.simulation.trace_hash();
  };
  EXPECT_EQ(run(), run());
}

}  // namespace
}  // namespace pairkv
