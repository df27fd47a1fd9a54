#include <gtest/gtest.h>

#include <csignal>

#include "cluster/process.h"

namespace pairkv {
namespace {

TEST(StopProcessesTest, ReportsAProcessThatNeededSigkill) {
  const auto process = SpawnProcess({"sleep", "60"}, testing::TempDir(), "/dev/null");
  ASSERT_TRUE(process.ok());
  // A process ignores SIGWINCH by default.
  EXPECT_TRUE(
      absl::IsDeadlineExceeded(StopProcesses({*process}, SIGWINCH, std::chrono::seconds(1))));
  EXPECT_FALSE(IsProcessRunning(*process));
}

}  // namespace
}  // namespace pairkv
