#include "cluster/cpu_limit.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace pairkv {
namespace {

class CpuLimitTest : public testing::Test {
 protected:
  ~CpuLimitTest() override { std::filesystem::remove_all(root_); }

  void WriteFile(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  const std::filesystem::path root_ = testing::TempDir() + "/cpu-limit-" + std::to_string(getpid());
};

TEST_F(CpuLimitTest, TakesTheLeastQuotaOfAllAncestors) {
  WriteFile("proc/self/cgroup", "0::/pod/container\n");
  WriteFile("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  EXPECT_EQ(ReadCpuLimit(root_), std::nullopt);
  WriteFile("sys/fs/cgroup/pod/container/cpu.max", "400000 100000\n");
  WriteFile("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  EXPECT_EQ(ReadCpuLimit(root_), 1.5);
}

TEST_F(CpuLimitTest, ReadsVersion1AtTheMountPointOfAContainer) {
  WriteFile("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/id\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(ReadCpuLimit(root_), std::nullopt);
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(ReadCpuLimit(root_), 0.5);
}

}  // namespace
}  // namespace pairkv
