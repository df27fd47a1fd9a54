// A last-in, first-out cache of freed memory blocks, in front of malloc.
#ifndef PAIRKV_COMMON_BLOCK_CACHE_H_
#define PAIRKV_COMMON_BLOCK_CACHE_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "common/prefetch.h"
#include "common/size_class.h"

namespace pairkv {

// The allocator hands out the free blocks of one page after another, and finds the next block in
// the previous one. Among millions of records each of those is a cache miss. This returns the block
// that was freed last, and keeps its lists in arrays. See journal/cache-misses.md.
//
// It belongs to one thread, but takes the blocks of any BlockCache, and std::free does too.
class BlockCache {
 public:
  static constexpr size_t kMaxBlockBytes = 4096;

  // Returns null if no memory is left. `allocate` supplies the blocks that the cache lacks.
  void* Allocate(size_t byte_count, void* (*allocate)(size_t) = std::malloc) {
    if (byte_count > kMaxBlockBytes) return allocate(byte_count);
    const auto [class_index, block_bytes] = GetSizeClass(byte_count);
    uint16_t& count = counts_[class_index];
    if (count == 0) return allocate(block_bytes);
    if (--count > 0) PrefetchBytes(blocks_[class_index][count - 1], kPrefetchBytes);
    return blocks_[class_index][count];
  }

  // `block` is the result of Allocate(byte_count).
  void Free(void* block, size_t byte_count) {
    if (byte_count <= kMaxBlockBytes && !is_closed_) {
      const auto [class_index, block_bytes] = GetSizeClass(byte_count);
      uint16_t& count = counts_[class_index];
      if (count < kMaxBlockCount && count * block_bytes < kMaxClassBytes) {
        blocks_[class_index][count++] = block;
        return;
      }
    }
    std::free(block);
  }

  // Frees the cached blocks, and caches none from now on. It is no destructor, because objects
  // are still deleted after the thread-local ones of their thread are gone.
  void Close() {
    is_closed_ = true;
    for (size_t class_index = 0; class_index < kClassCount; ++class_index) {
      for (uint16_t& count = counts_[class_index]; count > 0; --count) {
        std::free(blocks_[class_index][count - 1]);
      }
    }
  }

 private:
  static constexpr size_t kMaxBlockCount = 256;
  static constexpr size_t kMaxClassBytes = size_t{256} << 10U;
  static constexpr size_t kPrefetchBytes = 2 * kCacheLineBytes;
  static constexpr size_t kClassCount = GetSizeClass(kMaxBlockBytes).index + 1;

  std::array<uint16_t, kClassCount> counts_{};
  bool is_closed_ = false;
  std::array<std::array<void*, kMaxBlockCount>, kClassCount> blocks_{};
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_BLOCK_CACHE_H_
