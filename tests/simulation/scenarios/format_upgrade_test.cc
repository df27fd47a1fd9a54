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
  Scenario scenario(/*bucket_count=*/28, OneRoundOptions(), /*max_format_version=*/1);
  SimCluster& cluster = scenario.cluster();
  SimProgram& stalled_node = *cluster.nodes().back();
  scenario.StartWorkload();
  stalled_node.storage->SetHealth(SimStorage::Health::kStalled);
  cluster.AllowLatestFormat();
  cluster.RunFor(kFailoverTimeout);
  for (SimProgram* node : cluster.nodes()) {
    EXPECT_EQ(HasVersionMarker(*node), node != &stalled_node) << node->name;
    EXPECT_EQ(GetFormatVersion(*node), 1) << node->name;
  }
  stalled_node.storage->SetHealth(SimStorage::Health::kHealthy);
  scenario.FinishAndCheck();
  EXPECT_EQ(GetFormatVersion(stalled_node), kMaxFormatVersion);
}

TEST(FormatUpgradeScenario, NewOperationCodesAreRefusedInTheOldFormat) {
  Scenario scenario(/*bucket_count=*/28, OneRoundOptions(), /*max_format_version=*/2);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const auto execute = [&] {
    const auto result = std::make_shared<std::optional<Result>>();
    SimProgram& client = scenario.GetClient(0);
    client.process->Schedule({}, [&] {
      client.client->Execute(
          {MakeIncrement(keys[0]), {.code = OpCode::kExpireIf, .key = keys[1], .number = 1}}, {},
          [result](Result value) { *result = std::move(value); });
    });
    return scenario.WaitForResult(*result);
  };
  EXPECT_EQ(execute().error, ErrorCode::kInvalidOperation);
  scenario.cluster().AllowLatestFormat();
  scenario.cluster().RunFor(kFailoverTimeout);
  EXPECT_TRUE(execute().is_committed());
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
