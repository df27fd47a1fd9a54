// Reads the log at start-up. It changes no file, so a crash during recovery is harmless.
#ifndef PAIRKV_PERSISTENCE_LOG_RECOVERY_H_
#define PAIRKV_PERSISTENCE_LOG_RECOVERY_H_

#include "persistence/bucket_pins.h"
#include "persistence/segment_set.h"

namespace pairkv {

struct RecoveredLog {
  SegmentInventory files;
  BucketPins pins;
  LogIdentity identity;
  LogPosition end_position = 0;
};

// Replays the log into `delegate`. For a damaged log it returns an empty one of the next
// generation instead, and `delegate` drops every bucket.
absl::StatusOr<RecoveredLog> RecoverLog(Runtime& runtime, Disk& disk,
                                        WriteAheadLog::Delegate& delegate);

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_LOG_RECOVERY_H_
