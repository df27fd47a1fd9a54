// Takes the page faults of a growing heap on another thread. The first touch of a huge page that
// the hypervisor has not backed took 8 to 11 ms. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
#define PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_

#include <sys/mman.h>

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>

#include "runtime/thread_pool.h"

namespace pairkv {

inline constexpr size_t kHugePageBytes = size_t{2} << 20U;

// Relies on an allocator that uses each of its mappings from the start to the end.
class HugePagePrefaulter {
 public:
  // Covers the buffers that one received image allocates in a loop iteration.
  static constexpr size_t kArenaPageCount = 6;

  // `arena` may be empty. It is aligned to huge pages, and stays writable.
  explicit HugePagePrefaulter(std::span<char> arena) : arena_(arena) {}

  // The first allocation that ends in a huge page populates the next kArenaPageCount pages of the
  // arena, or elsewhere the next page, if that is mapped. This changes no content. Must always be
  // called from the same thread. Its own allocations are ignored.
  void OnAllocation(const void* block, size_t byte_count) {
    const uintptr_t page_index = (reinterpret_cast<uintptr_t>(block) + byte_count) / kHugePageBytes;
    if (is_submitting_ || used_pages_[page_index % used_pages_.size()]) [[likely]] {
      return;
    }
    used_pages_[page_index % used_pages_.size()] = true;
    is_submitting_ = true;
    thread_.Submit([this, page_index] { PopulatePages((page_index + 1) * kHugePageBytes); });
    is_submitting_ = false;
  }

 private:
  void PopulatePages(uintptr_t address) const {
    size_t offset = address - reinterpret_cast<uintptr_t>(arena_.data());
    if (offset > arena_.size()) {
      // It fails harmlessly on Linux before 5.14.
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      madvise(reinterpret_cast<void*>(address), kHugePageBytes, MADV_POPULATE_WRITE);
      return;
    }
    // Unlike that call, a page fault does not block mmap and mprotect elsewhere, since Linux 6.4.
    constexpr size_t kSmallPageBytes = 4096;
    const size_t end_offset = std::min(offset + kArenaPageCount * kHugePageBytes, arena_.size());
    for (; offset < end_offset; offset += kSmallPageBytes) {
      __atomic_fetch_add(static_cast<volatile char*>(&arena_[offset]), 0, __ATOMIC_RELAXED);
    }
  }

  const std::span<char> arena_;
  std::bitset<size_t{1} << 19U> used_pages_;  // For 1 TiB of addresses; others alias.
  bool is_submitting_ = false;
  ThreadPool thread_{1};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
