// Every kind of resend learns its outcome from the token's bucket alone.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::token_replay_test {
namespace {

using namespace std::chrono_literals;

class TokenReplayScenario : public testing::Test {
 protected:
  Result RunUpdate() {
    Scenario::PendingResult pending;
    StartUpdate(
        *client_, cluster_.driver(), UpdateLoop({wallet_}, token_, cluster_.driver().GetTime(), 2s),
        [this](const std::vector<OperationResult>& /*values*/, Transaction& writes) {
          writes.AddOperation(MakeIncrement(wallet_));
        },
        [&pending](Result result) { pending = std::move(result); });
    return scenario_.WaitForResult(pending);
  }

  // Without controllers there is no failover.
  void StopWalletBucket() {
    cluster_.RunFor(100ms);
    for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
    scenario_.GetPrimary(wallet_).process->Pause();
  }

  Scenario scenario_{kTwoRounds};
  SimCluster& cluster_ = scenario_.cluster();
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string wallet_ = keys_[0];
  const std::string token_ = "{" + keys_[1] + "}";
  const std::unique_ptr<ClientCore> client_ = ClientCore::Create(
      cluster_.driver(), {.seed_addresses = ListNativeAddresses(cluster_.nodes())});
};

TEST_F(TokenReplayScenario, ConcurrentReplaysDoNotDeadlock) {
  const auto start_trade = [this](size_t index) -> const Scenario::PendingResult& {
    return scenario_.StartCall(index, MakeTrade({keys_[index], keys_[1 - index]}),
                               {.token = "{" + keys_[index] + "}"});
  };
  for (const size_t index : {0U, 1U}) {
    ASSERT_TRUE(scenario_.WaitForResult(start_trade(index)).is_committed());
    cluster_.RunFor(100ms);
  }
  const auto& first_replay = start_trade(0);
  EXPECT_TRUE(scenario_.WaitForResult(start_trade(1)).is_committed());
  EXPECT_TRUE(scenario_.WaitForResult(first_replay).is_committed());
  cluster_.RunFor(100ms);
  for (SimProgram* node : cluster_.nodes()) {
    EXPECT_EQ(node->process->counters().Get("lock_wait_timeouts"), 0);
  }
}

TEST_F(TokenReplayScenario, MergedBlocksPrepareOnlyAtThePairOfTheirKeysAndTokens) {
  scenario_.Read(keys_[1], 0);
  cluster_.RunFor(1s);  // For the current map.
  const SimProgram& primary = scenario_.GetPrimary(keys_[1]);
  const SimProgram& backup = scenario_.GetBackup(keys_[1]);
  int unrelated_prepare_count = 0;
  cluster_.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kPrepare && frame.receiver != primary.name &&
        frame.receiver != backup.name) {
      ++unrelated_prepare_count;
    }
    return FrameAction::kDeliver;
  });
  for (int group = 0; group < 20; ++group) {
    const std::string prefix = token_ + std::to_string(group);
    const CallOptions options{.single_attempt = true,
                              .token_blocks = {{prefix + "a", 0, 1}, {prefix + "b", 1, 1}}};
    EXPECT_TRUE(scenario_.Execute(0, MakeTrade({keys_[1], keys_[1]}), options).is_committed());
  }
  cluster_.set_frame_hook({});
  EXPECT_EQ(unrelated_prepare_count, 0);
}

TEST_F(TokenReplayScenario, UpdateReplaysWithoutItsKeys) {
  ASSERT_TRUE(RunUpdate().is_committed());
  StopWalletBucket();
  const Result replay = RunUpdate();
  ASSERT_TRUE(replay.is_committed());
  ASSERT_EQ(replay.results.size(), 1);
  EXPECT_EQ(replay.results[0].number, 1);
}

TEST_F(TokenReplayScenario, CommitWithAShortTimeoutReplaysWithoutItsKeys) {
  const CallOptions options{.token = token_, .timeout = 300ms};
  ASSERT_TRUE(scenario_.Execute(0, {MakeIncrement(wallet_)}, options).is_committed());
  StopWalletBucket();
  EXPECT_TRUE(scenario_.Execute(0, {MakeIncrement(wallet_)}, options).is_committed());
}

TEST_F(TokenReplayScenario, MergedBlocksReplayFromTheirOwnBucketAfterAFailoverOfTheHome) {
  constexpr int kGroupCount = 8;
  const auto get_token = [&](int number) { return token_ + std::to_string(number); };
  for (const std::string& key : keys_) scenario_.Read(key, 0);
  cluster_.RunFor(1s);  // For the current map.
  for (int group = 1; group <= kGroupCount; ++group) {
    if (group == kGroupCount) {
      cluster_.set_frame_hook([](const SimFrame& frame) {
        return frame.type == MessageType::kDecision ? FrameAction::kDrop : FrameAction::kDeliver;
      });
    }
    const CallOptions options{
        .single_attempt = true,
        .token_blocks = {{get_token(2 * group - 1), 0, 1}, {get_token(2 * group), 1, 1}}};
    ASSERT_TRUE(scenario_.Execute(0, MakeTrade({wallet_, wallet_}), options).is_committed());
  }
  SimProgram& home = scenario_.GetPrimary(wallet_);
  cluster_.KillProgram(home);
  ASSERT_GT(scenario_.CountLocks(), 0);
  cluster_.set_frame_hook({});
  scenario_.WaitForFailover(home);
  cluster_.RunFor(1s);
  scenario_.Read(token_, 0);

  const Route route = scenario_.GetRoute(token_);
  for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
  for (SimProgram* node : cluster_.nodes()) {
    if (node != &home && !route.IsHolder(node->index)) node->process->Pause();
  }
  for (int number = 1; number <= 2 * kGroupCount; ++number) {
    const Result replay =
        scenario_.Execute(0, {MakeIncrement(wallet_)}, {.token = get_token(number)});
    ASSERT_TRUE(replay.is_committed()) << number;
    EXPECT_EQ(replay.results.at(0).number, number);
  }
}

// With one bucket, a group needs no prepare.
TEST(MergedTokenScenario, ReplayDoesNotReadTheGroupsRecord) {
  Scenario scenario(/*bucket_count=*/1, kTwoRounds);
  scenario.Read("key", 0);
  scenario.cluster().RunFor(1s);
  const CallOptions options{.single_attempt = true, .token_blocks = {{"a", 0, 1}, {"b", 1, 1}}};
  ASSERT_TRUE(scenario.Execute(0, MakeTrade({"key", "key"}), options).is_committed());
  EXPECT_EQ(scenario.Execute(0, MakeTrade({"key"}), {.token = "b"}).results.at(0).number, 2);
  EXPECT_EQ(scenario.GetClient(0).process->counters().Get("client_token_group_reads"), 0);
}

}  // namespace
}  // namespace pairkv::token_replay_test
