#include "policy/backlog_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kMinPeriod = std::chrono::milliseconds(10);
// After this time without a limit, the next one belongs to another overload.
constexpr Duration kMaxUpdateInterval = std::chrono::seconds(1);
// Refusals end once every call has had credit for this long.
constexpr Duration kMaxExcessInterval = std::chrono::milliseconds(250);
// Without growth, arrivals differ from completions by about their square root. Callers that switch
// between many clients give each one many chances to exceed a smaller multiple.
constexpr double kGrowthNoiseFactor = 4;
constexpr double kConfirmationNoiseFactor = 2;
// A period with this many arrivals, and of this duration, shows that there is no growth.
constexpr int64_t kConclusiveArrivalCount = 1000;
constexpr Duration kConclusiveDuration = std::chrono::milliseconds(100);
// Growth that has not continued after this time was a burst.
constexpr Duration kMaxBurstInterval = std::chrono::milliseconds(500);
constexpr double kNegligibleGrowthShare = 1.0 / 32;
// A growing backlog is refused once it is this many times `max_queue_delay` long or old.
constexpr int kMaxBacklogFactor = 3;
constexpr int kMaxWaitFactor = 5;
// Arrivals of up to this multiple of the normal rate of completions are no rise of the load.
constexpr double kNormalLoadFactor = 1.25;

double CountSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

bool BacklogMonitor::IsProbablyGrowing() const {
  return state_ >= State::kGrowing ||
         (state_ == State::kUndecided &&
          static_cast<double>(arrival_count_ - completion_count_) >
              kConfirmationNoiseFactor * std::sqrt(static_cast<double>(arrival_count_)));
}

void BacklogMonitor::UpdateState(Time now, size_t waiting_count, Duration oldest_wait) {
  if (now - std::exchange(update_time_, now) > kMaxUpdateInterval ||
      (waiting_count == 0 &&
       (state_ < State::kRefusing || now - excess_time_ > kMaxExcessInterval))) {
    backlog_start_time_ = now;
    backlog_arrival_count_ = 0;
    return StartPeriod(State::kUndecided, now);
  }
  has_window_backlog_ = true;
  if (IsCapacityLoss(now)) return StartPeriod(State::kUndecided, now);
  const Duration elapsed = now - period_start_time_;
  if (elapsed < kMinPeriod) return;
  if (state_ == State::kAwaitingRepeats) return StartPeriod(State::kConfirmingGrowth, now);
  if (state_ == State::kRefusing && now >= refusal_end_time_) {
    return StartPeriod(State::kAwaitingRepeats, now);
  }
  const auto arrival_count = static_cast<double>(arrival_count_);
  const auto growth = static_cast<double>(arrival_count_ - completion_count_);
  const double negligible_growth = kNegligibleGrowthShare * arrival_count;
  const double noise_factor =
      state_ >= State::kRefusing ? kConfirmationNoiseFactor : kGrowthNoiseFactor;
  if (growth <= std::max(noise_factor * std::sqrt(arrival_count), negligible_growth)) {
    if (std::max(arrival_count_, completion_count_) >= kConclusiveArrivalCount &&
        elapsed >= kConclusiveDuration && growth <= negligible_growth) {
      StartPeriod(growth < -negligible_growth ? State::kUndecided : State::kConstant, now);
    } else if (state_ == State::kGrowing && elapsed >= kMaxBurstInterval &&
               growth <= std::sqrt(arrival_count)) {
      StartPeriod(State::kUndecided, now);
    }
    return;
  }
  if (state_ == State::kRefusing) return StartPeriod(state_, now);
  const double completion_rate =
      std::max(static_cast<double>(completion_count_) / CountSeconds(elapsed), last_rate_);
  const bool is_backlog_long =
      oldest_wait > kMaxWaitFactor * max_queue_delay_ ||
      static_cast<double>(waiting_count) >
          kMaxBacklogFactor * completion_rate * CountSeconds(max_queue_delay_);
  if (state_ == State::kConfirmingGrowth ||
      (state_ == State::kGrowing && oldest_wait > max_queue_delay_ && is_backlog_long)) {
    return StartRefusing(now);
  }
  StartPeriod(State::kGrowing, now);
}

void BacklogMonitor::EndWindow(Time now) {
  const double seconds = CountSeconds(now - std::exchange(window_start_time_, now));
  last_rate_ = static_cast<double>(std::exchange(window_completion_count_, 0)) / seconds;
  if (!std::exchange(has_window_backlog_, false)) normal_rate_ = (normal_rate_ + last_rate_) / 2;
}

bool BacklogMonitor::IsCapacityLoss(Time now) const {
  const Duration age = now - backlog_start_time_;
  const double normal_count = normal_rate_ * CountSeconds(age);
  return normal_count > 0 && age < tuning_.max_capacity_loss_duration &&
         static_cast<double>(backlog_arrival_count_) <=
             kNormalLoadFactor * normal_count + kConfirmationNoiseFactor * std::sqrt(normal_count);
}

void BacklogMonitor::StartRefusing(Time now) {
  normal_rate_ = 0;
  refusal_end_time_ = now + tuning_.refusal_duration;
  StartPeriod(State::kRefusing, now);
}

void BacklogMonitor::StartPeriod(State state, Time now) {
  state_ = state;
  period_start_time_ = now;
  arrival_count_ = completion_count_ = 0;
}

}  // namespace pairkv
