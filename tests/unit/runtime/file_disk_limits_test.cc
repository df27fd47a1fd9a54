#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

size_t ReadAnonymousMemoryKib() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "RssAnon:";) {
  }
  size_t size_kib = 0;
  EXPECT_TRUE(status >> size_kib);
  return size_kib;
}

class FileDiskLimitsTest : public LoopFixture {
 protected:
  std::unique_ptr<Disk> disk_ = loop_->OpenDisk(directory_).value();
};

TEST_F(FileDiskLimitsTest, ReadsALargeFileWithoutAllocatingItsSize) {
  constexpr size_t kFileKib = size_t{128} << 10U;
  std::ofstream(directory_ + "/large") << "start";
  std::filesystem::resize_file(directory_ + "/large", kFileKib << 10U);
  const size_t old_kib = ReadAnonymousMemoryKib();
  const auto content = disk_->ReadFile("large").value();
  EXPECT_EQ(content.size(), kFileKib << 10U);
  EXPECT_TRUE(std::string_view(content).starts_with("start"));
  EXPECT_LT(ReadAnonymousMemoryKib(), old_kib + kFileKib / 2);
}

TEST_F(FileDiskLimitsTest, RemovesAFileWhileACreationIsBlocked) {
  std::ofstream(directory_ + "/old") << "content";
  const std::string fifo_path = directory_ + "/fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  bool has_creation_ended = false;
  bool is_removed = false;
  disk_->CreateFile("fifo", 0, [&](const absl::Status&) { has_creation_ended = true; });
  disk_->RemoveFile("old", [&](const absl::Status& status) { is_removed = status.ok(); });
  EXPECT_TRUE(RunUntil([&] { return is_removed; }));
  EXPECT_FALSE(has_creation_ended);
  const FileDescriptor reader(open(fifo_path.c_str(), O_RDWR | O_CLOEXEC));
  EXPECT_TRUE(RunUntil([&] { return has_creation_ended; }));
}

}  // namespace
}  // namespace pairkv
