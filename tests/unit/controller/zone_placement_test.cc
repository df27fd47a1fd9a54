// Placement across zones, and their status. Every duration is simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/status_report.h"
#include "controller/zone_report.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv::zone_placement_test {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::Field;
using ::testing::HasSubstr;

ModelOptions MakeOptions(uint32_t node_count, uint32_t zone_count) {
  return {
      .node_count = node_count, .bucket_count = 512, .partner_count = 8, .zone_count = zone_count};
}

int64_t CountPairsInOneZone(const ModelCluster& cluster) {
  return std::ranges::count_if(cluster.GetMap().routes(), [&](const Route& route) {
    return cluster.GetZone(route.primary.node) == cluster.GetZone(route.backup.node);
  });
}

void ExpectEvenCopies(const ModelCluster& cluster) {
  const double mean_count =
      2.0 * cluster.options.bucket_count / static_cast<double>(cluster.nodes.size());
  for (const NodeSummary& node : cluster.GetStatus().nodes) {
    if (!cluster.nodes.contains(node.node)) continue;
    EXPECT_NEAR(node.primary_count + node.backup_count, mean_count, 3 + mean_count / 10)
        << node.node;
  }
}

TEST(ZonePlacementTest, PairsSpanZonesThroughTheLossAndReturnOfOne) {
  for (const uint32_t node_count : {3, 6, 12, 36}) {
    SCOPED_TRACE(node_count);
    ModelCluster cluster(MakeOptions(node_count, 3));
    EXPECT_EQ(CountPairsInOneZone(cluster), 0);
    ExpectEvenCopies(cluster);
    std::map<NodeId, ModelDisk> disks;
    for (NodeId node = 0; node < node_count; node += 3) disks[node] = cluster.KillNode(node);
    for (const auto& [node, disk] : disks) cluster.RunUntilEvacuated(node);
    EXPECT_EQ(CountPairsInOneZone(cluster), 0);
    cluster.RunUntilBalanced();
    ExpectEvenCopies(cluster);
    for (const auto& [node, disk] : disks) cluster.StartNode(node, disk);
    cluster.RunUntilBalanced();
    EXPECT_EQ(CountPairsInOneZone(cluster), 0);
    ExpectEvenCopies(cluster);
  }
}

TEST(ZonePlacementTest, LastZoneHoldsBothCopiesUntilAnotherReturns) {
  ModelCluster cluster(MakeOptions(6, 2));
  EXPECT_THAT(cluster.GetStatus().zones, Each(Field(&ZoneSummary::loss_problem, "")));
  for (const NodeId node : {0, 2, 4}) cluster.KillNode(node);
  cluster.RunUntilBalanced();
  const ClusterStatus status = DecodeStatus(EncodeStatus(cluster.GetStatus()));
  EXPECT_EQ(status.serving_bucket_count, 512);
  ASSERT_EQ(status.zones.size(), 2);
  EXPECT_EQ(status.zones[0].up_node_count, 0);
  EXPECT_EQ(status.zones[0].loss_problem, "");
  EXPECT_EQ(status.zones[1].loss_problem, "512 buckets have no complete copy outside it");
  for (const NodeId node : {0, 2, 4}) cluster.StartNode(node);
  cluster.RunUntilBalanced();
  EXPECT_EQ(CountPairsInOneZone(cluster), 0);
}

TEST(ZonePlacementTest, DrainKeepsPairsAcrossZones) {
  ModelCluster cluster(MakeOptions(12, 3));
  ASSERT_TRUE(
      cluster.RunCommand([](AdminClient& admin, auto done) { admin.DrainNode(4, std::move(done)); })
          .ok());
  cluster.RunUntil([&] {
    EXPECT_EQ(CountPairsInOneZone(cluster), 0);
    return cluster.GetStatus().nodes[4].state == NodeState::kDrained;
  });
}

TEST(ZonePlacementTest, RollingRestartAddsZonesThatOutlastTheControllers) {
  ModelCluster cluster(MakeOptions(9, 0));
  EXPECT_TRUE(cluster.GetStatus().zones.empty());
  cluster.zone_count = 3;
  ASSERT_GT(CountPairsInOneZone(cluster), 0);
  for (NodeId node = 0; node < 9; ++node) {
    cluster.StartNode(node, cluster.KillNode(node));
    cluster.RunUntilBalanced();
  }
  EXPECT_EQ(CountPairsInOneZone(cluster), 0);
  EXPECT_EQ(cluster.nodes[0]->map.nodes()[8].zone, "zone2");
  cluster.KillNode(8);
  cluster.RestartControllers(cluster.store);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[8].zone, "zone2");
}

TEST(ZonePlacementTest, SingleNodeOfANewZoneGetsAtMostTwiceTheMean) {
  ModelCluster cluster(MakeOptions(9, 1));
  cluster.zone_count = 2;
  cluster.StartNode(9);
  cluster.RunUntilBalanced();
  const ClusterStatus status = cluster.GetStatus();
  EXPECT_NEAR(status.nodes[9].primary_count + status.nodes[9].backup_count, 2 * 1024 / 10.0, 3);
  EXPECT_THAT(status.zones[0].loss_problem, HasSubstr("no complete copy outside it"));
}

TEST(ZonePlacementTest, LossNeedsTwoHostsAndMemoryOutsideTheZone) {
  ModelCluster cluster({.node_count = 2, .zone_count = 2});
  EXPECT_EQ(cluster.GetStatus().zones[0].loss_problem, "fewer than two hosts outside it are up");

  ModelCluster large_cluster({.node_count = 3, .bucket_count = 3, .zone_count = 3});
  const ClusterMap& map = large_cluster.GetMap();
  ClusterView view{.node_ids = {0, 1, 2}};
  MemoryLedger memory(map);
  for (const NodeId node : view.node_ids) {
    view.nodes.push_back(
        {.incarnation = 1, .host_hash = node, .is_usable = true, .is_responsive = true});
    control::MemoryReport report;
    report.set_capacity_bytes(node == 0 ? 250 : 1000);
    for (BucketId bucket = 0; bucket < 3; ++bucket) {
      control::MemoryReport::Copy& copy = *report.add_copies();
      copy.set_bucket(bucket);
      copy.set_memory_bytes(100);
    }
    memory.AddReport(node, report);
  }
  const std::vector<ZoneSummary> zones = SummarizeZones(map, view, memory);
  EXPECT_EQ(zones[0].loss_problem, "");
  EXPECT_THAT(zones[1].loss_problem, HasSubstr("memory for 550 of the 600 bytes"));
}

}  // namespace
}  // namespace pairkv::zone_placement_test
