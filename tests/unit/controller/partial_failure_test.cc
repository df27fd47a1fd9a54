// Faults that involve many nodes, or only their links. Every duration is simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/failure_detector.h"
#include "controller/status_report.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

void StartDrain(ModelCluster& cluster, NodeId node) {
  ASSERT_TRUE(cluster
                  .RunCommand([&](AdminClient& admin, auto done) {
                    admin.DrainNode(node, std::move(done));
                  })
                  .ok());
}

absl::Status CheckSafeToStop(ModelCluster& cluster, NodeId node) {
  return cluster.RunCommand(
      [&](AdminClient& admin, auto done) { admin.CheckSafeToStop(node, std::move(done)); });
}

void CutLink(ModelCluster& cluster, NodeId first, NodeId second) {
  cluster.network.BlockPath(cluster.nodes[first]->process.host(),
                            cluster.nodes[second]->process.host());
}

TEST(PartialFailureTest, DrainFinishesWhileALinkOfTwoOtherNodesIsCut) {
  ModelCluster cluster;
  CutLink(cluster, 0, 1);
  cluster.simulation.RunFor(3s);
  StartDrain(cluster, 5);
  EXPECT_LT(cluster.RunUntilEvacuated(5), 10s);
  cluster.RunUntilBalanced();
  EXPECT_EQ(cluster.GetStatus().nodes[1].primary_count, 0);
  EXPECT_EQ(cluster.GetControllerCounter("controller_cancelled_moves"), 0);
}

TEST(PartialFailureTest, StoppedDrainedNodesDoNotSuspendEviction) {
  ModelCluster cluster({.node_count = 7});
  for (NodeId node = 3; node < 7; ++node) StartDrain(cluster, node);
  for (NodeId node = 3; node < 7; ++node) cluster.RunUntilEvacuated(node);
  for (NodeId node = 3; node < 7; ++node) cluster.KillNode(node);
  cluster.simulation.RunFor(10s);
  ASSERT_FALSE(cluster.GetStatus().is_eviction_suspended);
  cluster.KillNode(0);
  EXPECT_LT(cluster.RunUntilEvacuated(0), 200ms);
}

TEST(PartialFailureTest, HostWithMostNodesFailsOver) {
  ModelCluster cluster({.node_count = 7, .nodes_per_host = 3});
  for (const NodeId node : {4, 5}) {
    StartDrain(cluster, node);
    cluster.RunUntilEvacuated(node);
    cluster.KillNode(node);
  }
  cluster.simulation.RunFor(5s);
  for (NodeId node = 0; node < 3; ++node) cluster.nodes[node]->process.Pause();
  Duration duration{};
  for (NodeId node = 0; node < 3; ++node) duration += cluster.RunUntilEvacuated(node);
  EXPECT_LT(duration, 500ms);
}

// Four nodes that answer each ping after 80 ms. Node 0 always suspects node 1.
class DistantNodes final : public FailureDetector::Delegate {
 public:
  explicit DistantNodes(Runtime& runtime) : runtime_(runtime) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      detector_.AddNode({.node = node, .is_up = true, .host = std::to_string(node)},
                        /*is_excluded=*/false);
      detector_.SetConnected(node, true);
    }
  }

  ClusterView BuildView() const {
    ClusterView view{.nodes = std::vector<NodeView>(kNodeCount)};
    detector_.DescribeHealth(view);
    return view;
  }

 private:
  static constexpr NodeId kNodeCount = 4;

  void SendPing(NodeId node) override {
    runtime_.Schedule(80ms, [this, node] {
      FailureDetector::NodeReport report{.is_pong = true};
      if (node == 0) report.suspects.emplace_back(1, 10ms);
      detector_.RecordReport(node, report);
    });
  }
  void ProbeProcess(NodeId /*node*/) override {}
  size_t CountPartners(NodeId /*node*/) const override { return kNodeCount - 1; }
  void OnHealthChange() override {}

  Runtime& runtime_;
  const ControllerTuning tuning_;
  FailureDetector detector_{runtime_, tuning_, /*drains_slow_nodes=*/true, *this};
};

TEST(PartialFailureTest, DistantControllerDetectsACutLink) {
  Simulation simulation(/*seed=*/1);
  SimNetwork network(simulation);
  SimProcess process(network, "controller");
  DistantNodes nodes(process);
  simulation.RunFor(1s);
  EXPECT_TRUE(nodes.BuildView().IsLinkCut(0, 1));
  for (int step = 0; step < 20; ++step) {
    simulation.RunFor(10ms);
    ASSERT_TRUE(nodes.BuildView().nodes[2].is_responsive);
  }
}

// Every heartbeat of node 0 has a pending sync that is older than the failure timeout.
TEST(PartialFailureTest, LateHeartbeatsDelayTheDetectionOfACutLinkForALimitedTime) {
  ModelCluster cluster({.drains_slow_nodes = false});
  CutLink(cluster, 0, 1);
  for (int step = 0; step < 400; ++step) {
    cluster.nodes[0]->stall_start_time = cluster.simulation.now() - 40ms;
    cluster.simulation.RunFor(10ms);
  }
  EXPECT_EQ(cluster.GetControllerCounter("controller_cut_links"), 1);
}

TEST(PartialFailureTest, NodeIsNotSafeToStopIfTheRemainingLinkIsCut) {
  ModelCluster cluster({.node_count = 3});
  EXPECT_TRUE(CheckSafeToStop(cluster, 2).ok());
  CutLink(cluster, 0, 1);
  cluster.simulation.RunFor(3s);
  EXPECT_THAT(CheckSafeToStop(cluster, 2).ToString(), testing::HasSubstr("a working link"));
  EXPECT_TRUE(CheckSafeToStop(cluster, 1).ok());
}

TEST(PartialFailureTest, StatusShowsACutLinkAndTheBucketsThatNeedIt) {
  ModelCluster cluster({.node_count = 2});
  CutLink(cluster, 0, 1);
  cluster.simulation.RunFor(3s);
  const ClusterStatus status = DecodeStatus(EncodeStatus(cluster.GetStatus()));
  EXPECT_EQ(status.serving_bucket_count, 0);
  EXPECT_THAT(status.nodes[0].cut_peers, testing::ElementsAre(1));
  ASSERT_FALSE(status.refusals.empty());
  EXPECT_THAT(status.refusals[0].reason, testing::HasSubstr("is cut"));
}

TEST(PartialFailureTest, ClusterWithAnUnfinishedDrainIsNotBalanced) {
  ModelCluster cluster({.node_count = 2});
  StartDrain(cluster, 1);
  cluster.simulation.RunFor(2s);
  EXPECT_FALSE(cluster.GetStatus().is_balanced);
}

TEST(PartialFailureTest, TimeoutOfAMoveDoubles) {
  ModelCluster cluster({.node_count = 3, .bucket_count = 1});
  for (auto& [node, process] : cluster.nodes) process->accepts_copies = false;
  StartDrain(cluster, cluster.GetMap().GetRoute(0).backup.node);
  cluster.simulation.RunFor(8s + 16s + 32s + 2s);
  EXPECT_EQ(cluster.GetControllerCounter("controller_cancelled_moves"), 3);
}

}  // namespace
}  // namespace pairkv
