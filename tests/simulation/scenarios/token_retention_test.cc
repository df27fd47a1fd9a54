// A token's retention is the time for which its bucket has served, under any primary and any clock.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::token_retention_test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = 10s;
constexpr Duration kOutageDuration = kRetention;

class TokenRetentionScenario : public testing::Test {
 protected:
  TokenRetentionScenario() : scenario_(Scenario::kDefaultBucketCount, kTwoRounds) {}

  Scenario::PendingResult& StartPayment() {
    Scenario::PendingResult& pending = results_.emplace_back();
    client_->Execute({MakeIncrement(wallet_)}, {.token = token_},
                     [&pending](Result result) { pending = std::move(result); });
    return pending;
  }

  // Resends until the outcome is known, and returns the balance in it, or -1.
  int64_t RunPayment() {
    for (int count = 0; count < 5; ++count) {
      const Result result = scenario_.WaitForResult(StartPayment());
      if (!result.is_unknown()) return result.results.at(0).number;
    }
    return -1;
  }

  // Without controllers there is no failover.
  void RunOutage(SimProgram& node) {
    for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
    node.process->Pause();
    cluster_.RunFor(kOutageDuration);
    scenario_.HealCluster();
    cluster_.RunFor(1500ms);
  }

  // The write hides from the next primary that the bucket was idle.
  void FailOverTokenBucket() {
    scenario_.Write(token_, "v");
    SimProgram& primary = scenario_.GetPrimary(token_);
    cluster_.KillProgram(primary);
    scenario_.WaitForFailover(primary);
  }

  void ExpectReplayUntilExpiry(Duration delay) {
    cluster_.RunFor(delay);
    EXPECT_EQ(RunPayment(), 1);
    cluster_.RunFor(2 * kRetention);
    EXPECT_EQ(RunPayment(), 2) << "the token must still expire";
  }

  Scenario scenario_;
  SimCluster& cluster_ = scenario_.cluster();
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
  const std::string wallet_ = keys_[0];
  const std::string token_ = "{" + keys_[1] + "}";
  std::deque<Scenario::PendingResult> results_;
  const std::unique_ptr<ClientCore> client_ = ClientCore::Create(
      cluster_.driver(),
      {.seed_addresses = ListNativeAddresses(cluster_.nodes()), .token_retention = kRetention});
};

TEST_F(TokenRetentionScenario, OutageOfTheBucketCountsAfterAFailover) {
  ASSERT_EQ(RunPayment(), 1);
  cluster_.RunFor(100ms);
  RunOutage(scenario_.GetPrimary(token_));
  FailOverTokenBucket();
  ExpectReplayUntilExpiry(6s);
}

TEST_F(TokenRetentionScenario, DelayOfTheCommitCountsAfterAFailover) {
  StartPayment();
  scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kDeliver);
  RunOutage(scenario_.GetBackup(wallet_));
  FailOverTokenBucket();
  ExpectReplayUntilExpiry(6s);
}

TEST_F(TokenRetentionScenario, DelayOfAPrepareCountsWhileTheControllersRun) {
  cluster_.set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kDecision ? FrameAction::kHold : FrameAction::kDeliver;
  });
  ASSERT_EQ(RunPayment(), 1);
  for (Duration elapsed{}; elapsed < 60s && scenario_.CountLocks() > 0; elapsed += 100ms) {
    cluster_.RunFor(100ms);
  }
  ASSERT_TRUE(scenario_.Execute(1, {MakeSet(token_, "")}, {.token = token_ + "2"}).is_committed());
  FailOverTokenBucket();
  cluster_.set_frame_hook({});
  scenario_.network().ReleaseHeldFrames();
  ExpectReplayUntilExpiry(8s);
}

TEST_F(TokenRetentionScenario, DelayOfAnInheritedPrepareCounts) {
  cluster_.set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kDecision ? FrameAction::kHold : FrameAction::kDeliver;
  });
  ASSERT_EQ(RunPayment(), 1);
  // A controller would take the held frames for cut links, and could give both buckets one primary.
  for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
  cluster_.RunFor(60s);
  for (SimProgram* controller : cluster_.controllers()) controller->process->Resume();
  // This token stores a time that is past the expiry time of the prepared one.
  ASSERT_TRUE(scenario_.Execute(1, {MakeSet(token_, "")}, {.token = token_ + "2"}).is_committed());
  FailOverTokenBucket();
  ASSERT_GT(scenario_.CountLocks(), 0) << "the new primary must inherit the prepare";
  cluster_.set_frame_hook({});
  scenario_.network().ReleaseHeldFrames();
  ExpectReplayUntilExpiry(8s);
}

TEST_F(TokenRetentionScenario, WallClockThatIsAheadEndsNoToken) {
  ASSERT_EQ(RunPayment(), 1);
  scenario_.GetBackup(token_).process->StepWallClock(2h);
  FailOverTokenBucket();
  ExpectReplayUntilExpiry(3s);
}

TEST_F(TokenRetentionScenario, FastWallClockEndsNoToken) {
  ASSERT_EQ(RunPayment(), 1);
  for (int count = 0; count < 95; ++count) {
    scenario_.GetPrimary(token_).process->StepWallClock(80ms);
    cluster_.RunFor(100ms);
  }
  ExpectReplayUntilExpiry(0s);
}

}  // namespace
}  // namespace pairkv::token_retention_test
