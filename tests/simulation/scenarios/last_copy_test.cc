// A former holder returns when both members have failed, but the map still shows them as up.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::last_copy_test {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "key";

class LastCopyScenario : public testing::Test {
 protected:
  LastCopyScenario() { scenario_.Write(kKey, "value"); }

  // A second failover makes another node the base.
  void ReplaceFormerHolder() {
    scenario_.WaitForFailover(former_holder_);
    scenario_.WaitForImages();
    SimProgram& base = scenario_.GetPrimary(kKey);
    EraseNode(base);
    scenario_.WaitForFailover(base);
    scenario_.WaitForImages();
  }

  void EraseNode(SimProgram& node) {
    cluster_.CutPower(node.host);
    node.storage->files().clear();
  }

  void EraseMembers() {
    for (SimProgram* node : {&scenario_.GetPrimary(kKey), &scenario_.GetBackup(kKey)}) {
      EraseNode(*node);
    }
  }

  void ExpectRecoveryFromFormerHolder() {
    cluster_.RunFor(6s);
    scenario_.HealCluster();
    cluster_.RunFor(3s);
    cluster_.admin().ForceRecoverBucket(
        0, [](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); });
    ASSERT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
    EXPECT_EQ(scenario_.Read(kKey), "value");
  }

  Scenario scenario_{/*bucket_count=*/1};
  SimCluster& cluster_ = scenario_.cluster();
  SimProgram& former_holder_ = scenario_.GetPrimary(kKey);
};

TEST_F(LastCopyScenario, FormerHolderRestartsWithTheControllers) {
  cluster_.KillProgram(former_holder_);
  ReplaceFormerHolder();
  EraseMembers();
  for (SimProgram* controller : cluster_.controllers()) {
    cluster_.KillProgram(*controller);
    cluster_.StartProgram(*controller);
  }
  cluster_.StartProgram(former_holder_);
  ExpectRecoveryFromFormerHolder();
}

TEST_F(LastCopyScenario, FormerHolderResumesAndReadsOldMaps) {
  former_holder_.process->Pause();
  ReplaceFormerHolder();
  EraseMembers();
  cluster_.RunFor(4s);
  former_holder_.process->Resume();
  ExpectRecoveryFromFormerHolder();
}

}  // namespace
}  // namespace pairkv::last_copy_test
