// Syncs the log of a node that has no writes. Otherwise a stalled or failed disk stays unnoticed
// until a client's write waits for its detection. See journal/bugs-simulator.md.
#ifndef PAIRKV_NODE_IDLE_DISK_PROBE_H_
#define PAIRKV_NODE_IDLE_DISK_PROBE_H_

#include <utility>

#include "persistence/write_ahead_log.h"
#include "runtime/runtime.h"

namespace pairkv {

class IdleDiskProbe {
 public:
  IdleDiskProbe(Runtime& runtime, WriteAheadLog& log)
      : log_(log), timer_(runtime, [this] { ProbeIfIdle(); }) {
    timer_.Start(kCheckInterval);
  }

 private:
  // A probe's own write counts as activity, so an idle log is written in every second interval.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(250);

  void ProbeIfIdle() {
    const LogPosition position = log_.GetDurablePosition();
    if (std::exchange(checked_position_, position) == position) {
      if (position == log_.GetAppendedPosition()) log_.AppendIdentity(log_.GetIdentity());
      log_.RequestSync();
    }
    timer_.Start(kCheckInterval);
  }

  WriteAheadLog& log_;
  LogPosition checked_position_ = 0;
  Timer timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_IDLE_DISK_PROBE_H_
