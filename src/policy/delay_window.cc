#include "policy/delay_window.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr size_t kMaxWindowBytes = size_t{16} << 20U;
// A longer delay is taken for a stall, and not for the latency of the path.
constexpr Duration kMaxBaseDelay = std::chrono::milliseconds(100);
constexpr Duration kIdleDuration = std::chrono::seconds(1);

}  // namespace

void DelayWindow::RecordCompletion(size_t byte_count, Time send_time, Time now) {
  if (last_completion_time_ < now - kIdleDuration) min_delay_ = kMaxBaseDelay;
  last_completion_time_ = now;
  min_delay_ = std::min(min_delay_, now - send_time);
  completions_.push_back({byte_count, now});
  completed_bytes_ += byte_count;
}

size_t DelayWindow::GetLimit(Time now) {
  while (!completions_.empty() && now - completions_.front().time >= min_delay_ + queue_delay_) {
    completed_bytes_ -= completions_.front().byte_count;
    completions_.pop_front();
  }
  return std::clamp(completed_bytes_, min_bytes_, kMaxWindowBytes);
}

void FlightQueue::Add(size_t byte_count, Time now) {
  if (empty()) progress_time_ = now;
  flights_.push_back({byte_count, now});
  byte_count_ += byte_count;
}

void FlightQueue::CompleteOldest(DelayWindow& window, Time now) {
  window.RecordCompletion(flights_.front().byte_count, flights_.front().send_time, now);
  byte_count_ -= flights_.front().byte_count;
  flights_.pop_front();
  progress_time_ = now;
}

void FlightQueue::CompleteAllBut(size_t remaining_bytes, DelayWindow& window, Time now) {
  while (!empty() && byte_count_ - flights_.front().byte_count >= remaining_bytes) {
    CompleteOldest(window, now);
  }
}

}  // namespace pairkv
