// Puts each finished request of one server into a histogram, and a slow one into the SlowLog.
#ifndef PAIRKV_RESP_LATENCY_RECORDER_H_
#define PAIRKV_RESP_LATENCY_RECORDER_H_

#include <array>
#include <string_view>

#include "resp/slow_log.h"
#include "resp/task_queue.h"
#include "runtime/runtime.h"

namespace pairkv::resp {

class LatencyRecorder {
 public:
  LatencyRecorder(Runtime& runtime, SlowLog& slow_log, Duration slow_threshold)
      : runtime_(runtime), slow_log_(slow_log), slow_threshold_(slow_threshold) {}

  void RecordTask(const QueuedTask& queued, Outcome outcome, std::string_view client_name);

 private:
  static constexpr auto kOperationNames =
      std::to_array<std::string_view>({"read", "write", "transaction", "script", "scan"});
  static constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kInvalid) + 1;

  static size_t GetOperationIndex(const Task& task);
  void AddSlowEntry(const QueuedTask& queued, Outcome outcome, std::string_view client_name,
                    Duration duration);
  void LogLateRequests();

  Runtime& runtime_;
  SlowLog& slow_log_;
  const Duration slow_threshold_;
  // Null until the first use.
  std::array<std::array<DurationHistogram*, kOutcomeCount>, kOperationNames.size()> histograms_{};
  Time entry_time_{};  // These two are of the latest entry of `slow_log_`.
  Duration entry_duration_{};
  size_t late_count_ = 0;  // Since `late_timer_` started.
  Timer late_timer_{runtime_, [this] { LogLateRequests(); }};
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_LATENCY_RECORDER_H_
