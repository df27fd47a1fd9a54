// Scenarios 1 and 9 to 12 of docs/testing.md: two-phase commit and resends.
#include <gmock/gmock.h>

#include "tests/simulation/scenarios/role_fault.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::commit_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::AnyOf;

// Skips the reads with which a client probes buckets. The result has no body.
Request RunUntilWriteRequest(Scenario& scenario, FrameAction action = FrameAction::kDeliver) {
  Request request;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        std::vector<OperationView> operations;
        return frame.type == Request::kType && Decode(frame.payload, request) &&
               Decode(request.body, operations) && IsWrite(operations.back().code);
      },
      action);
  request.body = {};
  return request;
}

void DropReplyToWrite(Scenario& scenario) {
  const uint64_t request_id = RunUntilWriteRequest(scenario).id;
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        Reply reply;
        return frame.type == Reply::kType && Decode(frame.payload, reply) &&
               reply.id == request_id && reply.code == ReplyCode::kOk;
      },
      FrameAction::kDrop);
}

// Returns the index in `keys` of the home, once the client has sent its write.
size_t RunUntilHomeIsChosen(Scenario& scenario, const std::vector<std::string>& keys) {
  const BucketId home = RunUntilWriteRequest(scenario).bucket;
  size_t index = 0;
  while (scenario.GetRoute(keys.at(index)).bucket != home) ++index;
  return index;
}

TEST(CommitScenario, Row01TradeIsAtomicWhenEachRoleFailsAtEachStep) {
  using enum MessageType;
  const std::vector<std::vector<MessageType>> steps = {
      {kPrepare},     {kPrepare, kBatch},     {kPrepare, kBatchAck},     {kVote},
      {kVote, kVote}, {kVote, kVote, kBatch}, {kVote, kVote, kBatchAck}, {kDecision},
      {kDecisionAck},
  };
  VisitRoleFaults(steps, [](const RoleFault& fault) {
    Scenario scenario{kTwoRounds};
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
    const auto& trade = scenario.StartCall(0, MakeTrade(keys));
    const size_t home_index = RunUntilHomeIsChosen(scenario, keys);
    fault.Inject(scenario, keys[(home_index + fault.GetKeyOffsetFromHome()) % keys.size()]);
    scenario.cluster().RunFor(kFailoverTimeout);
    EXPECT_EQ(scenario.CountLocks(), 0);
    scenario.cluster().RunFor(seconds(10) - kFailoverTimeout);
    scenario.HealCluster();
    ExpectAllOrNothing(scenario, keys, scenario.WaitForResult(trade).outcome);
    scenario.FinishAndCheck();
  });
}

TEST(ResendScenario, Row09IncrementAppliesOnceAfterALostReplyAndTwoFailovers) {
  for (const std::string token : {"", "token"}) {
    SCOPED_TRACE(token);
    Scenario scenario{kTwoRounds};
    const std::string key = "counter";
    const auto& first = scenario.StartCall(0, {MakeIncrement(key)}, {.token = token});
    DropReplyToWrite(scenario);
    scenario.GetClient(0).process->Pause(/*freeze_clock=*/true);
    for (SimProgram* member : {&scenario.GetPrimary(key), &scenario.GetBackup(key)}) {
      scenario.cluster().KillProgram(*member);
      scenario.WaitForFailover(*member);
      scenario.WaitForImages();
    }
    std::vector<Result> results;
    if (!token.empty())
      results.push_back(scenario.Execute(1, {MakeIncrement(key)}, {.token = token}));
    scenario.GetClient(0).process->Resume();
    results.push_back(scenario.WaitForResult(first));
    for (const Result& result : results) {
      ASSERT_EQ(result.outcome, Outcome::kCommitted);
      EXPECT_EQ(result.results[0].number, 1);
    }
    EXPECT_EQ(scenario.Read(key), "1");
    scenario.FinishAndCheck();
  }
}

TEST(ResendScenario, Row09IncrementAppliesOnceWhenResentWhileTheFirstIsInFlight) {
  for (const bool holds_request : {true, false}) {
    Scenario scenario{kTwoRounds};
    const auto& first = scenario.StartCall(0, {MakeIncrement("counter")}, {.token = "token"});
    RunUntilWriteRequest(scenario, holds_request ? FrameAction::kHold : FrameAction::kDeliver);
    if (!holds_request) scenario.RunUntilFrame(MessageType::kBatchAck, FrameAction::kHold);
    const auto& second = scenario.StartCall(1, {MakeIncrement("counter")}, {.token = "token"});
    scenario.cluster().RunFor(milliseconds(30));
    scenario.network().ReleaseHeldFrames();
    for (const Result& result : {scenario.WaitForResult(first), scenario.WaitForResult(second)}) {
      ASSERT_EQ(result.outcome, Outcome::kCommitted);
      EXPECT_EQ(result.results[0].number, 1);
    }
    EXPECT_EQ(scenario.Read("counter"), "1");
    scenario.FinishAndCheck();
  }
}

TEST(ResendScenario, Row10ResendOfACommittedWriteNeverConflicts) {
  for (const std::string token : {"", "token"}) {
    SCOPED_TRACE(token);
    Scenario scenario{kTwoRounds};
    const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
    const CallOptions options{.retry_conflicts = false, .token = token};
    const auto& first = scenario.StartCall(0, MakeTrade(keys), options);
    DropReplyToWrite(scenario);
    scenario.GetClient(0).process->Pause(/*freeze_clock=*/true);
    scenario.cluster().RunFor(milliseconds(100));
    scenario.StartCall(1, MakeTrade(keys));
    scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
    ASSERT_GT(scenario.CountLocks(), 0);
    scenario.GetClient(0).process->Resume();
    const auto& resend = token.empty() ? first : scenario.StartCall(2, MakeTrade(keys), options);
    for (const Result& result : {scenario.WaitForResult(first), scenario.WaitForResult(resend)}) {
      EXPECT_THAT(result.outcome, AnyOf(Outcome::kCommitted, Outcome::kUnknown));
      for (const OperationResult& sum : result.results) EXPECT_EQ(sum.number, 1);
    }
    scenario.FinishAndCheck();
  }
}

TEST(CommitScenario, Row11LatePrepareLeavesNoLock) {
  // The second delay is longer than any record of the attempt is kept.
  for (const Duration delay : {Duration(seconds(3)), 2 * kResultRetention}) {
    for (const bool loses_coordinator : {false, true}) {
      SCOPED_TRACE(fmt::format("delay={} loses_coordinator={}", delay.count(), loses_coordinator));
      Scenario scenario{kTwoRounds};
      const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
      const auto& trade = scenario.StartCall(0, MakeTrade(keys));
      const auto prepare = scenario.RunUntilFrame(MessageType::kPrepare, FrameAction::kHold);
      if (loses_coordinator) {
        scenario.cluster().KillProgram(*prepare.sender);
        scenario.cluster().StartProgram(*prepare.sender);
      }
      scenario.cluster().RunFor(delay);
      const Outcome outcome = scenario.WaitForResult(trade).outcome;
      scenario.network().ReleaseHeldFrames();
      scenario.cluster().RunFor(kFailoverTimeout);
      EXPECT_EQ(scenario.CountLocks(), 0);
      ExpectAllOrNothing(scenario, keys, outcome);
      scenario.FinishAndCheck();
    }
  }
}

TEST(CommitScenario, Row12LostCommitMessageNeverShowsOldValues) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const auto& trade = scenario.StartCall(0, MakeTrade(keys));
  const auto decision = scenario.RunUntilFrame(MessageType::kDecision, FrameAction::kDrop);
  scenario.cluster().KillProgram(*decision.receiver);
  EXPECT_EQ(scenario.WaitForResult(trade).outcome, Outcome::kCommitted);
  ExpectAllOrNothing(scenario, keys, Outcome::kCommitted);
  scenario.FinishAndCheck();
}

TEST(ResendScenario, ResendAfterTheResultExpiredIsUnknown) {
  Scenario scenario{kTwoRounds};
  const auto& first = scenario.StartCall(0, {MakeIncrement("counter")});
  DropReplyToWrite(scenario);
  scenario.GetClient(0).process->Pause(/*freeze_clock=*/true);
  scenario.cluster().RunFor(2 * kResultRetention);
  scenario.GetClient(0).process->Resume();
  EXPECT_EQ(scenario.WaitForResult(first).outcome, Outcome::kUnknown);
  EXPECT_EQ(scenario.Read("counter"), "1");
  scenario.FinishAndCheck();
}

TEST(ResendScenario, RetryDoesNotConflictWithItsOwnAbortedAttempt) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const auto& trade = scenario.StartCall(0, MakeTrade(keys), {.retry_conflicts = false});
  const auto vote = scenario.RunUntilFrame(MessageType::kVote, FrameAction::kDeliver);
  // The participant does not learn of the new home, so it keeps the lock of the first attempt.
  scenario.CutLinks(*vote.sender, scenario.cluster().controllers());
  scenario.cluster().KillProgram(*vote.receiver);
  scenario.cluster().RunFor(milliseconds(200));
  scenario.HealCluster();
  EXPECT_EQ(scenario.WaitForResult(trade).outcome, Outcome::kCommitted);
  EXPECT_GT(vote.sender->process->counters().Get("lock_wait_timeouts"), 0);
  scenario.FinishAndCheck();
}

TEST(ResendScenario, RetryDoesNotConflictWithItsOwnLockAtAReplacedPrimary) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  SimProgram& home = scenario.GetPrimary(keys[0]);
  SimProgram& participant = scenario.GetPrimary(keys[1]);
  const auto& trade = scenario.StartCall(0, MakeTrade(keys), {.retry_conflicts = false});
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kDrop);
  // Neither hears of the failover, so the home keeps sending to the old primary.
  scenario.CutLinks(home, scenario.cluster().controllers());
  scenario.CutLinks(participant, scenario.cluster().controllers());
  scenario.CutLinks(participant, {&scenario.GetBackup(keys[1])});
  scenario.cluster().RunFor(seconds(1));
  scenario.HealCluster();
  const Outcome outcome = scenario.WaitForResult(trade).outcome;
  EXPECT_NE(outcome, Outcome::kConflict);
  ExpectAllOrNothing(scenario, keys, outcome);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::commit_test
