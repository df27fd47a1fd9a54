// Counts the calls of one client, for its reports to the nodes that limit it.
#ifndef PAIRKV_POLICY_CALL_COUNTER_H_
#define PAIRKV_POLICY_CALL_COUNTER_H_

#include <cmath>
#include <numeric>
#include <utility>

#include "policy/tuning_parameter.h"

namespace pairkv {

// Of the calls to all nodes. An AdmissionGroup counts once.
struct CallCounts {
  CallCounts operator-(const CallCounts& other) const {
    return {arrival_count - other.arrival_count, completion_count - other.completion_count,
            normal_count - other.normal_count};
  }

  uint32_t arrival_count = 0;     // All three may wrap around.
  uint32_t completion_count = 0;  // A refused call never completes.
  uint32_t normal_count = 0;  // The completions at the rate that the client had without a limit.
};

class CallCounter {
 public:
  void RecordArrival() { ++counts_.arrival_count; }
  void RecordCompletion(Time now) {
    ++counts_.completion_count;
    if (now - window_start_time_ >= kWindow) [[unlikely]] {
      EndWindow(now);
    }
  }
  void RecordLimit() { has_window_limit_ = true; }

  CallCounts GetCounts(Time now) const {
    CallCounts counts = counts_;
    counts.normal_count = static_cast<uint32_t>(std::llround(GetNormalCount(now)));
    return counts;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(250);

  double GetWindowSeconds(Time now) const {
    return std::chrono::duration<double>(now - window_start_time_).count();
  }
  double GetNormalCount(Time now) const {
    return window_normal_count_ + normal_rate_ * GetWindowSeconds(now);
  }
  void EndWindow(Time now) {
    const uint32_t count = counts_.completion_count -
                           std::exchange(window_completion_count_, counts_.completion_count);
    window_normal_count_ = GetNormalCount(now);
    if (!std::exchange(has_window_limit_, false)) {
      normal_rate_ = std::midpoint(normal_rate_, count / GetWindowSeconds(now));
    }
    window_start_time_ = now;
  }

  CallCounts counts_;       // Without `normal_count`.
  double normal_rate_ = 0;  // Completions per second, averaged over the windows without a limit.
  Time window_start_time_{};
  uint32_t window_completion_count_ = 0;  // These two are as of `window_start_time_`.
  double window_normal_count_ = 0;
  bool has_window_limit_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CALL_COUNTER_H_
