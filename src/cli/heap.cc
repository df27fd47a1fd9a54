// Puts a BlockCache in front of the allocator for the objects of the `pairkv` program. The forms of
// new and delete that are not replaced here use the allocator directly. Sanitizers keep their own.
#include "cli/heap.h"

#ifdef PAIRKV_MIMALLOC

#include <mimalloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <memory>
#include <new>

#include "common/block_cache.h"
#include "common/byte_buffer.h"
#include "runtime/huge_page_prefaulter.h"

namespace {

constinit thread_local pairkv::BlockCache block_cache;
constinit thread_local pairkv::HugePagePrefaulter* prefaulter = nullptr;
constinit thread_local mi_heap_t* small_page_heap = nullptr;

struct BlockCacheCloser {
  ~BlockCacheCloser() { block_cache.Close(); }
};

void* FinishAllocation(void* block, size_t byte_count) {
  if (block == nullptr) throw std::bad_alloc();
  if (prefaulter != nullptr) prefaulter->OnAllocation(block, byte_count);
  return block;
}

char* AllocateInSmallPages(size_t byte_count) {
  void* block = mi_heap_malloc(small_page_heap, byte_count);
  return block != nullptr ? static_cast<char*>(block) : new char[byte_count];
}

void CreateSmallPageHeap() {
  // Only address space. Beyond it, short-lived bytes share the huge pages.
  constexpr size_t kArenaBytes = size_t{4} << 30U;
  mi_arena_id_t arena = 0;
  if (mi_reserve_os_memory_ex(kArenaBytes, /*commit=*/false, /*allow_large=*/false,
                              /*exclusive=*/true, &arena) != 0) {
    return;
  }
  small_page_heap = mi_heap_new_in_arena(arena);
  if (small_page_heap != nullptr) pairkv::allocate_short_lived_bytes = AllocateInSmallPages;
}

}  // namespace

void pairkv::EnableHugePages() {
  CreateSmallPageHeap();
  mi_option_enable(mi_option_large_os_pages);
  // The option only affects new segments. The first one will hold the buckets and the buffers.
  constexpr uintptr_t kSegmentBytes = uintptr_t{32} << 20U;
  const auto block = std::make_unique<char>();
  const uintptr_t offset = reinterpret_cast<uintptr_t>(block.get()) % kSegmentBytes;
  madvise(block.get() - offset, kSegmentBytes, MADV_HUGEPAGE);
  // Never destroyed, because the thread allocates until the process exits.
  prefaulter = new HugePagePrefaulter();
}

void* operator new(size_t byte_count) {
  return FinishAllocation(block_cache.Allocate(byte_count), byte_count);
}

void* operator new[](size_t byte_count) {
  return FinishAllocation(std::malloc(byte_count), byte_count);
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

void operator delete[](void* block) noexcept { std::free(block); }
void operator delete[](void* block, size_t /*byte_count*/) noexcept { std::free(block); }

#else

void pairkv::EnableHugePages() {}

#endif  // PAIRKV_MIMALLOC
