// An outage that no failover ends must not spread to other buckets through one-round locks.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::long_outage_test {
namespace {

class LongOutageScenario : public testing::Test {
 protected:
  LongOutageScenario() {
    for (const std::string& key : keys_) scenario_.Write(key, "0", /*client_index=*/0);
    scenario_.cluster().RunFor(std::chrono::milliseconds(100));  // The client updates its map.
    EXPECT_TRUE(Trade().is_committed());
    EXPECT_EQ(scenario_.GetClient(0).process->counters().Get("client_one_round_commits"), 1);
  }

  Result Trade() {
    return scenario_.Execute(0, {MakeIncrement(keys_[0]), MakeIncrement(keys_[1])});
  }

  // The first key is the home, and its pair is healthy.
  void ExpectRefusalWithoutLocks() {
    EXPECT_EQ(Trade().outcome, Outcome::kUnavailable);
    EXPECT_EQ(scenario_.Read(keys_[0]), "1");
    scenario_.FinishAndCheck();
    EXPECT_EQ(scenario_.Read(keys_[1]), "1");
  }

  Scenario scenario_{28, OneRoundOptions{}};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
};

TEST_F(LongOutageScenario, BothMembersArePaused) {
  scenario_.GetPrimary(keys_[1]).process->Pause();
  scenario_.GetBackup(keys_[1]).process->Pause();
  scenario_.cluster().RunFor(
      std::chrono::milliseconds(3300));  // No partner is left to report them.
  scenario_.Read(keys_[0], /*client_index=*/0);
  scenario_.cluster().RunFor(std::chrono::milliseconds(100));
  ExpectRefusalWithoutLocks();
}

TEST_F(LongOutageScenario, BackupAndEveryControllerArePaused) {
  for (SimProgram* controller : scenario_.cluster().controllers()) controller->process->Pause();
  scenario_.GetBackup(keys_[1]).process->Pause();
  scenario_.StartCall(1, {MakeGet(keys_[1])});
  scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  ExpectRefusalWithoutLocks();
}

TEST_F(LongOutageScenario, CutLinkBetweenPrimariesIsReported) {
  scenario_.CutLinks(scenario_.GetPrimary(keys_[0]), {&scenario_.GetPrimary(keys_[1])});
  const auto count_cut_links = [&] {
    uint64_t count = 0;
    for (SimProgram* controller : scenario_.cluster().controllers()) {
      count += controller->process->counters().Get("controller_cut_links");
    }
    return count;
  };
  // Each pair of keys stays cold.
  for (int step = 0; step < 200 && count_cut_links() == 0; ++step) {
    std::vector<Operation> trade;
    for (const std::string& key : keys_) {
      const NodeId primary = scenario_.GetRoute(key).primary.node;
      const auto is_same = [&](const Route& route) { return route.primary.node == primary; };
      trade.push_back(MakeIncrement(scenario_.FindKey(is_same)));
    }
    EXPECT_TRUE(scenario_.Execute(0, trade).is_committed());
    scenario_.cluster().RunFor(std::chrono::milliseconds(50));
  }
  EXPECT_EQ(count_cut_links(), 1);
  scenario_.FinishAndCheck();
}

TEST_F(LongOutageScenario, LockOfADeadClientIsReleasedAlthoughItsHomeIsCutOff) {
  scenario_.CutLinks(scenario_.GetPrimary(keys_[0]), {&scenario_.GetPrimary(keys_[1])});
  scenario_.StartCall(0, {MakeIncrement(keys_[0]), MakeIncrement(keys_[1])});
  scenario_.RunUntilFrame(MessageType::kReply, FrameAction::kDrop);
  scenario_.GetClient(0).process->Pause();
  scenario_.cluster().RunFor(std::chrono::seconds(4));
  EXPECT_EQ(scenario_.CountLocks(), 0);
  EXPECT_EQ(scenario_.Read(keys_[1]), "2");
  scenario_.FinishAndCheck();
}

TEST_F(LongOutageScenario, LockOfASlowClientStartsNoRecoveryUntilARequestWaitsForIt) {
  Counters& counters = scenario_.GetPrimary(keys_[0]).process->counters();
  scenario_.StartCall(0, {MakeIncrement(keys_[0]), MakeIncrement(keys_[1])});
  scenario_.RunUntilFrame(MessageType::kReply, FrameAction::kHold);
  scenario_.cluster().RunFor(std::chrono::milliseconds(100));
  EXPECT_EQ(scenario_.CountLocks(), 4);
  EXPECT_EQ(counters.Get("one_round_vote_queries"), 0);
  const Time start_time = scenario_.now();
  EXPECT_EQ(scenario_.Read(keys_[1]), "2");
  EXPECT_LT(scenario_.now() - start_time, std::chrono::milliseconds(60));
  scenario_.network().ReleaseHeldFrames();
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::long_outage_test
