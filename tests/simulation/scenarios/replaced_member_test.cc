// Messages of the commit protocol that arrive after the route has stopped naming their sender.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::replaced_member_test {
namespace {

using namespace std::chrono_literals;

// Holds the next frame of `type` from `sender` until its buckets have failed over. Returns how many
// messages its receiver then ignores.
uint64_t CountIgnoredMessages(Scenario& scenario, MessageType type, SimProgram& sender) {
  const Scenario::MatchedFrame frame = scenario.RunUntilFrame(
      [&](const SimFrame& each) { return each.type == type && each.sender == sender.name; },
      FrameAction::kHold);
  sender.process->Pause();
  scenario.WaitForFailover(sender);
  scenario.cluster().RunFor(50ms);
  scenario.network().ReleaseHeldFrames();
  scenario.cluster().RunFor(5ms);
  return frame.receiver->process->counters().Get("messages_from_replaced_members");
}

TEST(ReplacedMemberScenario, HomeIgnoresTheAcknowledgementOfAReplacedParticipant) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  ASSERT_TRUE(scenario.Execute(0, MakeTrade(keys)).is_committed());
  EXPECT_EQ(CountIgnoredMessages(scenario, MessageType::kDecisionAck, scenario.GetPrimary(keys[1])),
            1);
  scenario.HealCluster();
  ExpectAllOrNothing(scenario, keys, Outcome::kCommitted);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::replaced_member_test
