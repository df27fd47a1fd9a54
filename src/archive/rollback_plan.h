// Finds the writes that return keys to their values at an earlier time.
#ifndef PAIRKV_ARCHIVE_ROLLBACK_PLAN_H_
#define PAIRKV_ARCHIVE_ROLLBACK_PLAN_H_

#include "archive/feed_replay.h"
#include "backup/import_spool.h"

namespace pairkv {

// `key` has the earlier value, or `is_absent`. `exists` describes the key at the replay's position,
// and `shrinks` is true if its value there is larger, or is to be deleted.
using RollbackVisitor =
    absl::FunctionRef<absl::Status(const ImportedKey& key, bool exists, bool shrinks)>;

// Visits the selected keys whose value or expiry time at the position of `replay` differs from that
// at `target`. A key that expires by `now_ms` counts as absent. It reads only the buckets of
// `backup` that have changed since `target`.
absl::Status PlanRollback(const BackupReader& backup, const FeedReplay& replay,
                          FeedTimestamp target, uint64_t now_ms, RollbackVisitor visit);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_ROLLBACK_PLAN_H_
