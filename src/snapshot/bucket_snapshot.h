// The state of one bucket at one instant, read in slices while the bucket keeps changing.
#ifndef PAIRKV_SNAPSHOT_BUCKET_SNAPSHOT_H_
#define PAIRKV_SNAPSHOT_BUCKET_SNAPSHOT_H_

#include <functional>
#include <memory>
#include <string>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "snapshot/messages.h"
#include "store/bucket_state.h"
#include "store/preserved_record.h"

namespace pairkv {

// The memory for the preserved records of all snapshots of a node.
struct SnapshotBudget {
  size_t max_bytes = size_t{256} << 20U;
  size_t used_bytes = 0;
};

// Copy-on-write: a record that changes before it has been read is preserved.
class BucketSnapshot final : public KeyObserver {
 public:
  // `new_tracker_id` is random. `budget` outlives the snapshot, which is lost if it would exceed
  // that.
  static std::shared_ptr<BucketSnapshot> Create(BucketState& state, uint64_t new_tracker_id,
                                                SnapshotBudget& budget);

  explicit BucketSnapshot(SnapshotBudget& budget) : budget_(budget) {}
  ~BucketSnapshot() override { budget_.used_bytes -= preserved_bytes_; }

  // Returns true if the snapshot was taken of `state`, and is not lost. The other methods need it.
  bool IsReadable(const BucketState& state) const;
  // Limits the records to those that changed since `base`, if they are known. The first call only.
  void StartReading(const BucketState& state, ChangeCursor base);
  bool is_delta() const { return is_delta_; }
  // Appends records until `output` has `max_bytes`. Returns true once all have been appended.
  bool ReadRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);
  const SnapshotSummary& summary() const { return summary_; }
  // After StartReading: the summary fits into one chunk, and has every UndecidedWrite::records.
  bool has_small_summary() const { return has_small_summary_; }

  void OnKeyChanging(const KeyTable& table, const Mutation& mutation) override;

 private:
  // Returns false, and stops, once the summary has become large.
  bool AddMutatedRecords(const KeyTable& table);
  // Appends the record that `key` has in the snapshot, or a tombstone.
  void AppendRecord(const KeyTable& table, std::string_view key, ByteBuffer& output) const;
  bool ReadChangedRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);
  bool ReadAllRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);

  SnapshotSummary summary_;
  absl::btree_map<std::string, PreservedRecord, std::less<>> preserved_records_;
  size_t preserved_bytes_ = 0;
  SnapshotBudget& budget_;
  bool is_lost_ = false;
  bool has_started_ = false;
  bool is_delta_ = false;
  bool has_small_summary_ = false;
  ScanCursor scan_cursor_;
  std::string changed_keys_;
  std::string_view unread_changed_keys_;
  absl::flat_hash_set<std::string_view> read_changed_keys_;
};

// Returns the summary of the current `state`, without a cursor.
SnapshotSummary SummarizeBucket(const BucketState& state);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_BUCKET_SNAPSHOT_H_
