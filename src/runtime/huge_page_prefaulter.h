// Takes the page faults of a growing heap on another thread. The first touch of a huge page that
// the hypervisor has not backed took 8 to 11 ms. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
#define PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_

#include <sys/mman.h>

#include <bitset>
#include <cstddef>
#include <cstdint>

#include "runtime/thread_pool.h"

namespace pairkv {

inline constexpr size_t kHugePageBytes = size_t{2} << 20U;

// Relies on an allocator that uses each of its mappings from the start to the end.
class HugePagePrefaulter {
 public:
  // The first allocation that ends in a huge page populates the next `page_count` pages, as far as
  // they are mapped. Must always be called from the same thread. Its own allocations are ignored.
  void OnAllocation(const void* block, size_t byte_count, size_t page_count) {
    const uintptr_t page_index = (reinterpret_cast<uintptr_t>(block) + byte_count) / kHugePageBytes;
    if (is_submitting_ || used_pages_[page_index % used_pages_.size()]) [[likely]] {
      return;
    }
    used_pages_[page_index % used_pages_.size()] = true;
    is_submitting_ = true;
    thread_.Submit([page_index, page_count] {
      // One call for each page, because a call blocks every mmap of the process.
      for (uintptr_t index = page_index + 1; index <= page_index + page_count; ++index) {
        // This changes no content. It fails harmlessly on Linux before 5.14.
        // NOLINTNEXTLINE(performance-no-int-to-ptr)
        madvise(reinterpret_cast<void*>(index * kHugePageBytes), kHugePageBytes,
                MADV_POPULATE_WRITE);
      }
    });
    is_submitting_ = false;
  }

 private:
  std::bitset<size_t{1} << 19U> used_pages_;  // For 1 TiB of addresses; others alias.
  bool is_submitting_ = false;
  ThreadPool thread_{1};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
