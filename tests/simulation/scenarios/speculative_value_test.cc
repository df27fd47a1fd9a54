// Trades that read the value of a hot key's pending writer. See journal/speculative-values.md.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "protocol/provisional_version.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::speculative_value_test {
namespace {

using namespace std::chrono_literals;

// A trade that sets the hot `bank` to "first", and whose participant's vote is held back.
struct PendingTrade {
  PendingTrade() {
    for (int count = 0; count < 20; ++count) scenario.Write(bank, "0");
    for (const std::string& key : keys) scenario.Read(key, 1);
    first = &StartTrade(0, ReadBank(0), "first", keys[1]);
    scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  }

  OperationResult ReadBank(size_t client_index) {
    const CallRequest read = OptimisticUpdate({bank}).BuildRead(0);
    return scenario.Execute(client_index, read.operations, read.options).results.at(0);
  }
  Scenario::PendingResult& StartTrade(size_t client_index, const OperationResult& read,
                                      const std::string& value, const std::string& wallet) {
    OptimisticUpdate update({bank});
    update.RecordRead(0, read);
    const CallRequest commit = update.BuildCommit({MakeSet(bank, value), MakeIncrement(wallet)});
    return scenario.StartCall(client_index, commit.operations, commit.options);
  }

  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string bank = keys[0];
  Scenario::PendingResult* first = nullptr;
};

TEST(SpeculativeValueScenario, TradeCommitsAfterTheOneWhoseValueAndVersionItRead) {
  PendingTrade trade;
  const OperationResult pending = trade.ReadBank(1);
  EXPECT_EQ(pending.value, "first");
  EXPECT_EQ(trade.scenario.Read(trade.bank), "0");
  const auto& second = trade.StartTrade(1, pending, "second", trade.keys[2]);
  trade.scenario.cluster().RunFor(10ms);
  EXPECT_FALSE(second.has_value());
  trade.scenario.network().ReleaseHeldFrames();
  EXPECT_TRUE(trade.scenario.WaitForResult(second).is_committed());
  EXPECT_EQ(trade.scenario.WaitForResult(*trade.first).results.at(1).version,
            ProvisionalVersion::Decode(pending.version).value_or(ProvisionalVersion{}).index);
  EXPECT_EQ(trade.scenario.Read(trade.bank), "second");
  trade.scenario.FinishAndCheck();
}

TEST(SpeculativeValueScenario, TradeFailsItsCheckIfAnotherWriteOvertakesThePendingOne) {
  PendingTrade trade;
  const auto& second = trade.StartTrade(1, trade.ReadBank(1), "second", trade.keys[2]);
  trade.scenario.Write(trade.bank, "overtaking");
  trade.scenario.network().ReleaseHeldFrames();
  for (const Scenario::PendingResult* call : {&std::as_const(*trade.first), &second}) {
    const Result result = trade.scenario.WaitForResult(*call);
    EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
    EXPECT_EQ(result.current.value, "overtaking");
  }
  trade.scenario.FinishAndCheck();
}

TEST(SpeculativeValueScenario, ValueOfAFailedHomePassesNoCheck) {
  PendingTrade trade;
  const OperationResult pending = trade.ReadBank(1);
  trade.scenario.GetClient(0).process->Pause();
  SimProgram& primary = trade.scenario.GetPrimary(trade.bank);
  trade.scenario.cluster().KillProgram(primary);
  trade.scenario.WaitForFailover(primary);
  const Result result =
      trade.scenario.WaitForResult(trade.StartTrade(1, pending, "second", trade.keys[2]));
  EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(result.current.value, "0");
  trade.scenario.FinishAndCheck();
}

// A read of the bank and of the trade's wallet sees the home before the trade, and waits for the
// wallet's lock. A later write in the home has a greater version than the reserved one.
void RunReadAcrossThePendingTrade(bool reads_the_later_write) {
  PendingTrade trade;
  Scenario& scenario = trade.scenario;
  const std::string later_key = "{" + trade.bank + "}later";
  trade.ReadBank(1);
  scenario.Write(later_key, std::string(size_t{64} << 10U, 'x'));  // The second pass omits it.
  scenario.Read(later_key, 1);
  std::vector<Operation> operations = {MakeGet(trade.bank), MakeGet(trade.keys[1])};
  if (reads_the_later_write) operations.push_back(MakeGet(later_key));
  const auto& read = scenario.StartCall(1, operations);
  scenario.cluster().RunFor(5ms);
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(*trade.first).is_committed());
  const Result result = scenario.WaitForResult(read);
  EXPECT_EQ(result.results.at(0).value, "first");
  EXPECT_EQ(result.results.at(1).value, "1");
  scenario.FinishAndCheck();
}

// The reader learns of the bank's bucket while the version is reserved. Its next read must not
// take the trade for older than its own start.
void RunReadAfterAReservedVersion() {
  PendingTrade trade;
  Scenario& scenario = trade.scenario;
  const std::string& other_key = trade.keys[2];
  trade.ReadBank(1);
  const std::vector<Operation> operations = {MakeGet(trade.bank), MakeGet(other_key)};
  ASSERT_TRUE(scenario.Execute(1, operations).is_committed());
  const auto& read = scenario.StartCall(1, operations);
  const HostIndex reader_host = scenario.GetClient(1).host;
  scenario.network().BlockPath(reader_host, scenario.GetPrimary(trade.bank).host);
  scenario.cluster().RunFor(5ms);
  // The order is now: the read of `other_key`, its write, the trade, and the read of the bank.
  scenario.Write(other_key, "written", 2);
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(scenario.WaitForResult(*trade.first).is_committed());
  scenario.network().UnblockPath(reader_host, scenario.GetPrimary(trade.bank).host);
  const Result result = scenario.WaitForResult(read);
  EXPECT_EQ(result.results.at(0).value, "first");
  EXPECT_EQ(result.results.at(1).value, "written");
  scenario.FinishAndCheck();
}

TEST(SpeculativeValueScenario, ReadOfSeveralBucketsSeesAllOfTheTrade) {
  RunReadAcrossThePendingTrade(/*reads_the_later_write=*/false);
  RunReadAcrossThePendingTrade(/*reads_the_later_write=*/true);
}

TEST(SpeculativeValueScenario, ReservedVersionIsNotSettled) { RunReadAfterAReservedVersion(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(SpeculativeValueScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kStampIgnoresReservedVersion,
                              [] { RunReadAcrossThePendingTrade(/*reads_the_later_write=*/true); });
  ExpectFailureWithPlantedBug(PlantedBug::kSettleReservedVersions, RunReadAfterAReservedVersion);
}
#endif

}  // namespace
}  // namespace pairkv::speculative_value_test
