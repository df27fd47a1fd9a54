// A failover to a backup that stores only the end of the log. "First" is the member that fails,
// "survivor" its partner, and "newcomer" the log-only backup. Every duration is simulated time.
#include <gmock/gmock.h>

#include "replication/copy_sender.h"
#include "replication/messages.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"

namespace pairkv::log_only_failover_test {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "key";
constexpr const char* kOtherKey = "other";

// One bucket, whose images never arrive until AllowImages.
class Failover {
 public:
  explicit Failover(size_t filler_bytes = size_t{64} << 10U) {
    constexpr size_t kValueBytes = size_t{16} << 10U;
    for (size_t index = 0; index < filler_bytes / kValueBytes; ++index) {
      scenario.Write(fmt::format("filler{}", index), std::string(kValueBytes, 'x'));
    }
    scenario.Write(kKey, "before");
    scenario.Write(kOtherKey, "before");
    cluster.RunFor(200ms);
    cluster.set_frame_hook([this](const SimFrame& frame) {
      if (frame.type == MessageType::kImageChunk) return image_action;
      if (frame.type == MessageType::kControl && frame.sender == unreported_name_)
        return report_action;
      return frame.type == MessageType::kBatch && frame.sender == muted_name_
                 ? FrameAction::kHold
                 : FrameAction::kDeliver;
    });
  }

  Route GetRoute() { return scenario.GetRoute(kKey); }
  static uint64_t GetCounter(const SimProgram& node, const char* name) {
    return node.process->counters().Get(name);
  }

  // Leaves a write of kOtherKey on the primary's disk that its backup never receives.
  const Scenario::PendingResult& StartUnreplicatedWrite() {
    muted_name_ = primary.name;
    const auto& result =
        scenario.StartCall(0, {MakeSet(kOtherKey, "unacknowledged")}, {.single_attempt = true});
    cluster.RunFor(10ms);
    return result;
  }

  // Returns the log-only backup.
  SimProgram& WaitUntilServingWithout(const SimProgram& node) {
    EXPECT_TRUE(
        cluster.RunUntil([&] { return GetRoute().is_active && !GetRoute().IsHolder(node.index); },
                         kFailoverTimeout));
    EXPECT_TRUE(GetRoute().has_log_only_holder());
    muted_name_.clear();
    return scenario.GetBackup(kKey);
  }

  // Fails the primary, and commits a write of kKey in an epoch whose activation is never stored.
  // Returns the log-only backup.
  SimProgram& WriteInAnEarlyEpoch(bool pauses_primary = false) {
    pauses_primary ? primary.process->Pause() : cluster.KillProgram(primary);
    EXPECT_TRUE(cluster.RunUntil([&] { return !GetRoute().is_active; }, kFailoverTimeout));
    unreported_name_ = backup.name;
    scenario.Write(kKey, "early");
    EXPECT_FALSE(GetRoute().is_active);
    return scenario.GetBackup(kKey);
  }

  // Applies `report_action` to the control frames of `node` alone.
  void WithholdReports(const SimProgram* node) { unreported_name_ = node ? node->name : ""; }

  void EraseDisk(SimProgram& node) {
    cluster.KillProgram(node);
    node.storage->files().clear();
  }
  void RestartNode(SimProgram& node) {
    cluster.KillProgram(node);
    cluster.StartProgram(node);
  }
  void AllowImages() { image_action = FrameAction::kDeliver; }

  void HealAndExpectValues(const std::string& value, const std::string& other_value = "before") {
    AllowImages();
    unreported_name_.clear();
    scenario.HealCluster();
    ASSERT_EQ(WaitForCheck(cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
    EXPECT_EQ(scenario.Read(kKey), value);
    EXPECT_EQ(scenario.Read(kOtherKey), other_value);
    scenario.FinishAndCheck();
  }

  Scenario scenario{/*bucket_count=*/1};
  SimCluster& cluster = scenario.cluster();
  SimProgram& primary = scenario.GetPrimary(kKey);
  SimProgram& backup = scenario.GetBackup(kKey);
  FrameAction image_action = FrameAction::kDrop;
  // For the survivor's control frames in an early epoch. Held ones arrive when the cluster heals,
  // and then activate that epoch.
  FrameAction report_action = FrameAction::kHold;

 private:
  std::string muted_name_;
  std::string unreported_name_;
};

TEST(LogOnlyScenario, OutageDoesNotDependOnTheSizeOfTheBucket) {
  for (const size_t filler_bytes : {size_t{0}, size_t{8} << 20U}) {
    Failover failover(filler_bytes);
    const Time start_time = failover.scenario.now();
    failover.cluster.KillProgram(failover.primary);
    failover.scenario.Write(kKey, "after");
    EXPECT_LT(failover.scenario.now() - start_time, 50ms) << filler_bytes;
    failover.WaitUntilServingWithout(failover.primary);
    EXPECT_EQ(failover.cluster.FetchStatus().value_or(ClusterStatus()).log_only_bucket_count, 1);
    failover.HealAndExpectValues("after");
  }
}

enum class FirstFate { kPaused, kRestarted, kCompactedAndRestarted };

// The first primary has a write that the next epoch reports as not applied.
void RunSurvivorLossAfterAPrimaryFailed(FirstFate fate) {
  Failover failover;
  SimProgram& first = failover.primary;
  // The first primary stays in its epoch for as long as the scenario needs.
  failover.scenario.CutLinks(first, failover.cluster.controllers());
  const auto& unacknowledged = failover.StartUnreplicatedWrite();
  if (fate == FirstFate::kCompactedAndRestarted) {
    const uint64_t image_count = Failover::GetCounter(first, "log_compaction_images");
    for (int count = 0; count < 24; ++count) {
      failover.scenario.StartCall(0, {MakeSet(kOtherKey, std::string(size_t{48} << 10U, 'y'))},
                                  {.single_attempt = true});
    }
    EXPECT_TRUE(failover.cluster.RunUntil(
        [&] { return Failover::GetCounter(first, "log_compaction_images") > image_count; }, 1s));
    failover.cluster.RunFor(20ms);
  }
  fate == FirstFate::kPaused ? first.process->Pause() : failover.cluster.KillProgram(first);
  failover.WaitUntilServingWithout(first);
  EXPECT_EQ(failover.scenario.WaitForResult(unacknowledged).outcome, Outcome::kUnavailable);
  failover.scenario.Write(kKey, "after");
  failover.EraseDisk(failover.backup);
  failover.cluster.RunFor(200ms);
  failover.HealAndExpectValues("after");
}

void RunWithRestartedPrimary() { RunSurvivorLossAfterAPrimaryFailed(FirstFate::kRestarted); }
void RunWithCompactedPrimary() {
  RunSurvivorLossAfterAPrimaryFailed(FirstFate::kCompactedAndRestarted);
}

TEST(LogOnlyScenario, PausedPrimaryReplacesTheSurvivorsDisk) {
  RunSurvivorLossAfterAPrimaryFailed(FirstFate::kPaused);
}
TEST(LogOnlyScenario, RestartedPrimaryReplacesTheSurvivorsDisk) { RunWithRestartedPrimary(); }
TEST(LogOnlyScenario, CompactedPrimaryReplacesTheSurvivorsDisk) { RunWithCompactedPrimary(); }

// The survivor's unacknowledged write becomes committed in the next epoch, although the base lacks
// it.
void RunSurvivorLossAfterABackupFailed() {
  Failover failover;
  failover.StartUnreplicatedWrite();
  failover.cluster.KillProgram(failover.backup);
  failover.WaitUntilServingWithout(failover.backup);
  EXPECT_EQ(failover.scenario.Read(kOtherKey), "unacknowledged");
  failover.EraseDisk(failover.primary);
  failover.cluster.RunFor(200ms);
  failover.HealAndExpectValues("before", "unacknowledged");
}

TEST(LogOnlyScenario, BackupThatIsBehindReplacesTheSurvivorsDisk) {
  RunSurvivorLossAfterABackupFailed();
}

// The survivor cannot reach the base, which learns that it is no member.
void RunBaseThatSeesTheNewRoute() {
  Failover failover;
  SimProgram& first = failover.primary;
  failover.cluster.KillProgram(first);
  failover.WaitUntilServingWithout(first);
  failover.scenario.Write(kKey, "after");
  failover.scenario.CutLinks(first, {&failover.backup});
  failover.cluster.admin().DrainNode(first.index,
                                     [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  failover.cluster.RunFor(50ms);
  failover.cluster.StartProgram(first);
  failover.cluster.RunFor(200ms);
  failover.EraseDisk(failover.backup);
  failover.HealAndExpectValues("after");
}

TEST(LogOnlyScenario, DrainedBaseKeepsItsCopyUntilTheImageIsInstalled) {
  RunBaseThatSeesTheNewRoute();
}

void RunSecondNewcomer() {
  Failover failover;
  failover.cluster.KillProgram(failover.primary);
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  failover.scenario.Write(kOtherKey, "on the first newcomer");
  failover.cluster.KillProgram(newcomer);
  failover.WaitUntilServingWithout(newcomer);
  EXPECT_EQ(failover.GetRoute().base.member.node, failover.primary.index);
  failover.scenario.Write(kKey, "after");
  failover.EraseDisk(failover.backup);
  failover.cluster.RunFor(200ms);
  failover.HealAndExpectValues("after", "on the first newcomer");
}

TEST(LogOnlyScenario, SecondNewcomerGetsTheSuffixFromTheSameBase) { RunSecondNewcomer(); }

enum class ImageReport { kBeforeActivation, kAfterActivation };

// The first newcomer stops after it has synced its image, and reports that only once its
// replacement has begun. The base and the survivor both lose their disks.
void RunReplacementOfACompleteNewcomer(ImageReport report, bool restarts_newcomer) {
  Failover failover;
  SimCluster& cluster = failover.cluster;
  failover.image_action = FrameAction::kHold;
  failover.EraseDisk(failover.primary);
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  cluster.RunFor(500ms);
  failover.report_action = FrameAction::kDrop;
  failover.WithholdReports(&newcomer);
  failover.AllowImages();
  failover.scenario.network().ReleaseHeldFrames();
  cluster.RunFor(20ms);
  failover.image_action = FrameAction::kDrop;
  restarts_newcomer ? cluster.KillProgram(newcomer) : newcomer.process->Pause();
  ASSERT_TRUE(cluster.RunUntil([&] { return !failover.GetRoute().is_active; }, kFailoverTimeout));
  ASSERT_TRUE(failover.GetRoute().has_log_only_holder());
  const auto resume_newcomer = [&] {
    restarts_newcomer ? cluster.StartProgram(newcomer) : newcomer.process->Resume();
  };
  if (report == ImageReport::kBeforeActivation) {
    failover.report_action = FrameAction::kHold;
    failover.WithholdReports(&failover.backup);
    resume_newcomer();
    ASSERT_TRUE(cluster.RunUntil([&] { return !failover.GetRoute().has_log_only_holder(); }, 1s));
  }
  failover.WithholdReports(nullptr);
  failover.scenario.network().ReleaseHeldFrames();
  failover.WaitUntilServingWithout(newcomer);
  if (report == ImageReport::kAfterActivation) resume_newcomer();
  failover.scenario.Write(kKey, "after");
  cluster.RunFor(200ms);
  failover.EraseDisk(failover.backup);
  failover.HealAndExpectValues("after");
}

TEST(LogOnlyScenario, ReplacedNewcomerWithAnImageReplacesTwoLostDisks) {
  for (const auto report : {ImageReport::kBeforeActivation, ImageReport::kAfterActivation}) {
    for (const bool restarts_newcomer : {false, true}) {
      SCOPED_TRACE(fmt::format("report={} restarts_newcomer={}", static_cast<int>(report),
                               restarts_newcomer));
      RunReplacementOfACompleteNewcomer(report, restarts_newcomer);
    }
  }
}

// A member fails at the `frame_count`th batch or acknowledgement of a large write, and the survivor
// then loses its disk. The base must roll back or continue the upload to the survivor's outcome.
void RunSurvivorLossAfterAnInterruptedUpload(bool fails_primary, int frame_count) {
  Failover failover;
  Scenario& scenario = failover.scenario;
  SimProgram& first = fails_primary ? failover.primary : failover.backup;
  failover.cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kBatch || frame.type == MessageType::kBatchAck) --frame_count;
    return frame.type == MessageType::kImageChunk ? failover.image_action : FrameAction::kDeliver;
  });
  const auto& result = scenario.StartCall(0, {MakeSet(kOtherKey, std::string(300'000, 'n'))},
                                          {.single_attempt = true});
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return frame_count <= 0; }, kFailoverTimeout));
  ASSERT_GT(Failover::GetCounter(failover.primary, "upload_parts"), 0);
  failover.cluster.KillProgram(first);
  failover.WaitUntilServingWithout(first);
  scenario.WaitForResult(result);
  const std::string other_value = scenario.Read(kOtherKey);
  const std::string value(300'000, 'a');
  scenario.Write(kKey, value);
  ASSERT_TRUE(failover.GetRoute().has_log_only_holder());
  failover.EraseDisk(fails_primary ? failover.backup : failover.primary);
  failover.HealAndExpectValues(value, other_value);
}

TEST(LogOnlyScenario, BaseContinuesFromAnInterruptedUpload) {
  for (const bool fails_primary : {false, true}) {
    for (int frame_count = 1; frame_count <= 4; ++frame_count) {
      SCOPED_TRACE(fmt::format("fails_primary={} frame_count={}", fails_primary, frame_count));
      RunSurvivorLossAfterAnInterruptedUpload(fails_primary, frame_count);
    }
  }
}

TEST(LogOnlyScenario, SuffixSurvivesCompactionAndARestartOfTheNewcomer) {
  Failover failover;
  failover.cluster.KillProgram(failover.primary);
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  for (int count = 0; count < 12; ++count)
    failover.scenario.Write(kKey, std::string(size_t{48} << 10U, 'y'));
  failover.scenario.Write(kKey, "after");
  EXPECT_GT(Failover::GetCounter(newcomer, "log_compaction_images"), 0);
  failover.EraseDisk(failover.backup);
  failover.RestartNode(newcomer);
  failover.HealAndExpectValues("after");
}

TEST(LogOnlyScenario, RestartedSurvivorServesWithoutTheBase) {
  Failover failover;
  failover.EraseDisk(failover.primary);
  failover.WaitUntilServingWithout(failover.primary);
  failover.scenario.Write(kKey, "after");
  failover.AllowImages();
  failover.RestartNode(failover.backup);
  EXPECT_EQ(failover.scenario.Read(kKey), "after");
  failover.HealAndExpectValues("after");
}

// The survivor and the newcomer both stop, and only one of them returns.
TEST(LogOnlyScenario, EitherMemberServesAloneOnlyIfItsLogIsProvenComplete) {
  for (int variant = 0; variant < 8; ++variant) {
    SCOPED_TRACE(variant);
    const bool is_early = variant % 2 == 0;
    const bool returns_survivor = variant / 2 % 2 == 0;
    const bool loses_power = variant >= 4;
    Failover failover;
    SimCluster& cluster = failover.cluster;
    failover.report_action = FrameAction::kDrop;
    if (!is_early) cluster.KillProgram(failover.primary);
    SimProgram& newcomer = is_early ? failover.WriteInAnEarlyEpoch(/*pauses_primary=*/true)
                                    : failover.WaitUntilServingWithout(failover.primary);
    failover.scenario.Write(kKey, "after");
    cluster.KillProgram(failover.backup);
    cluster.KillProgram(newcomer);
    failover.WithholdReports(nullptr);
    failover.AllowImages();
    SimProgram& returning = returns_survivor ? failover.backup : newcomer;
    if (loses_power) cluster.CutPower(returning.host);
    cluster.RestorePower(returning.host);
    is_early ? failover.primary.process->Resume() : cluster.StartProgram(failover.primary);
    cluster.RunFor(1s);
    // A later proof does not cover the time before the power loss.
    failover.RestartNode(returning);
    cluster.RunFor(12s);
    ASSERT_EQ(CheckServing(cluster).ok(), !loses_power);
    failover.HealAndExpectValues("after");
  }
}

TEST(LogOnlyScenario, NewcomerThatRestartsReplacesAnIsolatedSurvivor) {
  Failover failover;
  SimCluster& cluster = failover.cluster;
  cluster.KillProgram(failover.primary);
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  failover.scenario.Write(kKey, "after");
  std::vector<SimProgram*> other_nodes = cluster.nodes();
  std::erase(other_nodes, &failover.backup);
  failover.scenario.CutLinks(failover.backup, other_nodes);
  failover.RestartNode(newcomer);
  cluster.StartProgram(failover.primary);
  failover.AllowImages();
  cluster.RunFor(15s);
  EXPECT_EQ(failover.scenario.Read(kKey), "after");
  failover.HealAndExpectValues("after");
}

// No image arrives, so the bucket serves only if the survivor's copy is used again.
TEST(LogOnlyScenario, SurvivorThatReturnsAfterAWrongVerdictNeedsNoImage) {
  for (const bool is_base_drained : {false, true}) {
    SCOPED_TRACE(is_base_drained);
    Failover failover;
    failover.primary.process->Pause();
    failover.WaitUntilServingWithout(failover.primary);
    failover.scenario.Write(kKey, "after");
    if (is_base_drained) {
      failover.cluster.admin().DrainNode(
          failover.primary.index, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
    }
    failover.backup.process->Pause();
    failover.primary.process->Resume();
    failover.cluster.RunFor(500ms);
    ASSERT_EQ(failover.GetRoute().source().node, failover.primary.index);
    failover.backup.process->Resume();
    const Time start_time = failover.scenario.now();
    EXPECT_EQ(failover.scenario.Read(kKey), "after");
    EXPECT_LT(ToMilliseconds(failover.scenario.now() - start_time), 300);
    failover.HealAndExpectValues("after");
  }
}

// The image exceeds the largest batch of the log, and is replayed after the entries that follow it.
TEST(LogOnlyScenario, StagedImageSurvivesARestartOfTheNewcomer) {
  Failover failover(/*filler_bytes=*/size_t{256} << 10U);
  failover.image_action = FrameAction::kHold;
  failover.EraseDisk(failover.primary);
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  failover.cluster.RunFor(500ms);
  failover.scenario.Write(kKey, "after");
  failover.AllowImages();
  failover.scenario.network().ReleaseHeldFrames();
  failover.scenario.WaitForImages();
  EXPECT_EQ(Failover::GetCounter(newcomer, "log_staged_images"), 1);
  failover.EraseDisk(failover.backup);
  failover.RestartNode(newcomer);
  failover.HealAndExpectValues("after");
}

TEST(LogOnlyScenario, LossOfBothOldDisksIsReportedAndAnswersNothing) {
  Failover failover;
  failover.EraseDisk(failover.primary);
  failover.WaitUntilServingWithout(failover.primary);
  failover.scenario.Write(kKey, "after");
  failover.EraseDisk(failover.backup);
  failover.AllowImages();
  failover.scenario.HealCluster();
  failover.cluster.RunFor(2s);
  EXPECT_EQ(failover.scenario.Execute(1, {MakeGet(kKey)}).outcome, Outcome::kUnavailable);
  const ClusterStatus status = failover.cluster.FetchStatus().value_or(ClusterStatus());
  ASSERT_EQ(status.refusals.size(), 1);
  EXPECT_TRUE(status.refusals[0].is_lost);
  EXPECT_THAT(status.refusals[0].reason, testing::HasSubstr("has only the end of the log"));
  failover.cluster.admin().ForceRecoverBucket(
      0, [](const absl::Status& result) { EXPECT_TRUE(result.ok()); });
  EXPECT_EQ(WaitForCheck(failover.cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
}

Operation MakeAppend(const std::string& key, const std::string& value) {
  return {.code = OpCode::kAppend, .key = key, .value = value};
}

void ForceRecovery(Failover& failover) {
  failover.scenario.HealCluster();
  failover.cluster.RunFor(2s);
  failover.cluster.admin().ForceRecoverBucket(
      0, [](const absl::Status& result) { EXPECT_TRUE(result.ok()) << result; });
}

// The parameter is true if the first member returns with a copy from before the suffix.
class SuffixAfterGapScenario : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const auto older_files = failover_.primary.storage->files();
    failover_.scenario.Write(kKey, "gap");
    failover_.scenario.Write("lost", "gap");
    failover_.cluster.RunFor(2s);
    failover_.EraseDisk(failover_.primary);
    if (GetParam()) failover_.primary.storage->files() = older_files;
    failover_.primary.synced_end.reset();  // It would reveal the rollback.
  }

  void ExpectRecoveredValue(const std::string& value) {
    ASSERT_EQ(WaitForCheck(failover_.cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
    EXPECT_EQ(failover_.scenario.Read(kKey), value);
    EXPECT_EQ(failover_.scenario.Read(kOtherKey), GetParam() ? "before" : "");
  }

  Failover failover_;
};

TEST_P(SuffixAfterGapScenario, AppendKeepsItsWholeValueAlsoAfterRestarts) {
  failover_.WaitUntilServingWithout(failover_.primary);
  ASSERT_TRUE(failover_.scenario.Execute(1, {MakeAppend(kKey, "+after")}).is_committed());
  failover_.EraseDisk(failover_.backup);
  failover_.AllowImages();
  ForceRecovery(failover_);
  ExpectRecoveredValue("gap+after");
  for (SimProgram* node : failover_.cluster.nodes()) failover_.RestartNode(*node);
  failover_.cluster.RunFor(2s);
  ExpectRecoveredValue("gap+after");
}

INSTANTIATE_TEST_SUITE_P(OlderCopy, SuffixAfterGapScenario, testing::Bool());

TEST(LogOnlyScenario, ForcedRecoveryKeepsTheWritesOfAnEarlyEpoch) {
  Failover failover;
  failover.report_action = FrameAction::kDrop;
  failover.WriteInAnEarlyEpoch();
  failover.EraseDisk(failover.backup);
  failover.primary.storage->files().clear();
  failover.AllowImages();
  failover.WithholdReports(nullptr);
  ForceRecovery(failover);
  ASSERT_EQ(WaitForCheck(failover.cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
  EXPECT_EQ(failover.scenario.Read(kKey), "early");
}

TEST(LogOnlyScenario, OnlyThePartialWriteOfALargeValueWaitsForTheImage) {
  Failover failover;
  const std::string value(size_t{2} << 20U, 'x');
  failover.scenario.Write(kKey, value);
  failover.cluster.RunFor(1s);
  failover.cluster.KillProgram(failover.primary);
  failover.WaitUntilServingWithout(failover.primary);
  const auto& append = failover.scenario.StartCall(0, {MakeAppend(kKey, "y")});
  failover.cluster.RunFor(200ms);
  EXPECT_TRUE(failover.scenario.Execute(1, {MakeAppend(kOtherKey, "y")}).is_committed());
  EXPECT_EQ(failover.scenario.Read(kKey).size(), value.size());
  EXPECT_FALSE(append.has_value());
  failover.AllowImages();
  EXPECT_TRUE(failover.scenario.WaitForResult(append).is_committed());
}

TEST(LogOnlyScenario, SmallPreimagesLeaveSuffixSpaceForOtherRequests) {
  Failover failover;
  failover.scenario.Write(kKey, std::string(3500, 'x'));
  failover.scenario.Write(kOtherKey, "before");
  failover.cluster.KillProgram(failover.primary);
  failover.WaitUntilServingWithout(failover.primary);
  // Fills half of the suffix.
  constexpr size_t kValueCount = 32;
  for (size_t count = 0; count < kValueCount; ++count) {
    failover.scenario.Write("filler0", std::string(kMaxLogOnlyBytes / 2 / kValueCount, 'x'));
  }
  const uint64_t preimage_count = Failover::GetCounter(failover.backup, "preimage_entries");
  const auto& append = failover.scenario.StartCall(0, {MakeAppend(kKey, "y")});
  failover.cluster.RunFor(200ms);
  EXPECT_EQ(Failover::GetCounter(failover.backup, "preimage_entries"), preimage_count);
  EXPECT_TRUE(failover.scenario.Execute(1, {MakeAppend("absent", "y")}).is_committed());
  EXPECT_EQ(failover.scenario.Read(kOtherKey), "before");
  failover.AllowImages();
  EXPECT_TRUE(failover.scenario.WaitForResult(append).is_committed());
}

TEST(LogOnlyScenario, PartialWriteWaitsForNoImage) {
  Failover failover;
  failover.scenario.Write(kKey, std::string(1'200'000, 'x'));
  failover.cluster.RunFor(1s);
  failover.cluster.KillProgram(failover.primary);
  failover.WaitUntilServingWithout(failover.primary);
  const auto& append = failover.scenario.StartCall(0, {MakeAppend(kKey, "y")});
  const bool is_answered = failover.cluster.RunUntil([&] { return append.has_value(); }, 1s);
  failover.AllowImages();
  EXPECT_TRUE(failover.scenario.WaitForResult(append).is_committed());
  ExpectKnownIssue(!is_answered, "a preimage above 1 MiB is never sent");
}

// The parameter is the size of the value to which a write appends when its primary fails.
class InFlightAppendScenario : public testing::TestWithParam<size_t> {};

TEST_P(InFlightAppendScenario, ReplyAfterTheFailoverSurvivesTheLossOfBothOldDisks) {
  Failover failover;
  failover.scenario.Write(kKey, std::string(GetParam(), 'x'));
  failover.cluster.RunFor(1s);
  bool is_replicated = false;
  failover.cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kBatchAck && frame.sender == failover.backup.name) {
      is_replicated = true;
      return FrameAction::kDrop;
    }
    return frame.type == MessageType::kImageChunk ? failover.image_action : FrameAction::kDeliver;
  });
  const auto& append = failover.scenario.StartCall(0, {MakeAppend(kKey, "y")});
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return is_replicated; }, kFailoverTimeout));
  failover.EraseDisk(failover.primary);
  if (!failover.cluster.RunUntil([&] { return append.has_value(); }, 500ms)) failover.AllowImages();
  ASSERT_TRUE(failover.scenario.WaitForResult(append).is_committed());
  failover.EraseDisk(failover.backup);
  failover.cluster.set_frame_hook([](const SimFrame& /*frame*/) { return FrameAction::kDeliver; });
  failover.scenario.HealCluster();
  failover.cluster.RunFor(2s);
  if (!failover.GetRoute().is_active || failover.GetRoute().has_log_only_holder()) {
    ForceRecovery(failover);
  }
  ASSERT_EQ(WaitForCheck(failover.cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
  EXPECT_EQ(failover.scenario.Read(kKey).size(), GetParam() + 1);
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, InFlightAppendScenario, testing::Values(1'200'000, 3'000'000));

// The base and its target are up, but the suffix that they wait for is gone.
TEST(LogOnlyScenario, LossOfTheSuffixDuringARecoveryIsReported) {
  Failover failover;
  failover.primary.process->Pause();
  SimProgram& newcomer = failover.WaitUntilServingWithout(failover.primary);
  failover.scenario.Write(kKey, "after");
  failover.EraseDisk(failover.backup);
  failover.cluster.RunFor(100ms);
  // The newcomer is then not the target too.
  failover.cluster.admin().DrainNode(newcomer.index,
                                     [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  failover.cluster.RunFor(50ms);
  failover.primary.process->Resume();
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return failover.GetRoute().has_suffix_holder(); },
                                        kFailoverTimeout));
  ASSERT_NE(failover.GetRoute().target().node, newcomer.index);
  failover.EraseDisk(newcomer);
  failover.scenario.HealCluster();
  failover.cluster.RunFor(2s);
  EXPECT_EQ(failover.cluster.FetchStatus().value_or(ClusterStatus()).lost_bucket_count, 1);
}

void RunSurvivorLossInAnEarlyEpoch(FrameAction report_action) {
  Failover failover;
  failover.report_action = report_action;
  failover.WriteInAnEarlyEpoch();
  failover.EraseDisk(failover.backup);
  failover.cluster.RunFor(200ms);
  failover.HealAndExpectValues("early");
}

void RunSurvivorLossWithoutAnActivation() { RunSurvivorLossInAnEarlyEpoch(FrameAction::kDrop); }

TEST(EarlyEpochScenario, WriteSurvivesTheLossOfTheSurvivorsDisk) {
  RunSurvivorLossWithoutAnActivation();
}

TEST(EarlyEpochScenario, WriteSurvivesAnActivationAfterTheLossOfTheSurvivorsDisk) {
  RunSurvivorLossInAnEarlyEpoch(FrameAction::kHold);
}

TEST(EarlyEpochScenario, WriteSurvivesTheLossOfTheNewcomersDiskAndARestartOfTheSurvivor) {
  Failover failover;
  SimProgram& newcomer = failover.WriteInAnEarlyEpoch();
  failover.cluster.KillProgram(failover.backup);
  failover.EraseDisk(newcomer);
  failover.cluster.RunFor(200ms);
  failover.HealAndExpectValues("early");
}

// The newcomer's old disk is so recent that it checks out, and only the survivor has the write.
TEST(EarlyEpochScenario, WriteSurvivesAnOldDiskOfTheNewcomerAndARestartOfTheSurvivor) {
  for (const bool restarts_first : {false, true}) {
    for (const Duration survivor_delay : {0ms, 1000ms}) {
      SCOPED_TRACE(fmt::format("restarts_first={} survivor_delay={}us", restarts_first,
                               survivor_delay.count()));
      Failover failover;
      failover.report_action = FrameAction::kDrop;
      std::map<const SimProgram*, SimStorage::Files> old_disks;
      for (const SimProgram* node : failover.cluster.nodes())
        old_disks[node] = node->storage->files();
      SimProgram& newcomer = failover.WriteInAnEarlyEpoch(/*pauses_primary=*/!restarts_first);
      failover.cluster.KillProgram(failover.backup);
      failover.cluster.KillProgram(newcomer);
      newcomer.storage->files() = old_disks[&newcomer];
      newcomer.synced_end.reset();  // It would reveal the rollback.
      failover.AllowImages();
      failover.cluster.StartProgram(newcomer);
      failover.cluster.RunFor(200ms);
      restarts_first ? failover.cluster.StartProgram(failover.primary)
                     : failover.primary.process->Resume();
      failover.cluster.RunFor(survivor_delay);
      failover.HealAndExpectValues("early");
    }
  }
}

TEST(EarlyEpochScenario, FirstNodeAloneAnswersNothing) {
  Failover failover;
  SimProgram& newcomer = failover.WriteInAnEarlyEpoch();
  failover.cluster.KillProgram(failover.backup);
  failover.cluster.KillProgram(newcomer);
  failover.AllowImages();
  failover.cluster.StartProgram(failover.primary);
  failover.cluster.RunFor(1s);
  EXPECT_EQ(failover.scenario.Execute(1, {MakeGet(kKey)}).outcome, Outcome::kUnavailable);
  failover.HealAndExpectValues("early");
}

// The route keeps the first newcomer as its early backup, so the second must wait for an
// activation.
void RunSecondNewcomerBeforeAnActivation() {
  Failover failover;
  SimProgram& newcomer = failover.WriteInAnEarlyEpoch();
  const Epoch early_epoch = failover.GetRoute().epoch;
  failover.cluster.KillProgram(newcomer);
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return failover.GetRoute().epoch > early_epoch; },
                                        kFailoverTimeout));
  // The rejection of this read gives the client the new route, which the write needs.
  EXPECT_FALSE(
      failover.scenario.Execute(1, {MakeGet(kKey)}, {.single_attempt = true}).is_committed());
  const auto& write =
      failover.scenario.StartCall(1, {MakeSet(kOtherKey, "late")}, {.single_attempt = true});
  failover.cluster.RunFor(20ms);
  EXPECT_FALSE(write && write->is_committed());
  failover.EraseDisk(failover.backup);
  failover.HealAndExpectValues("early");
}

TEST(EarlyEpochScenario, SecondNewcomerServesOnlyAfterItsActivation) {
  RunSecondNewcomerBeforeAnActivation();
}

TEST(LogOnlyScenario, WronglySuspectedPrimaryReturnsWithoutAnImage) {
  Failover failover;
  SimProgram& first = failover.primary;
  const SimProgram& survivor = failover.backup;
  const uint64_t image_count = Failover::GetCounter(survivor, "epoch_images_sent");
  failover.StartUnreplicatedWrite();
  first.process->Pause();
  failover.WaitUntilServingWithout(first);
  failover.scenario.network().ReleaseHeldFrames();
  first.process->Resume();
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return failover.GetRoute().IsHolder(first.index); },
                                        kFailoverTimeout));
  EXPECT_EQ(Failover::GetCounter(first, "copies_rolled_back"), 1);
  EXPECT_EQ(Failover::GetCounter(survivor, "epoch_images_sent"), image_count);
  EXPECT_EQ(Failover::GetCounter(survivor, "move_images_sent"), 0);
  EXPECT_EQ(Failover::GetCounter(survivor, "base_images_sent"), 0);
  failover.HealAndExpectValues("before");
}

// After `changed_bytes` of writes, the first node returns with `expected_image_count` images.
void RunLateReturn(size_t changed_bytes, uint64_t expected_image_count) {
  Failover failover;
  SimProgram& first = failover.primary;
  failover.AllowImages();
  failover.StartUnreplicatedWrite();
  failover.cluster.KillProgram(first);
  failover.WaitUntilServingWithout(first);
  failover.scenario.network().ReleaseHeldFrames();
  failover.scenario.WaitForImages();
  failover.scenario.Write(kKey, std::string(changed_bytes, 'y'));
  failover.scenario.Write(kKey, "after");
  failover.cluster.RunFor(10s);
  failover.cluster.StartProgram(first);
  ASSERT_TRUE(failover.cluster.RunUntil([&] { return failover.GetRoute().IsHolder(first.index); },
                                        kFailoverTimeout));
  EXPECT_EQ(Failover::GetCounter(failover.backup, "move_images_sent"), expected_image_count);
  failover.HealAndExpectValues("after");
}

TEST(LogOnlyScenario, RestartedNodeReceivesOnlyWhatChanged) { RunLateReturn(size_t{8} << 10U, 0); }
TEST(LogOnlyScenario, SurvivorKeepsNoSuffixThatRivalsTheImage) {
  RunLateReturn(size_t{64} << 10U, 1);
}

#ifdef PAIRKV_PLANTED_BUGS
TEST(LogOnlyScenario, FailsWithPlantedBugs) {
  using enum PlantedBug;
  ExpectFailureWithPlantedBug(kReplayForgetsUndo, RunWithRestartedPrimary);
  ExpectFailureWithPlantedBug(kCompactionForgetsUndo, RunWithCompactedPrimary);
  ExpectFailureWithPlantedBug(kBaseIgnoresSuffix, RunWithRestartedPrimary);
  ExpectFailureWithPlantedBug(kReportLogOnlyAsComplete, RunWithRestartedPrimary);
  ExpectFailureWithPlantedBug(kSuffixStartsAtOwnPosition, RunSurvivorLossAfterABackupFailed);
  ExpectFailureWithPlantedBug(kIgnoreEarlyBackup, RunSurvivorLossWithoutAnActivation);
  ExpectFailureWithPlantedBug(kServeEarlyWithAnyBackup, RunSecondNewcomerBeforeAnActivation);
  ExpectFailureWithPlantedBug(kBaseDropsItsCopy, RunBaseThatSeesTheNewRoute);
  ExpectFailureWithPlantedBug(kDropSpareCopy, [] {
    RunReplacementOfACompleteNewcomer(ImageReport::kBeforeActivation, /*restarts_newcomer=*/true);
  });
  ExpectFailureWithPlantedBug(kLogOnlyHolderAsBase, RunSecondNewcomer);
}
#endif

}  // namespace
}  // namespace pairkv::log_only_failover_test
