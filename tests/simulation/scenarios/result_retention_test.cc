// The stored results of an earlier epoch are dropped as soon as their retention has ended.
#include <gtest/gtest.h>

#include "protocol/client_messages.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::result_retention_test {
namespace {

using namespace std::chrono_literals;

size_t CountResults(const SimProgram& node) {
  size_t result_count = 0;
  for (const CopySummary& copy : node.node->SummarizeCopies()) result_count += copy.result_count;
  return result_count;
}

// The parameter shifts the failover against the periodic trim.
class ResultRetentionScenario : public testing::TestWithParam<int> {};

TEST_P(ResultRetentionScenario, ResultsOfAnEarlierEpochAreDroppedInTheNextSweep) {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  const std::string key = "key";
  cluster.RunFor(std::chrono::seconds(GetParam()));
  scenario.Write(key, "value");
  SimProgram& survivor = scenario.GetBackup(key);
  cluster.KillProgram(scenario.GetPrimary(key));
  cluster.RunFor(kResultRetention - 100ms);
  EXPECT_EQ(CountResults(survivor), 1);
  cluster.RunFor(1400ms);
  EXPECT_EQ(CountResults(survivor), 0);
}

INSTANTIATE_TEST_SUITE_P(, ResultRetentionScenario, testing::Range(0, 3));

}  // namespace
}  // namespace pairkv::result_retention_test
