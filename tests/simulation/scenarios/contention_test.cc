// Updates on a contended key whose callers or nodes are slow.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

const CallOptions kRetrying{.retries_failed_check = true};

std::vector<Operation> MakeUpdate(const std::string& key, uint64_t version) {
  return {{.code = OpCode::kCheckVersion, .key = key, .number = static_cast<int64_t>(version)},
          MakeIncrement(key)};
}

TEST(ContentionScenario, ContendedBucketLeavesASlowNodeAndKeepsEveryUpdate) {
  Scenario scenario;
  const std::string bank = scenario.FindKeysOnSeparateNodes(1)[0];
  const SimProgram& slow_node = scenario.GetPrimary(bank);
  const std::string cold_key = scenario.FindKey([&](const Route& route) {
    return route.primary.node == slow_node.index && route.bucket != scenario.GetRoute(bank).bucket;
  });
  scenario.network().SetExtraLatency(slow_node.host, 4ms);
  int64_t update_count = 0;
  for (const Time end_time = scenario.now() + 20s; scenario.now() < end_time; ++update_count) {
    for (Result result{.outcome = Outcome::kCheckFailed}; !result.is_committed();) {
      ASSERT_EQ(result.outcome, Outcome::kCheckFailed);
      result = scenario.Execute(0, MakeUpdate(bank, result.current.version), kRetrying);
    }
    scenario.cluster().RunFor(20ms);
  }
  EXPECT_FALSE(scenario.GetRoute(bank).IsHolder(slow_node.index));
  EXPECT_TRUE(scenario.GetRoute(cold_key).IsHolder(slow_node.index));
  EXPECT_EQ(scenario.Read(bank), std::to_string(update_count));
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv
