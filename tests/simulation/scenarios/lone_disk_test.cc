// A bucket that has only one disk left, whose machine has lost power.
#include <gtest/gtest.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::lone_disk_test {
namespace {

using namespace std::chrono_literals;

constexpr char kKey[] = "key";

// The controllers are stopped, so that they store no position after the first write.
void LoseOneDiskInAPowerLoss(Scenario& scenario, bool rolls_back_other_disk) {
  SimCluster& cluster = scenario.cluster();
  SimProgram& primary = scenario.GetPrimary(kKey);
  SimProgram& backup = scenario.GetBackup(kKey);
  scenario.Write(kKey, "old");
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  cluster.RunFor(100ms);
  const SimStorage::Files old_files = primary.storage->files();
  scenario.Write(kKey, "new");
  cluster.CutPower(primary.host);
  cluster.CutPower(backup.host);
  backup.storage->files().clear();
  if (rolls_back_other_disk) primary.storage->files() = old_files;
  scenario.HealCluster();
  cluster.RunFor(30s);
}

void RunRolledBackDisk() {
  Scenario scenario(/*bucket_count=*/1);
  LoseOneDiskInAPowerLoss(scenario, /*rolls_back_other_disk=*/true);
  EXPECT_EQ(scenario.Execute(1, {MakeGet(kKey)}).outcome, Outcome::kUnavailable);
}

TEST(LoneDiskScenario, RolledBackDiskServesNoOldValue) { RunRolledBackDisk(); }

TEST(LoneDiskScenario, IntactDiskServesAfterTheConfirmation) {
  Scenario scenario(/*bucket_count=*/1);
  LoseOneDiskInAPowerLoss(scenario, /*rolls_back_other_disk=*/false);
  EXPECT_FALSE(CheckServing(scenario.cluster()).ok());
  scenario.cluster().StartDiskConfirmations();
  scenario.cluster().RunFor(1s);
  EXPECT_EQ(scenario.Read(kKey), "new");
  scenario.FinishAndCheck();
}

#ifdef PAIRKV_PLANTED_BUGS
TEST(LoneDiskScenario, FailsWithPlantedBug) {
  ExpectFailureWithPlantedBug(PlantedBug::kTrustLoneDisk, RunRolledBackDisk);
}
#endif

}  // namespace
}  // namespace pairkv::lone_disk_test
