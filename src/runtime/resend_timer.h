// Decides when a HybridStream sends its unacknowledged datagrams again. See journal/loss-repair.md.
#ifndef PAIRKV_RUNTIME_RESEND_TIMER_H_
#define PAIRKV_RUNTIME_RESEND_TIMER_H_

#include <algorithm>
#include <cstdint>

#include "common/types.h"

namespace pairkv {

class ResendTimer {
 public:
  // Covers a reply that waits for a sync.
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(5);

  // Time::max() unless the timer is running.
  Time deadline() const { return deadline_; }
  Duration GetTimeout() const { return kMinTimeout + 2 * round_trip_; }

  // Does nothing while the timer is running.
  void Start(Time now) {
    if (deadline_ == Time::max()) deadline_ = now + GetTimeout();
  }
  void Stop() {
    deadline_ = Time::max();
    expiry_count_ = 0;
  }
  // Restarts the expired timer with twice its last timeout.
  void BackOff(Time now) {
    if (expiry_count_ == 0) first_expiry_time_ = now;
    expiry_count_ = std::min(expiry_count_ + 1, kMaxDoublingCount);
    deadline_ = now + GetTimeout() * (1 << expiry_count_);
  }

  // An acknowledgement of `end_offset` was requested.
  void RecordAckRequest(uint64_t end_offset, Time now) {
    if (timed_offset_ != 0) return;
    timed_offset_ = end_offset;
    timed_send_time_ = now;
  }

  enum class AckKind : uint8_t { kWithPayload, kAnswerToResend, kDelayed };
  // Precedes the Stop that the acknowledgement causes.
  void RecordAck(uint64_t ack_offset, AckKind kind, Time now) {
    if (timed_offset_ == 0 || ack_offset < timed_offset_) return;
    timed_offset_ = 0;
    if (kind == AckKind::kDelayed) return;
    const bool is_answer = kind == AckKind::kAnswerToResend && expiry_count_ > 0;
    const Duration sample = now - (is_answer ? first_expiry_time_ : timed_send_time_);
    round_trip_ = std::min(sample, round_trip_ + (sample - round_trip_) / kSmoothingDivisor);
  }

 private:
  static constexpr int kMaxDoublingCount = 6;
  static constexpr int kSmoothingDivisor = 8;

  Time deadline_ = Time::max();
  Time first_expiry_time_{};  // Valid if `expiry_count_` is not 0.
  int expiry_count_ = 0;
  // Falls at once and rises slowly, because an acknowledgement may have waited for a write. So it
  // is high only on a long route or in an overload, where early resends would add load.
  Duration round_trip_{};
  uint64_t timed_offset_ = 0;  // 0 unless a round trip is being measured.
  Time timed_send_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_RESEND_TIMER_H_
