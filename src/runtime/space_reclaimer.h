// Frees the blocks of removed files gradually. On a file system mounted with `discard`, freeing
// 64 MiB at once blocked every sync on the disk for 11 to 22 ms. See journal/tail-latency.md.
#ifndef PAIRKV_RUNTIME_SPACE_RECLAIMER_H_
#define PAIRKV_RUNTIME_SPACE_RECLAIMER_H_

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>
#include <utility>

#include "runtime/file_descriptor.h"
#include "runtime/thread_pool.h"

namespace pairkv {

class SpaceReclaimer {
 public:
  ~SpaceReclaimer() { is_stopping_ = true; }

  // Takes a writable descriptor of an unlinked file. May be called from any thread.
  void AddFile(FileDescriptor file) {
    const off_t file_bytes = GetFileBytes(file);
    if (file_bytes <= kStepBytes || pending_bytes_ + file_bytes > kMaxPendingBytes) return;
    pending_bytes_ += file_bytes;
    thread_.Submit([this, file_bytes, file = std::move(file)] {
      for (off_t size = file_bytes - kStepBytes;
           size > 0 && !is_stopping_ && ftruncate(file.get(), size) == 0; size -= kStepBytes) {
        std::this_thread::sleep_for(GetStepInterval());
      }
      pending_bytes_ -= file_bytes;
    });
  }

 private:
  static constexpr off_t kStepBytes = off_t{1} << 20U;
  static constexpr std::chrono::milliseconds kMinStepInterval{32};
  static constexpr std::chrono::milliseconds kMaxStepInterval = 4 * kMinStepInterval;
  // Further files are freed at once.
  static constexpr off_t kMaxPendingBytes = off_t{640} << 20U;

  static off_t GetFileBytes(const FileDescriptor& file) { return lseek(file.get(), 0, SEEK_END); }

  // Each step delays the syncs beside it, so only a large backlog is freed at the full rate.
  std::chrono::milliseconds GetStepInterval() const {
    return std::min(kMinStepInterval * kMaxPendingBytes / pending_bytes_.load(), kMaxStepInterval);
  }

  std::atomic<bool> is_stopping_ = false;
  std::atomic<off_t> pending_bytes_ = 0;
  ThreadPool thread_{1};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_SPACE_RECLAIMER_H_
