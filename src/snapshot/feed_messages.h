// The messages with which a FeedReader fetches the change logs of a node's buckets. They use a
// ChannelKind::kSnapshot channel. See journal/feed-protocol.md.
#ifndef PAIRKV_SNAPSHOT_FEED_MESSAGES_H_
#define PAIRKV_SNAPSHOT_FEED_MESSAGES_H_

#include <optional>
#include <string_view>
#include <vector>

#include "snapshot/messages.h"
#include "store/change_record.h"

namespace pairkv {

struct FeedRequest {
  static constexpr MessageType kType = MessageType::kFeedRequest;
  struct Item {
    BucketId bucket = 0;
    FeedCursor cursor;  // The end of what the sender has.
    // The records of `cursor.stream_id` before `cursor.offset - unacknowledged_bytes` may be
    // dropped.
    uint64_t unacknowledged_bytes = 0;
    bool is_paused = false;      // Only acknowledges, and gets no FeedChunk.
    bool is_probe = false;       // Gets a FeedChunk with `prepared_attempts`, even without records.
    uint64_t partial_bytes = 0;  // Of the record that `cursor` lies in, before it.
    uint64_t max_time_ms = 0;    // No record that ends up to `cursor` has a higher time.
    PAIRKV_FIELDS(bucket, cursor, unacknowledged_bytes, is_paused, is_probe, partial_bytes,
                  max_time_ms)
  };
  uint64_t id = 0;
  MapVersion map_version = 0;  // As in CutRequest.
  FeedSettings settings;       // Each primary with a lower generation adopts them.
  uint32_t max_bytes = 0;      // Of the records in the reply, which are the oldest ones.
  std::vector<Item> items;
  PAIRKV_FIELDS(id, map_version, settings, max_bytes, items)
};

// A change log does not continue from the requested `cursor`.
struct FeedLoss {
  FeedCursor cursor;
  uint64_t dropped_version = 0;  // No change that is missing was applied above it.
  // The log never had what precedes `cursor`, because the cluster has returned to a copy of its
  // files. So delivered transactions are undone, and their versions are used again.
  bool is_rewind = false;
  PAIRKV_FIELDS(cursor, dropped_version, is_rewind)
};

// A committed state of a bucket's change log. With a `loss` or `prepared_attempts`, the primary's
// epoch was confirmed afterwards.
struct FeedChunk {
  BucketId bucket = 0;
  FeedCursor start;  // Of `bytes`.
  std::optional<FeedLoss> loss;
  std::string_view bytes;  // The last record may be incomplete.
  bool is_at_end = false;
  std::optional<std::vector<AttemptId>> prepared_attempts;  // For a probe, at the end.
  uint64_t next_time_ms = 0;  // Of the first record that does not end within `bytes`.
  PAIRKV_FIELDS(bucket, start, loss, bytes, is_at_end, prepared_attempts)
  PAIRKV_FIELDS_IF(!is_at_end, next_time_ms)
};

struct FeedReply {
  static constexpr MessageType kType = MessageType::kFeedReply;
  bool is_supported = false;  // Cluster format 5 is active.
  FeedSettings settings;      // The newest ones of the node's primaries.
  // These two have no effect on the validity of the order. The second is the time of the oldest
  // prepared write whose outcome is late, or 0.
  uint64_t unix_time_ms = 0;
  uint64_t oldest_prepare_time_ms = 0;
  // The primaries that have committed `settings`, if the request has no items.
  std::vector<BucketId> configured_buckets;
  // The items whose change log is on and ends at their cursor. This is not confirmed.
  std::vector<BucketId> idle_buckets;
  std::string_view chunks;  // Concatenated.
  CutReply listing;         // As for CutStep::kList, with the request's ID.
  PAIRKV_FIELDS(is_supported, settings, unix_time_ms, oldest_prepare_time_ms, configured_buckets,
                idle_buckets, chunks, listing)
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_FEED_MESSAGES_H_
