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

struct DiskOrigin {
  // Stays the same across crashes and power losses, and changes when the files are replaced by a
  // copy. 0 if it is not known.
  uint64_t files_id = 0;
  // From the last clean stop, if any: that incarnation acknowledged nothing beyond this position.
  LogEnd clean_stop;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_DISK_ORIGIN_H_
