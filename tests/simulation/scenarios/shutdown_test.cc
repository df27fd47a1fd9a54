// A node that is told to stop.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::shutdown_test {
namespace {

using namespace std::chrono_literals;

TEST(ShutdownScenario, NodeAnswersItsStartedTradeAndStartsNoOther) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const Scenario::PendingResult& trade = scenario.StartCall(0, MakeTrade(keys));
  SimProgram& home = *scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold).receiver;
  const std::string other_key =
      scenario.FindKey([&](const Route& route) { return route.primary.node == home.index; });
  bool is_idle = false;
  home.process->Schedule({}, [&] { home.node->BeginShutdown([&] { is_idle = true; }); });
  const Scenario::PendingResult& later_write =
      scenario.StartCall(1, {MakeIncrement(other_key)}, {.timeout = 300ms});
  scenario.cluster().RunFor(20ms);
  EXPECT_FALSE(is_idle);

  scenario.network().ReleaseHeldFrames();
  EXPECT_TRUE(scenario.WaitForResult(trade).is_committed());
  EXPECT_EQ(scenario.WaitForResult(later_write).outcome, Outcome::kUnavailable);
  EXPECT_TRUE(is_idle);
}

}  // namespace
}  // namespace pairkv::shutdown_test
