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

  // Each node below `reporter_count` keeps reporting the next one.
  void RunWithReports(Duration duration, NodeId reporter_count = kNodeCount) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kReportInterval) {
      for (NodeId node = 0; node < reporter_count; ++node) {
        if (!cluster_.nodes.contains(node)) continue;
        cluster_.nodes[node]->agent->ReportSuspect((node + 1) % kNodeCount, 80ms);
      }
      cluster_.simulation.RunFor(kReportInterval);
    }
  }

  void SetExtraLatency(NodeId node, Duration max_latency) {
    cluster_.network.SetExtraLatency(cluster_.nodes[node]->process.host(), max_latency);
  }

  uint64_t GetCounter(std::string_view name) { return cluster_.GetControllerCounter(name); }

  ModelCluster cluster_{{.node_count = kNodeCount, .bucket_count = 512}};
};

TEST_F(OverloadTest, NeitherFewBadNodesNorBriefCongestionAreAnOverload) {
  for (int round = 0; round < 100; ++round) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      for (NodeId bad_node = 0; bad_node < 4; ++bad_node) {
        cluster_.nodes[node]->agent->ReportSuspect(bad_node, 80ms);
        cluster_.nodes[bad_node]->agent->ReportSuspect(node, 80ms);
      }
    }
    cluster_.simulation.RunFor(kReportInterval);
  }
  for (int failover = 0; failover < 10; ++failover) {
    RunWithReports(300ms);
    cluster_.simulation.RunFor(1700ms);
  }
  EXPECT_EQ(GetCounter("controller_overloads"), 0);
}

TEST_F(OverloadTest, StallsInAnOverloadEvictNobody) {
  for (NodeId node = 0; node < 2; ++node) SetExtraLatency(node, 60ms);
  RunWithReports(1s);
  for (NodeId node = 2; node < 40; ++node) {
    cluster_.nodes[node]->process.Pause();
    RunWithReports(std::min<Duration>(280ms + 80ms * (node - 2), 1s));
    cluster_.nodes[node]->process.Resume();
  }
  EXPECT_EQ(GetCounter("controller_overloads"), 1);
  EXPECT_EQ(GetCounter("controller_evictions"), 0);
  EXPECT_EQ(GetCounter("controller_quarantines"), 0);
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
  EXPECT_EQ(GetCounter("controller_overloads"), 1);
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
  EXPECT_LT(cluster_.RunUntilEvacuated(30), 320ms);
}

// The pattern of a mass reconnect: all nodes are congested, and a few recover 3 s after the others.
TEST_F(OverloadTest, UnevenRecoveryCutsNoLinkAndDrainsNoNode) {
  const MapVersion version = cluster_.GetMap().version();
  for (NodeId node = 0; node < 4; ++node) SetExtraLatency(node, 20ms);
  RunWithReports(2s);
  for (Duration silence{}; silence < 3s; silence += kReportInterval) {
    for (NodeId node = 0; node < 4; ++node) {
      cluster_.nodes[node]->agent->ReportSuspect(node + 10, silence);
    }
    cluster_.simulation.RunFor(kReportInterval);
  }
  for (NodeId node = 0; node < 4; ++node) SetExtraLatency(node, 0ms);
  cluster_.simulation.RunFor(10s);
  EXPECT_EQ(cluster_.GetMap().version(), version);
}

TEST_F(OverloadTest, LinkThatStaysSilentIsCutDespiteAnOverload) {
  const Route route = cluster_.GetMap().GetRoute(0);
  RunWithReports(1s);
  cluster_.network.BlockPath(cluster_.nodes[route.primary.node]->process.host(),
                             cluster_.nodes[route.backup.node]->process.host());
  RunWithReports(5s);
  EXPECT_EQ(GetCounter("controller_cut_links"), 1);
}

}  // namespace
}  // namespace pairkv
