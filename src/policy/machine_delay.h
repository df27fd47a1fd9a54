// Measures the delay that a process's own machine adds to its packets. See journal/node-score.md.
#ifndef PAIRKV_POLICY_MACHINE_DELAY_H_
#define PAIRKV_POLICY_MACHINE_DELAY_H_

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "common/counters.h"
#include "common/types.h"

namespace pairkv {

inline constexpr char kMachineDelayCountName[] = "machine_delay_windows";
inline constexpr char kMachineDelaySumName[] = "machine_delay_sum_us";

// Adds the median of each window of queueing delays to two counters. The delays must come from
// many remote processes, so that the median omits the delays of their machines.
class MachineDelayRecorder {
 public:
  static constexpr size_t kWindowSampleCount = 32;
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(100);
  // Between two samples from one remote process, however many packets it sends.
  static constexpr Duration kMinSampleInterval = std::chrono::milliseconds(25);

  explicit MachineDelayRecorder(Counters& counters)
      : window_count_(counters.Get(kMachineDelayCountName)),
        sum_us_(counters.Get(kMachineDelaySumName)) {}

  void AddSample(Duration delay) {
    samples_[sample_count_++] = std::clamp(delay, Duration::zero(), kMaxDelay);
    if (sample_count_ < kWindowSampleCount) return;
    sample_count_ = 0;
    constexpr size_t kMedianIndex = (kWindowSampleCount - 1) / 2;
    std::nth_element(samples_.begin(), samples_.begin() + kMedianIndex, samples_.end());
    ++window_count_;
    sum_us_ += static_cast<uint64_t>(samples_[kMedianIndex].count());
  }

 private:
  uint64_t& window_count_;
  uint64_t& sum_us_;
  std::array<Duration, kWindowSampleCount> samples_{};
  size_t sample_count_ = 0;  // Below kWindowSampleCount.
};

class MachineDelayReader {
 public:
  explicit MachineDelayReader(Counters& counters)
      : window_count_(counters.Get(kMachineDelayCountName)),
        sum_us_(counters.Get(kMachineDelaySumName)) {}

  // Returns the mean of the windows that have ended since the previous call, if there is one.
  std::optional<Duration> TakeDelay() {
    const uint64_t count = window_count_ - std::exchange(taken_window_count_, window_count_);
    const uint64_t sum_us = sum_us_ - std::exchange(taken_sum_us_, sum_us_);
    if (count == 0) return std::nullopt;
    return Duration(sum_us / count);
  }

 private:
  const uint64_t& window_count_;
  const uint64_t& sum_us_;
  uint64_t taken_window_count_ = 0;
  uint64_t taken_sum_us_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_MACHINE_DELAY_H_
