// Turns a full file system into a stall, which ends when there is space again. The controller
// handles that like any other stalled disk. See journal/full-disk.md.
#ifndef PAIRKV_RUNTIME_SPACE_WAITER_H_
#define PAIRKV_RUNTIME_SPACE_WAITER_H_

#include <spdlog/spdlog.h>

#include <atomic>
#include <cerrno>
#include <string>
#include <thread>

#include "runtime/file_descriptor.h"

namespace pairkv {

// Its methods may be called from any thread.
class SpaceWaiter {
 public:
  // Repeats `system_call` on `path` while it fails for lack of space, and returns its last result.
  // A repetition must redo all of its work, which a failed fsync does not.
  template <typename SystemCall>
  auto RunSystemCall(const std::string& path, const SystemCall& system_call) {
    for (bool has_waited = false;; has_waited = true) {
      const auto result = system_call();
      if (result >= 0 && has_waited) spdlog::info("the disk has space for {} again", path);
      if (result >= 0 || (errno != ENOSPC && errno != EDQUOT) || is_cancelled_) return result;
      if (!has_waited) spdlog::error("the disk is full; waiting for space to write {}", path);
      std::this_thread::sleep_for(kResourceRetryInterval);
    }
  }

  // Makes every current and later RunSystemCall return its error.
  void CancelWaits() { is_cancelled_ = true; }

 private:
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_SPACE_WAITER_H_
