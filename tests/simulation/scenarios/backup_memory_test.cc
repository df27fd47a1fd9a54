// The memory and the frames that a backup costs a serving node.
#include <gmock/gmock.h>

#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::backup_memory_test {
namespace {

constexpr size_t kValueBytes = 1'000'000;
constexpr size_t kValueCount = 12;

// Returns the keys, which are in the bucket of `tag`.
std::vector<std::string> WriteLargeValues(Scenario& scenario, const std::string& tag) {
  std::vector<std::string> keys;
  for (size_t index = 0; index < kValueCount; ++index) {
    scenario.Write(keys.emplace_back(fmt::format("{{{}}}{}", tag, index)),
                   std::string(kValueBytes, 'v'));
  }
  return keys;
}

// A snapshot may then preserve only eight of the large values.
void LimitNodeMemory(SimCluster& cluster) {
  for (SimProgram* node : cluster.nodes()) {
    cluster.KillProgram(*node);
    node->memory_limit_bytes = 100'000'000;
    cluster.StartProgram(*node);
  }
  cluster.RunFor(std::chrono::seconds(10));
  ASSERT_TRUE(WaitForCheck(cluster, CheckServing, kRecoveryTimeout).ok());
}

TEST(BackupMemoryScenario, PreparedWriteOfLargeValuesMakesNoLargeFrame) {
  Scenario scenario(kTwoRounds);
  std::vector<Operation> appends;
  for (const std::string& tag : scenario.FindKeysOnSeparateNodes(2)) {
    for (const std::string& key : WriteLargeValues(scenario, tag)) {
      appends.push_back({OpCode::kAppend, 0, key, "", std::string(kValueBytes / 2, 'a')});
    }
    appends.push_back({OpCode::kAppend, 0, tag, "", "new"});
  }
  size_t max_page_bytes = 0;
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kSnapshotPage) {
      max_page_bytes = std::max(max_page_bytes, frame.payload.size());
    }
    return frame.type == MessageType::kDecision ? FrameAction::kHold : FrameAction::kDeliver;
  });
  ASSERT_TRUE(scenario.Execute(1, appends).is_committed());
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage);
  const StoredValues values = backup.WaitForValues();
  scenario.cluster().set_frame_hook(nullptr);
  EXPECT_EQ(backup.WaitForResult()->committed_write_count, 1);
  EXPECT_THAT(max_page_bytes,
              testing::AllOf(testing::Gt(kValueBytes), testing::Lt(3 * kValueBytes)));
  for (const Operation& append : appends) {
    const std::string previous(append.value == "new" ? 0 : kValueBytes, 'v');
    EXPECT_TRUE(values.at(append.key).value == previous + append.value) << append.key;
  }
}

TEST(BackupMemoryScenario, BackupFailsSoonIfReplacedValuesExceedTheMemoryBudget) {
  Scenario scenario;
  LimitNodeMemory(scenario.cluster());
  WriteLargeValues(scenario, "tag");
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage, {.node_bytes_per_second = kValueBytes / 3});
  for (size_t cut_count = 1; !backup.is_done(); ++cut_count) {
    scenario.cluster().RunUntil(
        [&] { return backup.is_done() || backup.GetProgress().cut_count >= cut_count; },
        kRecoveryTimeout);
    WriteLargeValues(scenario, "tag");
  }
  EXPECT_THAT(backup.WaitForResult().status().ToString(), testing::HasSubstr("--node-rate-mb"));
  EXPECT_LE(backup.GetProgress().cut_count, 5);
}

TEST(BackupMemoryScenario, SmallChangesToLargeValuesNeedNoSecondCut) {
  Scenario scenario;
  LimitNodeMemory(scenario.cluster());
  const std::vector<std::string> keys = WriteLargeValues(scenario, "tag");
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage, {.node_bytes_per_second = 4 * kValueBytes});
  while (!backup.is_done()) {
    for (const std::string& key : keys) scenario.Execute(1, {{OpCode::kAppend, 0, key, "", "a"}});
    scenario.cluster().RunFor(std::chrono::milliseconds(100));
  }
  EXPECT_TRUE(backup.WaitForResult().ok());
  EXPECT_EQ(backup.GetProgress().cut_count, 1);
}

}  // namespace
}  // namespace pairkv::backup_memory_test
