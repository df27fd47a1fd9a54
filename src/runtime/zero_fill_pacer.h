// Spreads the zero-filling of a new file over the time until it is needed. At full speed it
// saturates the disk, and commits queue behind it. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
#define PAIRKV_RUNTIME_ZERO_FILL_PACER_H_

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>

#include "runtime/disk.h"

namespace pairkv {

// For one file. Its methods may be called from any thread.
class ZeroFillPacer {
 public:
  struct Chunk {
    size_t offset = 0;
    size_t byte_count = 0;
  };

  explicit ZeroFillPacer(size_t file_bytes) : file_bytes_(file_bytes) {}

  // These three implement the hints of Disk about a new file.
  void GrantCredit(size_t byte_count) {
    std::unique_lock lock(mutex_);
    credit_bytes_ += byte_count;
    if (!CanClaimChunk()) return;
    lock.unlock();
    condition_.notify_one();
  }
  void SkipPrefix(size_t byte_count) {
    const std::lock_guard lock(mutex_);
    next_offset_ = std::clamp(byte_count, next_offset_, file_bytes_);
  }
  size_t ShortenFile() {
    const std::lock_guard lock(mutex_);
    file_bytes_ = std::min(file_bytes_, std::max(next_offset_, kUnpacedBytes));
    condition_.notify_one();
    return file_bytes_;
  }

  // Blocks the filling thread until it may write a chunk. The last one is empty, and its offset is
  // the size of the file.
  Chunk ClaimChunk() {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kMaxChunkInterval, [this] { return CanClaimChunk(); });
    const size_t byte_count = GetChunkBytes();
    credit_bytes_ -= std::min(credit_bytes_, byte_count);
    next_offset_ += byte_count;
    return {next_offset_ - byte_count, byte_count};
  }

 private:
  // The first write after a start waits for a file of this size.
  static constexpr size_t kUnpacedBytes = size_t{1} << 20U;
  // Without credit, this gives 8 MB/s.
  static constexpr std::chrono::milliseconds kMaxChunkInterval{32};

  size_t GetChunkBytes() const {
    return std::min(kBackgroundWriteBytes, file_bytes_ - next_offset_);
  }
  bool CanClaimChunk() const { return credit_bytes_ >= GetChunkBytes(); }

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  size_t credit_bytes_ = kUnpacedBytes;
  size_t file_bytes_;
  size_t next_offset_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
