#include <gmock/gmock.h>

#include "agent/control.pb.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLastNode = 5;

// A cluster of format version 4 in which only `kLastNode` still runs a program of that version.
class FormatUpgradeTest : public testing::Test {
 protected:
  FormatUpgradeTest() {
    RestartControllers(5);
    for (NodeId node = 0; node < kLastNode; ++node) RestartNode(node, 5);
    cluster_.RunUntilBalanced();
  }

  void RestartControllers(uint32_t max_format_version) {
    cluster_.controller_format_version = max_format_version;
    cluster_.RestartControllers(cluster_.store);
    cluster_.RunUntilBalanced();
  }

  void RestartNode(NodeId node, uint32_t max_format_version) {
    cluster_.node_format_version = max_format_version;
    cluster_.StartNode(node, cluster_.KillNode(node));
  }

  void ExpectFormat(const ClusterFormat& expected) {
    cluster_.simulation.RunFor(3s);
    EXPECT_EQ(cluster_.GetStatus().format_version, expected.active_version);
    for (const auto& [id, node] : cluster_.nodes) EXPECT_EQ(node->format, expected) << id;
    // A controller refuses a head with a version that it does not read.
    control::Head head;
    ASSERT_TRUE(head.ParseFromString(cluster_.store.state().at("log/head")));
    EXPECT_EQ(head.format_version(), expected.required_version);
  }

  ModelCluster cluster_{{.max_format_version = 4}};
};

TEST(FormatVersionTest, NewClusterWelcomesNodesWithTheLatestFormat) {
  ModelCluster cluster;
  cluster.StartNode(6);
  cluster.RunUntil([&] { return cluster.nodes[6]->GetMember().incarnation != 0; }, 10us);
  for (const auto& [id, node] : cluster.nodes) {
    EXPECT_EQ(node->format, (ClusterFormat{kMaxFormatVersion, kMaxFormatVersion})) << id;
  }
}

TEST_F(FormatUpgradeTest, RisesAfterTheLastNodeAndNeverFalls) {
  ExpectFormat({4, 4});
  RestartNode(kLastNode, 5);
  ExpectFormat({5, 5});
  RestartControllers(4);
  RestartNode(0, 5);
  ExpectFormat({5, 5});
}

TEST_F(FormatUpgradeTest, SurvivesACheckpoint) {
  RestartNode(kLastNode, 5);
  for (int count = 0; count < 10'000; ++count) {
    if (cluster_.GetControllerCounter("controller_checkpoints") > 0) break;
    cluster_.WriteAllBuckets();
    cluster_.simulation.RunFor(1s);
  }
  ASSERT_GT(cluster_.GetControllerCounter("controller_checkpoints"), 0);
  RestartControllers(4);
  ExpectFormat({5, 5});
}

TEST_F(FormatUpgradeTest, WaitsForANodeThatIsDownUntilItIsRemoved) {
  cluster_.KillNode(kLastNode);
  RestartControllers(5);
  ExpectFormat({4, 4});
  EXPECT_TRUE(cluster_
                  .RunCommand([](AdminClient& admin, AdminClient::CommandCallback done) {
                    admin.RemoveNode(kLastNode, std::move(done));
                  })
                  .ok());
  ExpectFormat({5, 5});
}

TEST_F(FormatUpgradeTest, WaitsForANodeThatWasRolledBack) {
  RestartNode(0, 4);
  cluster_.RunUntilBalanced();
  RestartNode(kLastNode, 5);
  ExpectFormat({4, 4});
}

TEST_F(FormatUpgradeTest, MaxFormatVersionHoldsTheCluster) {
  RestartControllers(4);
  RestartNode(kLastNode, 5);
  ExpectFormat({4, 4});
  RestartControllers(5);
  ExpectFormat({5, 5});
}

TEST_F(FormatUpgradeTest, NextControllerActivatesOnceEveryVersionMarkerIsDurable) {
  cluster_.nodes[0]->writes_version_marker = false;
  RestartNode(kLastNode, 5);
  ExpectFormat({5, 4});
  RestartControllers(4);
  ExpectFormat({5, 4});
  cluster_.nodes[0]->disk.marked_format_version = 5;
  ExpectFormat({5, 5});
}

TEST_F(FormatUpgradeTest, RefusesAnOlderNodeAfterwards) {
  RestartNode(kLastNode, 5);
  ExpectFormat({5, 5});
  RestartNode(0, 4);
  cluster_.StartNode(6);
  cluster_.simulation.RunFor(1s);
  for (const NodeId node : {0, 6}) {
    EXPECT_EQ(cluster_.nodes[node]->rejection,
              absl::FailedPreconditionError(fmt::format(
                  "the cluster needs format version 5, but the program of node {} reads "
                  "only up to version 4; upgrade that program",
                  node)));
  }
  EXPECT_EQ(cluster_.GetMap().FindNode(6), nullptr);
}

}  // namespace
}  // namespace pairkv
