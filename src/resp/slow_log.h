// The latest slow requests of a process, for SLOWLOG.
#ifndef PAIRKV_RESP_SLOW_LOG_H_
#define PAIRKV_RESP_SLOW_LOG_H_

#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "common/types.h"

namespace pairkv::resp {

// Thread-safe.
class SlowLog {
 public:
  static constexpr size_t kMaxEntryCount = 128;

  struct Entry {
    int64_t id = 0;  // Set by AddEntry.
    int64_t unix_time_ms = 0;
    Duration duration{};
    std::vector<std::string> words;
    std::string client_name;
  };

  void AddEntry(Entry entry) {
    const std::lock_guard lock(mutex_);
    entry.id = next_id_++;
    entries_.push_front(std::move(entry));
    if (entries_.size() > kMaxEntryCount) entries_.pop_back();
  }
  // The newest comes first.
  std::deque<Entry> CopyEntries() const {
    const std::lock_guard lock(mutex_);
    return entries_;
  }
  void Clear() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

 private:
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  int64_t next_id_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SLOW_LOG_H_
