// A duration that halves at a fixed interval, for evidence that loses its weight with age.
#ifndef PAIRKV_CONTROLLER_DECAYING_DURATION_H_
#define PAIRKV_CONTROLLER_DECAYING_DURATION_H_

#include <cmath>

#include "common/types.h"

namespace pairkv {

template <int kHalfLifeSeconds>
class DecayingDuration {
 public:
  Duration Get(Time now) const {
    const double age_seconds = std::chrono::duration<double>(now - time_).count();
    return std::chrono::duration_cast<Duration>(value_ *
                                                std::exp2(-age_seconds / kHalfLifeSeconds));
  }
  void Set(Duration value, Time now) {
    value_ = value;
    time_ = now;
  }
  void Add(Duration value, Time now) { Set(Get(now) + value, now); }

 private:
  Duration value_{};
  Time time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_DECAYING_DURATION_H_
