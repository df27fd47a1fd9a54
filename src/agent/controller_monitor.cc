#include "agent/controller_monitor.h"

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

void ControllerMonitor::RecordPing(Duration interval) {
  if (interval == Duration::zero()) return RecordAnnouncement();
  deadline_ = runtime_.GetTime() + interval * 3 / 2;
  is_overdue_ = false;
  timer_.Start(interval * 3 / 2);
  SetLoss(false);
}

void ControllerMonitor::RecordDisconnect() {
  if (std::exchange(deadline_, std::nullopt)) SetLoss(true);
}

void ControllerMonitor::CheckDeadline() {
  if (!deadline_) return;
  const Duration delay = runtime_.GetTime() - *deadline_;
  if (delay < Duration::zero()) return timer_.Start(-delay);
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
