// `pairkv backup create` on a link over which one page takes longer than each side's timeout.
#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::slow_backup_test {
namespace {

TEST(SlowBackupScenario, PageThatTakesTwentySecondsNeedsOneCut) {
  Scenario scenario;
  scenario.Write("{tag}large", std::string(4'000'000, 'v'));
  for (int index = 0; index < 20; ++index) scenario.Write("{tag}" + std::to_string(index), "v");
  scenario.cluster().RunFor(std::chrono::seconds(1));
  MemoryBackupStorage storage;
  BackupRun run(scenario.cluster(), storage);
  scenario.network().options().host_bytes_per_second = 200'000;
  EXPECT_EQ(run.WaitForResult().status(), absl::OkStatus());
  EXPECT_EQ(run.GetProgress().cut_count, 1);
}

}  // namespace
}  // namespace pairkv::slow_backup_test
