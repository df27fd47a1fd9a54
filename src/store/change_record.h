// The records of a bucket's change log. The encoding is part of the wire and disk formats.
#ifndef PAIRKV_STORE_CHANGE_RECORD_H_
#define PAIRKV_STORE_CHANGE_RECORD_H_

#include <string_view>

#include "store/log_entry.h"

namespace pairkv {

// A position in the change log of one bucket.
struct FeedCursor {
  uint64_t stream_id = 0;  // The log index at which the change log began. 0 for no position.
  uint64_t offset = 0;     // In bytes.
  PAIRKV_FIELDS(stream_id, offset)
  bool operator==(const FeedCursor&) const = default;
};

enum class ChangeKind : uint8_t {
  kNodeWrite,    // No client requested it: an expiry, the upkeep of tokens, or a restore.
  kClientWrite,  // A transaction in one bucket.
  kPart,         // One bucket's part of a transaction in several.
};

// What one entry has applied. In a change log, its size as a varint precedes it.
struct ChangeRecord {
  ChangeKind kind = ChangeKind::kNodeWrite;
  uint64_t applied_version = 0;  // The client version of the entry that applied it.
  // The number of entries from its prepare to that one, or 0 without a prepare. It may depend only
  // on the records that were applied before its prepare.
  uint64_t prepare_distance = 0;
  uint64_t time_ms = 0;  // The Unix time of its prepare or write, or 0 if that was not logged.
  AttemptId attempt;
  BucketList buckets;  // At the home, those of the other parts, and maybe its own. Elsewhere empty.
  std::string_view mutations;  // As FeedPart::mutations.
  PAIRKV_FIELDS(kind, applied_version, time_ms)
  PAIRKV_FIELDS_IF(kind == ChangeKind::kPart, prepare_distance, attempt, buckets)
  PAIRKV_TRAILING_BYTES(mutations)

  uint64_t GetVersion() const { return applied_version - prepare_distance; }
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_CHANGE_RECORD_H_
