// The bodies of RequestKind::kRestore and of its reply.
#ifndef PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_
#define PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_

#include <optional>
#include <string_view>

#include "common/codec.h"

namespace pairkv {

// The value of kRestoreStateKey, which every bucket of a restored cluster has.
struct RestoreState {
  // See KeyTable::ToClientVersion. It stays the first field.
  uint64_t version_offset = 0;
  uint64_t backup_id = 0;
  // At least this many buckets of the backup, from the first, are wholly restored.
  uint64_t restored_bucket_count = 0;
  bool is_complete = false;  // The bucket then ignores all further records.
  PAIRKV_FIELDS(version_offset, backup_id, restored_bucket_count, is_complete)
};

// Without `state`, the request only reads. Otherwise it applies if the bucket is empty, or if its
// RestoreState has the same `backup_id` and `version_offset`. A repetition has no further effect.
struct RestoreRequest {
  std::optional<RestoreState> state;
  std::string_view records;  // Concatenated; see EncodedRecord.
  PAIRKV_FIELDS(state, records)
};

enum class RestoreCode : uint8_t {
  kOk,
  kOldClusterFormat,
  kOtherData,   // The bucket has data that this restore did not write.
  kBucketFull,  // See kMaxBucketBytes.
  kKeyLocked,   // A client is writing one of the keys.
};

struct RestoreReply {
  RestoreCode code = RestoreCode::kOk;
  bool is_empty = false;  // These two describe the bucket before the request.
  std::optional<RestoreState> state;
  PAIRKV_FIELDS(code, is_empty, state)
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_RESTORE_MESSAGES_H_
