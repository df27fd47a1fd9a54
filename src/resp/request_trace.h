// What one request remembers about itself, in case it turns out to be slow.
#ifndef PAIRKV_RESP_REQUEST_TRACE_H_
#define PAIRKV_RESP_REQUEST_TRACE_H_

#include <array>
#include <span>
#include <string>
#include <vector>

#include "common/types.h"
#include "pairkv/operation.h"

namespace pairkv::resp {

class RequestTrace {
 public:
  // Keeps the start of the first keys, without an allocation. A call takes `operations` later.
  void RecordKeys(std::span<const Operation> operations);
  void RecordCallStart(Time now);
  void RecordCallEnd(const Result& result);

  // The last one ends with "..." if bytes or keys are missing.
  std::vector<std::string> ListKeys() const;
  Time first_call_time() const { return first_call_time_; }  // Time::max() without a call.
  uint32_t retry_count() const { return retry_count_; }
  Duration lock_wait() const { return Duration(lock_wait_us_); }

 private:
  Time first_call_time_ = Time::max();
  uint32_t retry_count_ = 0;
  uint32_t lock_wait_us_ = 0;
  uint8_t key_bytes_ = 0;
  bool is_truncated_ = false;
  std::array<char, 110> keys_;  // Each follows its length. Only `key_bytes_` are initialized.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REQUEST_TRACE_H_
