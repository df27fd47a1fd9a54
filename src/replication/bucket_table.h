// A node's copies of buckets. Every change to a copy goes through here, and so into the log.
#ifndef PAIRKV_REPLICATION_BUCKET_TABLE_H_
#define PAIRKV_REPLICATION_BUCKET_TABLE_H_

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "persistence/write_ahead_log.h"
#include "replication/bucket.h"

namespace pairkv {

// The most that one message can carry.
inline constexpr size_t kMaxSuffixBytes = size_t{88} << 20U;

class BucketTable {
 public:
  explicit BucketTable(Runtime& runtime)
      : pool_(runtime.memory_pool()), free_timer_(runtime, [this] { FreeSlice(); }) {}

  // `log` may be set after the replay, which only uses Restore, Replay and Discard.
  void set_log(WriteAheadLog& log) { log_ = &log; }
  size_t live_bytes() const { return totals_.image_bytes; }
  size_t memory_bytes() const { return totals_.memory_bytes; }  // An estimate.
  size_t result_bytes() const { return totals_.result_bytes; }
  size_t change_bytes() const { return totals_.changes.byte_count(); }
  size_t copy_count() const { return copy_count_; }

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

  // These three take the records of the log at start-up. They return null or false if the bytes are
  // malformed. Without `needs_undo_record`, a revocable entry is replayed as an irrevocable one.
  Bucket* Restore(BucketId id, std::string_view image);
  [[nodiscard]] bool Replay(Bucket& bucket, std::string_view record, bool needs_undo_record = true);
  void Discard(BucketId id);  // Frees the copy, if any, at once.
  // These two implement the methods of WriteAheadLog::Delegate with the same names.
  std::unique_ptr<ImageSource> StartImage(const Bucket& bucket, size_t max_preserved_bytes) const;
  absl::Cord EncodeImageTrailer(const Bucket& bucket, uint32_t format_version) const;

  // Appends an entry of another node, which makes all earlier entries irrevocable. Returns false,
  // and changes nothing, if `entry` is malformed.
  [[nodiscard]] bool Append(Bucket& bucket, std::string_view entry);
  // Appends a revocable entry that this node made. The result is valid until the next call.
  template <typename Entry>
  std::string_view AppendLocal(Bucket& bucket, const Entry& entry) {
    const size_t header_bytes = StartLocalRecord(bucket);
    Encoder(record_buffer_).Write(Entry::kType, entry);
    return FinishLocalRecord(bucket, header_bytes);
  }
  // Takes back the last `entry_count` entries, which is at most the size of `bucket.undo_records`.
  void RollBack(Bucket& bucket, size_t entry_count);

  // From AttachWindow until DetachWindow, the entries of `bucket` also go to `cursor.window`,
  // which on a primary puts them into the next batch.
  // DetachWindow moves those that remain there to its suffix and its undo records.
  static void AttachWindow(Bucket& bucket, WindowCursor cursor);
  static void DetachWindow(Bucket& bucket);
  // Makes the complete `bucket` keep its later entries, up to `max_bytes` with those that it has.
  static void RetainSuffix(Bucket& bucket, size_t max_bytes);

  Bucket& CreateEmpty(BucketId id);
  // Replaces any copy by a log-only one. `suffix` must be well-formed.
  Bucket& InstallSuffix(BucketId id, const SuffixView& suffix);
  // Applies `suffix`, which does not continue `bucket`, and a forced marker of `epoch`. A log-only
  // `bucket` counts as empty. Both are one record, because the state between them has no position.
  void AppendSuffixAfterGap(Bucket& bucket, const SuffixView& suffix, Epoch epoch);
  void Drop(BucketId id);
  // The caller of Replace and CompleteCopy appends the image of `state` to the log. CompleteCopy
  // applies the later entries of the log-only `bucket` to `state`, and returns false, with the
  // bucket unchanged, unless they continue it.
  Bucket& Replace(BucketId id, BucketState state);
  [[nodiscard]] bool CompleteCopy(Bucket& bucket, BucketState state);
  // Frees `state` over several loop iterations.
  void FreeLater(BucketState state);
  // The states that FreeLater has kept because of KeyObserver::IsStateNeeded.
  const std::deque<BucketState>& retained_states() const { return retained_states_; }
  // Passes the retained states that are no longer needed to FreeLater.
  void FreeRetainedStates();

 private:
  // Sums over the states of all buckets. A state is subtracted before it changes.
  struct Totals {
    MemoryPool& pool;
    size_t image_bytes = 0;
    size_t memory_bytes = 0;
    size_t result_bytes = 0;
    MemoryAccount changes{pool};

    void AddState(const BucketState& state) {
      image_bytes += state.GetImageBytes();
      memory_bytes += state.GetMemoryBytes();
      result_bytes += state.results().byte_count();
      if (state.change_log() != nullptr) changes.AddBytes(state.GetChangeBytes());
      pool.set_data_bytes(memory_bytes);
    }
    void SubtractState(const BucketState& state) {
      image_bytes -= state.GetImageBytes();
      memory_bytes -= state.GetMemoryBytes();
      result_bytes -= state.results().byte_count();
      if (state.change_log() != nullptr) changes.RemoveBytes(state.GetChangeBytes());
      pool.set_data_bytes(memory_bytes);
    }
  };

  // Returns the size of the header that it has written to `record_buffer_`.
  size_t StartLocalRecord(Bucket& bucket);
  std::string_view FinishLocalRecord(Bucket& bucket, size_t header_bytes);
  // As ApplyEntry, and keeps the last entries as the bucket's suffix.
  bool ReplayEntry(Bucket& bucket, std::string_view entry, bool is_revocable);
  // Applies `entry` in memory. It is revocable if `is_revocable` and it is no forced marker.
  bool ApplyEntry(Bucket& bucket, std::string_view entry, bool is_revocable);
  bool RevertLastEntries(Bucket& bucket, size_t entry_count);
  bool RevertEntries(Bucket& bucket, std::string_view undo_records);
  bool ReplaceBySuffix(BucketId id, SuffixView suffix);
  bool ApplySuffixAfterGap(Bucket& bucket, SuffixView suffix, Epoch epoch);
  void FreeSlice();

  MemoryPool& pool_;
  WriteAheadLog* log_ = nullptr;
  std::vector<std::unique_ptr<Bucket>> buckets_;
  Totals totals_{pool_};
  size_t copy_count_ = 0;
  const BucketState empty_state_;
  ByteBuffer record_buffer_;
  ByteBuffer undo_buffer_;
  std::deque<BucketState> retained_states_;
  std::deque<BucketState> unfreed_states_;
  Timer free_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BUCKET_TABLE_H_
