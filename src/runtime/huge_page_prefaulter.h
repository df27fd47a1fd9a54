// Takes the page faults of a growing heap on another thread. The first touch of a huge page that
// the hypervisor has not backed took 8 to 11 ms. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
#define PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_

#include <sys/mman.h>

#include <algorithm>
#include <bitset>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <utility>

#include "runtime/thread_pool.h"

namespace pairkv {

inline constexpr size_t kHugePageBytes = size_t{2} << 20U;

// Relies on an allocator that uses each of its mappings from the start to the end.
class HugePagePrefaulter {
 public:
  // Covers the buffers that one received image allocates in a loop iteration.
  static constexpr size_t kArenaPageCount = 6;
  // The thread may share its core with the event loop. So it lets a burst of allocations, such as
  // that of a failover, use this many of the populated pages and end, before it adds another.
  static constexpr size_t kBurstPageCount = 4;
  static constexpr std::chrono::milliseconds kBurstDuration{150};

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
    SubmitPage(page_index);
    is_submitting_ = false;
  }

 private:
  using Clock = std::chrono::steady_clock;

  void SubmitPage(uintptr_t page_index) {
    std::unique_lock lock(mutex_);
    const bool is_sequential = std::exchange(last_page_index_, page_index) + 1 == page_index;
    lock.unlock();
    page_changed_.notify_one();
    const bool has_spare_pages =
        is_sequential &&
        page_index * kHugePageBytes - reinterpret_cast<uintptr_t>(arena_.data()) < arena_.size();
    const auto deadline = Clock::now() + kBurstDuration;
    thread_.Submit([this, page_index, has_spare_pages, deadline] {
      if (has_spare_pages) WaitForEndOfBurst(page_index, deadline);
      PopulatePages((page_index + 1) * kHugePageBytes);
    });
  }

  // A longer burst, such as a load or a repair, gets all of its pages in advance.
  void WaitForEndOfBurst(uintptr_t page_index, Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    const auto is_long_burst = [&] { return last_page_index_ - page_index >= kBurstPageCount; };
    if (Clock::now() < long_burst_end_time_ ||
        page_changed_.wait_until(lock, deadline, is_long_burst)) {
      long_burst_end_time_ = Clock::now() + kBurstDuration / kBurstPageCount;
    }
  }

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
  std::mutex mutex_;
  std::condition_variable page_changed_;
  uintptr_t last_page_index_ = 0;          // Of the last new page. Guarded by `mutex_`.
  Clock::time_point long_burst_end_time_;  // Used only by `thread_`.
  ThreadPool thread_{1};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HUGE_PAGE_PREFAULTER_H_
