#include "persistence/log_format.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::format_upgrade_test {
namespace {

using std::chrono::milliseconds;

bool HasVersionMarker(SimProgram& node) {
  return node.storage->files().contains(GetVersionMarkerName(kMaxFormatVersion));
}

TEST(FormatUpgradeScenario, NoNodeWritesTheNewFormatBeforeEveryDirectoryIsMarked) {
  Scenario scenario(/*bucket_count=*/28, OneRoundOptions(), kMinWritableFormatVersion);
  SimCluster& cluster = scenario.cluster();
  SimProgram& stalled_node = *cluster.nodes().back();
  scenario.StartWorkload();
  stalled_node.storage->SetHealth(SimStorage::Health::kStalled);
  cluster.AllowLatestFormat();
  cluster.RunFor(kFailoverTimeout);
  for (SimProgram* node : cluster.nodes()) {
    EXPECT_EQ(HasVersionMarker(*node), node != &stalled_node) << node->name;
    EXPECT_EQ(GetFormatVersion(*node), kMinWritableFormatVersion) << node->name;
  }
  stalled_node.storage->SetHealth(SimStorage::Health::kHealthy);
  scenario.FinishAndCheck();
  EXPECT_EQ(GetFormatVersion(stalled_node), kMaxFormatVersion);
}

TEST(FormatUpgradeScenario, EmptyDirectoryIsMarkedBeforeItsNodeIsReady) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  SimProgram& node = *cluster.nodes().back();
  // The order in which the marker and the first batch become durable is random.
  node.storage->options().max_latency = milliseconds(20);
  for (int count = 0; count < 10; ++count) {
    cluster.KillProgram(node);
    scenario.WaitForFailover(node);
    node.storage->files().clear();
    cluster.StartProgram(node);
    ASSERT_TRUE(
        cluster.RunUntil([&] { return node.node->GetStatus().is_ready; }, kFailoverTimeout));
    EXPECT_TRUE(HasVersionMarker(node));
  }
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::format_upgrade_test
