// A pair that holds none of a transaction's keys must not leave them locked.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::unrelated_home_test {
namespace {

TEST(UnrelatedHomeScenario, MergedPipelineSurvivesTheLossOfAllOtherNodes) {
  Scenario scenario(/*bucket_count=*/256, kTwoRounds);
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  std::vector<SimProgram*> others = cluster.nodes();
  for (const std::string& key : keys) {
    scenario.Read(key, /*client_index=*/0);
    std::erase(others, &scenario.GetPrimary(key));
    std::erase(others, &scenario.GetBackup(key));
  }
  std::vector<const Scenario::PendingResult*> results(10);
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = &scenario.StartCall(
        0, {MakeIncrement(fmt::format("{{{}}}{}", keys[0], index)), MakeGet(keys[1])},
        {.is_merged = true, .validates_reads = true});
  }
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kDeliver);
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  for (SimProgram* node : others) cluster.KillProgram(*node);
  for (const auto* result : results) EXPECT_TRUE(scenario.WaitForResult(*result).is_committed());
}

}  // namespace
}  // namespace pairkv::unrelated_home_test
