#include "runtime/synced_end_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using SyncedEndFileTest = LoopFixture;

TEST_F(SyncedEndFileTest, RemovesOnlyTheOldestUnusedFiles) {
  const auto create_file = [&](const std::string& name, int age_hours) {
    std::filesystem::path path = directory_ + "/" + name;
    std::ofstream(path) << "content";
    last_write_time(path, last_write_time(path) - std::chrono::hours(age_hours));
    return path;
  };
  const auto unrelated = create_file("pairkv-other-file", 5);
  const auto locked = create_file(fmt::format("pairkv-{:016x}", 1), 4);
  const auto unused = create_file(fmt::format("pairkv-{:016x}", 3), 3);
  const auto newest = create_file(fmt::format("pairkv-{:016x}", 2), 2);
  const FileDescriptor file(open(locked.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(file.get(), LOCK_SH), 0);

  SyncedEndFile::RemoveOldestFiles(directory_, /*max_count=*/1);
  EXPECT_TRUE(exists(unrelated));
  EXPECT_TRUE(exists(locked));
  EXPECT_FALSE(exists(unused));
  EXPECT_TRUE(exists(newest));
}

}  // namespace
}  // namespace pairkv
