// Limits a pool of client buffers to a share of the memory that the rest of the process leaves
// free. See journal/bugs/bug-unread-replies-exhaust-memory.md.
#ifndef PAIRKV_POLICY_BUFFER_ALLOWANCE_H_
#define PAIRKV_POLICY_BUFFER_ALLOWANCE_H_

#include <functional>
#include <utility>

#include "runtime/runtime.h"

namespace pairkv {

class BufferAllowance {
 public:
  // `measure_process_memory` is a ProcessMemoryMeter. If it is null, memory is unlimited.
  BufferAllowance(const Runtime& runtime, std::function<size_t(size_t)> measure_process_memory)
      : runtime_(runtime), measure_process_memory_(std::move(measure_process_memory)) {}

  // Returns the limit, at most `max_bytes`, of a pool that now holds `buffered_bytes`.
  size_t ComputeLimitBytes(size_t buffered_bytes, size_t max_bytes, size_t process_limit_bytes);

 private:
  const Runtime& runtime_;
  std::function<size_t(size_t)> measure_process_memory_;
  size_t limit_bytes_ = SIZE_MAX;
  Time next_measurement_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_BUFFER_ALLOWANCE_H_
