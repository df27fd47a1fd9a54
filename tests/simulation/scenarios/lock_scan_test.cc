#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::lock_scan_test {
namespace {

TEST(LockScanScenario, FailoverDoesNotVisitTheLocksOnceForEachBucket) {
  constexpr uint32_t kBucketCount = 4096;
  Scenario scenario(kBucketCount, kTwoRounds);
  std::vector<std::string> keys;
  for (int index = 0; index < 100; ++index) keys.push_back(std::to_string(index));
  scenario.StartCall(0, MakeTrade(keys));
  SimProgram& home = *scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold).receiver;
  scenario.cluster().KillProgram(home);
  scenario.WaitForFailover(home);
  uint64_t scan_count = 0;
  for (const SimProgram* node : scenario.cluster().nodes()) {
    if (node != &home)
      scan_count += node->process->counters().Get("lock_scans_after_route_changes");
  }
  EXPECT_GT(scan_count, 0);
  EXPECT_LT(scan_count, kBucketCount / 20);
}

}  // namespace
}  // namespace pairkv::lock_scan_test
