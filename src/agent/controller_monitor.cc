#include "agent/controller_monitor.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kOverdueCheckInterval = std::chrono::milliseconds(40);
// While nothing needs a repair, a controller that only stalls should stay active.
constexpr Duration kIdleLossDelay = std::chrono::milliseconds(700);

}  // namespace

void ControllerMonitor::RecordAnnouncement() {
  deadline_.reset();
  SetLoss(false);
}

void ControllerMonitor::RecordPing(Duration interval, Duration reporter_interval) {
  if (interval == Duration::zero()) return RecordAnnouncement();
  deadline_ = runtime_.GetTime() + interval * 3 / 2;
  reporter_interval_ = reporter_interval;
  reporter_start_time_ = runtime_.GetTime();
  is_overdue_ = false;
  timer_.Start(GetDeadline() - runtime_.GetTime());
  SetLoss(false);
}

void ControllerMonitor::RecordFirstSuspect() {
  if (!deadline_ || is_overdue_ || reporter_interval_ == Duration::zero()) return;
  reporter_start_time_ = runtime_.GetTime();
  timer_.Stop();
  timer_.Start(std::max(GetDeadline() - runtime_.GetTime(), Duration::zero()));
}

Time ControllerMonitor::GetDeadline() const {
  const Time deadline = deadline_.value_or(Time::max());
  if (reporter_interval_ == Duration::zero() || !delegate_.HasSuspects()) return deadline;
  return std::min(deadline, reporter_start_time_ + reporter_interval_ * 3 / 2);
}

void ControllerMonitor::RecordDisconnect() {
  if (std::exchange(deadline_, std::nullopt)) SetLoss(true);
}

void ControllerMonitor::CheckDeadline() {
  if (!deadline_) return;
  const Duration delay = runtime_.GetTime() - GetDeadline();
  if (delay < Duration::zero()) {
    is_overdue_ = false;  // The last suspect may have answered.
    return timer_.Start(-delay);
  }
  // After a stall of this process, the first check may precede the reading of a ping.
  if (std::exchange(is_overdue_, true) && (delegate_.HasSuspects() || delay >= kIdleLossDelay)) {
    return SetLoss(true);
  }
  timer_.Start(kOverdueCheckInterval);
}

void ControllerMonitor::SetLoss(bool has_lost_controller) {
  if (std::exchange(has_lost_controller_, has_lost_controller) != has_lost_controller) {
    delegate_.OnControllerLossChange();
  }
}

}  // namespace pairkv
