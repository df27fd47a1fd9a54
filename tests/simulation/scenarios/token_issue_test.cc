// A token's issue time, its own retention, and the lookup of its outcome.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::token_issue_test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = 3s;
constexpr Duration kExpiryDuration = 15s;  // Longer than the retention and its margin.

struct Shop {
  explicit Shop(OneRoundOptions one_round = {}) : scenario(one_round), one_round(one_round) {}

  // Each call has a new client, which knows nothing of earlier sends.
  Result Execute(std::vector<Operation> operations, CallOptions options) {
    const auto client = ClientCore::Create(cluster.driver(),
                                           {.seed_addresses = ListNativeAddresses(cluster.nodes()),
                                            .token_retention = kRetention,
                                            .one_round = one_round,
                                            .connect_eagerly = true});
    client->WaitForMap([](const absl::Status& /*status*/) {});
    cluster.RunFor(100ms);
    Scenario::PendingResult pending;
    client->Execute(std::move(operations), std::move(options),
                    [&pending](Result result) { pending = std::move(result); });
    return scenario.WaitForResult(pending);
  }
  Result Pay(const std::string& order, TokenOptions options) {
    return Execute({MakeIncrement(wallet)}, {.token = tag + order, .token_options = options});
  }
  Result LookUp(const std::string& order, TokenOptions options = {}) {
    return Execute({}, {.token = tag + order, .token_options = options, .looks_up_token = true});
  }
  TokenOptions Issue(std::chrono::milliseconds offset = {}) {
    return {.issue_time_ms = cluster.driver().GetUnixTimeMs() + offset.count()};
  }

  Scenario scenario;
  const OneRoundOptions one_round;
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string wallet = keys[0];
  const std::string tag = "{" + keys[1] + "}";
};

void ExpectUnknown(const Result& result, ErrorCode error) {
  EXPECT_EQ(result.outcome, Outcome::kUnknown);
  EXPECT_EQ(result.error, error);
}

void RunResendsAfterTheRetention() {
  for (const OneRoundOptions one_round : {OneRoundOptions{}, kTwoRounds}) {
    Shop shop(one_round);
    const TokenOptions issued = shop.Issue();
    ASSERT_TRUE(shop.Pay("a", issued).is_committed());
    EXPECT_EQ(shop.Pay("a", issued).results.at(0).number, 1);
    shop.cluster.RunFor(kExpiryDuration);
    ExpectUnknown(shop.Pay("a", issued), ErrorCode::kTokenExpired);
    // The horizon is in the log and in the image of a copy, and needs no clock.
    for (SimProgram* node :
         {&shop.scenario.GetPrimary(shop.tag), &shop.scenario.GetBackup(shop.tag)}) {
      shop.cluster.KillProgram(*node);
      shop.cluster.RunFor(5s);
    }
    shop.scenario.GetPrimary(shop.tag).process->StepWallClock(-10min);
    ExpectUnknown(shop.Pay("a", issued), ErrorCode::kTokenExpired);
    EXPECT_EQ(shop.scenario.Read(shop.wallet), "1");
    EXPECT_TRUE(shop.Pay("b", shop.Issue()).is_committed());
  }
}

TEST(TokenIssueScenario, ResendAfterTheRetentionIsUnknown) { RunResendsAfterTheRetention(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(TokenIssueScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kTokenIgnoresHorizon, RunResendsAfterTheRetention);
}
#endif

TEST(TokenIssueScenario, MergedBlocksKeepTheirIssueTimes) {
  Shop shop;
  const TokenOptions issued = shop.Issue();
  const CallOptions merged{
      .single_attempt = true,
      .token_blocks = {{shop.tag + "a", 0, 1, issued}, {shop.tag + "b", 1, 1, issued}}};
  ASSERT_TRUE(shop.Execute(MakeTrade({shop.wallet, shop.wallet}), merged).is_committed());
  EXPECT_EQ(shop.Pay("b", issued).results.at(0).number, 2);
  shop.cluster.RunFor(kExpiryDuration);
  EXPECT_FALSE(shop.Execute(MakeTrade({shop.wallet, shop.wallet}), merged).is_committed());
  ExpectUnknown(shop.Pay("b", issued), ErrorCode::kTokenExpired);
  EXPECT_EQ(shop.scenario.Read(shop.wallet), "2");
}

TEST(TokenIssueScenario, ExpiredTokenNeitherGetsNorLosesAFailure) {
  Shop shop;
  const std::vector<Operation> claim = {{.code = OpCode::kCheckAbsent, .key = shop.wallet},
                                        MakeIncrement(shop.wallet)};
  const CallOptions paid{.token = shop.tag + "paid", .token_options = shop.Issue()};
  ASSERT_TRUE(shop.Execute(claim, paid).is_committed());
  const CallOptions refused{.token = shop.tag + "refused", .token_options = shop.Issue()};
  ASSERT_EQ(shop.Execute(claim, refused).outcome, Outcome::kCheckFailed);
  shop.cluster.RunFor(kExpiryDuration);
  ExpectUnknown(shop.Execute(claim, paid), ErrorCode::kTokenExpired);
  shop.scenario.Execute(0, {{.code = OpCode::kDelete, .key = shop.wallet}});
  ExpectUnknown(shop.Execute(claim, refused), ErrorCode::kTokenExpired);
}

TEST(TokenIssueScenario, FastClockOfOneCallerRefusesNoOtherCaller) {
  Shop shop;
  ExpectUnknown(shop.Pay("far", shop.Issue(2h)), ErrorCode::kIssueTimeInFuture);
  ASSERT_TRUE(shop.Pay("near", shop.Issue(30min)).is_committed());
  shop.cluster.RunFor(kExpiryDuration);
  EXPECT_TRUE(shop.Pay("right", shop.Issue()).is_committed());
  EXPECT_EQ(shop.scenario.Read(shop.wallet), "2");
}

TEST(TokenIssueScenario, OwnRetentionIsIndependentOfOtherTokens) {
  Shop shop;
  TokenOptions purchase = shop.Issue();
  purchase.retention = 40s;
  ASSERT_TRUE(shop.Pay("early", purchase).is_committed());
  ASSERT_TRUE(shop.Pay("other", shop.Issue()).is_committed());
  shop.cluster.RunFor(kExpiryDuration);
  EXPECT_EQ(shop.Pay("early", purchase).results.at(0).number, 1);
  EXPECT_EQ(shop.Pay("late", purchase).results.at(0).number, 3);
  shop.cluster.RunFor(50s);
  ExpectUnknown(shop.Pay("early", purchase), ErrorCode::kTokenExpired);
  EXPECT_EQ(shop.Pay("long", {.retention = kMaxTokenRetention + 1ms}).error,
            ErrorCode::kInvalidOperation);
  EXPECT_EQ(shop.Pay("negative", {.issue_time_ms = -1}).error, ErrorCode::kInvalidOperation);
}

TEST(TokenIssueScenario, LookupReturnsTheOutcomeAndUsesNoToken) {
  Shop shop;
  const TokenOptions issued = shop.Issue();
  ExpectUnknown(shop.LookUp("paid", issued), ErrorCode::kTokenNotFound);
  ASSERT_TRUE(shop.Pay("paid", issued).is_committed());
  EXPECT_TRUE(shop.LookUp("paid").is_committed());
  shop.Execute({MakeGet(shop.wallet), {.code = OpCode::kCheckMin, .key = shop.wallet, .number = 5}},
               {.token = shop.tag + "refused"});
  const Result refused = shop.LookUp("refused");
  EXPECT_EQ(refused.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(refused.failed_index, 1);
  EXPECT_EQ(refused.current.value, "1");
  shop.cluster.RunFor(kExpiryDuration);
  ExpectUnknown(shop.LookUp("paid", issued), ErrorCode::kTokenExpired);
}

}  // namespace
}  // namespace pairkv::token_issue_test
