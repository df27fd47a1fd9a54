// Spreads the zero-filling of a new file over the time until it is needed. At full speed it
// saturates the disk, and commits queue behind it. See journal/write-ahead-log.md.
#ifndef PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
#define PAIRKV_RUNTIME_ZERO_FILL_PACER_H_

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

#include "runtime/disk.h"

namespace pairkv {

class ZeroFillPacer {
 public:
  // These two are called by the event loop.
  void SetPaced(bool is_paced) { is_paced_ = is_paced; }
  void RecordWrite(size_t byte_count) {
    // A large write extends a file about as fast as it overwrites zeros.
    earned_bytes_.fetch_add(kZerosPerWrittenByte * std::min(byte_count, kMaxCountedWriteBytes),
                            std::memory_order_relaxed);
  }

  // Blocks the filling thread until it may write the kBackgroundWriteBytes at `offset`.
  void WaitForCredit(size_t offset) {
    if (offset < kUnpacedBytes) {
      spent_bytes_ = earned_bytes_;
      return;
    }
    for (int poll = 0; poll < kMaxPollCount && is_paced_; ++poll) {
      if (earned_bytes_ - spent_bytes_ >= kBackgroundWriteBytes) {
        spent_bytes_ += kBackgroundWriteBytes;
        return;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

 private:
  static constexpr size_t kZerosPerWrittenByte = 3;
  static constexpr size_t kMaxCountedWriteBytes = size_t{32} << 10U;
  // The first write after a start waits for a file of this size.
  static constexpr size_t kUnpacedBytes = size_t{1} << 20U;
  // Without other writes, these give 8 MB/s.
  static constexpr std::chrono::milliseconds kPollInterval{4};
  static constexpr int kMaxPollCount = 8;

  std::atomic<bool> is_paced_ = true;
  std::atomic<size_t> earned_bytes_ = 0;
  size_t spent_bytes_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_ZERO_FILL_PACER_H_
