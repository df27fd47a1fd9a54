// Logs the stalls of an event loop with their cause. See docs/monitoring.md.
#ifndef PAIRKV_MONITORING_STALL_LOGGER_H_
#define PAIRKV_MONITORING_STALL_LOGGER_H_

#include <sys/resource.h>

#include <ctime>
#include <optional>
#include <vector>

#include "runtime/runtime.h"

namespace pairkv {

// A periodic callback of the loop postpones a POSIX timer. If the callback is `threshold` late, the
// timer's signal records the stack of the loop's thread. A process may have one instance, which
// that thread must construct.
class StallLogger {
 public:
  // A `threshold` of 0 disables the logger.
  StallLogger(Runtime& runtime, Duration threshold);
  StallLogger(const StallLogger&) = delete;
  StallLogger& operator=(const StallLogger&) = delete;
  ~StallLogger();

 private:
  void StartPeriod();
  void FinishPeriod();
  void LogStall(Duration delay) const;

  Runtime& runtime_;
  const Duration threshold_;
  std::optional<timer_t> signal_timer_;
  std::vector<void*> outer_frames_;  // The stack of the constructor.
  Time period_end_time_{};
  rusage start_usage_{};  // Of the thread, at the start of the period.
  Time last_log_time_{};
  Duration last_logged_delay_{};
  Timer period_timer_{runtime_, [this] { FinishPeriod(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_STALL_LOGGER_H_
