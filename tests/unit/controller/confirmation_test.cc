// States that wait for `pairkv admin confirm`, and similar ones that must not.
#include <gmock/gmock.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv::confirmation_test {
namespace {

using namespace std::chrono_literals;
using enum Confirmation;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<Confirmation> ListConfirmations(ModelCluster& cluster) {
  std::vector<Confirmation> kinds;
  for (const auto& [kind, condition] : cluster.GetStatus().confirmations) kinds.push_back(kind);
  return kinds;
}

absl::Status RemoveNode(ModelCluster& cluster, NodeId node) {
  return cluster.RunCommand(
      [&](auto& admin, auto done) { admin.RemoveNode(node, std::move(done)); });
}

absl::Status ForceRecovery(ModelCluster& cluster) {
  return cluster.RunCommand(
      [&](auto& admin, auto done) { admin.ForceRecoverBucket(0, std::move(done)); });
}

std::vector<ModelDisk> StopWholeCluster(ModelCluster& cluster) {
  std::vector<ModelDisk> disks(cluster.options.node_count);
  while (!cluster.nodes.empty()) {
    const NodeId node = cluster.nodes.begin()->first;
    disks[node] = cluster.KillNode(node);
  }
  cluster.RestartControllers(cluster.store);
  return disks;
}

void RestartWithFilesId(ModelCluster& cluster, NodeId node) {
  ModelDisk disk = cluster.KillNode(node);
  if (disk.origin.files_id == 0) disk.origin.files_id = 1;
  cluster.StartNode(node, std::move(disk));
  cluster.RunUntilBalanced();
}

void StartCopy(ModelCluster& cluster, NodeId node, ModelDisk disk) {
  ++disk.origin.files_id;
  disk.origin.clean_stop = {disk.incarnation, disk.position};
  cluster.nodes[node] = std::make_unique<ModelNode>(cluster, node, std::move(disk), "copy");
}

TEST(ConfirmationTest, IsRefusedWhileNothingWaits) {
  ModelCluster cluster;
  for (const Confirmation kind : {kDisks, kStopped, kMove, kFork, Confirmation{200}}) {
    EXPECT_THAT(cluster.Confirm(kind).ToString(), HasSubstr("nothing waits"));
  }
}

TEST(ConfirmationTest, RepeatedPowerLossesWithAllDisksNeedNone) {
  ModelCluster cluster;
  for (const Duration uptime : {300ms, 900ms, 1500ms, 20'000ms}) {
    const std::vector<ModelDisk> disks = StopWholeCluster(cluster);
    for (NodeId node = 0; node < disks.size(); ++node) {
      cluster.StartNode(node, disks[node]);
      cluster.simulation.RunFor(uptime / disks.size());
    }
  }
  cluster.RunUntilBalanced();
}

TEST(ConfirmationTest, EndsTheWaitForAMissingNodeWithoutRemovingIt) {
  ModelCluster cluster;
  std::vector<ModelDisk> disks = StopWholeCluster(cluster);
  for (NodeId node = 1; node < 6; ++node) cluster.StartNode(node, disks[node]);
  cluster.simulation.RunFor(60s);
  EXPECT_GT(cluster.GetStatus().waiting_bucket_count, 0);
  EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kDisks));
  ASSERT_EQ(cluster.Confirm(kDisks), absl::OkStatus());
  cluster.RunUntilBalanced();
  cluster.WriteAllBuckets();
  cluster.StartNode(0, disks[0]);
  cluster.RunUntilBalanced();

  // The confirmation does not cover the next power loss.
  disks = StopWholeCluster(cluster);
  for (NodeId node = 1; node < 6; ++node) cluster.StartNode(node, disks[node]);
  cluster.simulation.RunFor(60s);
  EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kDisks));
}

TEST(ConfirmationTest, LoneDiskIsNotLostAndNeedsNoneWithAProvenLog) {
  for (const bool has_complete_log : {false, true}) {
    ModelCluster cluster({.node_count = 2, .bucket_count = 1});
    cluster.KillNode(0);
    ModelDisk disk = cluster.KillNode(1);
    disk.origin.has_complete_log = has_complete_log;
    cluster.StartNode(0);
    cluster.StartNode(1, disk);
    cluster.simulation.RunFor(30s);
    ASSERT_EQ(cluster.GetStatus().serving_bucket_count, has_complete_log ? 1 : 0);
    if (has_complete_log) continue;
    EXPECT_EQ(cluster.GetStatus().lost_bucket_count, 0);
    EXPECT_THAT(ForceRecovery(cluster).ToString(), HasSubstr("pairkv admin confirm disks"));
    ASSERT_EQ(cluster.Confirm(kDisks), absl::OkStatus());
    cluster.RunUntilBalanced();
  }
}

TEST(ConfirmationTest, MinorityWaitsDespiteRemovalsNewNodesAndAnotherColdStart) {
  ModelCluster cluster({.node_count = 5, .bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  const std::vector<ModelDisk> disks = StopWholeCluster(cluster);
  for (const NodeId node : {route.primary.node, route.backup.node}) {
    cluster.StartNode(node, disks[node]);
  }
  for (const NodeId node : {7, 8}) cluster.StartNode(node);
  cluster.simulation.RunFor(30s);
  for (NodeId node = 0; node < 5; ++node) {
    if (route.IsHolder(node)) continue;
    ASSERT_EQ(RemoveNode(cluster, node), absl::OkStatus());
  }
  cluster.RestartControllers(cluster.store);
  for (const NodeId node : {route.primary.node, route.backup.node, 7U, 8U}) {
    cluster.StartNode(node, cluster.KillNode(node));
  }
  cluster.simulation.RunFor(30s);
  EXPECT_EQ(cluster.GetMap().GetRoute(0), route);
  EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kDisks));
  ASSERT_EQ(cluster.Confirm(kDisks), absl::OkStatus());
  cluster.RunUntilBalanced();
}

TEST(ConfirmationTest, ForcedRecoveryWaitsUntilRemovedHoldersAreKnownToHaveStopped) {
  ModelCluster cluster({.bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  for (const NodeId node : {route.primary.node, route.backup.node}) cluster.KillNode(node);
  cluster.simulation.RunFor(5s);
  for (const NodeId node : {route.primary.node, route.backup.node}) {
    ASSERT_EQ(RemoveNode(cluster, node), absl::OkStatus());
  }
  EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kStopped));
  EXPECT_THAT(ForceRecovery(cluster).ToString(), HasSubstr("pairkv admin confirm stopped"));
  ASSERT_EQ(cluster.Confirm(kStopped), absl::OkStatus());
  cluster.RestartControllers(cluster.store);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(ForceRecovery(cluster), absl::OkStatus());
}

TEST(ConfirmationTest, CopyOfOneNodeCanOnlyMove) {
  ModelCluster cluster;
  for (int round = 0; round < 2; ++round) {
    RestartWithFilesId(cluster, 0);  // In round 1, its own files change their address.
    StartCopy(cluster, 0, cluster.KillNode(0));
    cluster.simulation.RunFor(30s);
    EXPECT_EQ(cluster.nodes[0]->GetMember().incarnation, 0);
    EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kMove));
    EXPECT_FALSE(cluster.Confirm(kFork).ok());
    ASSERT_EQ(cluster.Confirm(kMove), absl::OkStatus());
    cluster.RunUntilBalanced();
  }
}

TEST(ConfirmationTest, CopiedClusterChangesItsIdOnlyInAFork) {
  for (const Confirmation kind : {kMove, kFork}) {
    ModelCluster cluster;
    for (NodeId node = 0; node < 6; ++node) RestartWithFilesId(cluster, node);
    const ClusterId old_id = cluster.GetMap().cluster_id();
    const std::vector<ModelDisk> disks = StopWholeCluster(cluster);
    for (NodeId node = 1; node < 6; ++node) StartCopy(cluster, node, disks[node]);
    cluster.simulation.RunFor(30s);
    EXPECT_THAT(ListConfirmations(cluster), ElementsAre(kMove, kFork));
    ASSERT_EQ(cluster.Confirm(kind), absl::OkStatus());
    const ClusterId new_id = cluster.GetMap().cluster_id();
    EXPECT_EQ(new_id != old_id, kind == kFork);

    // A standby, a restarted controller and a late node follow.
    cluster.simulation.RunFor(1s);
    const size_t active_index = cluster.FindActiveController().value();
    cluster.KillController(active_index);
    StartCopy(cluster, 0, disks[0]);
    cluster.RunUntilBalanced();
    cluster.StartController(active_index, cluster.store);
    cluster.RestartControllers(cluster.store);
    cluster.RunUntilBalanced();
    EXPECT_EQ(cluster.GetMap().cluster_id(), new_id);
    EXPECT_THAT(ListConfirmations(cluster), IsEmpty());
    for (const auto& [id, node] : cluster.nodes) EXPECT_EQ(node->disk.cluster_id, new_id);
  }
}

TEST(ClusterIdTest, NewNodeJoinsOnlyOnceAllControllersAgree) {
  ModelCluster cluster;
  cluster.waits_for_all_controllers = true;
  SimConfigService other_store(cluster.network);
  cluster.KillController(0);
  cluster.StartController(0, other_store);
  cluster.simulation.RunFor(5s);
  cluster.StartNode(9);
  cluster.simulation.RunFor(30s);
  EXPECT_EQ(cluster.nodes[9]->GetMember().incarnation, 0);
  cluster.KillController(0);
  cluster.StartController(0, cluster.store);
  cluster.RunUntilBalanced();
}

TEST(ClusterIdTest, NewNodeComparesControllersThatItReachedBeforeTheirStores) {
  ModelCluster cluster;
  cluster.waits_for_all_controllers = true;
  SimConfigService other_store(cluster.network);
  for (SimConfigService* store : {&cluster.store, &other_store}) store->SetAvailable(false);
  cluster.RestartControllers(cluster.store);
  cluster.KillController(0);
  cluster.StartController(0, other_store);
  cluster.StartNode(9);
  cluster.simulation.RunFor(5s);
  for (SimConfigService* store : {&other_store, &cluster.store}) store->SetAvailable(true);
  cluster.simulation.RunFor(30s);
  EXPECT_EQ(cluster.nodes[9]->GetMember().incarnation, 0);
  cluster.KillController(0);
}

}  // namespace
}  // namespace pairkv::confirmation_test
