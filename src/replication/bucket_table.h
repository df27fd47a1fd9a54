// A node's copies of buckets. Every change to a copy goes through here, and so into the log.
#ifndef PAIRKV_REPLICATION_BUCKET_TABLE_H_
#define PAIRKV_REPLICATION_BUCKET_TABLE_H_

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "persistence/write_ahead_log.h"
#include "store/bucket_state.h"

namespace pairkv {

// The entries that a copy has gained since `base`, for a target that already has `base`.
struct CopyTail {
  CopyPosition base;
  ByteBuffer entries;
};

struct alignas(kCacheLineBytes) Bucket {
  BucketId id = 0;
  // The epoch in which this node acts as the primary or the backup; 0 while it does not.
  Epoch primary_epoch = 0;
  Epoch backup_epoch = 0;
  NodeId backup_node = kNoNode;      // With primary_epoch.
  Time primary_start_time{};         // With primary_epoch.
  uint64_t last_batch_sequence = 0;  // Of the last entry that a reader must wait for.
  bool is_watched = false;           // By the transaction layer's timers.
  std::unique_ptr<CopyTail> tail;    // Dropped when it grows too large.
  BucketState state;
};

class BucketTable {
 public:
  explicit BucketTable(Runtime& runtime) : free_timer_(runtime, [this] { FreeSlice(); }) {}

  // `log` may be set after the replay, which only uses Restore and Replay.
  void set_log(WriteAheadLog& log) { log_ = &log; }
  size_t live_bytes() const { return live_bytes_; }

  // A Bucket stays at its address until it is dropped.
  Bucket* Find(BucketId id) const { return id < buckets_.size() ? buckets_[id].get() : nullptr; }
  // Starts to load the memory that Find reads.
  void PrefetchPointer(BucketId id) const {
    if (id < buckets_.size()) PrefetchObject(&buckets_[id]);
  }
  // Returns the bucket if this node is its active primary.
  Bucket* FindPrimary(BucketId id) const {
    Bucket* bucket = Find(id);
    return bucket != nullptr && bucket->primary_epoch != 0 ? bucket : nullptr;
  }
  Bucket* FindPrimary(BucketId id, Epoch epoch) const {
    Bucket* bucket = FindPrimary(id);
    return bucket != nullptr && bucket->primary_epoch == epoch ? bucket : nullptr;
  }
  std::vector<const Bucket*> ListBuckets() const;

  // These change nothing and return null or false if the bytes are malformed.
  Bucket* Restore(BucketId id, std::string_view image);
  Bucket* Install(BucketId id, std::string_view image);
  [[nodiscard]] bool Replay(Bucket& bucket, std::string_view entry);
  [[nodiscard]] bool Append(Bucket& bucket, std::string_view entry);

  // Appends an entry that this node made. The result is valid until the next call.
  template <typename Entry>
  std::string_view AppendLocal(Bucket& bucket, const Entry& entry) {
    entry_buffer_.Reset(kMaxIdleBufferBytes);
    Encoder(entry_buffer_).Write(Entry::kType, entry);
    AppendEntryBuffer(bucket);
    return entry_buffer_.view();
  }

  Bucket& CreateEmpty(BucketId id);
  void Drop(BucketId id);
  // The caller appends the image of `state` to the log.
  Bucket& Replace(BucketId id, BucketState state);
  // Frees `state` over several loop iterations.
  void FreeLater(BucketState state);

 private:
  void AppendEntryBuffer(Bucket& bucket);
  void FreeSlice();

  WriteAheadLog* log_ = nullptr;
  std::vector<std::unique_ptr<Bucket>> buckets_;
  size_t live_bytes_ = 0;
  ByteBuffer entry_buffer_;
  std::deque<BucketState> unfreed_states_;
  Timer free_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BUCKET_TABLE_H_
