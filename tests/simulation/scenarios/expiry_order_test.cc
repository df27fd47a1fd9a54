// A key expires between the evaluations of two parts of a transaction.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::expiry_order_test {
namespace {

using namespace std::chrono_literals;

// The offer always ends before the cooldown, so the checks are never true together.
void RunTradeAcrossExpiry(OneRoundOptions one_round) {
  Scenario scenario(one_round);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string& offer = keys[0];
  const std::string& cooldown = keys[1];
  const std::string wallet = fmt::format("{{{}}}wallet", cooldown);
  for (const std::string& key : keys) {
    ASSERT_TRUE(
        scenario.Execute(0, {{.code = OpCode::kSet, .key = key, .number = 15}}).is_committed());
  }
  const auto& trade = scenario.StartCall(0, {{.code = OpCode::kCheckExists, .key = offer},
                                             {.code = OpCode::kCheckAbsent, .key = cooldown},
                                             MakeIncrement(wallet)});
  const MessageType held_type =
      one_round.max_load == 0 ? MessageType::kVote : MessageType::kRequest;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == held_type && frame.receiver == scenario.GetPrimary(cooldown).name;
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(16ms);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario.WaitForResult(trade).outcome, Outcome::kCheckFailed);
  EXPECT_EQ(scenario.Read(wallet), "");
}

TEST(ExpiryOrderScenario, ChecksOfTwoRoundsHoldAtOneTime) { RunTradeAcrossExpiry(kTwoRounds); }

TEST(ExpiryOrderScenario, ChecksOfOneRoundHoldAtOneTime) { RunTradeAcrossExpiry({}); }

TEST(ExpiryOrderScenario, TradeOnKeysThatExpireLaterCommitsWithoutRetryOfConflicts) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(scenario.Execute(0, {{OpCode::kSet, 0, keys[1], {}, "0", 60'000}}).is_committed());
  EXPECT_TRUE(scenario.Execute(0, MakeTrade(keys), {.retry_conflicts = false}).is_committed());
}

TEST(ExpiryOrderScenario, DeletionCommitsWhileItsKeysKeepExpiring) {
  Scenario scenario(kTwoRounds);
  std::vector<Operation> sets;
  std::vector<Operation> deletions;
  for (int index = 1; index <= 5000; ++index) {
    sets.push_back({.code = OpCode::kSet, .key = std::to_string(index), .number = index});
    deletions.push_back({.code = OpCode::kDelete, .key = std::to_string(index)});
  }
  ASSERT_TRUE(scenario.Execute(0, sets).is_committed());
  EXPECT_TRUE(scenario.Execute(0, deletions).is_committed());
}

TEST(ExpirySweepScenario, KeysExpireWhileTheLogOnlyBackupHasTooManyEntries) {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  const std::string value(size_t{1} << 20U, 'v');
  scenario.Write("permanent", value);
  cluster.set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  SimProgram& failed_node = scenario.GetPrimary("permanent");
  cluster.KillProgram(failed_node);
  scenario.WaitForFailover(failed_node);
  int key_count = 0;
  while (scenario
             .Execute(0, {{OpCode::kSet, 0, std::to_string(key_count), {}, value, 1000}},
                      {.timeout = 200ms})
             .is_committed()) {
    ASSERT_LT(++key_count, 40);
  }
  cluster.RunFor(2200ms);
  ASSERT_TRUE(scenario.GetRoute("permanent").has_log_only_holder());
  const NodeStatus status = scenario.GetPrimary("permanent").node->GetStatus();
  EXPECT_EQ(std::ranges::find(status.gauges, "keys", &NodeStatus::Metric::name)->value, 1);
}

}  // namespace
}  // namespace pairkv::expiry_order_test
