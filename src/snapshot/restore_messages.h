// The bodies of RequestKind::kRestore and of its reply.
#ifndef PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_
#define PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_

#include <optional>
#include <string_view>

#include "common/codec.h"
#include "protocol/keys.h"
#include "snapshot/encoded_record.h"

namespace pairkv {

enum class RestoreStage : uint8_t {
  kUnlocked,  // The restore is incomplete, but clients may write. Release 0.2.0 leaves this.
  kComplete,  // The bucket ignores all further records.
  kLocked,    // The restore is incomplete, and clients may not write.
  // Only in a request. It stores kComplete, unless the bucket has lost its state.
  kCompleteIfStarted,
  // A forced recovery has taken a copy in stage kLocked, and the restore may have ended long ago.
  // Clients may write; until one has, the restore may resume. From format 5 on.
  kRecovered,
};

// The value of kRestoreStateKey, which every bucket of a restored cluster has.
struct RestoreState {
  // See KeyTable::ToClientVersion. It stays the first field.
  uint64_t version_offset = 0;
  uint64_t backup_id = 0;
  // At least this many buckets of the backup, from the first, are wholly restored.
  uint64_t restored_bucket_count = 0;
  RestoreStage stage = RestoreStage::kLocked;
  PAIRKV_FIELDS(version_offset, backup_id, restored_bucket_count, stage)

  bool is_complete() const { return stage == RestoreStage::kComplete; }
  bool is_locked() const { return stage == RestoreStage::kLocked; }
};

inline bool IsExpiringToken(const EncodedRecord& record) {
  return IsTokenKey(record.key) && record.type == ValueType::kString && record.expiry_ms != 0;
}

// Without `state`, the request only reads. Otherwise it applies if the bucket is empty, or if its
// RestoreState has the same `backup_id` and `version_offset`. A repetition has no further effect.
struct RestoreRequest {
  std::optional<RestoreState> state;
  // Concatenated; see EncodedRecord. A hash may be one part, whose fields are added to the others.
  // With RestoreStage::kLocked, `expiry_ms` is the remaining TTL if IsExpiringToken.
  std::string_view records;
  // The bucket may exceed its limits by as much as tokens and the last transactions can.
  bool allows_overfull_bucket = false;
  // The StandbyMarker that the bucket gets, if any. Its tokens and keys then keep their expiry
  // times, and the records include the token time.
  std::string_view standby_marker;
  PAIRKV_FIELDS(state, records)
  PAIRKV_FIELDS_IF(state.has_value() && state->is_locked(), allows_overfull_bucket)
  PAIRKV_TRAILING_FIELDS(standby_marker)  // From format 5 on.
};

enum class RestoreCode : uint8_t {
  kOk,
  kOtherData = 2,  // The bucket has data that this restore did not write.
  kBucketFull,     // See kMaxBucketBytes.
  kKeyLocked,      // A client is writing one of the keys.
  kMemoryLimit,    // A member of the bucket has reached its growth limit.
  kUnchanged,      // As kOk, to a request that only reads: the last entry completed the restore.
  kFeedBacklog,    // More records could overflow the feed's retention before they are archived.
};

struct RestoreReply {
  RestoreCode code = RestoreCode::kOk;
  bool is_empty = false;  // These two describe the bucket before the request.
  std::optional<RestoreState> state;
  PAIRKV_FIELDS(code, is_empty, state)
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_
