// Joins the records of all buckets to whole transactions, and puts them into a serial order.
#ifndef PAIRKV_FEED_FEED_MERGER_H_
#define PAIRKV_FEED_FEED_MERGER_H_

#include <deque>
#include <list>
#include <optional>
#include <queue>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "feed/feed_event.h"
#include "snapshot/feed_messages.h"

namespace pairkv {

// A transaction follows every one that a bucket had applied before preparing it. Under two-phase
// locking these constraints have no cycle, and include all conflicts. Times only choose among the
// transactions that they allow. See journal/feed-protocol.md.
//
// Rounds count from 1. A request of one round is sent after all chunks of the earlier ones were
// added.
class FeedMerger {
 public:
  // `position` has an element for each bucket.
  explicit FeedMerger(const FeedPosition& position);

  // Of the next byte to fetch.
  const FeedCursor& GetCursor(BucketId bucket) const { return streams_[bucket].cursor; }
  // Of the incomplete record before that cursor.
  size_t GetPartialBytes(BucketId bucket) const { return streams_[bucket].remainder.size(); }
  // As FeedRequest::Item::max_time_ms, for one bucket and for all.
  uint64_t GetMaxRecordTimeMs(BucketId bucket) const { return streams_[bucket].max_record_time_ms; }
  uint64_t max_record_time_ms() const { return max_record_time_ms_; }
  size_t buffered_bytes() const { return buffered_bytes_; }

  // Whether `chunk` has a FeedLoss::is_rewind, or begins a change log below the delivered versions.
  bool ShowsRewind(const FeedChunk& chunk) const;
  // Ignores a chunk for an outdated cursor. Returns false if `chunk` is malformed. `node_time_ms`
  // is that of its reply.
  [[nodiscard]] bool AddChunk(const FeedChunk& chunk, uint64_t node_time_ms, uint64_t request_round,
                              uint64_t round);
  // Gives up the transactions whose part a probe has shown to be lost. Returns the buckets that
  // lack a part of one from before `round`, with a time up to `max_time_ms`.
  std::vector<BucketId> FindAwaitedBuckets(uint64_t round, uint64_t max_time_ms);
  // Returns the gaps, and the transactions up to `max_time_ms` that wait for no other. Their
  // `timestamp` is 0.
  std::vector<FeedEvent> TakeEvents(uint64_t max_time_ms);
  // Returns the lowest and the highest time of the remaining transactions.
  std::pair<uint64_t, uint64_t> GetTimeRange() const;
  // After the last TakeEvents.
  std::vector<FeedPosition::BucketPosition> GetPositions() const;

 private:
  struct Transaction;
  using TransactionIterator = std::list<Transaction>::iterator;

  struct Slot {
    FeedCursor cursor;
    uint64_t applied_version = 0;
    Transaction* transaction = nullptr;  // Null once it is delivered.
  };
  struct Transaction {
    FeedEvent event;
    absl::InlinedVector<Slot*, 4> slots;  // Parallel to `event.parts`.
    BucketList other_buckets;             // Known once `has_home`.
    bool has_home = false;
    bool is_queued = false;  // It takes no more parts, and is in `ready_` or waits for another.
    uint64_t time_ms = 0;    // Only orders it.
    uint64_t round = 0;      // In which its first part arrived.
    uint64_t number = 0;     // Likewise.
    std::vector<Transaction*> dependents;
    Transaction* predecessor = nullptr;  // The one whose `dependents` have it.
    TransactionIterator iterator;
  };
  struct Probe {
    uint64_t round = 0;  // Of its request. Every record up to its answer has been added.
    std::vector<AttemptId> prepared_attempts;  // Sorted.
  };
  struct Stream {
    FeedCursor cursor;
    ByteBuffer remainder;    // An incomplete record, which ends at `cursor`.
    std::deque<Slot> slots;  // In log order. The first is not delivered.
    // Of later records that were delivered before the initial position. Descending.
    std::vector<uint64_t> skipped_versions;
    uint64_t max_version = 0;
    uint64_t last_time_ms = 0;
    uint64_t max_record_time_ms = 0;
    std::optional<FeedLoss> loss;  // Until its gap is delivered.
    Probe probe;
  };
  using ReadyItem = std::tuple<uint64_t, uint64_t, Transaction*>;  // Its time and number.

  FeedCursor GetResumeCursor(const Stream& stream) const;
  void RecordLoss(Stream& stream, const FeedChunk& chunk);
  void AddRecord(BucketId bucket, FeedCursor cursor, const ChangeRecord& record, uint64_t round);
  Transaction& FindOrAddTransaction(const ChangeRecord& record, uint64_t round);
  void Enqueue(Transaction& transaction);
  void GiveUp(Transaction& transaction);
  static std::vector<BucketId> ListMissingBuckets(const Transaction& transaction);
  // Returns a transaction that must precede `transaction`, or null.
  Transaction* FindPredecessor(const Transaction& transaction) const;
  // Turns a cycle that the oldest transaction waits for into gaps, and delivers one of them.
  void BreakCycle(std::vector<FeedEvent>& events);
  void Deliver(Transaction& transaction, std::vector<FeedEvent>& events);

  std::vector<Stream> streams_;
  std::list<Transaction> transactions_;
  absl::flat_hash_map<AttemptId, Transaction*> incomplete_;
  std::priority_queue<ReadyItem, std::vector<ReadyItem>, std::greater<>> ready_;
  uint64_t max_record_time_ms_;
  uint64_t last_number_ = 0;
  size_t buffered_bytes_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_FEED_FEED_MERGER_H_
