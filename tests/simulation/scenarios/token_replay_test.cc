// Every kind of resend learns its outcome from the token's bucket alone.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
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

}  // namespace
}  // namespace pairkv
