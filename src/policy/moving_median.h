// Estimates the median of the recent samples of a duration.
#ifndef PAIRKV_POLICY_MOVING_MEDIAN_H_
#define PAIRKV_POLICY_MOVING_MEDIAN_H_

#include <algorithm>

#include "policy/tuning_parameter.h"

namespace pairkv {

// Each sample moves the estimate by at most one step, so a stall hardly changes it.
class MovingMedian {
 public:
  void AddSample(Duration sample) { value_ = std::clamp(sample, value_ - kStep, value_ + kStep); }
  Duration value() const { return value_; }

 private:
  static constexpr Duration kStep = std::chrono::microseconds(250);

  Duration value_{};
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_MOVING_MEDIAN_H_
