// Replays a run of one bucket's log records at start-up, as passes over the run.
#ifndef PAIRKV_REPLICATION_RECORD_REPLAY_H_
#define PAIRKV_REPLICATION_RECORD_REPLAY_H_

#include <span>
#include <string_view>

#include "replication/bucket_table.h"

namespace pairkv {

// Has the effect of BucketTable::Replay for each of `records`, and returns the number of those
// before the first malformed one. That is 0 if `buckets` has no copy of `id`.
size_t ReplayRecords(BucketTable& buckets, BucketId id, std::span<const std::string_view> records);

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_RECORD_REPLAY_H_
