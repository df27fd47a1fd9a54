// A token keeps its one outcome through outages, pauses and concurrent sends.
#include <gtest/gtest.h>

#include "protocol/operation_traits.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::token_outcome_test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = 3s;
constexpr Duration kOutageDuration = 4 * kRetention;

class TokenOutcomeScenario : public testing::Test {
 protected:
  Scenario::PendingResult& StartPayment() {
    Scenario::PendingResult& pending = results_.emplace_back();
    client_->Execute({MakeIncrement(wallet_)}, {.token = token_},
                     [&pending](Result result) { pending = std::move(result); });
    return pending;
  }

  // Resends until the outcome is known, and returns the balance in it.
  int64_t RunPayment() {
    for (int count = 0; count < 5; ++count) {
      const Result result = scenario_.WaitForResult(StartPayment());
      if (!result.is_unknown()) return result.results.at(0).number;
    }
    return -1;
  }

  // Without controllers there is no failover.
  void PauseWithControllers(SimProgram& node) {
    for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
    node.process->Pause();
  }

  void ExpectReplayAfterOutage() {
    cluster_.RunFor(kOutageDuration);
    scenario_.HealCluster();
    cluster_.RunFor(1500ms);
    EXPECT_EQ(RunPayment(), 1);
    EXPECT_EQ(scenario_.Read(wallet_), "1");
  }

  Scenario scenario_{kTwoRounds};
  SimCluster& cluster_ = scenario_.cluster();
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string wallet_ = keys_[0];
  const std::string token_ = "{" + keys_[1] + "}";
  std::deque<Scenario::PendingResult> results_;
  const std::unique_ptr<ClientCore> client_ = ClientCore::Create(
      cluster_.driver(),
      {.seed_addresses = ListNativeAddresses(cluster_.nodes()), .token_retention = kRetention});
};

TEST_F(TokenOutcomeScenario, RetentionStopsWhileTheTokenIsPrepared) {
  StartPayment();
  scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kDeliver);
  PauseWithControllers(scenario_.GetBackup(wallet_));
  ExpectReplayAfterOutage();
}

TEST_F(TokenOutcomeScenario, RetentionStopsWhileTheTokensPrimaryIsPaused) {
  ASSERT_EQ(RunPayment(), 1);
  cluster_.RunFor(100ms);
  PauseWithControllers(scenario_.GetPrimary(token_));
  ExpectReplayAfterOutage();
}

TEST_F(TokenOutcomeScenario, RetentionStopsWhileTheTokensBackupIsPaused) {
  ASSERT_EQ(RunPayment(), 1);
  cluster_.RunFor(100ms);
  PauseWithControllers(scenario_.GetBackup(token_));
  ExpectReplayAfterOutage();
}

TEST_F(TokenOutcomeScenario, RetentionStopsWhileTheClusterIsDown) {
  ASSERT_EQ(RunPayment(), 1);
  scenario_.Write(token_, "v");
  for (SimProgram* node : cluster_.nodes()) cluster_.CutPower(node->host);
  ExpectReplayAfterOutage();
  cluster_.RunFor(kOutageDuration);
  EXPECT_EQ(RunPayment(), 2) << "the token must still expire";
}

TEST_F(TokenOutcomeScenario, ResendThatWaitedInAPausedHomeDoesNotApply) {
  ASSERT_EQ(RunPayment(), 1);
  cluster_.RunFor(100ms);
  PauseWithControllers(scenario_.GetPrimary(wallet_));
  StartPayment();
  cluster_.RunFor(kOutageDuration);
  scenario_.GetPrimary(wallet_).process->Resume();
  cluster_.RunFor(1s);
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

TEST_F(TokenOutcomeScenario, ReplayOfAMergedBlockHasTheVersionsOfItsOwnValues) {
  const std::string& bank = keys_[2];
  for (const std::string& key : keys_) scenario_.Read(key, 0);
  cluster_.RunFor(1s);  // For the current map.
  const Result group = scenario_.Execute(
      0, MakeTrade({wallet_, bank, keys_[1], bank}),
      {.single_attempt = true, .token_blocks = {{"first", 0, 2}, {"second", 2, 2}}});
  const Result first = scenario_.Execute(1, MakeTrade({wallet_, bank}), {.token = "first"});
  EXPECT_EQ(first.results.at(0).version, group.results.at(0).version);
  EXPECT_EQ(first.results.at(1).version, kImpossibleVersion);
  const Result second = scenario_.Execute(1, MakeTrade({keys_[1], bank}), {.token = "second"});
  EXPECT_EQ(second.results.at(1).version, group.results.at(3).version);
}

TEST_F(TokenOutcomeScenario, ReplayNeedsOnlyTheTokensBucket) {
  ASSERT_EQ(RunPayment(), 1);
  cluster_.RunFor(100ms);
  PauseWithControllers(scenario_.GetPrimary(wallet_));
  EXPECT_TRUE(scenario_.WaitForResult(StartPayment()).is_committed());
}

TEST_F(TokenOutcomeScenario, ConcurrentSendsWithoutRetriesDoNotConflictWithEachOther) {
  const std::vector<Operation> trade = MakeTrade({wallet_, keys_[2]});
  const CallOptions options{.retry_conflicts = false, .token = token_};
  for (const std::string& key : keys_) scenario_.Read(key, 1);
  const auto& first = scenario_.StartCall(0, trade, options);
  scenario_.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kPrepare &&
               frame.receiver == scenario_.GetPrimary(token_).name;
      },
      FrameAction::kHold);
  const auto& second = scenario_.StartCall(1, trade, options);
  cluster_.RunFor(15ms);
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(first).outcome, Outcome::kCommitted);
  EXPECT_EQ(scenario_.WaitForResult(second).outcome, Outcome::kCommitted);
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

TEST_F(TokenOutcomeScenario, SendsWithDifferentHomesDoNotConflictWithEachOther) {
  const std::string& bank = keys_[2];
  for (int index = 0; index < 10; ++index) {
    // Only client 0 learns that the bank is hot.
    const auto other = ClientCore::Create(
        cluster_.driver(),
        {.seed_addresses = ListNativeAddresses(cluster_.nodes()), .connect_eagerly = true});
    other->WaitForMap([](const absl::Status& /*status*/) {});
    cluster_.RunFor(5s);
    for (int count = 0; count < 100; ++count) scenario_.Execute(0, {MakeIncrement(bank)});
    const CallOptions options{.retry_conflicts = false, .token = token_ + std::to_string(index)};
    const auto& first = scenario_.StartCall(0, MakeTrade({wallet_, bank}), options);
    Scenario::PendingResult second;
    other->Execute(MakeTrade({wallet_, bank}), options,
                   [&second](Result result) { second = std::move(result); });
    EXPECT_EQ(scenario_.WaitForResult(first).outcome, Outcome::kCommitted);
    EXPECT_EQ(scenario_.WaitForResult(second).outcome, Outcome::kCommitted);
  }
  EXPECT_EQ(scenario_.Read(wallet_), "10");
}

TEST(ClockOffsetScenario, NewPrimaryKeepsTheResultsOfALostReply) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  SimProgram& node = *cluster.nodes()[0];
  cluster.KillProgram(node);
  cluster.StartProgram(node);
  node.process->StepWallClock(1min);
  cluster.RunFor(20s);
  const std::string key =
      scenario.FindKey([&](const Route& route) { return route.primary.node == node.index; });
  scenario.Read(key, 0);
  const auto& write = scenario.StartCall(0, {MakeIncrement(key)}, {.timeout = 10s});
  scenario.RunUntilFrame(MessageType::kReply, FrameAction::kHold);
  scenario.GetClient(0).process->Pause();
  cluster.CutPower(node.host);
  cluster.RunFor(2s);
  scenario.GetClient(0).process->Resume();
  EXPECT_EQ(scenario.WaitForResult(write).outcome, Outcome::kCommitted);
}

}  // namespace
}  // namespace pairkv::token_outcome_test
