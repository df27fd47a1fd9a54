#include "store/undo_record.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace pairkv {
namespace {

size_t GetAllocatedBytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

TEST(UndoRecordTest, StepsOfManySmallFieldsTakeMemoryInProportionToTheRecord) {
  constexpr size_t kFieldCount = 200'000;
  KeyTable table;
  for (size_t index = 0; index < kFieldCount; ++index) {
    table.Apply({MutationType::kHashPut, "hash", std::to_string(index)}, /*version=*/1, {});
  }
  ByteBuffer record;
  UndoWriter(&record).AddInverse(table, {MutationType::kDelete, "hash"});

  const size_t max_bytes = GetAllocatedBytes() + 4 * record.size();
  size_t step_count = 0;
  EXPECT_TRUE(
      ConsumeUndoSteps(absl::Cord(std::string(record.view())), [&](const UndoStep& /*step*/) {
        if (step_count++ == 1) {
          EXPECT_LE(GetAllocatedBytes(), max_bytes);
        }
        return true;
      }));
  EXPECT_EQ(step_count, kFieldCount + 1);
}

}  // namespace
}  // namespace pairkv
