// Both members of a bucket restart from copies of their files that lack the last write.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::copied_files_test {
namespace {

using namespace std::chrono_literals;

// The controllers are stopped, so that they store no position after the first write.
void RunRestartFromCopies() {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  const std::string key = "key";
  SimProgram& primary = scenario.GetPrimary(key);
  SimProgram& backup = scenario.GetBackup(key);
  scenario.Write(key, "old");
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  cluster.RunFor(100ms);
  const SimStorage::Files primary_files = primary.storage->files();
  const SimStorage::Files backup_files = backup.storage->files();
  scenario.Write(key, "new");
  cluster.CutPower(primary.host);
  cluster.CutPower(backup.host);
  primary.storage->RestoreFiles(primary_files);
  backup.storage->RestoreFiles(backup_files);
  scenario.HealCluster();
  cluster.RunFor(30s);
  const Result result = scenario.Execute(1, {MakeGet(key)});
  EXPECT_EQ(result.is_committed() ? result.results.at(0).value : "no answer", "no answer");
}

TEST(CopiedFilesScenario, ServeNoOldValue) { RunRestartFromCopies(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(CopiedFilesScenario, FailsWithPlantedBug) {
  ExpectFailureWithPlantedBug(PlantedBug::kTrustCopiedFiles, RunRestartFromCopies);
}
#endif

}  // namespace
}  // namespace pairkv::copied_files_test
