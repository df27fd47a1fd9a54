// The memory of one process that its data leaves for work in progress. See journal/memory-pool.md.
#ifndef PAIRKV_COMMON_MEMORY_POOL_H_
#define PAIRKV_COMMON_MEMORY_POOL_H_

#include <algorithm>
#include <cstddef>
#include <utility>

namespace pairkv {

inline constexpr size_t kUnlimitedMemoryBytes = size_t{1} << 50U;
// A lower limit applies only to the data, because an empty process takes a good part of it.
inline constexpr size_t kMinProcessLimitBytes = size_t{256} << 20U;
// An empty process, with its idle buffers and the allocator's free blocks.
inline constexpr size_t kProcessOverheadBytes = size_t{64} << 20U;
// A request, entry or result up to this size needs no free memory of its own. Its owner's share
// bounds the sum of those.
inline constexpr size_t kSmallMessageBytes = size_t{16} << 10U;

constexpr size_t SubtractSaturating(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// Every queue and buffer is charged through a MemoryAccount. A charge never fails or waits, so work
// that was admitted always finishes. Only the admission of new work reads the free memory.
class MemoryPool {
 public:
  // Lets requests with values of the largest size run, and deletions, however full the process is.
  static constexpr size_t kMinCapacityBytes = size_t{48} << 20U;

  MemoryPool() = default;
  MemoryPool(const MemoryPool&) = delete;
  MemoryPool& operator=(const MemoryPool&) = delete;

  void set_limit_bytes(size_t bytes) { limit_bytes_ = std::max(bytes, kMinProcessLimitBytes); }
  void set_data_bytes(size_t bytes) { data_bytes_ = bytes; }
  // Takes the measured memory of the whole process, or 0 if it is far below the limit.
  void RecordProcessBytes(size_t process_bytes) {
    overhead_bytes_ = std::max(SubtractSaturating(process_bytes, data_bytes_ + GetUsedBytes()),
                               kProcessOverheadBytes);
  }

  size_t limit_bytes() const { return limit_bytes_; }
  size_t charged_bytes() const { return charged_bytes_; }
  // The result exceeds the capacity if admitted work has grown, or the capacity has fallen.
  size_t GetUsedBytes() const { return AddAllocatorSlack(charged_bytes_); }
  size_t GetCapacityBytes() const { return ComputeCapacityBytes(overhead_bytes_); }
  // Work that needs more than this cannot run until data is deleted.
  size_t GetMaxCapacityBytes() const { return ComputeCapacityBytes(kProcessOverheadBytes); }
  size_t GetFreeBytes() const { return SubtractSaturating(GetCapacityBytes(), GetUsedBytes()); }

  // Returns how much more an owner of `owned_bytes` may be admitted. No owner grows beyond what
  // stays free, so N stalled owners leave at least 1 / (N + 1) of the capacity to the others.
  size_t GetAvailableBytes(size_t owned_bytes) const {
    return SubtractSaturating(GetFreeBytes(), AddAllocatorSlack(owned_bytes));
  }
  // Returns true if an owner of `owned_bytes` must not start even small work. Up to
  // `guaranteed_bytes` it may, so that it makes progress whatever the others hold.
  bool ExceedsShare(size_t owned_bytes, size_t guaranteed_bytes) const {
    return owned_bytes > guaranteed_bytes && AddAllocatorSlack(owned_bytes) > GetFreeBytes();
  }

 private:
  friend class MemoryAccount;

  // Buffers that come and go leave about half their size in free blocks that the allocator keeps.
  static size_t AddAllocatorSlack(size_t byte_count) { return byte_count + byte_count / 2; }
  size_t ComputeCapacityBytes(size_t overhead_bytes) const {
    return std::max(SubtractSaturating(limit_bytes_, data_bytes_ + overhead_bytes),
                    kMinCapacityBytes);
  }

  size_t limit_bytes_ = kUnlimitedMemoryBytes;
  size_t data_bytes_ = 0;
  size_t overhead_bytes_ = kProcessOverheadBytes;  // What is neither data nor used by the pool.
  size_t charged_bytes_ = 0;                       // The sum over all accounts.
};

// The bytes of one owner, which return to the pool at its end. The pool outlives it.
class MemoryAccount {
 public:
  static constexpr size_t kGuaranteedBytes = size_t{1} << 20U;

  explicit MemoryAccount(MemoryPool& pool) : pool_(pool) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { SetBytes(0); }

  MemoryPool& pool() const { return pool_; }
  size_t byte_count() const { return byte_count_; }
  bool ExceedsShare() const { return pool_.ExceedsShare(byte_count_, kGuaranteedBytes); }

  void AddBytes(size_t byte_count) { SetBytes(byte_count_ + byte_count); }
  void RemoveBytes(size_t byte_count) { SetBytes(byte_count_ - byte_count); }
  void SetBytes(size_t byte_count) {
    pool_.charged_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
  }

 private:
  MemoryPool& pool_;
  size_t byte_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_MEMORY_POOL_H_
