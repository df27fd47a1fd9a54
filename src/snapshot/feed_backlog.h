// Chooses what a node sends of its change logs. See journal/feed-archive.md#catching-up.
#ifndef PAIRKV_SNAPSHOT_FEED_BACKLOG_H_
#define PAIRKV_SNAPSHOT_FEED_BACKLOG_H_

#include <span>

#include "store/change_log.h"

namespace pairkv {

struct BacklogRead {
  const ChangeLog* log = nullptr;
  uint64_t offset = 0;         // A FeedCursor::offset within `log`.
  uint64_t partial_bytes = 0;  // These two are as in FeedRequest::Item, and may be wrong.
  bool is_probe = false;
  size_t byte_count = 0;      // The result: what to send from `offset` on.
  uint64_t next_time_ms = 0;  // As in FeedChunk, unless that reaches the end of `log`.
};

// Selects up to `max_bytes` in the order of the records' times, and cuts at most one record. The
// start of a probed log goes first, because a transaction that is due waits for it.
void SelectOldestRecords(std::span<BacklogRead> reads, size_t max_bytes);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_FEED_BACKLOG_H_
