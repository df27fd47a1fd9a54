// Scenarios 2 to 8 of docs/testing.md: confirmed reads, view changes and disks.
#include <gmock/gmock.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::replication_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

const std::string kKey = "key";

// Keeps `primary` and client 0 from learning a newer map, apart from what its partners tell it.
void ConfineClientToPrimary(Scenario& scenario, SimProgram& primary) {
  std::vector<SimProgram*> other_nodes = scenario.cluster().nodes();
  std::erase(other_nodes, &primary);
  scenario.CutLinks(scenario.GetClient(0), other_nodes);
  scenario.CutLinks(primary, scenario.cluster().controllers());
}

void ExpectNotStale(const Result& result) {
  if (result.outcome == Outcome::kCommitted) {
    EXPECT_EQ(result.results[0].value, "new");
  } else {
    EXPECT_EQ(result.outcome, Outcome::kUnavailable);
  }
}

TEST(ReadScenario, Row02ResumedPrimaryServesNoStaleRead) {
  for (const bool freezes_clock : {false, true}) {
    Scenario scenario;
    scenario.Write(kKey, "old", /*client_index=*/0);
    SimProgram& primary = scenario.GetPrimary(kKey);
    ConfineClientToPrimary(scenario, primary);
    primary.process->Pause(freezes_clock);
    scenario.StartCall(0, {MakeGet(kKey)});
    scenario.WaitForFailover(primary);
    scenario.Write(kKey, "new");
    const auto& late_read = scenario.StartCall(0, {MakeGet(kKey)});
    const auto request = scenario.RunUntilFrame(
        [](const SimFrame& frame) {
          return frame.type == MessageType::kRequest && frame.sender == "client0";
        },
        FrameAction::kDeliver);
    EXPECT_EQ(request.receiver, &primary);
    scenario.cluster().RunFor(milliseconds(5));
    primary.process->Resume();
    ExpectNotStale(scenario.WaitForResult(late_read));
    scenario.FinishAndCheck();
  }
}

TEST(ReadScenario, Row03DelayedConfirmationConfirmsNoLaterRead) {
  Scenario scenario;
  scenario.Write(kKey, "old", /*client_index=*/0);
  scenario.cluster().RunFor(milliseconds(100));
  SimProgram& primary = scenario.GetPrimary(kKey);
  const SimProgram& backup = scenario.GetBackup(kKey);
  ConfineClientToPrimary(scenario, primary);
  scenario.StartCall(0, {MakeGet(kKey)});
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kBatchAck && frame.sender == backup.name &&
               frame.receiver == primary.name;
      },
      FrameAction::kHold);
  // While paused, the primary cannot time out the confirmation.
  primary.process->Pause(/*freeze_clock=*/true);
  scenario.WaitForFailover(primary);
  scenario.Write(kKey, "new");
  const auto& late_read = scenario.StartCall(0, {MakeGet(kKey)});
  primary.process->Resume();
  scenario.cluster().RunFor(milliseconds(5));
  scenario.network().ReleaseHeldFrames();
  ExpectNotStale(scenario.WaitForResult(late_read));
  scenario.FinishAndCheck();
}

TEST(ViewChangeScenario, Row04BucketRefusesWithOnlyAnOutdatedCopy) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  scenario.Write(kKey, "old");
  SimProgram& outdated = scenario.GetPrimary(kKey);
  cluster.KillProgram(outdated);
  scenario.WaitForFailover(outdated);
  scenario.Write(kKey, "new");
  for (SimProgram* member : {&scenario.GetPrimary(kKey), &scenario.GetBackup(kKey)}) {
    cluster.KillProgram(*member);
  }
  cluster.StartProgram(outdated);
  cluster.RunFor(seconds(5));
  EXPECT_EQ(scenario.Execute(0, {MakeGet(kKey)}).outcome, Outcome::kUnavailable);
  const absl::StatusOr<ClusterStatus> status = cluster.FetchStatus();
  ASSERT_TRUE(status.ok());
  EXPECT_THAT(status->refusals, testing::Contains(testing::Field(&BucketRefusal::bucket,
                                                                 scenario.GetRoute(kKey).bucket)));
  scenario.FinishAndCheck();
  EXPECT_EQ(scenario.Read(kKey), "new");
}

TEST(ViewChangeScenario, Row05ValueOnceReadSurvivesACutBetweenThePair) {
  for (const bool cuts_acknowledgements : {false, true}) {
    Scenario scenario;
    scenario.Write(kKey, "old");
    SimProgram& primary = scenario.GetPrimary(kKey);
    const HostIndex backup_host = scenario.GetBackup(kKey).host;
    scenario.BlockPath(cuts_acknowledgements ? backup_host : primary.host,
                       cuts_acknowledgements ? primary.host : backup_host);
    scenario.StartCall(1, {MakeSet(kKey, "new")});
    scenario.cluster().RunFor(milliseconds(10));
    const auto& early_read = scenario.StartCall(0, {MakeGet(kKey)});
    scenario.cluster().RunFor(milliseconds(10));
    EXPECT_FALSE(early_read.has_value()) << "the primary answered without its backup";
    scenario.cluster().KillProgram(primary);
    scenario.WaitForFailover(primary);
    const Result first_read = scenario.WaitForResult(early_read);
    scenario.FinishAndCheck();
    if (!first_read.results.empty() && first_read.results[0].value == "new") {
      EXPECT_EQ(scenario.Read(kKey), "new");
    }
  }
}

TEST(DiskScenario, Row06QuicklyRestartedPrimaryCatchesUpFirst) {
  for (const bool has_old_disk : {false, true}) {
    Scenario scenario;
    scenario.Write(kKey, "old");
    SimProgram& primary = scenario.GetPrimary(kKey);
    const SimStorage::Files old_files =
        has_old_disk ? primary.storage->files() : SimStorage::Files();
    scenario.Write(kKey, "new");
    scenario.cluster().KillProgram(primary);
    primary.storage->files() = old_files;
    primary.synced_end.reset();  // It would reveal the rollback.
    scenario.cluster().RunFor(milliseconds(1));
    scenario.cluster().StartProgram(primary);
    EXPECT_EQ(scenario.Read(kKey), "new");
    scenario.FinishAndCheck();
  }
}

TEST(DiskScenario, Row07PowerLossKeepsEveryWriteInEachRestartOrder) {
  for (const bool cuts_whole_cluster : {false, true}) {
    for (const bool starts_primary_first : {false, true}) {
      for (const bool corrupts_first : {false, true}) {
        SCOPED_TRACE(fmt::format("cuts_whole_cluster={} starts_primary_first={} corrupts_first={}",
                                 cuts_whole_cluster, starts_primary_first, corrupts_first));
        Scenario scenario;
        SimCluster& cluster = scenario.cluster();
        scenario.StartWorkload();
        cluster.RunFor(milliseconds(500));
        scenario.Write(kKey, "new");
        SimProgram& first =
            starts_primary_first ? scenario.GetPrimary(kKey) : scenario.GetBackup(kKey);
        std::vector<SimProgram*> faulty_processes = {&scenario.GetPrimary(kKey),
                                                     &scenario.GetBackup(kKey)};
        if (cuts_whole_cluster) {
          faulty_processes = cluster.nodes();
          faulty_processes.insert(faulty_processes.end(), cluster.controllers().begin(),
                                  cluster.controllers().end());
        }
        // Both members are writing this batch to their logs, so the power loss can tear it.
        scenario.StartCall(0, {MakeSet("{key}large", std::string(8192, 'x'))});
        scenario.RunUntilFrame(
            [](const SimFrame& frame) {
              return frame.type == MessageType::kBatch && frame.payload.size() > 8192;
            },
            FrameAction::kDeliver);
        for (const SimProgram* faulty_process : faulty_processes)
          cluster.CutPower(faulty_process->host);
        ASSERT_TRUE(!corrupts_first || first.storage->CorruptByte());
        for (const SimProgram* program : cluster.controllers()) cluster.RestorePower(program->host);
        cluster.RestorePower(first.host);
        ExpectNotStale(scenario.Execute(1, {MakeGet(kKey)}));
        if (corrupts_first) cluster.StartDiskConfirmations();
        scenario.FinishAndCheck();
        EXPECT_EQ(scenario.Read(kKey), "new");
      }
    }
  }
}

TEST(DiskScenario, Row07BucketWithBothLogsCorruptRefuses) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  scenario.Write(kKey, "the only value");
  for (int count = 0; count < 10; ++count) scenario.Write("{key}later", std::to_string(count));
  for (SimProgram* member : {&scenario.GetPrimary(kKey), &scenario.GetBackup(kKey)}) {
    cluster.CutPower(member->host);
    for (auto& [name, content] : member->storage->files()) {
      for (size_t offset = 0; (offset = content.find("the only value")) != std::string::npos;) {
        content[offset] ^= 1;
      }
    }
  }
  scenario.HealCluster();
  cluster.RunFor(seconds(5));
  EXPECT_EQ(scenario.Execute(0, {MakeGet(kKey)}).outcome, Outcome::kUnavailable);
  const absl::StatusOr<ClusterStatus> status = cluster.FetchStatus();
  ASSERT_TRUE(status.ok());
  EXPECT_GT(status->lost_bucket_count, 0);
}

TEST(ViewChangeScenario, Row08CopyCompletionFromAWipedTargetIsRejected) {
  // The completion is delayed either from the target to the source, or on to the controller.
  for (const bool delays_report : {false, true}) {
    Scenario scenario(/*bucket_count=*/1);
    SimCluster& cluster = scenario.cluster();
    scenario.Write(kKey, "new");
    cluster.KillProgram(scenario.GetPrimary(kKey));
    const auto result = scenario.RunUntilFrame(
        MessageType::kCopyResult, delays_report ? FrameAction::kDeliver : FrameAction::kHold);
    SimProgram& source = *result.receiver;
    SimProgram& target = *result.sender;
    if (delays_report) {
      cluster.set_frame_hook([&](const SimFrame& frame) {
        return frame.sender == source.name && frame.type == MessageType::kControl
                   ? FrameAction::kHold
                   : FrameAction::kDeliver;
      });
      cluster.RunFor(milliseconds(20));
    }
    const Route copying = scenario.GetRoute(kKey);
    ASSERT_FALSE(copying.is_active);
    cluster.KillProgram(target);
    target.storage->files().clear();
    cluster.StartProgram(target);
    ASSERT_TRUE(cluster.RunUntil(
        [&] {
          return cluster.GetMap().FindNode(target.index)->incarnation > target.last_incarnation;
        },
        kFailoverTimeout));
    cluster.set_frame_hook(nullptr);
    scenario.network().ReleaseHeldFrames();
    ASSERT_TRUE(
        cluster.RunUntil([&] { return scenario.GetRoute(kKey).is_active; }, kFailoverTimeout));
    EXPECT_GT(scenario.GetRoute(kKey).epoch, copying.epoch);
    scenario.WaitForImages();
    cluster.KillProgram(source);
    EXPECT_EQ(scenario.Read(kKey), "new");
    scenario.FinishAndCheck();
  }
}

}  // namespace
}  // namespace pairkv::replication_test
