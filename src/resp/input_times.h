// How long the input of a connection has waited, in its backlog and in its socket.
#ifndef PAIRKV_RESP_INPUT_TIMES_H_
#define PAIRKV_RESP_INPUT_TIMES_H_

#include <list>

#include "client/stall_detector.h"

namespace pairkv::resp {

class InputTimes {
 public:
  void RecordBacklog(size_t byte_count, Time now) {
    if (ranges_.empty() ||
        (now - ranges_.back().time > kResolution && ranges_.size() < kMaxRangeCount)) {
      ranges_.push_back({now});
    }
    ranges_.back().end_offset = end_offset_ += byte_count;
  }

  // Returns the earliest time of the byte that `remaining_bytes` follow, and forgets earlier bytes.
  Time TakeReceiveTime(size_t remaining_bytes) {
    while (ranges_.size() > 1 && ranges_.front().end_offset < end_offset_ - remaining_bytes) {
      ranges_.pop_front();
    }
    return ranges_.front().time;
  }

  void RecordReadingPaused(bool is_paused, Time now) {
    pause_time_ = GetSocketTime(now);
    drain_time_ = is_paused ? Time::max() : now + StallDetector::kInputDrainDuration;
  }

  // Returns the earliest time at which input that is read `now` would have been read without
  // pauses.
  Time GetSocketTime(Time now) const { return now < drain_time_ ? pause_time_ : now; }

 private:
  static constexpr Duration kResolution = std::chrono::milliseconds(500);
  static constexpr size_t kMaxRangeCount = 1024;

  struct Range {
    Time time{};
    uint64_t end_offset = 0;
  };

  Time pause_time_{};
  Time drain_time_ = Time::min();
  std::list<Range> ranges_;
  uint64_t end_offset_ = 0;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_INPUT_TIMES_H_
