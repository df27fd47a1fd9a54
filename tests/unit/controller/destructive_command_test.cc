// A forced recovery and a removal act only on proof of a loss.
#include <gmock/gmock.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string ForceRecovery(ModelCluster& cluster, BucketId bucket = 0) {
  return cluster
      .RunCommand(
          [&](auto& admin, auto done) { admin.ForceRecoverBucket(bucket, std::move(done)); })
      .ToString();
}

std::string RemoveNode(ModelCluster& cluster, NodeId node) {
  return cluster
      .RunCommand([&](auto& admin, auto done) { admin.RemoveNode(node, std::move(done)); })
      .ToString();
}

void CutFromControllers(ModelCluster& cluster, NodeId node) {
  for (const auto& controller : cluster.controllers) {
    cluster.network.BlockPath(controller.process->host(), cluster.nodes[node]->process.host());
    cluster.network.BlockPath(cluster.nodes[node]->process.host(), controller.process->host());
  }
}

void EraseHolders(ModelCluster& cluster) {
  const Route route = cluster.GetMap().GetRoute(0);
  for (const NodeId node : {route.primary.node, route.backup.node}) cluster.KillNode(node);
  for (const NodeId node : {route.primary.node, route.backup.node}) cluster.StartNode(node);
  cluster.simulation.RunFor(5s);
}

TEST(DestructiveCommandTest, RecoveryKeepsBucketWhoseHoldersAreDown) {
  ModelCluster cluster({.bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  ModelDisk disk = cluster.KillNode(route.backup.node);
  disk.origin.has_complete_log = true;
  cluster.KillNode(route.primary.node);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.GetStatus().lost_bucket_count, 0);
  EXPECT_THAT(ForceRecovery(cluster), HasSubstr(fmt::format("for node {}", route.primary.node)));
  cluster.StartNode(route.primary.node);
  cluster.simulation.RunFor(2s);
  EXPECT_THAT(ForceRecovery(cluster), HasSubstr(fmt::format("for node {}", route.backup.node)));
  cluster.StartNode(route.backup.node, disk);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.acknowledged_counts[0], 1);
}

// `admin remove` checks whether a node still runs only if the status shows that it is needed.
TEST(DestructiveCommandTest, StatusAwaitsBothHoldersThatAreDown) {
  ModelCluster cluster({.bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  cluster.KillNode(route.backup.node);
  cluster.KillNode(route.primary.node);
  cluster.simulation.RunFor(5s);
  EXPECT_THAT(cluster.GetStatus().awaited_nodes,
              testing::UnorderedElementsAre(route.primary.node, route.backup.node));
}

TEST(DestructiveCommandTest, RecoveryStartsNoSecondPairBesideCutOffHolders) {
  ModelCluster cluster({.bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  CutFromControllers(cluster, route.primary.node);
  CutFromControllers(cluster, route.backup.node);
  cluster.simulation.RunFor(5s);
  const Epoch epoch = cluster.GetMap().GetRoute(0).epoch;
  EXPECT_THAT(ForceRecovery(cluster), HasSubstr("it waits for node"));
  EXPECT_EQ(cluster.GetMap().GetRoute(0).epoch, epoch);
}

TEST(DestructiveCommandTest, RecoveryWaitsForFormerHolderUntilItIsRemoved) {
  ModelCluster cluster({.bucket_count = 1});
  const NodeId former_holder = cluster.GetMap().GetRoute(0).primary.node;
  cluster.KillNode(former_holder);
  cluster.RunUntilBalanced();
  EraseHolders(cluster);
  EXPECT_THAT(ForceRecovery(cluster), HasSubstr(fmt::format("for node {}", former_holder)));
  EXPECT_EQ(RemoveNode(cluster, former_holder), "OK");
  EXPECT_EQ(ForceRecovery(cluster), "OK");
}

TEST(DestructiveCommandTest, RecoveryIgnoresDownNodeThatCannotHaveACopy) {
  ModelCluster cluster({.bucket_count = 1});
  NodeId other_node = 0;
  while (cluster.GetMap().GetRoute(0).IsHolder(other_node)) ++other_node;
  EraseHolders(cluster);
  cluster.KillNode(other_node);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(ForceRecovery(cluster), "OK");
}

TEST(DestructiveCommandTest, RemovalIsRefusedWhileOnlyTheControllerLosesTheNode) {
  ModelCluster cluster({.node_count = 5});
  for (NodeId node = 0; node < 4; ++node) CutFromControllers(cluster, node);
  cluster.simulation.RunFor(5s);
  ASSERT_TRUE(cluster.GetStatus().is_eviction_suspended);
  EXPECT_THAT(RemoveNode(cluster, 0), HasSubstr("node 0 may still serve"));
  cluster.RestartControllers(cluster.store);
  cluster.simulation.RunFor(5s);
  EXPECT_THAT(RemoveNode(cluster, 0), HasSubstr("node 0 may still serve"));
}

TEST(DestructiveCommandTest, FailedMajorityCanBeRemoved) {
  ModelCluster cluster({.node_count = 7});
  for (NodeId node = 0; node < 5; ++node) cluster.KillNode(node);
  cluster.simulation.RunFor(5s);
  ASSERT_TRUE(cluster.GetStatus().is_eviction_suspended);
  for (NodeId node = 0; node < 5; ++node) EXPECT_EQ(RemoveNode(cluster, node), "OK");
}

}  // namespace
}  // namespace pairkv
