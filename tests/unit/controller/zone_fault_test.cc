// Faults of a whole zone in clusters of any size. Every duration is simulated time.
#include <gtest/gtest.h>

#include "controller/pair_graph.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv::zone_fault_test {
namespace {

using namespace std::chrono_literals;

class ZoneFaultTest : public testing::TestWithParam<uint32_t> {
 protected:
  int64_t MeasureRepair(absl::FunctionRef<bool(const Route&)> is_expected) {
    const int64_t duration_ms = ToMilliseconds(cluster_.RunUntil([&] {
      const std::vector<Route>& routes = cluster_.GetMap().routes();
      return !routes.empty() && std::ranges::all_of(routes, [&](const Route& route) {
        return route.is_active && is_expected(route);
      });
    }));
    RecordProperty("repair_ms", static_cast<int>(duration_ms));
    return duration_ms;
  }

  static bool AvoidsFirstZone(const Route& route) {
    return route.primary.node % 3 != 0 && route.backup.node % 3 != 0;
  }

  HostIndex GetHost(NodeId node) { return cluster_.nodes[node]->process.host(); }

  const uint32_t node_count_ = GetParam();
  ModelCluster cluster_{{.node_count = node_count_,
                         .bucket_count = 16 * node_count_,
                         .partner_count = 8,
                         .zone_count = 3}};
};

TEST_P(ZoneFaultTest, SilentZoneIsOneFault) {
  for (NodeId node = 0; node < node_count_; node += 3) cluster_.nodes[node]->process.Pause();
  EXPECT_LT(MeasureRepair(AvoidsFirstZone), 200);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_evictions"), node_count_ / 3);
}

TEST_P(ZoneFaultTest, StandbyTakesOverOnTheReportsOfTheNodes) {
  cluster_.controllers[*cluster_.FindActiveController()].process->Pause();
  for (NodeId node = 0; node < node_count_; node += 3) cluster_.nodes[node]->process.Pause();
  EXPECT_LT(MeasureRepair(AvoidsFirstZone), 500);
  cluster_.simulation.RunFor(3s);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_takeovers"), 2);
}

TEST_P(ZoneFaultTest, TwoZonesLoseEachOther) {
  for (NodeId first = 1; first < node_count_; first += 3) {
    for (NodeId second = 2; second < node_count_; second += 3) {
      cluster_.network.BlockPath(GetHost(first), GetHost(second));
    }
  }
  EXPECT_LT(MeasureRepair([](const Route& route) { return !AvoidsFirstZone(route); }), 500);
  cluster_.simulation.RunFor(6s);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_cut_zone_links"), 1);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_cut_links"), 0);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_exclusions"), 0);
}

TEST_P(ZoneFaultTest, ControllerThatHearsOneZoneEvictsNobody) {
  const size_t active_index = *cluster_.FindActiveController();
  for (const size_t offset : {1, 2}) cluster_.KillController((active_index + offset) % 3);
  const HostIndex controller_host = cluster_.controllers[active_index].process->host();
  for (NodeId node = 0; node < node_count_; ++node) {
    if (node % 3 == 0) continue;
    cluster_.network.BlockPath(controller_host, GetHost(node));
    for (NodeId peer = 0; peer < node_count_; peer += 3) {
      cluster_.network.BlockPath(GetHost(peer), GetHost(node));
    }
  }
  cluster_.simulation.RunFor(15s);
  EXPECT_EQ(cluster_.GetControllerCounter("controller_evictions"), 0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ZoneFaultTest, testing::Values(6, 12, 36, 198));

TEST(TakeoverTest, StallOfTheControllerOfAHealthyClusterCausesNone) {
  ModelCluster cluster;
  SimProcess& process = *cluster.controllers[*cluster.FindActiveController()].process;
  process.Pause();
  cluster.simulation.RunFor(450ms);
  process.Resume();
  cluster.simulation.RunFor(2s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_takeovers"), 1);
}

// Each node of this cluster gets a heartbeat only every 300 ms.
TEST(TakeoverTest, LongerPingIntervalOfALargeClusterDoesNotDelayIt) {
  constexpr NodeId kNodeCount = 600;
  ModelCluster cluster({.node_count = kNodeCount,
                        .bucket_count = 4 * kNodeCount,
                        .partner_count = 8,
                        .zone_count = 3});
  cluster.controllers[*cluster.FindActiveController()].process->Pause();
  for (NodeId node = 0; node < kNodeCount; node += 3) cluster.nodes[node]->process.Pause();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.FindActiveController().has_value(); }), 300ms);
}

TEST(TakeoverTest, NodesThatKeepASuspectDoNotLoseAWorkingController) {
  constexpr NodeId kNodeCount = 600;
  ModelCluster cluster(
      {.node_count = kNodeCount, .bucket_count = kNodeCount, .monitors_peers = false});
  for (const auto& [node, model] : cluster.nodes) {
    model->agent->AddSuspect((node + 1) % kNodeCount, {});
  }
  cluster.simulation.RunFor(1s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_takeovers"), 1);
}

TEST(LargeClusterTest, EvaluationRateDoesNotGrowWithTheRateOfReports) {
  constexpr NodeId kNodeCount = 600;
  ModelCluster cluster(
      {.node_count = kNodeCount, .bucket_count = kNodeCount, .monitors_peers = false});
  const uint64_t initial_count = cluster.GetControllerCounter("controller_evaluations");
  for (NodeId node = 0; node < kNodeCount; ++node) {
    cluster.nodes[node]->agent->AddSuspect((node + 1) % kNodeCount, {});
    cluster.simulation.RunFor(200us);
    cluster.nodes[node]->agent->RemoveSuspect((node + 1) % kNodeCount);
  }
  // The 120 ms have room for 60 spacings of 2 ms.
  EXPECT_LE(cluster.GetControllerCounter("controller_evaluations") - initial_count, 61);
}

TEST(TakeoverTest, KilledControllerIsReplacedWithoutATimeout) {
  ModelCluster cluster;
  cluster.KillController(*cluster.FindActiveController());
  EXPECT_LT(cluster.RunUntil([&] { return cluster.FindActiveController().has_value(); }), 100ms);
  cluster.simulation.RunFor(3s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_takeovers"), 2);
}

// A lost packet delays a heartbeat by a retransmission timeout.
TEST(PacketLossTest, RetransmittedHeartbeatsExcludeNobody) {
  ModelCluster cluster({.node_count = 12, .partner_count = 8});
  const HostIndex host = cluster.controllers[*cluster.FindActiveController()].process->host();
  for (NodeId round = 0; round < 120; ++round) {
    const HostIndex node_host = cluster.nodes[round % 12]->process.host();
    cluster.network.BlockPath(host, node_host);
    cluster.simulation.RunFor(300ms);
    cluster.network.UnblockPath(host, node_host);
    cluster.simulation.RunFor(100ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_exclusions"), 0);
}

TEST(PacketLossTest, OccasionalReportsOfClientsDemoteNobody) {
  ModelCluster cluster;
  for (int round = 0; round < 20; ++round) {
    cluster.nodes[0]->agent->ReportUnreachableByClients(2);
    cluster.simulation.RunFor(1500ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_demotions"), 0);
}

}  // namespace
}  // namespace pairkv::zone_fault_test
