#include "store/result_log.h"

#include <gtest/gtest.h>

#include <utility>

namespace pairkv {
namespace {

const char* last_block = nullptr;

char* AllocateAndRecord(size_t byte_count) {
  char* block = AllocateBytes(byte_count);
  last_block = block;
  return block;
}

TEST(ResultLogTest, GrowsAndShrinksOnlyThroughTheShortLivedAllocator) {
  const ByteAllocator previous = std::exchange(allocate_short_lived_bytes, AllocateAndRecord);
  ResultLog log;
  for (uint64_t index = 0; index < 1000; ++index) {
    log.Append({{UINT32_MAX, UINT64_MAX}, UINT64_MAX, ~index, std::string(index % 300, 'r')});
    EXPECT_EQ(static_cast<const void*>(log.bytes().data()), last_block) << index;
  }
  log.DropOldest(990);
  EXPECT_EQ(static_cast<const void*>(log.bytes().data()), last_block);
  allocate_short_lived_bytes = previous;
}

}  // namespace
}  // namespace pairkv
