// New TTLs start, and remaining ones are measured, at the instant of their transaction.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::commit_time_test {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kTtlMs = 60'000;

Operation MakeSetWithTtl(const std::string& key, int64_t ttl_ms = kTtlMs) {
  return {OpCode::kSet, 0, key, {}, "1", ttl_ms};
}

Operation MakeGetTtl(const std::string& key) { return {.code = OpCode::kGetTtl, .key = key}; }

// Returns by how much `later_key` outlives `earlier_key`, less the duration of one read.
int64_t MeasureExpiryGapMs(Scenario& scenario, const std::string& earlier_key,
                           const std::string& later_key) {
  const int64_t earlier_ttl_ms =
      scenario.Execute(1, {MakeGetTtl(earlier_key)}).results.at(0).number;
  return scenario.Execute(1, {MakeGetTtl(later_key)}).results.at(0).number - earlier_ttl_ms;
}

void HoldNextRequest(Scenario& scenario, const std::string& key) {
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.receiver == scenario.GetPrimary(key).name &&
               (frame.type == MessageType::kRequest || frame.type == MessageType::kPrepare);
      },
      FrameAction::kHold);
}

void DelayNextVote(Scenario& scenario, Duration delay) {
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.cluster().RunFor(delay);
  scenario.network().ReleaseHeldFrames();
}

TEST(CommitTimeScenario, EqualExpiryTimesHaveEqualTtls) {
  for (const auto& [has_write, validates_reads] :
       {std::pair(false, false), {true, false}, {true, true}}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    ASSERT_TRUE(
        scenario.Execute(0, {MakeSetWithTtl(keys[0]), MakeSetWithTtl(keys[1])}).is_committed());
    for (const std::string& key : keys) scenario.Read(key, 0);
    std::vector<Operation> block = {MakeGetTtl(keys[0]), MakeGetTtl(keys[1])};
    if (has_write) block.push_back(MakeIncrement(keys[0]));
    const auto& result = scenario.StartCall(0, block, {.validates_reads = validates_reads});
    HoldNextRequest(scenario, keys[1]);
    scenario.cluster().RunFor(10ms);
    scenario.network().ReleaseHeldFrames();
    if (has_write) {
      DelayNextVote(scenario, 5ms);
    }
    ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
    EXPECT_EQ(result->results[0].number, result->results[1].number);
    EXPECT_LE(result->results[0].number, kTtlMs);
    EXPECT_GT(result->results[0].number, kTtlMs - 100);
    EXPECT_EQ(result->results[1].value, "");
  }
}

TEST(CommitTimeScenario, ReadMeasuresNoTtlAfterAWriteThatItMisses) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(scenario.Execute(1, {MakeSetWithTtl(keys[1])}).is_committed());
  const std::vector<Operation> block = {MakeGet(keys[0]), MakeGetTtl(keys[1])};
  ASSERT_TRUE(scenario.Execute(0, block).is_committed());
  const auto& result = scenario.StartCall(0, block);
  HoldNextRequest(scenario, keys[1]);
  scenario.cluster().RunFor(3ms);
  scenario.Write(keys[0], "new");
  const int64_t later_ttl_ms = scenario.Execute(1, {block[1]}).results.at(0).number;
  scenario.cluster().RunFor(5ms);
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  ASSERT_FALSE(result->results[0].found);
  EXPECT_GE(result->results[1].number, later_ttl_ms);
}

TEST(CommitTimeScenario, ClockOfAnotherBucketChangesNoMeasuredTtl) {
  for (const Duration offset : {Duration(-1h), Duration(1h)}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    scenario.GetPrimary(keys[0]).process->StepWallClock(offset);
    ASSERT_TRUE(scenario.Execute(0, {MakeSetWithTtl(keys[1])}).is_committed());
    for (const Operation& other : {MakeGet(keys[0]), MakeIncrement(keys[0])}) {
      const int64_t ttl_ms = scenario.Execute(0, {other, MakeGetTtl(keys[1])}).results.at(1).number;
      EXPECT_GT(ttl_ms, kTtlMs - 100);
      EXPECT_LE(ttl_ms, kTtlMs);
    }
  }
}

TEST(CommitTimeScenario, TtlStartsAfterAWriteThatItsTransactionSees) {
  for (const OneRoundOptions& one_round : {OneRoundOptions(), kTwoRounds}) {
    Scenario scenario(one_round);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
    for (const std::string& key : keys) scenario.Read(key, 0);
    scenario.cluster().RunFor(10ms);
    const auto& result = scenario.StartCall(0, {MakeIncrement(keys[0]), MakeSetWithTtl(keys[1]),
                                                MakeIncrement(keys[1]), MakeIncrement(keys[2])});
    HoldNextRequest(scenario, keys[2]);
    scenario.cluster().RunFor(10ms);
    const std::string earlier_key = "{" + keys[2] + "}earlier";
    ASSERT_TRUE(
        scenario.Execute(1, {MakeSet(keys[2], "1"), MakeSetWithTtl(earlier_key)}).is_committed());
    scenario.cluster().RunFor(5ms);
    scenario.network().ReleaseHeldFrames();
    ASSERT_EQ(scenario.WaitForResult(result).results.at(3).number, 2);
    EXPECT_GE(MeasureExpiryGapMs(scenario, earlier_key, keys[1]), 0);
  }
}

TEST(CommitTimeScenario, CommitTimeSurvivesAFailover) {
  for (const bool kills_home : {false, true}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    scenario.StartCall(0, {MakeSetWithTtl(keys[0]), MakeSetWithTtl(keys[1])});
    DelayNextVote(scenario, 10ms);
    const auto decision = scenario.RunUntilFrame(MessageType::kDecision, FrameAction::kDrop);
    SimProgram& failed_node = kills_home ? *decision.sender : *decision.receiver;
    scenario.cluster().KillProgram(failed_node);
    scenario.WaitForFailover(failed_node);
    const Result read = scenario.Execute(1, {MakeGetTtl(keys[0]), MakeGetTtl(keys[1])});
    ASSERT_TRUE(read.is_committed());
    EXPECT_GT(read.results[0].number, 0);
    EXPECT_EQ(read.results[0].number, read.results[1].number);
  }
}

TEST(CommitTimeScenario, BackupAppliesTheCommitTimeToAPreparedWrite) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.StartCall(0, {MakeSetWithTtl(keys[0]), MakeSetWithTtl(keys[1])});
  DelayNextVote(scenario, 10ms);
  scenario.cluster().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kDecision ? FrameAction::kHold : FrameAction::kDeliver;
  });
  MemoryBackupStorage storage;
  BackupRun backup(scenario.cluster(), storage);
  const StoredValues values = backup.WaitForValues();
  EXPECT_EQ(backup.WaitForResult()->committed_write_count, 1);
  EXPECT_EQ(values.at(keys[0]).expiry_ms, values.at(keys[1]).expiry_ms);
}

TEST(CommitTimeScenario, NewAbsoluteExpiryTimePassesInAllBucketsOrNone) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const int64_t expiry_ms = scenario.GetPrimary(keys[0]).process->GetUnixTimeMs() + 10;
  const auto& result =
      scenario.StartCall(0, {{OpCode::kSet, kAbsoluteTime, keys[0], {}, "5", expiry_ms},
                             {OpCode::kSet, kAbsoluteTime, keys[1], {}, "5", expiry_ms},
                             MakeIncrement(keys[0]),
                             MakeIncrement(keys[1])});
  DelayNextVote(scenario, 15ms);
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  EXPECT_EQ(result->results[2].number, result->results[3].number);
}

TEST(CommitTimeScenario, ConditionalRenewalComparesTheExpiryTimeOfItsCommit) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(
      scenario.Execute(0, {MakeSetWithTtl(keys[0]), MakeSetWithTtl(keys[1])}).is_committed());
  const auto& result =
      scenario.StartCall(0, {{OpCode::kExpireIfLater, 0, keys[0], {}, {}, kTtlMs - 10},
                             {OpCode::kExpireIfLater, 0, keys[1], {}, {}, kTtlMs - 10}});
  DelayNextVote(scenario, 15ms);
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  EXPECT_EQ(result->results[0].number, 1);
  EXPECT_EQ(result->results[1].number, 1);
}

// Delays each vote for `block` by 10 ms. Meanwhile `hot_write` must commit without a conflict.
void ExpectHomeToStayUnlocked(Scenario& scenario, const std::vector<Operation>& block,
                              const Operation& hot_write) {
  const auto& result = scenario.StartCall(0, block);
  scenario.cluster().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kVote ? FrameAction::kHold : FrameAction::kDeliver;
  });
  while (!result) {
    const Time release_time = scenario.now() + 10ms;
    while (scenario.now() < release_time) {
      EXPECT_TRUE(scenario.Execute(1, {hot_write}, {.retry_conflicts = false}).is_committed());
    }
    scenario.network().ReleaseHeldFrames();
  }
  scenario.cluster().set_frame_hook(nullptr);
  EXPECT_TRUE(result->is_committed());
}

TEST(CommitTimeScenario, PlainRenewalsDoNotMakeABlockLockItsHotKey) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ExpectHomeToStayUnlocked(scenario, {MakeSetWithTtl(keys[0]), MakeSetWithTtl(keys[1])},
                           MakeSetWithTtl(keys[0]));
}

TEST(CommitTimeScenario, ExpiriesInTwoRoundsDoNotMakeABlockLockItsHotKey) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  for (int count = 0; count < 500; ++count) scenario.Write(keys[0], "0");
  ASSERT_TRUE(scenario.Execute(0, {MakeSetWithTtl(keys[1], 8), MakeSetWithTtl(keys[2], 18)})
                  .is_committed());
  ExpectHomeToStayUnlocked(scenario, MakeTrade(keys), MakeIncrement(keys[0]));
}

}  // namespace
}  // namespace pairkv::commit_time_test
