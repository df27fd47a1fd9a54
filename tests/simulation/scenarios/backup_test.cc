// The rules of a cut that random faults rarely reach. backup_check.cc covers the others.
#include <gmock/gmock.h>

#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::backup_test {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

Scenario::FramePredicate MatchCutRequest(CutStep step, const SimProgram& receiver) {
  return [step, &receiver](const SimFrame& frame) {
    CutRequest request;
    return frame.type == CutRequest::kType && frame.receiver == receiver.name &&
           Decode(frame.payload, request) && request.step == step;
  };
}

// One client writes `cause` and then `effect`, whose primary takes its snapshot after `delay`. The
// backup's process is suspended meanwhile, so no clock of its own tells it about the delay.
void RunWritesAroundALateSnapshot(Duration delay, bool suspends_backup) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string& cause = keys[0];
  const std::string& effect = keys[1];
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage);
  scenario.RunUntilFrame(MatchCutRequest(CutStep::kHold, scenario.GetPrimary(effect)),
                         FrameAction::kHold);
  if (suspends_backup) backup.process().Pause(/*freeze_clock=*/true);
  scenario.cluster().RunFor(milliseconds(5));
  const Time end_time = scenario.now() + delay;
  const Scenario::PendingResult& first = scenario.StartCall(1, {MakeSet(cause, "1")});
  if (scenario.cluster().RunUntil([&] { return first.has_value(); }, delay)) {
    scenario.StartCall(1, {MakeSet(effect, "1")});
  }
  scenario.cluster().RunFor(end_time - scenario.now());
  scenario.network().ReleaseHeldFrames();
  if (suspends_backup) backup.process().Resume();
  const StoredValues values = backup.WaitForValues();
  EXPECT_TRUE(values.contains(cause) || !values.contains(effect));
  EXPECT_TRUE(scenario.WaitForResult(first).is_committed());
}

void RunSnapshotWithinTheHold() { RunWritesAroundALateSnapshot(milliseconds(35), false); }
void RunSnapshotAfterTheHold() { RunWritesAroundALateSnapshot(3 * CreateOptions().max_hold, true); }

// The primary takes its snapshot with a write that its backup never receives.
void RunSnapshotOfALostWrite() {
  Scenario scenario;
  const std::string key = scenario.FindKeysOnSeparateNodes(1).front();
  scenario.Write(key, "committed");
  SimProgram& primary = scenario.GetPrimary(key);
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage);
  scenario.RunUntilFrame(MatchCutRequest(CutStep::kHold, primary), FrameAction::kHold);
  std::vector<SimProgram*> servers = scenario.cluster().controllers();
  for (SimProgram* node : scenario.cluster().nodes()) {
    if (node != &primary) servers.push_back(node);
  }
  scenario.CutLinks(primary, servers);
  scenario.StartCall(1, {MakeSet(key, "lost")}, {.timeout = milliseconds(20)});
  scenario.cluster().RunFor(milliseconds(3));
  scenario.network().ReleaseHeldFrames();
  scenario.WaitForFailover(primary);
  ASSERT_EQ(scenario.Read(key), "committed");
  EXPECT_EQ(backup.WaitForValues()[key].value, "committed");
}

// The client has returned, but no bucket has learned the outcome.
void RunSnapshotOfAPreparedTrade() {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const Scenario::PendingResult& result = scenario.StartCall(1, MakeTrade(keys));
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    const bool is_from_client = frame.sender == scenario.GetClient(1).name;
    return is_from_client && result ? FrameAction::kHold : FrameAction::kDeliver;
  });
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage);
  EXPECT_EQ(backup.WaitForValues().size(), keys.size());
  EXPECT_EQ(backup.WaitForResult()->committed_write_count, keys.size());
  scenario.cluster().set_frame_hook(nullptr);
}

TEST(BackupScenario, TradeThatIsPreparedEverywhereIsIncluded) { RunSnapshotOfAPreparedTrade(); }
TEST(BackupScenario, NoWriteCommitsUntilEveryNodeHasItsSnapshot) { RunSnapshotWithinTheHold(); }
TEST(BackupScenario, CutIsRepeatedIfAHoldTimesOut) { RunSnapshotAfterTheHold(); }
TEST(BackupScenario, SnapshotOfAReplacedPrimaryIsDiscarded) { RunSnapshotOfALostWrite(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(BackupScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kCutWithoutHold, RunSnapshotWithinTheHold);
  ExpectFailureWithPlantedBug(PlantedBug::kCutReleasedEarly, RunSnapshotWithinTheHold);
  ExpectFailureWithPlantedBug(PlantedBug::kCutIgnoresHoldTimeout, RunSnapshotAfterTheHold);
  ExpectFailureWithPlantedBug(PlantedBug::kUnconfirmedSnapshot, RunSnapshotOfALostWrite);
  ExpectFailureWithPlantedBug(PlantedBug::kCutIgnoresVotes, RunSnapshotOfAPreparedTrade);
}
#endif

void WriteKilobyteValues(Scenario& scenario, int key_count) {
  for (int index = 0; index < key_count; ++index) {
    scenario.Write(fmt::format("key{}", index), std::string(1000, 'v'));
  }
}

TEST(BackupScenario, FailoverDuringTheReadRepeatsOnlyTheFailedNodesBuckets) {
  Scenario scenario;
  WriteKilobyteValues(scenario, 400);
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage, {.page_bytes = 2000});
  SimProgram& node = *scenario.RunUntilFrame(MessageType::kSnapshotPage, FrameAction::kHold).sender;
  scenario.cluster().KillProgram(node);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(backup.WaitForValues().size(), 400);
  EXPECT_EQ(backup.GetProgress().cut_count, 2);
  EXPECT_LT(backup.GetProgress().received_bytes, 450'000);
}

TEST(BackupScenario, BucketsThatMoveAwayAreReadFromTheSameCut) {
  Scenario scenario;
  WriteKilobyteValues(scenario, 400);
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage, {.page_bytes = 2000});
  SimProgram& node = *scenario.RunUntilFrame(MessageType::kSnapshotPage, FrameAction::kHold).sender;
  scenario.cluster().admin().DrainNode(node.index, [](const absl::Status& /*status*/) {});
  ASSERT_TRUE(scenario.cluster().PollUntil([&] { return node.node->SummarizeCopies().empty(); },
                                           std::chrono::seconds(4)));
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(backup.WaitForValues().size(), 400);
  EXPECT_EQ(backup.GetProgress().cut_count, 1);
}

TEST(BackupScenario, UnchangedBucketsAreNotStoredAgainAfterTheirPrimaryFails) {
  Scenario scenario;
  WriteKilobyteValues(scenario, 400);
  MemoryBackupStorage storage;
  StoredValues expected = BackupRun(scenario.cluster(), storage).WaitForValues();
  SimProgram& primary = scenario.GetPrimary("key1");
  scenario.cluster().KillProgram(primary);
  scenario.WaitForFailover(primary);
  ASSERT_TRUE(scenario.Execute(1, {{OpCode::kDelete, 0, "key1"}}).is_committed());
  expected.erase("key1");
  EXPECT_EQ(BackupRun(scenario.cluster(), storage).WaitForValues(), expected);
  EXPECT_LT(storage.files.at(FormatDataFileName(2)).size(), 100);
}

TEST(BackupScenario, ConcurrentBackupsBothFinish) {
  Scenario scenario;
  scenario.Write("key", "value");
  MemoryBackupStorage first_storage;
  MemoryBackupStorage second_storage;
  BackupRun first(scenario.cluster(), first_storage);
  BackupRun second(scenario.cluster(), second_storage);
  EXPECT_EQ(first.WaitForValues().size(), 1);
  EXPECT_EQ(second.WaitForValues().size(), 1);
}

TEST(BackupScenario, EvictedNodeThatAnswersFirstDelaysNoCut) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  scenario.Write("key", "old");
  SimProgram& evicted_node = scenario.GetPrimary("key");
  std::vector<SimProgram*> others = cluster.nodes();
  std::erase(others, &evicted_node);
  scenario.CutLinks(evicted_node, others);
  scenario.CutLinks(evicted_node, cluster.controllers());
  scenario.WaitForFailover(evicted_node);
  scenario.Write("key", "new");
  cluster.RunFor(std::chrono::seconds(5));  // For the moves that follow the failover.
  for (const SimProgram* node : others) {
    scenario.network().SetExtraLatency(node->host, milliseconds(2));
  }
  MemoryBackupStorage storage;
  BackupRun backup(cluster, storage, {.timeout = std::chrono::seconds(1)});
  ASSERT_EQ(backup.WaitForResult().status(), absl::OkStatus());
  EXPECT_EQ(backup.WaitForValues()["key"].value, "new");
  EXPECT_EQ(backup.GetProgress().hold_count, 1);
}

TEST(BackupScenario, BucketWithoutAPairFailsTheBackupAndDelaysNoCommit) {
  Scenario scenario;
  SimProgram& primary = scenario.GetPrimary("key");
  scenario.cluster().KillProgram(scenario.GetBackup("key"));
  scenario.cluster().KillProgram(primary);
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage, {.timeout = std::chrono::seconds(3)});
  EXPECT_THAT(std::string(backup.WaitForResult().status().message()),
              HasSubstr("had no serving primary"));
  EXPECT_EQ(backup.GetProgress().hold_count, 0);
  EXPECT_TRUE(absl::IsNotFound(BackupReader::Open(storage, std::nullopt).status()));
}

}  // namespace
}  // namespace pairkv::backup_test
