#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

class FileDiskTest : public LoopFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    loop_ = EventLoop::Create({.use_io_uring_for_disk = GetParam()}).value();
    disk_ = loop_->OpenDisk(path_).value();
    std::memset(block_, 'x', sizeof(block_));
  }

  Disk::StatusCallback RecordResult() {
    return [this](absl::Status status) { result_ = std::move(status); };
  }
  absl::Status WaitForResult() {
    EXPECT_TRUE(RunUntil([&] { return result_.has_value(); }));
    return std::exchange(result_, std::nullopt).value();
  }
  std::string_view GetBlock() const { return {block_, sizeof(block_)}; }

  alignas(kDiskBlockBytes) char block_[kDiskBlockBytes];
  const std::string path_ = directory_ + "/nested/data";
  std::unique_ptr<Disk> disk_;
  std::optional<absl::Status> result_;
};

TEST_P(FileDiskTest, CreatesOverwritesExtendsRenamesAndRemoves) {
  disk_->CreateFile("a", 2 * kDiskBlockBytes, RecordResult());
  ASSERT_TRUE(WaitForResult().ok());
  for (const size_t offset : {kDiskBlockBytes, 2 * kDiskBlockBytes}) {
    disk_->Write("a", offset, GetBlock(), RecordResult());
    ASSERT_TRUE(WaitForResult().ok());
  }
  disk_->RenameFile("a", "b", RecordResult());
  ASSERT_TRUE(WaitForResult().ok());
  EXPECT_THAT(disk_->ListFiles().value(), testing::ElementsAre("b"));
  EXPECT_EQ(disk_->ReadFile("b").value(),
            std::string(kDiskBlockBytes, '\0') + std::string(2 * kDiskBlockBytes, 'x'));
  disk_->Write("a", 0, GetBlock(), RecordResult());
  EXPECT_FALSE(WaitForResult().ok());
  disk_->RemoveFile("b", RecordResult());
  ASSERT_TRUE(WaitForResult().ok());
  EXPECT_THAT(disk_->ListFiles().value(), testing::IsEmpty());
}

TEST_P(FileDiskTest, ReadAheadReturnsFilesOfAnySizeAndReportsAMissingOne) {
  // The third exceeds a buffer, and a direct read cannot end where the fourth does.
  const std::vector<size_t> sizes = {
      2 * kDiskBlockBytes, kDiskBlockBytes, 5 * kDiskBlockBytes, kDiskBlockBytes + 1, 0,
      2 * kDiskBlockBytes};
  std::vector<std::string> names;
  for (size_t index = 0; index < sizes.size(); ++index) {
    const std::string& name = names.emplace_back(1, static_cast<char>('a' + index));
    std::ofstream(path_ + "/" + name) << std::string(sizes[index], name[0]);
  }
  names.emplace_back("missing");
  EXPECT_EQ(disk_->ReadFirstBlock("c").value(), std::string(kDiskBlockBytes, 'c'));
  disk_->StartReadAhead(names, /*max_buffer_bytes=*/8 * kDiskBlockBytes);
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_TRUE(disk_->ReadFile(names[index]).value() == std::string(sizes[index], names[index][0]))
        << names[index];
  }
  EXPECT_THAT(disk_->ReadFile("missing").status().ToString(), testing::HasSubstr("missing"));
  disk_->StopReadAhead();
  EXPECT_EQ(disk_->ReadFile("b").value(), std::string(kDiskBlockBytes, 'b'));
}

TEST_P(FileDiskTest, LargeFileIsZeroFilledAndItsRemovalSparesAHardLink) {
  constexpr size_t kFileBytes = size_t{3} << 20U;
  for (const char* name : {"paced", "shortened"}) {
    disk_->CreateFile(name, kFileBytes, RecordResult());
    const size_t expected_bytes = name[0] == 's' ? disk_->ShortenNewFile().value() : kFileBytes;
    ASSERT_TRUE(WaitForResult().ok());
    EXPECT_TRUE(disk_->ReadFile(name).value() == std::string(expected_bytes, '\0')) << name;
  }
  std::filesystem::create_hard_link(path_ + "/paced", path_ + "/link");
  for (const char* name : {"paced", "shortened"}) {
    disk_->RemoveFile(name, RecordResult());
    ASSERT_TRUE(WaitForResult().ok());
  }
  EXPECT_THAT(disk_->ListFiles().value(), testing::ElementsAre("link"));
  disk_.reset();
  EXPECT_EQ(std::filesystem::file_size(path_ + "/link"), kFileBytes);
}

TEST_P(FileDiskTest, SkippedPrefixReadsAsZerosAndTakesWrites) {
  constexpr size_t kFileBytes = size_t{4} << 20U;
  constexpr size_t kWriteOffset = kFileBytes / 2;
  for (const size_t prefix_bytes : {kFileBytes / 4 * 3, 2 * kFileBytes}) {
    disk_->CreateFile("a", kFileBytes, RecordResult());
    disk_->SkipNewFilePrefix(prefix_bytes);
    disk_->AdvanceNewFile(kFileBytes);
    ASSERT_TRUE(WaitForResult().ok());
    disk_->Write("a", kWriteOffset, GetBlock(), RecordResult());
    ASSERT_TRUE(WaitForResult().ok());
    EXPECT_TRUE(disk_->ReadFile("a").value() ==
                std::string(kFileBytes, '\0').replace(kWriteOffset, kDiskBlockBytes, GetBlock()));
  }
}

TEST_P(FileDiskTest, PollingCompletesWritesAndItsCallbackMayDestroyTheDisk) {
  disk_->CreateFile("a", 2 * kDiskBlockBytes, RecordResult());
  ASSERT_TRUE(WaitForResult().ok());
  int completion_count = 0;
  for (const size_t offset : {size_t{0}, kDiskBlockBytes}) {
    disk_->Write("a", offset, GetBlock(), [&](const absl::Status& status) {
      EXPECT_TRUE(status.ok());
      ++completion_count;
      disk_.reset();
    });
  }
  // Writes on a thread complete only through the loop.
  while (disk_ != nullptr && loop_->counters().Get("disk_writes_on_thread") == 0) {
    disk_->PollWrites();
  }
  EXPECT_TRUE(RunUntil([&] { return disk_ == nullptr; }));
  EXPECT_EQ(completion_count, 1);
}

TEST_P(FileDiskTest, LocksTheDirectoryUntilDestroyedAndDropsCallbacks) {
  EXPECT_TRUE(absl::IsFailedPrecondition(loop_->OpenDisk(path_).status()));
  disk_->CreateFile("a", 0, RecordResult());
  ASSERT_TRUE(WaitForResult().ok());
  disk_->Write("a", 0, GetBlock(), RecordResult());
  disk_->CreateFile("b", kDiskBlockBytes, RecordResult());
  disk_.reset();
  RunFor(std::chrono::milliseconds(5));
  EXPECT_FALSE(result_.has_value());
  EXPECT_TRUE(loop_->OpenDisk(path_).ok());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutIoUring, FileDiskTest, testing::Bool());

}  // namespace
}  // namespace pairkv
