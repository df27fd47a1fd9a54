// Puts a BlockCache in front of the allocator for the objects of the `pairkv` program. The forms of
// new and delete that are not replaced here use the allocator directly. Sanitizers keep their own.
#ifdef PAIRKV_MIMALLOC

#include <cstdlib>
#include <new>

#include "common/block_cache.h"

namespace {

constinit thread_local pairkv::BlockCache block_cache;

struct BlockCacheCloser {
  ~BlockCacheCloser() { block_cache.Close(); }
};

}  // namespace

void* operator new(size_t byte_count) {
  void* block = block_cache.Allocate(byte_count);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

// Its blocks reach the sized delete too, so they need the full size of their class.
void* operator new(size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return block_cache.Allocate(byte_count);
}

void operator delete(void* block, size_t byte_count) noexcept {
  thread_local BlockCacheCloser closer;
  if (block != nullptr) block_cache.Free(block, byte_count);
}

void operator delete(void* block) noexcept { std::free(block); }

#endif  // PAIRKV_MIMALLOC
