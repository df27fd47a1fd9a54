// The reply for merged commands waits for a participant, whose acknowledgement may be lost.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::delayed_report_test {
namespace {

using namespace std::chrono_literals;

// `lose_acknowledgement` gets the participant's primary, which has just appended the commit.
void ExpectReplyAfterLoss(const std::function<void(Scenario&, SimProgram&)>& lose_acknowledgement) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const auto& trade = scenario.StartCall(0, MakeTrade(keys), {.timeout = 1s, .is_merged = true});
  const auto frame = scenario.RunUntilFrame(MessageType::kDecisionAck, FrameAction::kDrop);
  lose_acknowledgement(scenario, *frame.sender);
  EXPECT_EQ(scenario.WaitForResult(trade).outcome, Outcome::kCommitted);
}

TEST(DelayedReportScenario, ReplyFollowsADrainOfTheParticipant) {
  ExpectReplyAfterLoss([](Scenario& scenario, SimProgram& node) {
    scenario.cluster().admin().DrainNode(node.index, [](const absl::Status& /*status*/) {});
  });
}

TEST(DelayedReportScenario, ReplyFollowsAFailoverOfTheParticipant) {
  ExpectReplyAfterLoss(
      [](Scenario& scenario, SimProgram& node) { scenario.cluster().KillProgram(node); });
}

TEST(DelayedReportScenario, ReplyFollowsAConnectionReset) {
  ExpectReplyAfterLoss(
      [](Scenario& scenario, SimProgram& node) { scenario.network().ResetConnections(node.host); });
}

}  // namespace
}  // namespace pairkv::delayed_report_test
