// Notices that a node has lost the active controller, so that a standby need not wait for a
// timeout.
#ifndef PAIRKV_AGENT_CONTROLLER_MONITOR_H_
#define PAIRKV_AGENT_CONTROLLER_MONITOR_H_

#include <optional>

#include "runtime/runtime.h"

namespace pairkv {

class ControllerMonitor {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Returns true if the node has a failure to report, which makes a takeover urgent.
    virtual bool HasSuspects() const = 0;
    virtual void OnControllerLossChange() = 0;
  };

  ControllerMonitor(Runtime& runtime, Delegate& delegate)
      : runtime_(runtime), delegate_(delegate), timer_(runtime, [this] { CheckDeadline(); }) {}

  // A controller has become active. It may take any time until its first ping.
  void RecordAnnouncement();
  // An `interval` of 0 promises no further ping. While the node has suspects, `reporter_interval`
  // applies too unless it is 0.
  void RecordPing(Duration interval, Duration reporter_interval);
  // The node had no suspect, and now has one.
  void RecordFirstSuspect();
  // The connection to the last controller that announced itself has closed.
  void RecordDisconnect();

  bool has_lost_controller() const { return has_lost_controller_; }

 private:
  void CheckDeadline();
  Time GetDeadline() const;
  void SetLoss(bool has_lost_controller);

  Runtime& runtime_;
  Delegate& delegate_;
  std::optional<Time> deadline_;  // Of the next ping.
  bool is_overdue_ = false;       // A check has found the deadline in the past.
  Duration reporter_interval_{};
  Time reporter_start_time_{};  // Of the last ping or the first suspect, whichever is later.
  bool has_lost_controller_ = false;
  Timer timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_AGENT_CONTROLLER_MONITOR_H_
