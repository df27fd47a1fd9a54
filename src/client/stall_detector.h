// Notices that the process was paused, or that its event loop was blocked.
#ifndef PAIRKV_CLIENT_STALL_DETECTOR_H_
#define PAIRKV_CLIENT_STALL_DETECTOR_H_

#include <algorithm>

#include "runtime/runtime.h"

namespace pairkv {

class StallDetector {
 public:
  // A socket that is read without a pause is empty after this time.
  static constexpr Duration kInputDrainDuration = std::chrono::seconds(1);

  // Detects every stall longer than `max_stall`, and none shorter than half of that.
  StallDetector(Runtime& runtime, Duration max_stall) : runtime_(runtime), max_stall_(max_stall) {
    SampleClocks();
  }

  // Returns true if input that was read `age` ago may have waited through a stall.
  bool HasRecentStall(Duration age) {
    SampleClocks();
    return last_time_ - age - stall_end_time_ < kInputDrainDuration;
  }

 private:
  // The monotonic clock may stand still in a suspended machine.
  void SampleClocks() {
    const Time now = runtime_.GetTime();
    const Time unix_time = std::chrono::milliseconds(runtime_.GetUnixTimeMs());
    if (std::max(now - last_time_, unix_time - last_unix_time_) > max_stall_) stall_end_time_ = now;
    last_time_ = now;
    last_unix_time_ = unix_time;
    timer_.Start(max_stall_ / 2);
  }

  Runtime& runtime_;
  const Duration max_stall_;
  Time last_time_ = runtime_.GetTime();
  Time last_unix_time_ = std::chrono::milliseconds(runtime_.GetUnixTimeMs());
  Time stall_end_time_ = Time::min() / 2;
  Timer timer_{runtime_, [this] { SampleClocks(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_STALL_DETECTOR_H_
