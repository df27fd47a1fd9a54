#include "monitoring/stall_logger.h"

#include <execinfo.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "absl/debugging/symbolize.h"
#include "absl/time/time.h"

namespace pairkv {
namespace {

// Ignored by default, and debuggers do not stop for it.
constexpr int kStallSignal = SIGURG;
// RecordStack and the signal trampoline.
constexpr int kHandlerFrameCount = 2;
// Within this many thresholds of a logged stall, only a longer one is logged.
constexpr int kThresholdsPerLogLine = 50;

std::array<void*, 14> stack_frames;
std::atomic<int> stack_frame_count = 0;

void RecordStack(int /*signal_number*/) {
  const int saved_errno = errno;
  stack_frame_count = backtrace(stack_frames.data(), stack_frames.size());
  errno = saved_errno;
}

// Stops at the first of `outer_frames`.
std::string FormatStack(const std::vector<void*>& outer_frames) {
  std::string text;
  for (int index = kHandlerFrameCount; index < stack_frame_count; ++index) {
    if (std::ranges::count(outer_frames, stack_frames.at(index)) > 0) break;
    std::array<char, 80> name{};
    if (!text.empty()) text += " < ";
    text += absl::Symbolize(stack_frames.at(index), name.data(), name.size()) ? name.data() : "?";
  }
  return text;
}

int64_t GetElapsedMilliseconds(timeval start, timeval end) {
  return absl::ToInt64Milliseconds(absl::DurationFromTimeval(end) -
                                   absl::DurationFromTimeval(start));
}

}  // namespace

StallLogger::StallLogger(Runtime& runtime, Duration threshold)
    : runtime_(runtime), threshold_(threshold) {
  if (threshold == Duration::zero()) return;
  // The first call loads the unwinder, which a signal handler must not do.
  RecordStack(kStallSignal);
  outer_frames_.assign(stack_frames.begin(), stack_frames.begin() + stack_frame_count);
  struct sigaction action {};
  action.sa_handler = RecordStack;
  action.sa_flags = SA_RESTART;
  sigaction(kStallSignal, &action, nullptr);
  sigevent event{.sigev_signo = kStallSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) {
    spdlog::warn("stalls are not logged: timer_create failed with errno={}", errno);
    return;
  }
  signal_timer_ = timer;
  StartPeriod();
}

StallLogger::~StallLogger() {
  if (signal_timer_) timer_delete(*signal_timer_);
}

void StallLogger::StartPeriod() {
  const Duration period = threshold_ / 2;
  const itimerspec timeout{.it_value = absl::ToTimespec(absl::FromChrono(period + threshold_))};
  if (signal_timer_) timer_settime(*signal_timer_, 0, &timeout, nullptr);
  stack_frame_count = 0;
  getrusage(RUSAGE_THREAD, &start_usage_);
  period_end_time_ = runtime_.ReadPreciseTime() + period;
  period_timer_.Start(period);
}

void StallLogger::FinishPeriod() {
  const Time now = runtime_.ReadPreciseTime();
  if (const Duration delay = now - period_end_time_; delay >= threshold_) {
    runtime_.counters().GetHistogram("event_loop_stall").RecordDuration(delay);
    if (delay > last_logged_delay_ || now - last_log_time_ >= kThresholdsPerLogLine * threshold_) {
      last_logged_delay_ = delay;
      last_log_time_ = now;
      LogStall(delay);
    }
  }
  StartPeriod();
}

void StallLogger::LogStall(Duration delay) const {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  spdlog::warn(
      "the event loop stalled for {} ms: user_ms={} system_ms={} page_faults={} waits={} "
      "preemptions={} stack: {}",
      ToMilliseconds(delay), GetElapsedMilliseconds(start_usage_.ru_utime, usage.ru_utime),
      GetElapsedMilliseconds(start_usage_.ru_stime, usage.ru_stime),
      usage.ru_minflt + usage.ru_majflt - start_usage_.ru_minflt - start_usage_.ru_majflt,
      usage.ru_nvcsw - start_usage_.ru_nvcsw, usage.ru_nivcsw - start_usage_.ru_nivcsw,
      FormatStack(outer_frames_));
}

}  // namespace pairkv
