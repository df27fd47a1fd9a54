// The messages of a ChannelKind::kSnapshot channel, on which `pairkv backup create` takes a
// consistent cut of all buckets and reads it. See docs/backup.md.
#ifndef PAIRKV_SNAPSHOT_MESSAGES_H_
#define PAIRKV_SNAPSHOT_MESSAGES_H_

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/message_type.h"
#include "store/log_entry.h"

namespace pairkv {

inline constexpr Duration kMaxHoldTimeout = std::chrono::seconds(1);
// As the `hold_timeout_us` of a CutStep::kList, this asks the node to finish no planned move for
// that time, or until its cut is read. Other values have no effect in that step.
inline constexpr Duration kMovePauseDuration = std::chrono::seconds(2);

enum class CutStep : uint8_t {
  // Ends the sender's previous cut. The reply lists the buckets whose primary the node is.
  kList,
  // Takes a snapshot of those buckets, and commits nothing until kRelease or `hold_timeout_us`.
  // The reply lists them.
  kHold,
  // Ends the hold. If it was still in force, the reply lists the buckets whose snapshot has since
  // been committed in the epoch in which it was taken.
  kRelease,
};

struct CutRequest {
  static constexpr MessageType kType = MessageType::kCutRequest;
  uint64_t id = 0;
  CutStep step = CutStep::kList;
  uint64_t hold_timeout_us = 0;
  MapVersion map_version = 0;  // Of the newest CutReply::nodes that the sender has.
  PAIRKV_FIELDS(id, step, hold_timeout_us, map_version)
};

struct CutReply {
  static constexpr MessageType kType = MessageType::kCutReply;
  uint64_t id = 0;
  bool is_busy = false;  // The node holds the cut of another sender, and lists no buckets.
  uint32_t bucket_count = 0;
  std::vector<BucketId> buckets;
  MapVersion map_version = 0;
  std::vector<NodeInfo> nodes;  // For kList: those that changed after CutRequest::map_version.
  std::string_view incarnation_tags;  // Of `nodes`; see protocol/incarnation_tags.h.
  PAIRKV_FIELDS(id, is_busy, bucket_count, buckets, map_version, nodes)
  PAIRKV_TRAILING_BYTES(incarnation_tags)
};

// A position in the ChangeTracker of one copy of a bucket.
struct ChangeCursor {
  uint64_t tracker_id = 0;  // Random; 0 for no position.
  uint64_t offset = 0;
  PAIRKV_FIELDS(tracker_id, offset)
  bool operator==(const ChangeCursor&) const = default;
};

// A write that is prepared in a snapshot, and so not part of its records.
struct UndecidedWrite {
  AttemptId attempt;
  BucketList buckets;  // As PrepareEntry::buckets.
  LogIndex version = 0;
  std::string mutations;
  // Those of the mutated keys, before the write. If empty, they are only among the bucket's
  // records.
  std::string records;
  PAIRKV_FIELDS(attempt, buckets, version, mutations, records)
};

struct CommittedAttempt {
  AttemptId attempt;
  std::string results;  // As OutcomeRecord::results.
  CommitTime time;
  PAIRKV_FIELDS(attempt, results)
  PAIRKV_FIELDS_IF(attempt.has_commit_time, time)
};

// The size of a set of records in their encoded form.
struct RecordTotals {
  uint64_t record_count = 0;
  uint64_t user_key_count = 0;
  uint64_t byte_count = 0;
  PAIRKV_FIELDS(record_count, user_key_count, byte_count)
  bool operator==(const RecordTotals&) const = default;
};

// What completes a prepared write of another bucket, or needs the results of other buckets.
struct SharedResults {
  AttemptId attempt;
  std::string results;         // Of this bucket's part of a one-round commit with a token.
  std::string result_sources;  // As in PrepareEntry.
  std::vector<DeferredWrite> deferred_writes;
  PAIRKV_FIELDS(attempt, results, result_sources, deferred_writes)
};

// Everything in the snapshot of a bucket except its records.
struct SnapshotSummary {
  RecordTotals totals;
  uint64_t max_version = 0;  // No client has seen a higher one in this bucket.
  ChangeCursor cursor;
  std::vector<UndecidedWrite> undecided_writes;
  std::vector<CommittedAttempt> committed_attempts;
  std::vector<SharedResults> shared_results;  // Only a LargeSummary encodes them.
  PAIRKV_FIELDS(totals, max_version, cursor, undecided_writes, committed_attempts)
};

// See ChunkKind::kSummaryPart.
struct LargeSummary {
  SnapshotSummary summary;
  PAIRKV_FIELDS(summary)
  PAIRKV_TRAILING_FIELDS(summary.shared_results)  // From format 5 on.
};

// Asks for the next SnapshotPage of the cut.
struct PageRequest {
  static constexpr MessageType kType = MessageType::kPageRequest;
  struct Item {
    BucketId bucket = 0;
    ChangeCursor base;  // Of an earlier snapshot that the sender has.
    PAIRKV_FIELDS(bucket, base)
  };
  uint64_t id = 0;
  uint32_t page_bytes = 0;  // A page ends with the first record that reaches this size.
  std::vector<Item> items;  // Appended to the buckets that the node sends in order.
  PAIRKV_FIELDS(id, page_bytes, items)
};

enum class ChunkKind : uint8_t {
  kRecords,
  kLost,  // The node no longer has the snapshot. No chunk of it follows.
  // A large summary follows the bucket's records, encoded and split over the `records` of these.
  kSummaryPart,
  kLastSummaryPart,
};

struct SnapshotChunk {
  BucketId bucket = 0;
  ChunkKind kind = ChunkKind::kRecords;
  bool is_delta = false;  // Only the keys that changed since Item::base, with tombstones.
  std::string_view records;
  std::optional<SnapshotSummary> summary;  // In the bucket's last chunk, unless it is large.
  PAIRKV_FIELDS(bucket, kind, is_delta, records, summary)
};

struct SnapshotPage {
  static constexpr MessageType kType = MessageType::kSnapshotPage;
  uint64_t id = 0;
  std::string_view chunks;  // Concatenated. Empty if the node has no bucket left to send.
  PAIRKV_FIELDS(id, chunks)
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_MESSAGES_H_
