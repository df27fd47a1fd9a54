// A write that meets a lock of a transaction that has already returned to its caller.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"
#include "transaction/messages.h"

namespace pairkv::finished_owner_test {
namespace {

using std::chrono::milliseconds;

const CallOptions kTryOnce{.retry_conflicts = false};

bool IsFinishRequest(const SimFrame& frame) {
  Request request;
  return frame.type == Request::kType && Decode(frame.payload, request) &&
         request.kind == RequestKind::kFinish;
}

enum class LockedKeyRole : uint8_t { kOnlyKey, kHome, kParticipant };

// The parameters are whether commits take one round, the role of the locked key in the second
// write, and the client that sends that write.
class FinishedOwnerScenario
    : public testing::TestWithParam<std::tuple<bool, LockedKeyRole, size_t>> {};

TEST_P(FinishedOwnerScenario, WriteDoesNotConflictWhileTheOwnersHomeIsPaused) {
  const auto [is_one_round, role, client] = GetParam();
  Scenario scenario(28, is_one_round ? OneRoundOptions() : OneRoundOptions{.max_load = 0});
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  for (const std::string& key : keys) {
    for (const size_t reader : {0, 1}) scenario.Read(key, reader);
  }
  // The outcome reaches the client, and the connection that carries it to the participant fails.
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    const bool is_outcome = frame.type == Decision::kType || IsFinishRequest(frame);
    return is_outcome && frame.receiver == scenario.GetPrimary(keys[1]).name
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  ASSERT_TRUE(scenario.Execute(0, MakeTrade({keys[0], keys[1]})).is_committed());
  scenario.GetPrimary(keys[0]).process->Pause();
  scenario.cluster().set_frame_hook(nullptr);

  std::vector<std::string> written_keys = {keys[1]};
  if (role != LockedKeyRole::kOnlyKey) {
    written_keys.insert(written_keys.begin() + (role == LockedKeyRole::kHome ? 1 : 0), keys[2]);
  }
  EXPECT_EQ(scenario.Execute(client, MakeTrade(written_keys), kTryOnce).outcome,
            Outcome::kCommitted);
  EXPECT_EQ(scenario.Read(keys[1]), "2");
  scenario.FinishAndCheck();
}

INSTANTIATE_TEST_SUITE_P(Roles, FinishedOwnerScenario,
                         testing::Combine(testing::Bool(),
                                          testing::Values(LockedKeyRole::kOnlyKey,
                                                          LockedKeyRole::kHome,
                                                          LockedKeyRole::kParticipant),
                                          testing::Values(0, 1)));

TEST(RunningOwnerScenario, ConflictIsReportedWhileTheOwnersHomeIsDown) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  scenario.StartCall(0, MakeTrade(keys));
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.GetPrimary(keys[0]).process->Pause();
  scenario.GetBackup(keys[0]).process->Pause();
  const Outcome outcome = scenario.Execute(1, {MakeIncrement(keys[1])}, kTryOnce).outcome;
  EXPECT_NE(outcome, Outcome::kCommitted);
  scenario.FinishAndCheck();
  ExpectKnownIssue(outcome != Outcome::kConflict,
                   "5.2: the write waits for the home until its timeout");
}

// The aborted write's prepare and the last write wait for the same lock, and the prepare is first.
TEST(LatePrepareScenario, WriteDoesNotConflictWithAnAbortedWriteOfAnotherClient) {
  Scenario scenario(kTwoRounds);
  const auto find_key = [&](NodeId primary) {
    const std::string key =
        scenario.FindKey([&](const Route& route) { return route.primary.node == primary; });
    for (const size_t reader : {0, 1, 2}) scenario.Read(key, reader);
    return key;
  };
  const std::string key = find_key(0);
  const std::string committed_home = find_key(1);
  const std::string running_home = find_key(2);
  const std::string aborted_home = find_key(3);
  const std::string locked_key = find_key(4);
  const std::string slow_key = find_key(5);
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    const bool is_held =
        (frame.type == Decision::kType &&
         frame.sender == scenario.GetPrimary(committed_home).name) ||
        (frame.type == Vote::kType && frame.sender == scenario.GetPrimary(slow_key).name);
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  ASSERT_TRUE(scenario.Execute(0, MakeTrade({committed_home, key})).is_committed());
  scenario.StartCall(0, MakeTrade({running_home, locked_key, slow_key}));
  scenario.cluster().RunFor(milliseconds(5));
  ASSERT_EQ(scenario.Execute(1, MakeTrade({aborted_home, key, locked_key}), kTryOnce).outcome,
            Outcome::kConflict);
  const auto& write = scenario.StartCall(2, MakeTrade({key}), kTryOnce);
  scenario.cluster().RunFor(milliseconds(5));
  scenario.cluster().set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario.WaitForResult(write).outcome, Outcome::kCommitted);
  scenario.cluster().RunFor(milliseconds(5));
  EXPECT_EQ(scenario.GetPrimary(aborted_home).process->counters().Get("late_votes"), 1);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::finished_owner_test
