#include "common/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <set>
#include <vector>

namespace pairkv {
namespace {

class BlockCacheTest : public testing::Test {
 protected:
  void TearDown() override { cache_.Close(); }

  BlockCache cache_;
};

TEST_F(BlockCacheTest, ReusesTheBlockThatWasFreedLast) {
  void* first = cache_.Allocate(100);
  void* second = cache_.Allocate(100);
  cache_.Free(first, 100);
  cache_.Free(second, 100);
  EXPECT_EQ(cache_.Allocate(100), second);
  EXPECT_EQ(cache_.Allocate(100), first);
  std::free(first);
  std::free(second);
}

TEST_F(BlockCacheTest, CallsTheGivenFunctionOnlyForBlocksThatItLacks) {
  static std::vector<size_t> requested_sizes;
  requested_sizes.clear();
  const auto allocate = [](size_t byte_count) {
    requested_sizes.push_back(byte_count);
    return std::malloc(byte_count);
  };
  for (const size_t byte_count : {100, 100, 5000, 5000}) {
    cache_.Free(cache_.Allocate(byte_count, allocate), byte_count);
  }
  EXPECT_EQ(requested_sizes, (std::vector<size_t>{112, 5000, 5000}));
}

// Each request may receive the block of the previous, smaller one.
TEST_F(BlockCacheTest, ReusedBlockIsLargeEnough) {
  for (size_t byte_count = 0; byte_count <= BlockCache::kMaxBlockBytes + 1; ++byte_count) {
    void* block = cache_.Allocate(byte_count);
    ASSERT_GE(malloc_usable_size(block), byte_count);
    cache_.Free(block, byte_count);
  }
}

TEST_F(BlockCacheTest, BlocksStayDistinctBeyondTheCapacity) {
  constexpr size_t kBlockCount = 1000;
  for (int round = 0; round < 2; ++round) {
    std::set<void*> blocks;
    for (size_t index = 0; index < kBlockCount; ++index) blocks.insert(cache_.Allocate(64));
    EXPECT_EQ(blocks.size(), kBlockCount);
    for (void* block : blocks) cache_.Free(block, 64);
  }
}

}  // namespace
}  // namespace pairkv
