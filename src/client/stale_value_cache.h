// Recent values of keys that change faster than a caller can read them and commit.
#ifndef PAIRKV_CLIENT_STALE_VALUE_CACHE_H_
#define PAIRKV_CLIENT_STALE_VALUE_CACHE_H_

#include <array>
#include <string>
#include <string_view>

#include "common/types.h"
#include "pairkv/operation.h"
#include "protocol/keys.h"

namespace pairkv {

class StaleValueCache {
 public:
  void RecordValue(std::string_view key, const OperationResult& value, uint8_t heat,
                   Duration round_trip, Time now) {
    if (round_trip * (int64_t{1} << heat) < std::chrono::milliseconds(500)) return;
    Entry& entry = entries_[HashBytes(key) % entries_.size()];
    if (now < entry.time + std::chrono::milliseconds(20)) return;
    entry.key = key;
    entry.value = value;
    entry.time = last_time_ = now;
  }
  const OperationResult* FindValue(std::string_view key, Time now) const {
    if (now > last_time_ + std::chrono::milliseconds(50)) return nullptr;
    const Entry& entry = entries_[HashBytes(key) % entries_.size()];
    return now < entry.time + std::chrono::milliseconds(50) && entry.key == key ? &entry.value
                                                                                : nullptr;
  }

 private:
  struct Entry {
    Time time = Time::min();
    std::string key;
    OperationResult value;
  };
  std::array<Entry, 1024> entries_;
  Time last_time_ = Time::min();
};

}  // namespace pairkv

#endif
