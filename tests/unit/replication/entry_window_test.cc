#include "replication/entry_window.h"

#include <gtest/gtest.h>

#include <string>

namespace pairkv {
namespace {

TEST(EntryWindowTest, KeepsUndoRecordsOfAnySizeUntilTheyAreTrimmed) {
  const std::vector<std::string> undo_records = {std::string(2 * kMaxIdleBufferBytes, 'a'), "b",
                                                 std::string(2 * kMaxIdleBufferBytes, 'c'), ""};
  MemoryPool pool;
  EntryWindow window(pool);
  std::vector<EntryWindow::Offset> offsets = {0};
  for (const std::string& undo_record : undo_records) {
    const size_t prefix_bytes = undo_record.size() / 2;
    offsets.push_back(window.AddRecord(offsets.back(), {.bytes = "entry"},
                                       absl::Cord(undo_record.substr(0, prefix_bytes)),
                                       undo_record.substr(prefix_bytes)));
    window.ReleaseBlock(window.SealBlock());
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

TEST(EntryWindowTest, ABatchAndTheWindowShareOneChargedCopyOfAnEntry) {
  MemoryPool pool;
  EntryWindow window(pool);
  const std::string entry(1'000'000, 'e');
  window.AddItem({.type = BatchItemType::kConfirm});
  const EntryWindow::Offset offset = window.AddRecord(0, {.bytes = entry}, {}, {});
  std::shared_ptr<EntryWindow::Block> block = window.SealBlock();
  const std::string_view stored_entry = window.ListRecords(offset).at(0).entry;
  EXPECT_TRUE(stored_entry == entry);
  EXPECT_EQ(stored_entry.end(), block->items().end());
  EXPECT_GE(pool.charged_bytes(), entry.size());
  EXPECT_LT(pool.charged_bytes(), entry.size() + entry.size() / 4);

  window.ReleaseBlock(std::move(block));
  EXPECT_GE(pool.charged_bytes(), entry.size());
  window.TrimRecords(window.end_offset());
  EXPECT_EQ(pool.charged_bytes(), 0);
  EXPECT_TRUE(window.ListRecords(offset).empty());
}

}  // namespace
}  // namespace pairkv
