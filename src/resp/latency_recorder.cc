#include "resp/latency_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pairkv/client.h"

namespace pairkv::resp {
namespace {

// When every request is slow, the log takes one in this time, and any that is much slower.
constexpr Duration kMinSlowEntryInterval = std::chrono::milliseconds(10);
constexpr Duration kLateLatency = std::chrono::milliseconds(100);
constexpr Duration kLateLogInterval = std::chrono::seconds(10);

std::string_view GetRequestName(const Task& task) {
  if (task.query) return task.query->command_name;
  if (task.plan.is_multi) return "exec";
  return task.plan.steps.empty() ? "txn.result" : task.plan.steps[0].command_name;
}

}  // namespace

size_t LatencyRecorder::GetOperationIndex(const Task& task) {
  if (task.query) return 4;
  if (task.plan.is_script) return 3;
  if (!task.plan.has_writes) return 0;
  // A block with a token and one command is how some libraries send a single write.
  return task.plan.steps.size() > (task.plan.token.empty() ? 1 : 2) ? 2 : 1;
}

void LatencyRecorder::RecordTask(const QueuedTask& queued, Outcome outcome,
                                 std::string_view client_name) {
  const Time now = runtime_.GetTime();
  const Duration duration = now - queued.task.receive_time + queued.input_delay;
  const size_t operation_index = GetOperationIndex(queued.task);
  DurationHistogram*& histogram = histograms_[operation_index][static_cast<size_t>(outcome)];
  if (histogram == nullptr) [[unlikely]] {
    histogram = &runtime_.counters().GetHistogram(
        "resp_request", {{"operation", std::string(kOperationNames[operation_index])},
                         {"outcome", std::string(GetOutcomeName(outcome))}});
  }
  histogram->RecordDuration(duration);
  if (duration > kLateLatency && late_count_++ == 0) late_timer_.Start(kLateLogInterval);
  if (duration < slow_threshold_ ||
      (now - entry_time_ < kMinSlowEntryInterval && duration <= 2 * entry_duration_)) {
    return;
  }
  entry_time_ = now;
  entry_duration_ = duration;
  AddSlowEntry(queued, outcome, client_name, duration);
}

void LatencyRecorder::AddSlowEntry(const QueuedTask& queued, Outcome outcome,
                                   std::string_view client_name, Duration duration) {
  const RequestTrace& trace = queued.trace;
  const Time now = runtime_.GetTime();
  std::vector<std::string> words = trace.ListKeys();
  words.emplace(words.begin(), GetRequestName(queued.task));
  words.push_back(fmt::format("(outcome={} queued_us={} lock_wait_us={} retries={})",
                              GetOutcomeName(outcome),
                              (duration - (now - std::min(now, trace.first_call_time()))).count(),
                              trace.lock_wait().count(), trace.retry_count()));
  slow_log_.AddEntry({.unix_time_ms = runtime_.GetUnixTimeMs(),
                      .duration = duration,
                      .words = std::move(words),
                      .client_name = std::string(client_name)});
}

void LatencyRecorder::LogLateRequests() {
  spdlog::warn("{} RESP requests took over {} ms in the last {} s; SLOWLOG GET has examples",
               std::exchange(late_count_, 0), ToMilliseconds(kLateLatency),
               ToMilliseconds(kLateLogInterval) / 1000);
}

}  // namespace pairkv::resp
