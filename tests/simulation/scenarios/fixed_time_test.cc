// All parts of a transaction are evaluated at one time, although its keys keep expiring.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::fixed_time_test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kGroupKeyCount = 8;
constexpr size_t kKeyCount = 500 * kGroupKeyCount;

std::vector<Operation> MakeOperations(OpCode code, int64_t number = 0) {
  std::vector<Operation> operations;
  operations.reserve(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    operations.push_back({.code = code, .key = std::to_string(index), .number = number});
  }
  return operations;
}

// One group of keys expires in each millisecond from now on, in the order of the keys.
void WriteExpiringKeys(Scenario& scenario) {
  std::vector<Operation> sets = MakeOperations(OpCode::kSet);
  const uint64_t start_ms = scenario.GetPrimary("0").process->GetUnixTimeMs() + 50;
  for (size_t index = 0; index < kKeyCount; ++index) {
    sets[index].flags = kAbsoluteTime;
    sets[index].value = "10";
    sets[index].number = static_cast<int64_t>(start_ms + index / kGroupKeyCount);
  }
  ASSERT_TRUE(scenario.Execute(0, sets).is_committed());
  scenario.cluster().RunFor(60ms);
}

// Delays the prepares for one node by up to 3 ms, so that groups expire between the evaluations.
Result ExecuteWithLatePrepares(Scenario& scenario, std::vector<Operation> operations) {
  const auto& result = scenario.StartCall(0, std::move(operations));
  std::string slow_node;
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    if (frame.type != MessageType::kPrepare) return FrameAction::kDeliver;
    if (slow_node.empty()) slow_node = frame.receiver;
    return frame.receiver == slow_node ? FrameAction::kHold : FrameAction::kDeliver;
  });
  while (!result) {
    scenario.cluster().RunFor(3ms);
    scenario.network().ReleaseHeldFrames();
  }
  scenario.cluster().set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  return *result;
}

class FixedTimeScenario : public testing::TestWithParam<OpCode> {};

TEST_P(FixedTimeScenario, WideTransactionSeesItsKeysAtOneTime) {
  Scenario scenario(kTwoRounds);
  WriteExpiringKeys(scenario);
  const Result result = ExecuteWithLatePrepares(scenario, MakeOperations(GetParam()));
  ASSERT_TRUE(result.is_committed());
  EXPECT_TRUE(std::ranges::is_sorted(result.results, {}, &OperationResult::found));
  const auto found_count = std::ranges::count(result.results, true, &OperationResult::found);
  EXPECT_EQ(found_count % kGroupKeyCount, 0);
  EXPECT_GT(found_count, 0);
  scenario.cluster().RunFor(1s);
  EXPECT_EQ(scenario.CountLocks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, FixedTimeScenario,
                         testing::Values(OpCode::kDelete, OpCode::kIncrement, OpCode::kGet));

std::vector<Operation> MakeSetsWithTtl(const std::vector<std::string>& keys, int64_t ttl_ms) {
  std::vector<Operation> sets;
  sets.reserve(keys.size());
  for (const std::string& key : keys) sets.push_back({OpCode::kSet, 0, key, {}, "1", ttl_ms});
  return sets;
}

TEST(CommonTtlScenario, EqualTtlsOfOneTransactionEndTogether) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  SimProgram& late_node = scenario.GetPrimary(keys[1]);
  late_node.process->Pause();
  const auto& write = scenario.StartCall(0, MakeSetsWithTtl(keys, 100));
  scenario.cluster().RunFor(10ms);
  late_node.process->Resume();
  ASSERT_TRUE(scenario.WaitForResult(write).is_committed());
  for (bool is_found = true; is_found;) {
    const Result read = scenario.Execute(1, {MakeGet(keys[0]), MakeGet(keys[1])});
    ASSERT_TRUE(read.is_committed());
    is_found = read.results[0].found;
    ASSERT_EQ(read.results[1].found, is_found);
  }
}

TEST(CommonTtlScenario, HotKeyOfTheHomeIsNotLocked) {
  Scenario scenario(kTwoRounds);
  std::vector<const Scenario::PendingResult*> results(50);
  for (size_t index = 0; index < results.size(); ++index) {
    auto trade = MakeSetsWithTtl({fmt::format("a{}", index), fmt::format("b{}", index)}, 60'000);
    trade.insert(trade.begin(), MakeIncrement("bank"));
    results[index] = &scenario.StartCall(0, trade, {.retry_conflicts = false});
  }
  for (const auto* result : results) ASSERT_TRUE(scenario.WaitForResult(*result).is_committed());
}

// Reads the TTL of `keys[0]`, and then renews all `keys`.
std::vector<Operation> MakeRenewal(const std::vector<std::string>& keys, int64_t ttl_ms) {
  std::vector<Operation> operations = MakeSetsWithTtl(keys, ttl_ms);
  operations.insert(operations.begin(), {.code = OpCode::kGetTtl, .key = keys[0]});
  return operations;
}

TEST(CommonTtlScenario, HomeUsesNoTimeBeforeAPrecedingRenewal) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const auto& result = scenario.StartCall(0, MakeRenewal(keys, 5'000));
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.cluster().RunFor(5ms);
  ASSERT_TRUE(scenario.Execute(1, MakeSetsWithTtl({keys[0]}, 5'000)).is_committed());
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(result).is_committed());
  EXPECT_GT(result->results[0].number, 0);
  EXPECT_LE(result->results[0].number, 5'000);
}

TEST(CommonTtlScenario, RenewalsOfAHotKeyCommitInTimeOrderWithoutLocks) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const auto& first =
      scenario.StartCall(0, MakeRenewal({keys[0], keys[1]}, 5'000), {.retry_conflicts = false});
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.cluster().RunFor(5ms);
  const auto& second =
      scenario.StartCall(1, MakeRenewal({keys[0], keys[2]}, 5'000), {.retry_conflicts = false});
  scenario.cluster().RunFor(15ms);
  ASSERT_TRUE(second && second->is_committed());  // A lock of keys[0] would be a conflict.
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(first).is_committed());
  EXPECT_FALSE(second->results[0].found);
  EXPECT_GT(first->results[0].number, 0);
  EXPECT_LE(first->results[0].number, 5'000);
}

TEST(CommonTtlScenario, FirstCheckOfTwoKeysWithOneExpiryTimeFails) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(scenario.Execute(0, MakeSetsWithTtl(keys, 15)).is_committed());
  const auto& trade = scenario.StartCall(0, {{.code = OpCode::kCheckExists, .key = keys[0]},
                                             {.code = OpCode::kCheckExists, .key = keys[1]},
                                             MakeIncrement(keys[1])});
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.cluster().RunFor(16ms);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario.WaitForResult(trade).outcome, Outcome::kCheckFailed);
  EXPECT_EQ(trade->failed_index, 0);
}

TEST(CommonTtlScenario, UnlockedReadFindsNoKeyThatAnEarlierWriteSawExpire) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(scenario.Execute(0, MakeSetsWithTtl(keys, 40)).is_committed());
  const auto& pipeline = scenario.StartCall(
      0, {{.code = OpCode::kDelete, .key = keys[0]}, MakeGet(keys[1])}, {.validates_reads = true});
  int vote_count = 0;
  const std::string reader = scenario.GetPrimary(keys[1]).name;
  scenario.RunUntilFrame(  // The second vote of the read is that of the validation.
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kVote && frame.sender == reader && ++vote_count == 2;
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(110ms);
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(pipeline).is_committed());
  EXPECT_EQ(pipeline->results[0].found, pipeline->results[1].found);
}

TEST(CommonTtlScenario, ClockOfTheHomeChangesNoTtlInAnotherBucket) {
  for (const Duration offset : {Duration(-1h), Duration(1h)}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    scenario.GetPrimary(keys[0]).process->StepWallClock(offset);
    ASSERT_TRUE(scenario.Execute(0, MakeSetsWithTtl(keys, 60'000)).is_committed());
    for (const std::string& key : keys) {
      const Result ttl = scenario.Execute(0, {{.code = OpCode::kGetTtl, .key = key}});
      ASSERT_TRUE(ttl.is_committed());
      EXPECT_GT(ttl.results[0].number, 59'900);
      EXPECT_LE(ttl.results[0].number, 60'000);
    }
  }
}

TEST(CommonTtlScenario, FailureDuringTheRepeatedRoundLeavesAllOrNothing) {
  for (const auto& [kills_home, delayed_round_count] :
       std::vector<std::pair<bool, int>>{{false, 1}, {true, 1}, {false, 2}, {true, 2}}) {
    Scenario scenario(kTwoRounds);
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    std::vector<Operation> trade = MakeTrade(keys);
    for (const std::string& key : keys) trade.push_back({OpCode::kExpire, 0, key, {}, {}, 600'000});
    // One key of the participant expires in each of the first two rounds.
    for (const int64_t ttl_ms : {8, 18}) {
      const std::string key = fmt::format("{{{}}}{}", keys[1], ttl_ms);
      ASSERT_TRUE(scenario.Execute(0, MakeSetsWithTtl({key}, ttl_ms)).is_committed());
      trade.push_back(MakeGet(key));
    }
    const auto& result = scenario.StartCall(0, trade);
    for (int round = 0; round < delayed_round_count; ++round) {
      scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
      scenario.cluster().RunFor(10ms);
      scenario.network().ReleaseHeldFrames();
    }
    const auto vote = scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
    // On both members of the participant, and in the third round also of the home.
    EXPECT_EQ(scenario.CountLocks(), 2 * delayed_round_count);
    SimProgram& failed_node = kills_home ? *vote.receiver : *vote.sender;
    scenario.cluster().KillProgram(failed_node);
    scenario.WaitForFailover(failed_node);
    scenario.network().ReleaseHeldFrames();
    ExpectAllOrNothing(scenario, keys, scenario.WaitForResult(result).outcome);
    scenario.cluster().RunFor(1s);
    EXPECT_EQ(scenario.CountLocks(), 0);
  }
}

}  // namespace
}  // namespace pairkv::fixed_time_test
