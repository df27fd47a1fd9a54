#include "replication/entry_window.h"

#include <gtest/gtest.h>

#include <string>

namespace pairkv {
namespace {

TEST(EntryWindowTest, KeepsUndoRecordsOfAnySizeUntilTheyAreTrimmed) {
  const std::vector<std::string> undo_records = {std::string(2 * kMaxIdleBufferBytes, 'a'), "b",
                                                 std::string(2 * kMaxIdleBufferBytes, 'c'), ""};
  EntryWindow window;
  std::vector<EntryWindow::Offset> offsets = {0};
  for (const std::string& undo_record : undo_records) {
    const size_t prefix_bytes = undo_record.size() / 2;
    offsets.push_back(window.AddRecord(offsets.back(), "entry",
                                       absl::Cord(undo_record.substr(0, prefix_bytes)),
                                       undo_record.substr(prefix_bytes)));
  }
  for (size_t first_index = 0; first_index < undo_records.size(); ++first_index) {
    window.TrimRecords(offsets[first_index + 1]);
    const std::vector<EntryWindow::Record> records = window.ListRecords(offsets.back());
    ASSERT_EQ(records.size(), undo_records.size() - first_index);
    for (size_t index = 0; index < records.size(); ++index) {
      EXPECT_EQ(records[index].entry, "entry");
      EXPECT_TRUE(records[index].undo_record == undo_records[first_index + index]);
    }
  }
}

}  // namespace
}  // namespace pairkv
