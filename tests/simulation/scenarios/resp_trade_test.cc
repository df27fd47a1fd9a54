// Versioned trades on a hot key through gateways. See journal/gateway-trades.md.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "absl/strings/escaping.h"
#include "absl/strings/str_split.h"
#include "tests/simulation/scenarios/resp_client.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;
using Type = resp::Value::Type;

std::string GetReportedVersion(const resp::Value& failure) {
  const std::vector<std::string> words = absl::StrSplit(failure.text, absl::ByAnyChar(" ;"));
  EXPECT_THAT(failure.text, StartsWith("CHECKFAILED"));
  return words.size() > 9 ? words[9] : "";
}

// A trade that sets the hot `bank` to "first", and whose participant's vote is held back.
struct PendingRespTrade {
  PendingRespTrade() {
    for (size_t count = 0; count < 30; ++count) scenario.Write(bank, "0", count % 2);
    for (const std::string& key : keys) scenario.Read(key, 1);
    old_version = ReadBankVersion();
    first.SendCommands(BuildTrade("first", old_version + " PROVISIONAL", keys[1]));
    scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  }

  std::string ReadBankVersion() {
    return std::to_string(second.ExecuteCommands({"GETV " + bank}).elements.at(1).integer);
  }
  // `value` is also part of the token.
  std::vector<std::string> BuildTrade(std::string_view value, std::string_view version_arguments,
                                      const std::string& wallet) const {
    return {"MULTI",
            fmt::format("TXN.ID {{{}}}{}", bank, value),
            fmt::format("CHECK {} VERSION {}", bank, version_arguments),
            fmt::format("SET {} {}", bank, value),
            "INCR " + wallet,
            "EXEC"};
  }
  uint64_t GetHomeCounter(const char* name) {
    return scenario.GetPrimary(bank).process->counters().Get(name);
  }

  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string bank = keys[0];
  RespClient first{scenario, 0};
  RespClient second{scenario, 1};
  std::string old_version;
};

TEST(RespTradeScenario, ProvisionalCheckGetsThePendingValueAndItsRetryKeepsTheVotes) {
  PendingRespTrade trade;
  const auto stale = trade.BuildTrade("second", trade.old_version + " PROVISIONAL", trade.keys[2]);
  const resp::Value failure = trade.second.ExecuteCommands(stale);
  EXPECT_THAT(failure.text, EndsWith("; value " + absl::Base64Escape("first")));
  trade.second.SendCommands(
      trade.BuildTrade("second", GetReportedVersion(failure) + " PROVISIONAL", trade.keys[2]));
  trade.scenario.cluster().RunFor(10ms);
  EXPECT_FALSE(trade.second.has_all_replies());
  trade.scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(trade.first.WaitForLastReply().type, Type::kArray);
  EXPECT_EQ(trade.second.WaitForLastReply().type, Type::kArray);
  EXPECT_EQ(trade.GetHomeCounter("votes_reused"), 1);
  // A late send of the first attempt gets the results of the one that committed.
  EXPECT_EQ(trade.first.ExecuteCommands(stale).elements.at(3).integer, 1);
  EXPECT_EQ(trade.first.ExecuteCommands({"GET " + trade.keys[2]}).text, "1");
  EXPECT_EQ(trade.first.ExecuteCommands({"GET " + trade.bank}).text, "second");
}

TEST(RespTradeScenario, OnlyAProvisionalReadSeesThePendingValueWhichFailsIfItsWriterDoes) {
  PendingRespTrade trade;
  const resp::Value pending = trade.second.ExecuteCommands({"GETV " + trade.bank + " PROVISIONAL"});
  EXPECT_EQ(pending.elements.at(0).text, "first");
  EXPECT_EQ(trade.ReadBankVersion(), trade.old_version);
  trade.scenario.Write(trade.bank, "overtaking");
  trade.scenario.network().ReleaseHeldFrames();
  const resp::Value failure = trade.second.ExecuteCommands(
      trade.BuildTrade("second", pending.elements.at(1).text + " PROVISIONAL", trade.keys[2]));
  EXPECT_THAT(failure.text, EndsWith("; value " + absl::Base64Escape("overtaking")));
}

TEST(RespTradeScenario, TokenWithFixedResultsCommitsInOneRoundAndOnlyOnce) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::vector<std::string> block = {"MULTI", fmt::format("TXN.ID {{{}}}1", keys[2]),
                                          "SET " + keys[0] + " a", "SET " + keys[1] + " a", "EXEC"};
  EXPECT_EQ(RespClient(scenario, 0).ExecuteCommands(block).elements.at(2).text, "OK");
  EXPECT_EQ(scenario.GetClient(0).process->counters().Get("client_one_round_commits"), 1);
  SimProgram& primary = scenario.GetPrimary(keys[2]);
  scenario.cluster().KillProgram(primary);
  scenario.WaitForFailover(primary);
  scenario.Write(keys[0], "b");
  EXPECT_EQ(RespClient(scenario, 1).ExecuteCommands(block).elements.at(2).text, "OK");
  EXPECT_EQ(scenario.Read(keys[0]), "b");
}

}  // namespace
}  // namespace pairkv
