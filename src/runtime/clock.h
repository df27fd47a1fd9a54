// An uncached reading of a std::chrono clock.
#ifndef PAIRKV_RUNTIME_CLOCK_H_
#define PAIRKV_RUNTIME_CLOCK_H_

#include "common/types.h"

namespace pairkv {

template <typename Clock>
Duration ReadClock() {
  return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch());
}

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_CLOCK_H_
