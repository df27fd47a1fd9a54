// What the feed of committed transactions consists of. See journal/feed-protocol.md.
#ifndef PAIRKV_FEED_FEED_EVENT_H_
#define PAIRKV_FEED_FEED_EVENT_H_

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/change_record.h"

namespace pairkv {

// Microseconds of Unix time. The reader gives each event its own, in ascending order. It is the
// commit time, unless that is below the previous timestamp or ahead of the reader's clock or of
// most nodes' clocks.
using FeedTimestamp = uint64_t;

// For each bucket, the SnapshotSummary::max_version of a backup's cut.
using CutVersions = std::span<const uint64_t>;

struct FeedPart {
  BucketId bucket = 0;
  uint64_t version = 0;  // As clients see it.
  // Concatenated, for KeyTable::Apply(mutation, version, {}). The types are kPut, kPutAtVersion
  // (with its own client version), kPutHash, kDelete, kAppend, kSetExpiry, kHashPut and
  // kHashDelete. Keys are in stored form, and include tokens, kTokenTimeKey, kTokenHorizonKey and
  // kRestoreStateKey. Empty in a gap, and for a bucket that the transaction only read.
  std::string mutations;
  PAIRKV_FIELDS(bucket, version, mutations)
};

enum class FeedEventKind : uint8_t {
  kClientWrite,
  kNodeWrite,  // As ChangeKind::kNodeWrite.
  // Transactions may be missing here. Each was applied in the bucket of a part, at or below its
  // version. A feed starts with one or more gaps. That of a FeedLoss::is_rewind has the highest
  // possible version, so that no backup is replayed across it.
  kGap,
};

// The events after the last gap are the end of a serial order of all committed transactions.
struct FeedEvent {
  FeedEventKind kind = FeedEventKind::kClientWrite;
  FeedTimestamp timestamp = 0;
  uint64_t commit_time_ms = 0;       // A Unix time between the request and its reply. 0 in a gap.
  std::optional<AttemptId> attempt;  // Of a transaction in several buckets.
  std::vector<FeedPart> parts;
  PAIRKV_FIELDS(kind, timestamp, commit_time_ms, attempt, parts)

  // Returns true if the backup has this transaction, or all that this gap lacks. The backup and the
  // other events up to any point before such a gap that it lacks are a consistent state.
  bool IsInCut(CutVersions cut) const {
    return std::ranges::all_of(parts, [&](const FeedPart& part) {
      return part.bucket < cut.size() && part.version <= cut[part.bucket];
    });
  }
};

// The state of a reader between two batches. It takes about 12 bytes for each bucket.
struct FeedPosition {
  struct BucketPosition {
    FeedCursor cursor;                         // Of the first record that has not been delivered.
    uint64_t max_version = 0;                  // Of all delivered parts.
    std::vector<uint64_t> delivered_versions;  // The applied versions of later, delivered records.
    PAIRKV_FIELDS(cursor, max_version, delivered_versions)
  };
  ClusterId cluster_id = 0;             // 0 for the start of a feed.
  FeedTimestamp watermark = 0;          // Every later event has a higher timestamp.
  std::vector<BucketPosition> buckets;  // By ID.
  uint64_t max_record_time_ms = 0;      // Of all records before the cursors.
  // When the reader met the last FeedLoss::is_rewind, or 0. The versions of `buckets` are
  // comparable only to those of a backup between that and the next one.
  uint64_t rewind_time_ms = 0;
  PAIRKV_FIELDS(max_record_time_ms, rewind_time_ms, cluster_id, watermark, buckets)

  // Returns true if FeedEvent::IsInCut holds for all earlier events, so that a replay on top of the
  // backup may start here.
  bool IsInCut(CutVersions cut) const {
    return buckets.empty() ||
           std::ranges::equal(buckets, cut, std::less_equal(), &BucketPosition::max_version);
  }
};

// The events with a timestamp above `previous_watermark`, up to `watermark`. There may be none.
struct FeedBatch {
  FeedTimestamp previous_watermark = 0;
  FeedTimestamp watermark = 0;
  std::vector<FeedEvent> events;
};

}  // namespace pairkv

#endif  // PAIRKV_FEED_FEED_EVENT_H_
