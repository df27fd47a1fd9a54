// Counts the calls of one client, for its reports to the nodes that limit it.
#ifndef PAIRKV_POLICY_CALL_COUNTER_H_
#define PAIRKV_POLICY_CALL_COUNTER_H_

#include <algorithm>

#include "policy/tuning_parameter.h"

namespace pairkv {

// Of the calls to all nodes. An AdmissionGroup counts once.
struct CallCounts {
  CallCounts operator-(const CallCounts& other) const {
    return {arrival_count - other.arrival_count, completion_count - other.completion_count,
            normal_count - other.normal_count};
  }
  int64_t GetGrowth() const { return int64_t{arrival_count} - completion_count; }

  uint32_t arrival_count = 0;     // All may wrap around.
  uint32_t completion_count = 0;  // A refused call never completes.
  uint32_t normal_count = 0;  // The completions at the rate that the client had without a limit.
  uint32_t call_time_ms = 0;  // Only in a report: the unfinished calls times the reported duration.
};

class CallCounter {
 public:
  void RecordArrival() {
    ++counts_.arrival_count;
    peak_growth_ = std::max(peak_growth_, (counts_ - window_counts_).GetGrowth());
  }
  void RecordCompletion(Time now) {
    ++counts_.completion_count;
    if (now - window_start_time_ >= kWindow) [[unlikely]] {
      EndWindow(now);
    }
  }
  void RecordLimit() { has_window_limit_ = true; }

  CallCounts GetCounts(Time now) const;
  // Returns true if the number of unfinished calls varies far less than random arrivals make it.
  bool IsClosedLoop() const { return constant_window_count_ == kClosedLoopWindowCount; }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(200);
  static constexpr int kClosedLoopWindowCount = 3;

  double GetWindowSeconds(Time now) const;
  void EndWindow(Time now);

  CallCounts counts_;       // Without `normal_count`.
  double normal_rate_ = 0;  // Completions per second, averaged over the windows without a limit.
  double next_normal_rate_ = 0;  // With the last of them, in which the load may already have risen.
  Time window_start_time_{};
  CallCounts window_counts_;  // These two are as of `window_start_time_`.
  double window_normal_count_ = 0;
  bool has_window_limit_ = false;
  // The peaks of the backlog in this window and the last one, over that at `window_start_time_`.
  int64_t peak_growth_ = 0;
  int64_t last_peak_growth_ = 0;
  int constant_window_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_CALL_COUNTER_H_
