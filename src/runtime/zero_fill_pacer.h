// Spreads the zero-filling of a new file over the time until it is needed. At full speed it
// saturates the disk, and commits queue behind it. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
#define PAIRKV_RUNTIME_ZERO_FILL_PACER_H_

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

#include "runtime/disk.h"

namespace pairkv {

// For one file.
class ZeroFillPacer {
 public:
  explicit ZeroFillPacer(size_t file_bytes) : file_bytes_(file_bytes) {}

  // Tells of a write to another file, which earns the right to fill.
  void RecordWrite(size_t byte_count) {
    // A large write extends a file about as fast as it overwrites zeros.
    earned_bytes_.fetch_add(kZerosPerWrittenByte * std::min(byte_count, kSmallWriteBytes),
                            std::memory_order_relaxed);
  }
  // Ends the file at about the size that it has reached, and returns that size.
  size_t ShortenFile() {
    const std::lock_guard lock(mutex_);
    return file_bytes_ = std::min(file_bytes_.load(), std::max(claimed_bytes_, kUnpacedBytes));
  }

  // Blocks the filling thread until it may write, and returns how many bytes; 0 at the end.
  size_t ClaimChunk() {
    for (int poll = 0; poll < kMaxPollCount && claimed_bytes_ < file_bytes_; ++poll) {
      if (earned_bytes_ >= kBackgroundWriteBytes) {
        earned_bytes_ -= kBackgroundWriteBytes;
        break;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    const std::lock_guard lock(mutex_);
    const size_t chunk_bytes = std::min(kBackgroundWriteBytes, file_bytes_ - claimed_bytes_);
    claimed_bytes_ += chunk_bytes;
    return chunk_bytes;
  }

 private:
  static constexpr size_t kZerosPerWrittenByte = 3;
  // The first write after a start waits for a file of this size.
  static constexpr size_t kUnpacedBytes = size_t{1} << 20U;
  // Without other writes, these give 8 MB/s.
  static constexpr std::chrono::milliseconds kPollInterval{2};
  static constexpr int kMaxPollCount = 16;

  std::atomic<size_t> earned_bytes_ = kUnpacedBytes;
  std::mutex mutex_;  // Guards changes of the members below.
  std::atomic<size_t> file_bytes_;
  size_t claimed_bytes_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
