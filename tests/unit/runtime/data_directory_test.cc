#include "runtime/data_directory.h"

#include <fstream>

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
