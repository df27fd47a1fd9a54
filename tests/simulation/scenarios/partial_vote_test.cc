// Trades on a contended key, whose participants' members each vote to the home.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/role_fault.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::partial_vote_test {
namespace {

using namespace std::chrono_literals;

// The bank's primary has timed one slow retry, so it asks for partial votes.
struct Trade {
  Trade() {
    scenario.Write(bank, "-1");
    bank_version = scenario.WaitForResult(Start(keys[2])).current.version;
    scenario.cluster().RunFor(5ms);
    bank_version = scenario.WaitForResult(Start(keys[2])).results.at(1).version;
    scenario.cluster().RunFor(1s);
  }

  std::vector<Operation> MakeOperations(const std::string& key) const {
    return {
        {.code = OpCode::kCheckVersion, .key = bank, .number = static_cast<int64_t>(bank_version)},
        MakeIncrement(bank),
        MakeIncrement(key)};
  }
  Scenario::PendingResult& Start(const std::string& key) {
    return scenario.StartCall(0, MakeOperations(key), {.retries_failed_check = true});
  }
  void HoldFrames(MessageType type, const SimProgram& sender) {
    scenario.RunUntilFrame(
        [&](const SimFrame& frame) { return frame.type == type && frame.sender == sender.name; },
        FrameAction::kHold);
  }
  void HoldAcknowledgements() { HoldFrames(MessageType::kBatchAck, scenario.GetBackup(wallet)); }

  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string bank = keys[0];
  const std::string wallet = keys[1];
  uint64_t bank_version = 0;
};

TEST(PartialVoteScenario, TradeCommitsBeforeTheParticipantHasItsAcknowledgement) {
  Trade trade;
  const auto& result = trade.Start(trade.wallet);
  trade.HoldAcknowledgements();
  trade.scenario.cluster().RunFor(20ms);
  ASSERT_TRUE(result.has_value());
  EXPECT_EQ(result->results.at(2).number, 1);
  const auto& read = trade.scenario.StartCall(1, {MakeGet(trade.wallet)});
  trade.scenario.cluster().RunFor(5ms);
  trade.scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(trade.scenario.WaitForResult(read).results.at(0).value, "1");
  trade.scenario.FinishAndCheck();
}

void RunPrepareThatMissesTheBackup() {
  Trade trade;
  SimProgram& primary = trade.scenario.GetPrimary(trade.wallet);
  const auto& result = trade.Start(trade.wallet);
  trade.HoldFrames(MessageType::kBatch, primary);
  trade.scenario.cluster().RunFor(20ms);
  trade.scenario.cluster().KillProgram(primary);
  EXPECT_TRUE(trade.scenario.WaitForResult(result).is_committed());
  EXPECT_EQ(trade.scenario.Read(trade.wallet), "1");
  trade.scenario.FinishAndCheck();
}

// The trade sees the wallet after an earlier commit, which also wrote a hot key of that bucket.
void RunPrepareBehindAnUncommittedWrite() {
  Trade trade;
  const std::string hot_key = "{" + trade.wallet + "}hot";
  for (int count = 0; count < 20; ++count) trade.scenario.Write(hot_key, "0");
  trade.scenario.Read(hot_key, kParallelConfirmationClient);  // Connects it to the backup.
  trade.scenario.StartCall(1, MakeTrade({hot_key, trade.wallet, trade.keys[2]}));
  trade.HoldAcknowledgements();
  const auto& result = trade.Start(trade.wallet);
  trade.scenario.cluster().RunFor(20ms);
  EXPECT_TRUE(result.has_value());
  const auto& read = trade.scenario.StartCall(kParallelConfirmationClient, {MakeGet(hot_key)});
  trade.scenario.cluster().RunFor(5ms);
  trade.scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(trade.scenario.WaitForResult(result).results.at(2).number, 2);
  EXPECT_EQ(trade.scenario.WaitForResult(read).results.at(0).value, "1");
  trade.scenario.FinishAndCheck();
}

TEST(PartialVoteScenario, PrimaryAloneDoesNotVote) { RunPrepareThatMissesTheBackup(); }
TEST(PartialVoteScenario, ReadFollowsAWriteThatAVoteRevealed) {
  RunPrepareBehindAnUncommittedWrite();
}

#ifdef PAIRKV_PLANTED_BUGS
TEST(PartialVoteScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kOnePartialVote, RunPrepareThatMissesTheBackup);
}
#endif

TEST(PartialVoteScenario, TradeIsAtomicWhenEachRoleFailsAtEachStep) {
  using enum MessageType;
  const std::vector<std::vector<MessageType>> steps = {
      {kPrepare, kBatch}, {kPartialVote}, {kPartialVote, kPartialVote}, {kVote}, {kDecision}};
  VisitRoleFaults(steps, [](const RoleFault& fault) {
    Trade trade;
    const auto& result = trade.Start(trade.wallet);
    fault.Inject(trade.scenario, trade.keys[fault.GetKeyOffsetFromHome()]);
    trade.scenario.cluster().RunFor(kFailoverTimeout);
    EXPECT_EQ(trade.scenario.CountLocks(), 0);
    trade.scenario.HealCluster();
    ExpectAllOrNothing(trade.scenario, {trade.bank, trade.wallet},
                       trade.scenario.WaitForResult(result).outcome);
    trade.scenario.FinishAndCheck();
  });
}

}  // namespace
}  // namespace pairkv::partial_vote_test
