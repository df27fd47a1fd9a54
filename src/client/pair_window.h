// Flow control for the requests of one client to one (primary, backup) pair.
//
// A window for each pair, rather than for each node, keeps the requests that wait for a paused
// backup from using up the window of its primary's other buckets.
#ifndef PAIRKV_CLIENT_PAIR_WINDOW_H_
#define PAIRKV_CLIENT_PAIR_WINDOW_H_

#include <algorithm>

#include "common/types.h"

namespace pairkv {

class PairWindow {
 public:
  explicit PairWindow(size_t max_size)
      : max_size_(std::max<size_t>(max_size, 1)), size_(max_size_) {}

  bool is_full() const { return in_flight_count_ >= size_; }
  // Returns how long requests have been in flight without any reply.
  Duration GetSilence(Time now) const {
    return in_flight_count_ == 0 ? Duration::zero() : now - last_progress_time_;
  }
  // Returns how long replies have been arriving without a long silence.
  Duration GetResponsiveDuration(Time now) const {
    return GetSilence(now) > kMaxResponsiveSilence ? Duration::zero() : now - silence_end_time_;
  }

  void Acquire(Time now) {
    if (in_flight_count_++ == 0) last_progress_time_ = now;
  }
  void Release() { --in_flight_count_; }

  // Halves the window, at most once per round trip, if the pair is congested; else adds one.
  void RecordReply(Time send_time, Time now, bool is_congested) {
    if (GetSilence(now) > kMaxResponsiveSilence) silence_end_time_ = now;
    last_progress_time_ = now;
    if (!is_congested) {
      size_ = std::min(size_ + 1, max_size_);
    } else if (send_time >= last_decrease_time_) {
      size_ = std::max(size_ / 2, std::min(kMinSize, max_size_));
      last_decrease_time_ = now;
    }
  }

 private:
  static constexpr size_t kMinSize = 4;
  static constexpr Duration kMaxResponsiveSilence = std::chrono::milliseconds(125);

  const size_t max_size_;
  size_t size_;
  size_t in_flight_count_ = 0;
  Time last_progress_time_{};
  Time silence_end_time_{};
  Time last_decrease_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_PAIR_WINDOW_H_
