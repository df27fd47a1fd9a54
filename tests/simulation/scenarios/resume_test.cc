// How soon calls continue after a node fails, stops, or becomes unreachable for clients.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/relay_frames.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::resume_test {
namespace {

using std::chrono::milliseconds;

// The parameters are whether the commit takes one round, and whether the node pauses or is killed.
class ResumeScenario : public testing::TestWithParam<std::tuple<bool, bool>> {};

// Returns the time from the fault until another client has written each key of the trade. The
// trade's frame with the index `step`, from 1, is the last before the fault.
Duration MeasureLockedDuration(bool is_one_round, bool is_pause, size_t role, size_t step) {
  Scenario scenario(/*bucket_count=*/3, is_one_round ? OneRoundOptions() : kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  for (const std::string& key : keys) {
    for (const size_t client : {0, 1}) scenario.Write(key, "0", client);
  }
  scenario.cluster().RunFor(milliseconds(200));
  SimProgram& node =
      role % 2 == 0 ? scenario.GetPrimary(keys[role / 2]) : scenario.GetBackup(keys[role / 2]);
  const Scenario::PendingResult& trade = scenario.StartCall(0, MakeTrade(keys));
  for (size_t count = 0; count < step; ++count) {
    scenario.RunUntilFrame(MessageType::kBatch, FrameAction::kDeliver);
  }
  const Time fault_time = scenario.now();
  is_pause ? node.process->Pause() : scenario.cluster().KillProgram(node);
  std::vector<const Scenario::PendingResult*> writes;
  writes.reserve(keys.size());
  for (const std::string& key : keys)
    writes.push_back(&scenario.StartCall(1, {MakeIncrement(key)}));
  for (const auto* write : writes) EXPECT_TRUE(scenario.WaitForResult(*write).is_committed());
  EXPECT_TRUE(scenario.WaitForResult(trade).is_committed());
  const Duration duration = scenario.now() - fault_time;
  for (const std::string& key : keys) EXPECT_EQ(scenario.Read(key), "2");
  return duration;
}

TEST_P(ResumeScenario, PreparedTradeFreesItsKeysSoonAfterAnyOfItsNodesFails) {
  const auto [is_one_round, is_pause] = GetParam();
  for (size_t role = 0; role < 6; ++role) {
    for (size_t step = 1; step <= 2; ++step) {
      const Duration duration = MeasureLockedDuration(is_one_round, is_pause, role, step);
      EXPECT_LE(ToMilliseconds(duration), is_pause ? 100 : 50)
          << "role " << role << ", step " << step;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, ResumeScenario,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST(UnreachableNodeScenario, ClusterLeavesANodeThatNoClientReaches) {
  Scenario scenario;
  RefuseRelays(scenario);
  SimProgram& primary = scenario.GetPrimary("key");
  scenario.CutLinks(primary, scenario.cluster().clients());
  std::vector<const Scenario::PendingResult*> writes;
  for (const size_t client : {0, 1, 2}) {
    writes.push_back(&scenario.StartCall(client, {MakeIncrement("key")}));
  }
  for (const auto* write : writes) EXPECT_TRUE(scenario.WaitForResult(*write).is_committed());
  EXPECT_NE(&scenario.GetPrimary("key"), &primary);
  EXPECT_EQ(scenario.Read("key"), "3");
  scenario.FinishAndCheck();
}

TEST(UnreachableNodeScenario, OneClientWithABrokenPathMovesNoBucket) {
  Scenario scenario;
  RefuseRelays(scenario);
  const Epoch epoch = scenario.GetRoute("key").epoch;
  scenario.CutLinks(scenario.GetPrimary("key"), {&scenario.GetClient(0)});
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(scenario.Execute(0, {MakeGet("key")}).outcome, Outcome::kUnavailable);
  }
  EXPECT_EQ(scenario.GetRoute("key").epoch, epoch);
  scenario.FinishAndCheck();
}

TEST(StoppingNodeScenario, RefusedWriteFollowsTheNextRouteWithoutBackoff) {
  Scenario scenario;
  SimProgram& primary = scenario.GetPrimary("key");
  primary.process->Schedule({}, [&] { primary.node->BeginShutdown([] {}); });
  const Scenario::PendingResult& write = scenario.StartCall(0, {MakeIncrement("key")});
  scenario.cluster().RunFor(milliseconds(5));
  const Time exit_time = scenario.now();
  scenario.cluster().KillProgram(primary);
  EXPECT_TRUE(scenario.WaitForResult(write).is_committed());
  EXPECT_LE(ToMilliseconds(scenario.now() - exit_time), 50);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::resume_test
