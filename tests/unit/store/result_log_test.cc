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
    EXPECT_EQ(static_cast<const void*>(log.GetBytes(0).data()), last_block) << index;
  }
  log.DropOldest(990);
  EXPECT_EQ(static_cast<const void*>(log.GetBytes(0).data()), last_block);
  allocate_short_lived_bytes = previous;
}

std::string CopyBytes(const ResultLog& log) {
  std::string bytes;
  while (bytes.size() < log.byte_count()) bytes += log.GetBytes(bytes.size());
  return bytes;
}

TEST(ResultLogTest, LargeResultIsNotCopiedByLaterAppends) {
  const std::string results(size_t{1} << 20U, 'x');
  ResultLog log;
  log.Append({{1, 1}, 1, 0, results});
  const void* address = log.Find(1, 0, {}).value_or("").data();
  for (uint64_t index = 1; index < 8; ++index) {
    log.Append({{1, 1}, 1, index, results});
    EXPECT_EQ(log.Find(1, 0, {}).value_or("").data(), address);
  }
}

TEST(ResultLogTest, TrimAndRollbackSpanBlocks) {
  constexpr uint64_t kResultCount = 40;
  ResultLog log;
  for (uint64_t index = 0; index < kResultCount; ++index) {
    log.Append({{1, index + 1}, 1, index, std::string(index % 7 * 50'000, 'x')});
  }
  const std::string expected_bytes = CopyBytes(log);
  for (uint64_t count = 1; count <= kResultCount; ++count) {
    const std::vector<std::string_view> views = log.GetOldestBytes(count);
    std::vector<std::string> runs(views.begin(), views.end());
    log.DropOldest(count);
    const size_t remaining_bytes = log.byte_count();
    EXPECT_EQ(log.horizon().node_time_ms, count);
    EXPECT_EQ(log.GetNewestStamp().node_time_ms, kResultCount);
    EXPECT_FALSE(log.Find(1, count - 1, {}));
    EXPECT_EQ(log.Find(1, count, {}).has_value(), count < kResultCount);
    log.Append({{2, 1}, 2, 0, std::string(count * 10'000, 'y')});
    log.DropNewest();
    for (; !runs.empty(); runs.pop_back()) ASSERT_TRUE(log.PrependEncoded(runs.back()));
    ASSERT_EQ(log.size(), kResultCount);
    ASSERT_TRUE(CopyBytes(log) == expected_bytes);
    EXPECT_EQ(log.CountDroppable(0, UINT64_MAX, remaining_bytes), count);
  }
}

}  // namespace
}  // namespace pairkv
