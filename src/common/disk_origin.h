// What a node knows about its data directory besides the log. See journal/old-disks.md.
#ifndef PAIRKV_COMMON_DISK_ORIGIN_H_
#define PAIRKV_COMMON_DISK_ORIGIN_H_

#include <cstdint>

#include "common/types.h"

namespace pairkv {

// The incarnation that last wrote a log, and the end of its durable records.
struct LogEnd {
  Incarnation incarnation = 0;
  LogPosition position = 0;
  bool operator==(const LogEnd&) const = default;
};

// One change of a cluster's configuration store; see HistoryPoint in agent/control.proto.
struct StoreSwap {
  ClusterId cluster_id = 0;
  uint64_t term_id = 0;
  uint64_t sequence = 0;
};

struct DiskOrigin {
  // Stays the same across crashes and power losses, and changes when the files are replaced by a
  // copy. 0 if it is not known.
  uint64_t files_id = 0;
  // From the last clean stop, if any: that incarnation acknowledged nothing beyond this position.
  LogEnd clean_stop;
  int64_t clean_stop_unix_time_ms = 0;  // 0 if it is not known.
  // From a stop before any controller had judged the files: their ID then, or 0, and their end.
  uint64_t stopped_files_id = 0;
  LogEnd unregistered_stop;
  // What the last process had synced, if this machine still knows it.
  LogEnd synced_end;
  StoreSwap last_swap;  // The latest that an earlier process has recorded.
  // Set by CompareWithLog: the log has all that its last incarnation acknowledged.
  bool has_complete_log = false;

  // Keeps the evidence that applies to a log that ends at `log_end`.
  void CompareWithLog(const LogEnd& log_end) {
    if (synced_end.incarnation == log_end.incarnation && synced_end.position > log_end.position) {
      clean_stop = synced_end;
    }
    const auto is_reached = [&](const LogEnd& end) {
      return end.incarnation != 0 && end.incarnation == log_end.incarnation &&
             end.position <= log_end.position;
    };
    has_complete_log = is_reached(synced_end) || is_reached(clean_stop);
    if (unregistered_stop != log_end) stopped_files_id = 0;
  }
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_DISK_ORIGIN_H_
