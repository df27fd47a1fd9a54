// Retrying callers make progress on a key that other callers keep changing.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::starvation_test {
namespace {

TEST(StarvationScenario, ChangedHomeKeyDoesNotHideAChangedParticipantKey) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  for (const std::string& key : keys) scenario.Write(key, "changed");
  const Operation stale_home_check{.code = OpCode::kCheckVersion, .key = keys[0]};
  const auto get_failed_index = [&](OpCode participant_check, bool retries_failed_check) {
    const Result result = scenario.Execute(
        0, {stale_home_check, {.code = participant_check, .key = keys[1]}, MakeSet(keys[0], "new")},
        {.retries_failed_check = retries_failed_check});
    EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
    return result.failed_index;
  };
  EXPECT_EQ(get_failed_index(OpCode::kCheckVersion, true), 1);
  // A failure that is final for the caller is still the first one in request order.
  EXPECT_EQ(get_failed_index(OpCode::kCheckVersion, false), 0);
  EXPECT_EQ(get_failed_index(OpCode::kCheckAbsent, true), 0);
  scenario.FinishAndCheck();
}

// The lock's owner has one vote, and waits for the other until its 300 ms timeout.
TEST(StarvationScenario, CallWithATokenStoresItsConflictBeforeItsDeadline) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const CallOptions options{.token = "trade", .timeout = std::chrono::milliseconds(80)};
  scenario.StartCall(0, {MakeIncrement(keys[0]), MakeIncrement(keys[1]), MakeIncrement(keys[2])});
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kVote &&
               frame.sender == scenario.GetPrimary(keys[2]).name;
      },
      FrameAction::kHold);
  scenario.cluster().RunFor(std::chrono::milliseconds(5));
  EXPECT_EQ(scenario.Execute(1, {MakeIncrement(keys[1])}, options).outcome, Outcome::kConflict);

  scenario.network().ReleaseHeldFrames();
  scenario.cluster().RunFor(std::chrono::milliseconds(50));
  ASSERT_EQ(scenario.Read(keys[1]), "1");
  EXPECT_EQ(scenario.Execute(1, {MakeIncrement(keys[1])}, options).outcome, Outcome::kConflict);
  scenario.FinishAndCheck();
  EXPECT_EQ(scenario.Read(keys[1]), "1");
}

}  // namespace
}  // namespace pairkv::starvation_test
