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

namespace pairkv {

// Copy-on-write: a record that changes before it has been read is preserved.
class BucketSnapshot final : public KeyObserver {
 public:
  // `new_tracker_id` is random. `preserved_bytes` counts the preserved records of all snapshots of
  // the node, and outlives them. A snapshot that would exceed the limit on it is lost.
  static std::shared_ptr<BucketSnapshot> Create(BucketState& state, uint64_t new_tracker_id,
                                                size_t& preserved_bytes);

  explicit BucketSnapshot(size_t& preserved_bytes) : node_preserved_bytes_(preserved_bytes) {}
  ~BucketSnapshot() override { node_preserved_bytes_ -= preserved_bytes_; }

  // Returns true if the snapshot was taken of `state`, and is not lost. The other methods need it.
  bool IsReadable(const BucketState& state) const;
  // Limits the records to those that changed since `base`, if they are known. The first call only.
  void StartReading(const BucketState& state, ChangeCursor base);
  bool is_delta() const { return is_delta_; }
  // Appends records until `output` has `max_bytes`. Returns true once all have been appended.
  bool ReadRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);
  const SnapshotSummary& summary() const { return summary_; }

  void OnKeyChanging(const KeyTable& table, std::string_view key) override;

 private:
  bool ReadChangedRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);
  bool ReadAllRecords(const KeyTable& table, size_t max_bytes, ByteBuffer& output);

  SnapshotSummary summary_;
  // The record that each changed key had in the snapshot, or "" if it was absent.
  absl::btree_map<std::string, std::string, std::less<>> preserved_records_;
  size_t preserved_bytes_ = 0;
  size_t& node_preserved_bytes_;
  bool is_lost_ = false;
  bool has_started_ = false;
  bool is_delta_ = false;
  ScanCursor scan_cursor_;
  std::string changed_keys_;
  std::string_view unread_changed_keys_;
  absl::flat_hash_set<std::string_view> read_changed_keys_;
};

// Returns the summary of the current `state`, without a cursor.
SnapshotSummary SummarizeBucket(const BucketState& state);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_BUCKET_SNAPSHOT_H_
