#include "resp/request_trace.h"

#include <algorithm>

namespace pairkv::resp {

void RequestTrace::RecordKeys(std::span<const Operation> operations) {
  constexpr size_t kMaxExaminedCount = 16;
  for (size_t index = 0; index < operations.size() && !is_truncated_; ++index) {
    const std::string& key = operations[index].key;
    is_truncated_ = index == kMaxExaminedCount || key_bytes_ + size_t{1} >= keys_.size();
    if (is_truncated_ || key.empty() ||
        std::ranges::count(operations.first(index), key, &Operation::key) > 0) {
      continue;
    }
    const size_t byte_count = key.copy(&keys_[key_bytes_ + 1], keys_.size() - key_bytes_ - 1);
    keys_[key_bytes_] = static_cast<char>(byte_count);
    key_bytes_ += 1 + byte_count;
    is_truncated_ = byte_count < key.size();
  }
}

void RequestTrace::RecordCallStart(Time now) {
  if (first_call_time_ == Time::max()) {
    first_call_time_ = now;
  } else {
    ++retry_count_;
  }
}

void RequestTrace::RecordCallEnd(const Result& result) {
  retry_count_ += result.retry_count;
  lock_wait_us_ += result.lock_wait_us;
}

std::vector<std::string> RequestTrace::ListKeys() const {
  std::vector<std::string> keys;
  for (size_t offset = 0; offset < key_bytes_; offset += 1 + keys.back().size()) {
    keys.emplace_back(&keys_[offset + 1], static_cast<size_t>(keys_[offset]));
  }
  if (is_truncated_ && !keys.empty()) keys.back() += "...";
  return keys;
}

}  // namespace pairkv::resp
