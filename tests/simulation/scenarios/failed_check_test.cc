// What a failed check reports.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "protocol/absence_stamp.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::failed_check_test {
namespace {

using namespace std::chrono_literals;

TEST(FailedCheckScenario, VersionOfAnAbortedWritePassesNoLaterCheck) {
  Scenario scenario;
  scenario.Write("wallet", "10");
  const Result failure = scenario.Execute(
      0, {MakeIncrement("wallet", -30), {.code = OpCode::kCheckMin, .key = "wallet"}});
  ASSERT_EQ(failure.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(failure.current.value, "-20");
  const Operation check{.code = OpCode::kCheckVersion,
                        .key = "wallet",
                        .number = static_cast<int64_t>(failure.current.version)};
  EXPECT_EQ(scenario.Execute(0, {check}).outcome, Outcome::kCheckFailed);
  scenario.Write("wallet", "50");
  EXPECT_EQ(scenario.Execute(0, {check}).outcome, Outcome::kCheckFailed);
}

TEST(FailedCheckScenario, HashDiffersFromAnEmptyString) {
  Scenario scenario;
  scenario.Write("string", "");
  ASSERT_TRUE(scenario.Execute(0, {{OpCode::kHashSet, 0, "hash", "field"}}).is_committed());
  const auto get_number = [&](const std::string& key) {
    return scenario.Execute(0, {{.code = OpCode::kCheckAbsent, .key = key}}).current.number;
  };
  EXPECT_EQ(get_number("string"), 0);
  EXPECT_EQ(get_number("hash"), static_cast<int64_t>(ValueType::kHash));
}

TEST(FailedCheckScenario, WriteThatHasAlreadyExpiredFailsAWatchOfTheAbsentKey) {
  Scenario scenario;
  const Result watch = scenario.Execute(0, {{OpCode::kGetType, kReturnAbsenceStamp, "key"}});
  ASSERT_TRUE(
      scenario.Execute(1, {{OpCode::kSet, kAbsoluteTime, "key", {}, "v", 1}}).is_committed());
  const Result result =
      scenario.Execute(0, {{OpCode::kCheckVersion, 0, "key", {}, watch.results.at(0).value}});
  EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
  EXPECT_FALSE(result.current.found);
}

TEST(FailedCheckScenario, UpdateSeesOneValueOfAKeyThatItListsTwice) {
  constexpr size_t kCallCount = 50;
  Scenario scenario;
  scenario.Write("bank", "0");
  SimProgram& program = scenario.GetClient(0);
  size_t run_count = 0;
  for (size_t index = 0; index < kCallCount; ++index) {
    StartUpdate(
        *program.client, *program.process,
        UpdateLoop({"bank", "bank"}, "", program.process->GetTime(), 2500ms),
        [&](const std::vector<OperationResult>& values, Transaction& writes) {
          ++run_count;
          writes.Set("bank", std::to_string(std::stoi(values[1].value) + 1));
        },
        [](const Result& result) { EXPECT_TRUE(result.is_committed()); });
  }
  scenario.cluster().RunFor(3s);
  EXPECT_EQ(scenario.Read("bank"), std::to_string(kCallCount));
  EXPECT_LE(run_count, 2 * kCallCount);
}

// Both keys always have the same value, so only the first check can fail.
void ExpectOnlyFirstCheckToFail(OneRoundOptions one_round, std::optional<size_t> written_index) {
  Scenario scenario(one_round);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  ASSERT_TRUE(scenario.Execute(1, {MakeSet(keys[0], "0"), MakeSet(keys[1], "0")}).is_committed());
  for (const std::string& key : keys) scenario.Read(key, 0);
  std::vector<Operation> block = {{OpCode::kCheckEqual, 0, keys[0], {}, "1"},
                                  {OpCode::kCheckEqual, 0, keys[1], {}, "1"}};
  if (written_index) block.push_back(MakeSet(keys[*written_index], "1"));
  const auto& result = scenario.StartCall(0, block);
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.receiver == scenario.GetPrimary(keys[0]).name &&
               (frame.type == MessageType::kRequest || frame.type == MessageType::kPrepare);
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(2ms);
  const auto& write = scenario.StartCall(1, {MakeSet(keys[0], "1"), MakeSet(keys[1], "1")});
  scenario.cluster().RunFor(6ms);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario.WaitForResult(result).failed_index, 0);
  EXPECT_TRUE(result->is_committed() || result->outcome == Outcome::kCheckFailed);
  EXPECT_TRUE(scenario.WaitForResult(write).is_committed());
}

TEST(FailedCheckScenario, ReadFailsInAStateThatExisted) { ExpectOnlyFirstCheckToFail({}, {}); }

TEST(FailedCheckScenario, WriteFailsInAStateThatExisted) {
  ExpectOnlyFirstCheckToFail(kTwoRounds, 2);
}

// Runs `block`, whose home has keys[1]. Both keys change from "1" to `new_value` after the vote of
// keys[0], while the home awaits that of keys[2].
Result ExecuteAcrossWrite(Scenario& scenario, const std::vector<std::string>& keys,
                          std::vector<Operation> block, const std::string& new_value) {
  const auto write_keys = [&](const std::string& value) {
    EXPECT_TRUE(
        scenario.Execute(1, {MakeSet(keys[0], value), MakeSet(keys[1], value)}).is_committed());
  };
  write_keys("1");
  block.insert(block.end(), {MakeIncrement(keys[1]), MakeIncrement(keys[2])});
  const auto& result = scenario.StartCall(0, block);
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kVote &&
               frame.sender == scenario.GetPrimary(keys[2]).name;
      },
      FrameAction::kHold);
  write_keys(new_value);
  scenario.network().ReleaseHeldFrames();
  return scenario.WaitForResult(result);
}

TEST(FailedCheckScenario, OperationsThatFailInTwoBucketsReportAStateThatExisted) {
  for (const OpCode first_code : {OpCode::kCheckEqual, OpCode::kIncrement}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
    const Result result = ExecuteAcrossWrite(scenario, keys,
                                             {{first_code, 0, keys[0], {}, "1"},
                                              {OpCode::kCheckEqual, 0, keys[1], {}, "1"},
                                              {OpCode::kCheckAbsent, 0, keys[0]}},
                                             "text");
    EXPECT_EQ(result.outcome, IsCheck(first_code) ? Outcome::kCheckFailed : Outcome::kInvalid);
    EXPECT_EQ(result.failed_index, 0);
    scenario.cluster().RunFor(1s);
    EXPECT_EQ(scenario.CountLocks(), 0);
  }
}

TEST(FailedCheckScenario, FailureOfAParticipantLocksNoKeyOfTheHome) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  for (const std::string& key : keys) scenario.Read(key, 0);
  scenario.Read(keys[0], 1);
  const auto& overdraft = scenario.StartCall(
      0, {MakeIncrement(keys[0]), MakeIncrement(keys[1], -1), {OpCode::kCheckMin, 0, keys[1]}});
  std::vector<const Scenario::PendingResult*> deposits;
  while (!overdraft) {
    deposits.push_back(
        &scenario.StartCall(1, {MakeIncrement(keys[0])}, {.retry_conflicts = false}));
    scenario.cluster().RunFor(100us);
  }
  EXPECT_EQ(overdraft->outcome, Outcome::kCheckFailed);
  EXPECT_EQ(overdraft->failed_index, 2);
  for (const auto* deposit : deposits) {
    ASSERT_EQ(scenario.WaitForResult(*deposit).outcome, Outcome::kCommitted);
  }
  scenario.cluster().RunFor(1s);
  EXPECT_EQ(scenario.CountLocks(), 0);
}

TEST(FailedCheckScenario, OutdatedFailureOfAParticipantIsNotReported) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const Result result = ExecuteAcrossWrite(
      scenario, keys,
      {{OpCode::kCheckEqual, 0, keys[1], {}, "2"}, {OpCode::kCheckEqual, 0, keys[0], {}, "2"}},
      "2");
  EXPECT_EQ(result.outcome, Outcome::kCommitted);
}

TEST(FailedCheckScenario, WholeTransactionCommitsIfItsFailureDoesNotRecur) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const auto& result = scenario.StartCall(0, {MakeIncrement(keys[0]),
                                              MakeIncrement(keys[1]),
                                              {OpCode::kCheckMin, 0, keys[0], {}, {}, 2},
                                              {OpCode::kCheckExists, 0, keys[2]},
                                              MakeIncrement(keys[2])});
  int vote_count = 0;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kVote &&
               frame.sender == scenario.GetPrimary(keys[1]).name && ++vote_count == 2;
      },
      FrameAction::kHold);
  scenario.Write(keys[0], "1");
  scenario.Write(keys[2], "1");
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  EXPECT_EQ(scenario.Read(keys[0]), "2");
  EXPECT_EQ(scenario.Read(keys[1]), "1");
  EXPECT_EQ(scenario.Read(keys[2]), "2");
}

TEST(FailedCheckScenario, ReadFailsAtTheVersionThatChangedBeforeALaterCheck) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const auto version =
      static_cast<int64_t>(scenario.Execute(0, MakeTrade(keys)).results.at(0).version);
  scenario.cluster().RunFor(10ms);
  const auto& read = scenario.StartCall(0, {{OpCode::kCheckVersion, 0, keys[0], {}, {}, version},
                                            {OpCode::kCheckEqual, 0, keys[1], {}, "1"}});
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kRequest &&
               frame.receiver == scenario.GetPrimary(keys[1]).name;
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(2ms);
  ASSERT_TRUE(scenario.Execute(1, MakeTrade(keys)).is_committed());
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario.WaitForResult(read).outcome, Outcome::kCheckFailed);
  EXPECT_EQ(read->failed_index, 0);
}

}  // namespace
}  // namespace pairkv::failed_check_test
