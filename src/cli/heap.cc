// Also puts a BlockCache in front of the allocator for the objects of the `pairkv` program. The
// forms of new and delete that are not replaced here use it directly. Sanitizers keep their own.
#include "cli/heap.h"

#ifdef PAIRKV_MIMALLOC

#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <memory>
#include <new>
#include <span>

#include "cluster/process.h"
#include "common/block_cache.h"
#include "common/byte_buffer.h"
#include "common/record_memory.h"
#include "runtime/huge_page_prefaulter.h"

namespace {

constexpr size_t kSegmentBytes = size_t{32} << 20U;  // Of mimalloc.
// From this size on, a block gets segments of its own.
constexpr size_t kMinHugeBlockBytes = kSegmentBytes / 2;

constinit thread_local pairkv::BlockCache block_cache;
constinit thread_local pairkv::HugePagePrefaulter* prefaulter = nullptr;
constinit thread_local mi_heap_t* short_lived_heap = nullptr;
constinit thread_local mi_heap_t* record_heap = nullptr;
constinit thread_local pairkv::BlockCache* record_cache = nullptr;  // In front of `record_heap`.

struct BlockCacheCloser {
  ~BlockCacheCloser() { block_cache.Close(); }
};

void* FinishAllocation(void* block, size_t byte_count) {
  if (block == nullptr) throw std::bad_alloc();
  if (prefaulter != nullptr) prefaulter->OnAllocation(block, byte_count);
  return block;
}

char* AllocateShortLivedBytes(size_t byte_count) {
  void* block =
      short_lived_heap != nullptr ? mi_heap_malloc(short_lived_heap, byte_count) : nullptr;
  if (block == nullptr) block = mi_malloc(byte_count);
  return static_cast<char*>(FinishAllocation(block, byte_count));
}

char* AllocateRecord(size_t byte_count) {
  if (byte_count >= kMinHugeBlockBytes) [[unlikely]] {
    return AllocateShortLivedBytes(byte_count);
  }
  const auto allocate = [](size_t block_bytes) { return mi_heap_malloc(record_heap, block_bytes); };
  return static_cast<char*>(
      FinishAllocation(record_cache->Allocate(byte_count, allocate), byte_count));
}

// Its pages share the segments of the default heap.
void CreateRecordHeap() {
  record_heap = mi_heap_new();
  if (record_heap == nullptr) return;
  record_cache = new pairkv::BlockCache();
  pairkv::record_memory = {AllocateRecord, [](char* block, size_t byte_count) {
                             record_cache->Free(block, byte_count);
                           }};
}

// Returns true if a mapping counts against a limit even while it is untouched.
bool IsAddressSpaceLimited() {
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) {
      return true;
    }
  }
  constexpr char kStrictOvercommitMode = '2';
  return std::ifstream("/proc/sys/vm/overcommit_memory").get() == kStrictOvercommitMode;
}

// Returns `byte_count` bytes of address space for segments, or an empty span.
std::span<char> MapArena(size_t byte_count) {
  size_t mapping_bytes = byte_count + kSegmentBytes;
  void* start = mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return {};
  madvise(start, mapping_bytes, MADV_HUGEPAGE);
  return {static_cast<char*>(std::align(kSegmentBytes, byte_count, start, mapping_bytes)),
          byte_count};
}

// Segments follow each other in an arena, so the prefaulter reaches the next one before its use.
std::span<char> CreateDefaultArena() {
  const auto machine_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const std::span<char> arena = MapArena(machine_bytes / kSegmentBytes * kSegmentBytes);
  if (!arena.empty()) {
    mi_manage_os_memory(arena.data(), arena.size(), /*is_committed=*/true, /*is_large=*/true,
                        /*is_zero=*/true, /*numa_node=*/-1);
  }
  return arena;
}

// mimalloc returns free memory only from an arena that is declared as uncommitted small pages.
void CreateShortLivedHeap() {
  // Beyond it, short-lived bytes go to the default heap.
  const std::span<char> arena = MapArena(size_t{4} << 30U);
  mi_arena_id_t arena_id = 0;
  if (!arena.empty() &&
      mi_manage_os_memory_ex(arena.data(), arena.size(), /*is_committed=*/false, /*is_large=*/false,
                             /*is_zero=*/true, /*numa_node=*/-1, /*exclusive=*/true, &arena_id)) {
    short_lived_heap = mi_heap_new_in_arena(arena_id);
  }
  if (short_lived_heap != nullptr) pairkv::allocate_short_lived_bytes = AllocateShortLivedBytes;
}

// The first segment was mapped before any option could be set, so mimalloc commits and returns it
// in small pages. Blocks that are never touched or freed keep the buckets out of it.
void ExhaustFirstSegment() {
  constexpr size_t kBlockBytes = size_t{1} << 20U;
  const auto get_segment_index = [](void* block) {
    return reinterpret_cast<uintptr_t>(block) / kSegmentBytes;
  };
  void* block = mi_malloc(kBlockBytes);
  const uintptr_t first_index = get_segment_index(block);
  while (block != nullptr && get_segment_index(block) == first_index) {
    block = mi_malloc(kBlockBytes);
  }
  mi_free(block);
}

}  // namespace

void pairkv::EnableHugePages() {
  mi_option_enable(mi_option_large_os_pages);
  std::span<char> arena;
  if (!IsAddressSpaceLimited()) {
    ExhaustFirstSegment();
    arena = CreateDefaultArena();
    CreateShortLivedHeap();
  }
  // Neither is ever destroyed, because the thread allocates until the process exits.
  CreateRecordHeap();
  prefaulter = new HugePagePrefaulter(arena);
}

void pairkv::LimitThreadStacks() {
  constexpr size_t kStackBytes = size_t{1} << 20U;
  pthread_attr_t attributes;
  if (!IsAddressSpaceLimited() || pthread_attr_init(&attributes) != 0) return;
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

size_t pairkv::MeasureProcessMemory(size_t min_resident_bytes) {
  if (ReadOwnUsage().rss_bytes < min_resident_bytes) return 0;
  size_t byte_count = kCodeAndStackBytes;
  const auto add_page = [](const mi_heap_t* /*heap*/, const mi_heap_area_t* area, void* /*block*/,
                           size_t /*block_bytes*/, void* total) {
    *static_cast<size_t*>(total) += area->reserved;
    return true;
  };
  for (const mi_heap_t* heap : {mi_heap_get_default(), short_lived_heap, record_heap}) {
    if (heap != nullptr)
      mi_heap_visit_blocks(heap, /*visit_all_blocks=*/false, add_page, &byte_count);
  }
  return byte_count;
}

void* operator new(size_t byte_count) {
  if (byte_count >= kMinHugeBlockBytes) [[unlikely]] {
    return AllocateShortLivedBytes(byte_count);
  }
  return FinishAllocation(block_cache.Allocate(byte_count), byte_count);
}

void* operator new[](size_t byte_count) {
  if (byte_count >= kMinHugeBlockBytes) [[unlikely]] {
    return AllocateShortLivedBytes(byte_count);
  }
  return FinishAllocation(mi_malloc(byte_count), byte_count);
}

// Its blocks reach the sized delete too, so they need the full size of their class.
void* operator new(size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return block_cache.Allocate(byte_count);
}

void operator delete(void* block, size_t byte_count) noexcept {
  thread_local BlockCacheCloser closer;
  if (block != nullptr) block_cache.Free(block, byte_count);
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete[](void* block) noexcept { mi_free(block); }
void operator delete[](void* block, size_t /*byte_count*/) noexcept { mi_free(block); }

#else

void pairkv::EnableHugePages() {}
void pairkv::LimitThreadStacks() {}
size_t pairkv::MeasureProcessMemory(size_t /*min_resident_bytes*/) { return 0; }

#endif  // PAIRKV_MIMALLOC
