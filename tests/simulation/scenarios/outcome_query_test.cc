// When a participant asks for an outcome that it has not been told.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::outcome_query_test {
namespace {

using namespace std::chrono_literals;

// A trade whose participant has prepared, and whose vote is held back.
class OutcomeQueryScenario : public testing::Test {
 protected:
  OutcomeQueryScenario() { scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold); }

  Scenario scenario_{kTwoRounds};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
  const Scenario::PendingResult& trade_ = scenario_.StartCall(0, MakeTrade(keys_));
};

TEST_F(OutcomeQueryScenario, SlowHomeIsAskedOnce) {
  scenario_.cluster().RunFor(280ms);
  EXPECT_EQ(scenario_.GetPrimary(keys_[1]).process->counters().Get("overdue_outcome_queries"), 1);
  scenario_.network().ReleaseHeldFrames();
  EXPECT_TRUE(scenario_.WaitForResult(trade_).is_committed());
  scenario_.FinishAndCheck();
}

// After 3 s the queries are a second apart.
TEST_F(OutcomeQueryScenario, LockEndsRightAfterALateFailoverOfItsHome) {
  SimProgram& home = scenario_.GetPrimary(keys_[0]);
  scenario_.GetClient(0).process->Pause();
  home.process->Pause();
  for (SimProgram* controller : scenario_.cluster().controllers()) controller->process->Pause();
  scenario_.cluster().RunFor(3s);
  ASSERT_EQ(scenario_.CountLocks(), 2);  // One on each member.
  for (SimProgram* controller : scenario_.cluster().controllers()) controller->process->Resume();
  const auto has_failed_over = [&] {
    const Route route = scenario_.GetRoute(keys_[0]);
    return route.is_active && route.primary.node != home.index;
  };
  ASSERT_TRUE(scenario_.cluster().RunUntil(has_failed_over, 10s));
  scenario_.cluster().RunFor(200ms);  // The backup gets the abort entry lazily.
  EXPECT_EQ(scenario_.CountLocks(), 0);
  scenario_.HealCluster();
  ExpectAllOrNothing(scenario_, keys_, scenario_.WaitForResult(trade_).outcome);
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::outcome_query_test
