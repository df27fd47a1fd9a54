#include "common/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <set>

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
