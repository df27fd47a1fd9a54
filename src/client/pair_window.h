// Flow control for the requests of one client to one (primary, backup) pair.
//
// A window for each pair, rather than for each node, keeps the requests that wait for a paused
// backup from using up the window of its primary's other buckets. Likewise, a two-phase commit
// leaves the window once a later one has overtaken it: it waits for a turn or for another pair's
// vote. Other requests overtake such commits all the time. See journal/route-discovery.md.
#ifndef PAIRKV_CLIENT_PAIR_WINDOW_H_
#define PAIRKV_CLIENT_PAIR_WINDOW_H_

#include <algorithm>
#include <utility>

#include "protocol/client_messages.h"

namespace pairkv {

class PairWindow {
 public:
  // The period in which a two-phase commit was sent, or kOnePhaseSlot.
  using Slot = uint64_t;
  static constexpr Slot kOnePhaseSlot = 0;

  explicit PairWindow(size_t max_size)
      : max_size_(std::max<size_t>(max_size, 1)), size_(max_size_) {}

  bool is_full() const { return CountSlots() >= size_; }
  // Returns how long requests have been in flight without any reply.
  Duration GetSilence(Time now) const {
    return CountSlots() == 0 ? Duration::zero() : now - last_progress_time_;
  }
  // Returns how long replies have been arriving without a long silence.
  Duration GetResponsiveDuration(Time now) const {
    return GetSilence(now) > kMaxResponsiveSilence ? Duration::zero() : now - silence_end_time_;
  }

  Slot Acquire(Time now, bool is_two_phase) {
    if (CountSlots() == 0) last_progress_time_ = now;
    ++(is_two_phase ? current_slot_count_ : one_phase_slot_count_);
    return is_two_phase ? period_ : kOnePhaseSlot;
  }
  void Release(Slot slot) {
    if (slot == kOnePhaseSlot) --one_phase_slot_count_;
    if (slot == period_) --current_slot_count_;
    if (slot == period_ - 1) --previous_slot_count_;
  }

  // Halves the window, at most once per round trip, if the pair is congested; else adds one.
  // `is_slow` is ignored for an overtaken request.
  void RecordReply(Slot slot, ReplyCode code, Time send_time, Time now, bool is_slow) {
    if (GetSilence(now) > kMaxResponsiveSilence) silence_end_time_ = now;
    last_progress_time_ = now;
    const bool is_overtaken = slot != kOnePhaseSlot && period_ - slot > 1;
    if (slot == period_ && code == ReplyCode::kOk && now - period_start_time_ >= kMinPeriod) {
      previous_slot_count_ = std::exchange(current_slot_count_, 0);
      ++period_;
      period_start_time_ = now;
    }
    if (code != ReplyCode::kOverloaded && (!is_slow || is_overtaken)) {
      size_ = std::min(size_ + 1, max_size_);
    } else if (send_time >= last_decrease_time_) {
      size_ = std::max(size_ / 2, std::min(kMinSize, max_size_));
      last_decrease_time_ = now;
    }
  }

 private:
  static constexpr size_t kMinSize = 4;
  static constexpr Duration kMaxResponsiveSilence = std::chrono::milliseconds(125);
  static constexpr Duration kMinPeriod = std::chrono::milliseconds(10);

  size_t CountSlots() const {
    return one_phase_slot_count_ + current_slot_count_ + previous_slot_count_;
  }

  const size_t max_size_;
  size_t size_;
  size_t one_phase_slot_count_ = 0;
  // A period ends when one of its requests commits, which has overtaken all earlier periods.
  Slot period_ = kOnePhaseSlot + 2;
  Time period_start_time_{};
  size_t current_slot_count_ = 0;
  size_t previous_slot_count_ = 0;
  Time last_progress_time_{};
  Time silence_end_time_{};
  Time last_decrease_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_PAIR_WINDOW_H_
