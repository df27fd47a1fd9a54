// What makes a bucket part of a standby cluster, and how the follower writes to it.
// See journal/standby.md.
#ifndef PAIRKV_PROTOCOL_STANDBY_MARKER_H_
#define PAIRKV_PROTOCOL_STANDBY_MARKER_H_

#include <optional>
#include <string_view>

#include "common/codec.h"
#include "common/types.h"

namespace pairkv {

// The key of a token that no transaction may use. A bucket that has it refuses the writes of
// clients, and lets nothing expire.
inline constexpr std::string_view kStandbyKey = "\xFFt\xFF\xFFstandby";
// The home of every OpCode::kReplay.
inline constexpr BucketId kStandbyHome = 0;

// The value of kStandbyKey.
struct StandbyMarker {
  ClusterId source_cluster = 0;
  uint64_t cut_version = 0;  // The BucketEntry::max_version of the restored backup.
  // The FeedTimestamp up to which the cluster has every event. It is 0 until the first replay, and
  // outside kStandbyHome.
  uint64_t position = 0;
  int64_t backup_time_ms = 0;  // The BackupManifest::unix_time_ms of that backup.
  PAIRKV_FIELDS(source_cluster, cut_version, position, backup_time_ms)
};

// In the flags of an OpCode::kReplay, which then only deletes kStandbyKey.
inline constexpr uint8_t kPromotes = 1U << 0U;

// The reply to a RequestKind::kStandby without operations.
struct StandbyReport {
  std::optional<StandbyMarker> marker;
  bool is_restoring = false;
  bool is_outdated = false;  // A forced recovery may have lost replayed transactions.
  PAIRKV_FIELDS(marker, is_restoring, is_outdated)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_STANDBY_MARKER_H_
