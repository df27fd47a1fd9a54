// Recovers the writes of a log-only copy when no complete copy is left that its suffix continues.
#ifndef PAIRKV_REPLICATION_GAP_REPLAY_H_
#define PAIRKV_REPLICATION_GAP_REPLAY_H_

#include "replication/log_suffix.h"
#include "store/bucket_state.h"

namespace pairkv {

// Applies `suffix` to `state`, which is empty or lacks entries before it. Each key that the suffix
// covers (see PreimageTracker) gets its exact value, and no key gets a value that it never had.
// Malformed entries are skipped. The resulting position of `state` identifies no copy.
void ReplayAcrossGap(SuffixView suffix, BucketState& state);

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_GAP_REPLAY_H_
