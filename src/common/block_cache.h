// A last-in, first-out cache of freed memory blocks, in front of malloc.
#ifndef PAIRKV_COMMON_BLOCK_CACHE_H_
#define PAIRKV_COMMON_BLOCK_CACHE_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "common/prefetch.h"

namespace pairkv {

// The allocator hands out the free blocks of one page after another, and finds the next block in
// the previous one. Among millions of records each of those is a cache miss. This returns the block
// that was freed last, and keeps its lists in arrays. See journal/cache-misses.md.
//
// It belongs to one thread, but takes the blocks of any BlockCache, and std::free does too.
class BlockCache {
 public:
  static constexpr size_t kMaxBlockBytes = 4096;

  // Returns null if no memory is left.
  void* Allocate(size_t byte_count) {
    if (byte_count > kMaxBlockBytes) return std::malloc(byte_count);
    const size_t size_class = GetSizeClass(byte_count);
    uint16_t& count = counts_[size_class];
    if (count == 0) return std::malloc(kBlockBytes[size_class]);
    if (--count > 0) PrefetchBytes(blocks_[size_class][count - 1], kPrefetchBytes);
    return blocks_[size_class][count];
  }

  // `block` is the result of Allocate(byte_count).
  void Free(void* block, size_t byte_count) {
    if (byte_count <= kMaxBlockBytes && !is_closed_) {
      const size_t size_class = GetSizeClass(byte_count);
      uint16_t& count = counts_[size_class];
      if (count < kMaxBlockCount && count * kBlockBytes[size_class] < kMaxClassBytes) {
        blocks_[size_class][count++] = block;
        return;
      }
    }
    std::free(block);
  }

  // Frees the cached blocks, and caches none from now on. It is no destructor, because objects
  // are still deleted after the thread-local ones of their thread are gone.
  void Close() {
    is_closed_ = true;
    for (size_t size_class = 0; size_class < kClassCount; ++size_class) {
      for (uint16_t& count = counts_[size_class]; count > 0; --count) {
        std::free(blocks_[size_class][count - 1]);
      }
    }
  }

 private:
  static constexpr size_t kMaxBlockCount = 256;
  static constexpr size_t kMaxClassBytes = size_t{256} << 10U;
  static constexpr size_t kPrefetchBytes = 2 * kCacheLineBytes;
  static constexpr size_t kGranuleBytes = 16;
  // The size classes of mimalloc, so that rounding up wastes nothing.
  static constexpr auto kBlockBytes = std::to_array<uint16_t>(
      {16,  32,  48,  64,  80,  96,   112,  128,  160,  192,  224,  256,  320,  384,
       448, 512, 640, 768, 896, 1024, 1280, 1536, 1792, 2048, 2560, 3072, 3584, kMaxBlockBytes});
  static constexpr size_t kClassCount = kBlockBytes.size();
  static constexpr auto kClassByGranuleCount = [] {
    std::array<uint8_t, kMaxBlockBytes / kGranuleBytes + 1> classes{};
    for (size_t index = 1; index < classes.size(); ++index) {
      const uint8_t previous = classes[index - 1];
      classes[index] = index * kGranuleBytes <= kBlockBytes[previous] ? previous : previous + 1;
    }
    return classes;
  }();

  static size_t GetSizeClass(size_t byte_count) {
    return kClassByGranuleCount[(byte_count + kGranuleBytes - 1) / kGranuleBytes];
  }

  std::array<uint16_t, kClassCount> counts_{};
  bool is_closed_ = false;
  std::array<std::array<void*, kMaxBlockCount>, kClassCount> blocks_{};
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_BLOCK_CACHE_H_
