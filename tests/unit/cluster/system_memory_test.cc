#include "cluster/system_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace pairkv {
namespace {

using namespace std::string_view_literals;

class SystemMemoryTest : public ::testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = ::testing::TempDir() + "pairkv-memory-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    root_ = pattern;
  }
  void TearDown() override { std::filesystem::remove_all(root_); }

  void CreateFile(const std::string& path, std::string_view text) {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  std::filesystem::path root_;
};

TEST_F(SystemMemoryTest, NodesShareTheMachine) {
  CreateFile("proc/self/cgroup", "0::/node\n");
  CreateFile("sys/fs/cgroup/node/memory.max", "max\n");
  const size_t machine_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  EXPECT_EQ(ReadDefaultMemoryLimit(1, root_), machine_bytes);
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), machine_bytes / 4);
}

TEST_F(SystemMemoryTest, OnlyASharedCgroupIsDivided) {
  CreateFile("proc/self/cgroup", "0::/slice/node\n");
  CreateFile("sys/fs/cgroup/slice/memory.max", "8000\n");
  CreateFile("sys/fs/cgroup/slice/node/memory.max", "max\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 2000);

  CreateFile("sys/fs/cgroup/slice/node/memory.max", "3000\n");
  CreateFile("sys/fs/cgroup/slice/node/cgroup.procs", "1\n");
  CreateFile("proc/1/cmdline", "/usr/bin/pairkv\0gateway\0"sv);
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 3000);

  CreateFile("proc/1/cmdline", "/usr/bin/pairkv\0node\0--id=1\0"sv);
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 750);

  CreateFile("proc/1/comm", "pairkv-memory\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 3000);
}

TEST_F(SystemMemoryTest, TheTightestLimitOfAllAncestorsApplies) {
  CreateFile("proc/self/cgroup", "0::/outer/slice/node\n");
  CreateFile("sys/fs/cgroup/outer/memory.max", "4000\n");
  CreateFile("sys/fs/cgroup/outer/slice/memory.max", "9000\n");
  CreateFile("sys/fs/cgroup/outer/slice/node/memory.max", "8000\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(1, root_), 4000);
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 1000);
}

TEST_F(SystemMemoryTest, TheThrottlingThresholdIsALimit) {
  CreateFile("proc/self/cgroup", "0::/slice/node\n");
  CreateFile("sys/fs/cgroup/slice/node/memory.max", "max\n");
  CreateFile("sys/fs/cgroup/slice/node/memory.high", "6000\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 6000);

  CreateFile("sys/fs/cgroup/slice/node/memory.max", "5000\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 5000);

  CreateFile("sys/fs/cgroup/slice/memory.high", "3000\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(1, root_), 3000);
}

TEST_F(SystemMemoryTest, ReadsAContainerOfCgroupVersion1) {
  CreateFile("proc/self/cgroup", "5:memory:/docker/id\n0::/\n");
  CreateFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(ReadDefaultMemoryLimit(4, root_), 4000);
}

}  // namespace
}  // namespace pairkv
