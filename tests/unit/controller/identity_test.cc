// A node ID, an incarnation or an epoch also occurs in a copy of the cluster or of its store.
#include <gmock/gmock.h>

#include "controller/registration.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

ModelDisk AdvanceIncarnation(ModelDisk disk) {
  disk.incarnation += 5;
  return disk;
}

TEST(DuplicateIdTest, TakeoversAdmitNoDuplicate) {
  ModelCluster cluster;
  std::vector<std::unique_ptr<ModelNode>> duplicates;
  for (int round = 0; round < 5; ++round) {
    cluster.RestartControllers(cluster.store);
    for (const auto& [id, node] : cluster.nodes) {
      duplicates.push_back(
          std::make_unique<ModelNode>(cluster, id, ModelDisk(), fmt::format("copy{}-", round)));
    }
    cluster.simulation.RunFor(5s);
  }
  for (const auto& node : duplicates) EXPECT_EQ(node->GetMember().incarnation, 0);
}

TEST(DuplicateIdTest, DuplicateAtTheSameAddressIsRefused) {
  ModelCluster cluster;
  const ModelNode duplicate(cluster, 0, {});
  cluster.simulation.RunFor(2s);
  cluster.nodes[0]->process.Pause();
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(duplicate.GetMember().incarnation, 0);
}

TEST(DuplicateIdTest, DuplicatesDoNotReplaceHoldersThatRestart) {
  ModelCluster cluster({.node_count = 2, .bucket_count = 4});
  const ModelNode first_duplicate(cluster, 0, {}, "copy");
  const ModelNode second_duplicate(cluster, 1, {}, "copy");
  cluster.simulation.RunFor(2s);
  const std::vector<ModelDisk> disks = {cluster.KillNode(0), cluster.KillNode(1)};
  cluster.RestartControllers(cluster.store);
  cluster.simulation.RunFor(10s);
  for (const NodeId node : {0, 1}) cluster.StartNode(node, disks[node]);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetControllerCounter("controller_untrusted_disks"), 0);
}

TEST(DuplicateIdTest, NodesOfACopyDoNotHaltTheController) {
  ModelCluster cluster;
  const ModelNode restarted_node(cluster, 0, AdvanceIncarnation(cluster.nodes[0]->disk), "copy");
  const ModelNode added_node(cluster, 9, AdvanceIncarnation(cluster.nodes[0]->disk), "copy");
  cluster.simulation.RunFor(2s);
  cluster.KillNode(0);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.GetStatus().halt_reason, "");
  cluster.RestartControllers(cluster.store);
  cluster.simulation.RunFor(5s);
  EXPECT_EQ(cluster.GetStatus().halt_reason, "");
  EXPECT_EQ(restarted_node.GetMember().incarnation, 0);
  EXPECT_EQ(added_node.GetMember().incarnation, 0);
}

TEST(IncarnationTagTest, DiskOfACopyIsRefusedAtAnEqualOrLowerIncarnation) {
  ModelCluster cluster;
  const ModelDisk own_disk = cluster.nodes[0]->disk;
  ModelDisk foreign_disk = own_disk;
  foreign_disk.incarnation_tag ^= 2U;
  for (int round = 0; round < 3; ++round) {
    cluster.KillNode(0);
    cluster.StartNode(0, foreign_disk);
    cluster.simulation.RunFor(2s);
    EXPECT_THAT(cluster.nodes[0]->rejection.value_or(absl::OkStatus()).ToString(),
                HasSubstr("belongs to a copy"));
    cluster.KillNode(0);
    cluster.StartNode(0, own_disk);
    cluster.RunUntilBalanced();
  }
}

TEST(IncarnationTagTest, DiskWithAForgottenTagIsRefusedIfItIsOldAndCouldBeContinued) {
  ClusterState state(/*cluster_id=*/1, /*bucket_count=*/1);
  control::Registration registration;
  registration.set_process_id(1);
  registration.set_address("address");
  for (int count = 0; count < 40; ++count) IssueIncarnation(state, registration);
  control::NodeRecord record = *state.FindRecord(0);
  record.mutable_incarnation_tags()->Resize(32, 1);
  registration.set_disk_incarnation(1);
  registration.set_disk_incarnation_tag(3);
  registration.mutable_inventory()->add_copies();
  const auto is_accepted = [&](Incarnation durable_incarnation) {
    record.set_durable_incarnation(durable_incarnation);
    state.SetRecord(record);
    return CheckRegistration(state, registration).ok();
  };
  EXPECT_TRUE(is_accepted(1));  // As on a full disk, no later incarnation has reached the log.
  EXPECT_FALSE(is_accepted(40));
  registration.clear_inventory();
  EXPECT_TRUE(is_accepted(40));
}

TEST(IncarnationTagTest, OnlyVerifiedProcessesThatMayStillRunCountAsReplaced) {
  ClusterState state(/*cluster_id=*/1, /*bucket_count=*/1);
  const auto start_process = [&](uint32_t tag, const std::string& address, uint64_t files_id) {
    control::Registration registration;
    registration.set_process_id(tag);
    registration.set_address(address);
    registration.set_files_id(files_id);
    IssueIncarnation(state, registration);
    StoreFilesId(state, registration);
    return state.FindRecord(0)->replaced_tags();
  };
  start_process(1, "first", 1);
  EXPECT_THAT(start_process(3, "first", 1), testing::IsEmpty());
  EXPECT_THAT(start_process(5, "second", 1), testing::ElementsAre(3));
  EXPECT_THAT(start_process(7, "second", 2), testing::ElementsAre(3, 5));

  control::NodeRecord record = *state.FindRecord(0);
  record.set_is_unverified(true);  // As in a copy of a running cluster.
  state.SetRecord(record);
  EXPECT_THAT(start_process(9, "copy", 3), testing::ElementsAre(3, 5));
}

TEST(HostLabelTest, MovedContainerDoesNotGiveTwoMachinesOneLabel) {
  ClusterState state(/*cluster_id=*/1, /*bucket_count=*/1);
  const auto start_container = [&](NodeId node, const std::string& machine_id) {
    control::Registration registration;
    registration.set_node(node);
    registration.set_address("address");
    registration.set_host(fmt::format("container{}", node));
    registration.set_machine_id(machine_id);
    IssueIncarnation(state, registration);
    return state.map().nodes()[node].host;
  };
  const std::string label = start_container(0, "first");
  EXPECT_EQ(start_container(1, "first"), label);
  EXPECT_NE(start_container(0, "second"), label);
  EXPECT_NE(start_container(0, "third"), label);
  EXPECT_EQ(start_container(0, "first"), label);
}

TEST(RestoredStoreTest, OldHolderWaitsForTheDisksThatMayShowALaterEpoch) {
  ModelCluster cluster({.node_count = 5, .bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  SimConfigService snapshot(cluster.network);
  cluster.CopyStore(snapshot);
  std::map<NodeId, ModelDisk> disks;
  for (const NodeId node : {route.primary.node, route.backup.node}) {
    disks[node] = cluster.KillNode(node);
    cluster.RunUntilBalanced();
  }
  cluster.WriteAllBuckets();
  for (NodeId node = 0; node < 5; ++node) {
    if (!route.IsHolder(node)) disks[node] = cluster.KillNode(node);
  }
  cluster.RestartControllers(snapshot);
  cluster.StartNode(route.primary.node, disks[route.primary.node]);
  cluster.StartNode(route.backup.node);
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(cluster.GetStatus().waiting_bucket_count, 1);
  for (NodeId node = 0; node < 5; ++node) {
    if (!route.IsHolder(node)) cluster.StartNode(node, disks[node]);
  }
  cluster.simulation.RunFor(2s);
  EXPECT_THAT(cluster.GetStatus().halt_reason, HasSubstr("the store has"));
  EXPECT_EQ(cluster.GetMap().GetRoute(0), route);
  cluster.RestartControllers(cluster.store);
}

TEST(RestoredStoreTest, RestartDoesNotWaitForNodesThatHadFailedBefore) {
  ModelCluster cluster({.node_count = 5});
  for (const NodeId node : {3, 4}) {
    cluster.KillNode(node);
    cluster.RunUntilBalanced();
  }
  std::vector<ModelDisk> disks = {cluster.KillNode(0), cluster.KillNode(1)};
  for (ModelDisk& disk : disks) disk.origin.has_complete_log = true;
  cluster.KillNode(2);
  cluster.RestartControllers(cluster.store);
  for (const NodeId node : {0, 1}) cluster.StartNode(node, disks[node]);
  cluster.StartNode(2);
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(cluster.GetStatus().serving_bucket_count, cluster.options.bucket_count);
}

TEST(RestoredStoreTest, ConfirmationEndsTheWaitOfALoneHolderForAnUnrelatedNode) {
  ModelCluster cluster({.node_count = 5, .bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  NodeId failed_node = 0;
  while (route.IsHolder(failed_node)) ++failed_node;
  std::vector<ModelDisk> disks(5);
  for (NodeId node = 0; node < 5; ++node) disks[node] = cluster.KillNode(node);
  cluster.RestartControllers(cluster.store);
  for (NodeId node = 0; node < 5; ++node) {
    if (node != failed_node && node != route.backup.node) cluster.StartNode(node, disks[node]);
  }
  cluster.StartNode(route.backup.node);
  cluster.simulation.RunFor(60s);
  EXPECT_EQ(cluster.GetStatus().waiting_bucket_count, 1);
  ASSERT_EQ(cluster.Confirm(Confirmation::kDisks), absl::OkStatus());
  cluster.RunUntilBalanced();
}

TEST(RestoredStoreTest, HolderThatWasCutOffWaitsForTheOtherNodes) {
  ModelCluster cluster({.node_count = 5, .bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  SimConfigService snapshot(cluster.network);
  cluster.CopyStore(snapshot);
  const auto set_blocked = [&](NodeId node, bool is_blocked) {
    const HostIndex host = cluster.nodes[node]->process.host();
    cluster.network.ResetConnections(host);
    for (const auto& controller : cluster.controllers) {
      (cluster.network.*(is_blocked ? &SimNetwork::BlockPath : &SimNetwork::UnblockPath))(
          controller.process->host(), host);
    }
  };
  set_blocked(route.primary.node, true);
  cluster.RunUntilEvacuated(route.primary.node);
  cluster.KillNode(route.backup.node);
  cluster.RunUntilEvacuated(route.backup.node);
  for (const auto& [id, node] : cluster.nodes) set_blocked(id, id != route.primary.node);
  cluster.RestartControllers(snapshot);
  cluster.StartNode(route.backup.node);
  cluster.simulation.RunFor(30s);
  EXPECT_EQ(cluster.GetStatus().halt_reason, "");
  EXPECT_EQ(cluster.GetStatus().nodes[route.primary.node].state, NodeState::kUp);
  EXPECT_FALSE(cluster.GetMap().GetRoute(0).is_active);
  cluster.RestartControllers(cluster.store);
}

}  // namespace
}  // namespace pairkv
