// ModelNode fails a test if a source lacks an acknowledged write.
#include <gmock/gmock.h>

#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class TwoNodeTest : public testing::Test {
 protected:
  void ExpectLost(std::string_view reason) {
    cluster_.simulation.RunFor(5s);
    const ClusterStatus status = cluster_.GetStatus();
    ASSERT_EQ(status.lost_bucket_count, 4);
    EXPECT_THAT(status.refusals[0].reason, HasSubstr(reason));
  }

  void ExpectWaiting(std::string_view reason) {
    cluster_.simulation.RunFor(5s);
    const ClusterStatus status = cluster_.GetStatus();
    ASSERT_EQ(status.waiting_bucket_count, 4);
    EXPECT_THAT(status.refusals[0].reason, HasSubstr(reason));
  }

  // Returns a snapshot of the disk of `node` that lacks a write whose position has been reported.
  ModelDisk TakeOldDisk(NodeId node) {
    ModelDisk disk = cluster_.nodes[node]->disk;
    cluster_.WriteAllBuckets();
    cluster_.simulation.RunFor(2s);
    return disk;
  }

  ModelCluster cluster_{{.node_count = 2, .bucket_count = 4}};
};

TEST_F(TwoNodeTest, WaitsWithOneCopyUntilOtherNodeReturns) {
  cluster_.KillNode(0);
  cluster_.RunUntil([&] { return cluster_.GetStatus().one_copy_bucket_count == 4; });
  cluster_.StartNode(0);
  cluster_.RunUntilBalanced();
  cluster_.WriteAllBuckets();
  EXPECT_THAT(cluster_.acknowledged_counts, testing::Each(2));
}

TEST_F(TwoNodeTest, WaitsForBothRestartedHolders) {
  const ModelDisk first_disk = cluster_.KillNode(0);
  const ModelDisk second_disk = cluster_.KillNode(1);
  cluster_.StartNode(0, first_disk);
  ExpectWaiting("node 1 is down");
  cluster_.StartNode(1, second_disk);
  cluster_.RunUntilBalanced();
}

TEST_F(TwoNodeTest, TakesGreaterCopyEvenIfOldDiskChecksOut) {
  const ModelDisk old_disk = cluster_.nodes[0]->disk;
  cluster_.WriteAllBuckets();
  cluster_.KillNode(0);
  cluster_.StartNode(1, cluster_.KillNode(1));
  cluster_.StartNode(0, old_disk);
  cluster_.RunUntilBalanced();
  EXPECT_EQ(cluster_.GetControllerCounter("controller_untrusted_disks"), 0);
  EXPECT_EQ(cluster_.nodes[0]->disk.copies[0].index, 2);
}

TEST_F(TwoNodeTest, UsesTrustedHolderWhenOtherIsEmpty) {
  cluster_.KillNode(0);
  cluster_.StartNode(1, cluster_.KillNode(1));
  cluster_.StartNode(0);
  ExpectWaiting("admin confirm disks");
  ASSERT_EQ(cluster_.Confirm(Confirmation::kDisks), absl::OkStatus());
  cluster_.RunUntilBalanced();
  EXPECT_EQ(cluster_.nodes[0]->disk.copies[0].index, 1);
}

TEST_F(TwoNodeTest, UsesTrustedHolderWhenOtherIsRemoved) {
  cluster_.KillNode(0);
  cluster_.StartNode(1, cluster_.KillNode(1));
  cluster_.StartNode(2);
  ExpectWaiting("node 0 is down");
  EXPECT_TRUE(
      cluster_.RunCommand([](auto& admin, auto done) { admin.RemoveNode(0, std::move(done)); })
          .ok());
  ExpectWaiting("admin confirm disks");
  ASSERT_EQ(cluster_.Confirm(Confirmation::kDisks), absl::OkStatus());
  cluster_.RunUntilBalanced();
}

TEST_F(TwoNodeTest, OldDiskStaysUntrustedAcrossRestartsUntilForced) {
  const ModelDisk old_disk = TakeOldDisk(0);
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  for (size_t index = 0; index < ModelCluster::kControllerCount; ++index) {
    cluster_.KillController(index);
    cluster_.StartController(index, cluster_.store);
  }
  cluster_.StartNode(0, old_disk);
  cluster_.StartNode(1);
  ExpectLost("node 0 restarted with a disk older");
  cluster_.StartNode(0, cluster_.KillNode(0));
  ExpectLost("node 0 restarted with a disk older");

  for (BucketId bucket = 0; bucket < 4; ++bucket) {
    EXPECT_TRUE(cluster_
                    .RunCommand([&](auto& admin, auto done) {
                      admin.ForceRecoverBucket(bucket, std::move(done));
                    })
                    .ok());
  }
  cluster_.RunUntilBalanced();
  EXPECT_THAT(cluster_.acknowledged_counts, testing::Each(1));
}

TEST(ViewChangeTest, RefusesFormerHolderAfterLaterPairFails) {
  ModelCluster cluster({.node_count = 3, .bucket_count = 6});
  const ModelDisk disk = cluster.KillNode(0);
  cluster.RunUntilBalanced();
  cluster.WriteAllBuckets();
  cluster.KillNode(1);
  cluster.KillNode(2);
  cluster.StartNode(0, disk);
  cluster.StartNode(3);
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(cluster.GetStatus().waiting_bucket_count, 6);
}

TEST(ViewChangeTest, RejectsCopyReadyAfterTargetRestarted) {
  ModelCluster cluster({.node_count = 2, .bucket_count = 1});
  const Route route = cluster.GetMap().GetRoute(0);
  const NodeId target = route.backup.node;
  cluster.nodes[target]->accepts_copies = false;
  ControlAgent& source_agent = *cluster.nodes[route.primary.node]->agent;
  source_agent.ReportBrokenEpoch(0, route.epoch);
  cluster.RunUntil([&] { return cluster.GetMap().GetRoute(0).epoch == route.epoch + 1; });
  cluster.KillNode(target);
  cluster.StartNode(target);
  cluster.nodes[target]->accepts_copies = false;
  cluster.RunUntil([&] { return cluster.GetMap().nodes()[target].incarnation == 2; });
  source_agent.ReportCopyReady(0, route.epoch + 1);
  cluster.simulation.RunFor(1s);
  EXPECT_FALSE(cluster.GetMap().GetRoute(0).is_active);
  EXPECT_EQ(cluster.GetMap().GetRoute(0).second_holder, route.backup);
}

TEST(ViewChangeTest, CopyWithoutProgressGetsAnotherTarget) {
  ModelCluster cluster;
  cluster.nodes[1]->accepts_copies = false;
  cluster.KillNode(0);
  cluster.RunUntilEvacuated(0);
  EXPECT_GT(cluster.GetControllerCounter("controller_copy_timeouts"), 0);
}

TEST(ViewChangeTest, WholeClusterRestartKeepsPairsAndRolesWithoutCopying) {
  ModelCluster cluster({.node_count = 10, .bucket_count = 256});
  const std::vector<Route> routes = cluster.GetMap().routes();
  std::vector<ModelDisk> disks;
  for (size_t index = 0; index < ModelCluster::kControllerCount; ++index) {
    cluster.KillController(index);
  }
  for (NodeId node = 0; node < 10; ++node) disks.push_back(cluster.KillNode(node));
  cluster.transfer_count = 0;
  cluster.StartController(0, cluster.store);
  for (NodeId node = 0; node < 10; ++node) {
    cluster.StartNode(node, disks[node]);
    cluster.simulation.RunFor(1s);
  }
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.transfer_count, 0);
  for (const Route& route : routes) {
    EXPECT_EQ(cluster.GetMap().GetRoute(route.bucket).primary.node, route.primary.node);
    EXPECT_EQ(cluster.GetMap().GetRoute(route.bucket).backup.node, route.backup.node);
  }
}

TEST(RegistrationTest, RejectsReplacedProcess) {
  ModelCluster cluster;
  const std::unique_ptr<ModelNode> old_process = std::move(cluster.nodes[0]);
  old_process->process.Pause();
  cluster.StartNode(0);
  cluster.RunUntilBalanced();
  old_process->process.Resume();
  cluster.simulation.RunFor(1s);
  EXPECT_THAT(old_process->rejection.value().ToString(), HasSubstr("replaced"));
  EXPECT_EQ(cluster.nodes[0]->GetMember().incarnation, 2);
}

TEST(RegistrationTest, RejectsDiskOfAnotherCluster) {
  ModelCluster cluster;
  cluster.StartNode(9, {.cluster_id = 42, .incarnation = 7});
  cluster.RunUntil([&] { return cluster.nodes[9]->rejection.has_value(); });
  EXPECT_THAT(cluster.nodes[9]->rejection->ToString(), HasSubstr("belongs to cluster"));
  EXPECT_EQ(cluster.GetMap().FindNode(9), nullptr);
}

TEST(RegistrationTest, RepeatedRegistrationKeepsIncarnation) {
  ModelCluster cluster;
  cluster.StartNode(9);
  for (int round = 0; round < 200; ++round) {
    cluster.simulation.RunFor(3ms);
    cluster.network.ResetConnections(cluster.nodes[9]->process.host());
  }
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.nodes[9]->GetMember().incarnation, 1);
}

// Disks are never damaged here, so the cluster must always recover.
TEST(ViewChangeTest, ConvergesAfterRandomFaults) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    const auto node_count = static_cast<uint32_t>(2 + seed % 6);
    ModelCluster cluster({.node_count = node_count,
                          .bucket_count = 16,
                          .partner_count = 3,
                          .seed = seed,
                          .store = {.stale_read_probability = 0.2,
                                    .empty_read_probability = 0.05,
                                    .error_probability = 0.05}});
    SimRandom& random = cluster.simulation.random();
    for (int step = 0; step < 30; ++step) {
      const auto node = static_cast<NodeId>(random.DrawIndex(node_count));
      const size_t index = random.DrawIndex(ModelCluster::kControllerCount);
      SimProcess& process =
          random.DrawBool(0.7) ? cluster.nodes[node]->process : *cluster.controllers[index].process;
      const HostIndex host = process.host();
      const HostIndex other_host = random.DrawIndex(cluster.network.host_count());
      const Duration duration = random.DrawDuration(1ms, 5s);
      switch (random.DrawIndex(4)) {
        case 0:
          cluster.StartNode(node, cluster.KillNode(node));
          break;
        case 1:
          cluster.KillController(index);
          cluster.StartController(index, cluster.store);
          break;
        case 2:
          process.Pause();
          cluster.simulation.Schedule(duration, [handle = process.handle()] {
            if (*handle != nullptr) (*handle)->Resume();
          });
          break;
        default:
          cluster.network.BlockPath(host, other_host);
          cluster.simulation.Schedule(duration, [&cluster, host, other_host] {
            cluster.network.UnblockPath(host, other_host);
          });
      }
      cluster.simulation.RunFor(random.DrawDuration(1ms, 2s));
      cluster.WriteAllBuckets();
    }
    cluster.simulation.RunFor(5s);
    cluster.RunUntilBalanced();
  }
}

}  // namespace
}  // namespace pairkv
