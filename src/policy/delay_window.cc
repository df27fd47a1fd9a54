#include "policy/delay_window.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr size_t kMaxWindowBytes = size_t{16} << 20U;
// A longer delay is taken for a stall, and not for the latency of the path.
constexpr Duration kMaxBaseDelay = std::chrono::milliseconds(100);
constexpr Duration kIdleDuration = std::chrono::seconds(1);
constexpr int kRateSampleCount = 16;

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
  const size_t previous_bytes = byte_count_;
  const Duration elapsed = GetStallDuration(now);
  const Duration expected_duration = EstimateDrainDuration();
  while (!empty() && byte_count_ - flights_.front().byte_count >= remaining_bytes) {
    CompleteOldest(window, now);
  }
  // After the last completion the path may have been idle, so its rate was at least this one.
  if (byte_count_ == previous_bytes || (empty() && elapsed >= expected_duration)) return;
  busy_bytes_ = busy_bytes_ - busy_bytes_ / kRateSampleCount + (previous_bytes - byte_count_);
  busy_duration_ = busy_duration_ - busy_duration_ / kRateSampleCount + elapsed;
}

Duration FlightQueue::EstimateDrainDuration() const {
  if (busy_bytes_ == 0) return {};
  return busy_duration_ * static_cast<int64_t>(byte_count_) / static_cast<int64_t>(busy_bytes_);
}

}  // namespace pairkv
