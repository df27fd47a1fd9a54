#include "runtime/data_directory.h"

#include <filesystem>
#include <fstream>
#include <thread>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using DataDirectoryTest = LoopFixture;

TEST_F(DataDirectoryTest, FilesIdSurvivesWritesAndCleanStops) {
  const DiskOrigin first = LoadDiskOrigin(directory_).value();
  EXPECT_NE(first.files_id, 0);
  EXPECT_EQ(first.clean_stop, LogEnd{});

  std::ofstream(directory_ + "/segment") << "records";
  const LogEnd end{.incarnation = 3, .position = uint64_t{1} << 40U};
  ASSERT_TRUE(RecordCleanStop(directory_, end).ok());
  const DiskOrigin second = LoadDiskOrigin(directory_).value();
  EXPECT_EQ(second.files_id, first.files_id);
  EXPECT_EQ(second.clean_stop, end);
}

TEST(FileTimesTest, WriteAfterABackwardClockStepIsNoCopy) {
  EXPECT_FALSE(IsCopiedFile({.birth_ns = 100, .modification_ns = 40, .change_ns = 40}));
  EXPECT_FALSE(IsCopiedFile({.birth_ns = 100, .modification_ns = 100, .change_ns = 100}));
  EXPECT_FALSE(IsCopiedFile({.birth_ns = 100, .modification_ns = 120, .change_ns = 130}));
  EXPECT_TRUE(IsCopiedFile({.birth_ns = 100, .modification_ns = 40, .change_ns = 100}));
}

// Writes a file whose modification time is an hour before its birth time.
void WriteBackdatedFile(const std::string& path) {
  std::ofstream(path) << "records";
  std::filesystem::last_write_time(path,
                                   std::filesystem::last_write_time(path) - std::chrono::hours(1));
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // File times advance in ticks.
}

TEST_F(DataDirectoryTest, CopiedFileChangesTheFilesIdOnce) {
  const uint64_t original_id = LoadDiskOrigin(directory_).value().files_id;
  WriteBackdatedFile(directory_ + "/segment.wal");
  const uint64_t copy_id = LoadDiskOrigin(directory_).value().files_id;
  EXPECT_NE(copy_id, original_id);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_EQ(LoadDiskOrigin(directory_).value().files_id, copy_id);
}

// The segment was last written during a backward clock step, and is reused after it.
TEST_F(DataDirectoryTest, RenamedSegmentIsNoCopy) {
  const std::unique_ptr<Disk> disk = loop_->OpenDisk(directory_).value();
  const uint64_t original_id = LoadDiskOrigin(directory_).value().files_id;
  WriteBackdatedFile(directory_ + "/old.wal");
  disk->RenameFile("old.wal", "new.wal", [&](const absl::Status& status) {
    EXPECT_TRUE(status.ok()) << status;
    loop_->Stop();
  });
  loop_->Run();
  EXPECT_EQ(LoadDiskOrigin(directory_).value().files_id, original_id);
}

TEST_F(DataDirectoryTest, IgnoresAMalformedCleanStop) {
  for (const char* text : {"", "3", "3 12", "3 12x\n", "x 12\n", "99999999999 12\n"}) {
    std::ofstream(directory_ + "/clean-stop") << text;
    EXPECT_EQ(LoadDiskOrigin(directory_).value().clean_stop, LogEnd{}) << text;
  }
}

TEST_F(DataDirectoryTest, ReportsAMissingDirectory) {
  EXPECT_FALSE(LoadDiskOrigin(directory_ + "/missing").ok());
  EXPECT_FALSE(RecordCleanStop(directory_ + "/missing", {}).ok());
}

}  // namespace
}  // namespace pairkv
