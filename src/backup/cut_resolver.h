// Decides the transactions that are prepared in a cut, as a recovery from that state would.
#ifndef PAIRKV_BACKUP_CUT_RESOLVER_H_
#define PAIRKV_BACKUP_CUT_RESOLVER_H_

#include <span>
#include <vector>

#include "backup/backup_reader.h"

namespace pairkv {

struct CutResolution {
  std::vector<BucketOverlay> overlays;  // In the order of their buckets.
  int64_t added_user_key_count = 0;     // By the overlays; negative if they delete more.
  size_t committed_write_count = 0;     // These two count each bucket's part of a transaction.
  size_t aborted_write_count = 0;
};

// `summaries` and `entries`, which locate the records in `storage`, are indexed by bucket.
absl::StatusOr<CutResolution> ResolveCut(std::span<const SnapshotSummary> summaries,
                                         BackupStorage& storage,
                                         std::span<const BucketEntry> entries);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_CUT_RESOLVER_H_
