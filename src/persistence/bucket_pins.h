// The oldest record that recovery needs for each bucket: its last image, or else its first entry.
#ifndef PAIRKV_PERSISTENCE_BUCKET_PINS_H_
#define PAIRKV_PERSISTENCE_BUCKET_PINS_H_

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "persistence/log_format.h"

namespace pairkv {

class BucketPins {
 public:
  struct Pin {
    LogPosition position = 0;
    BucketId bucket = 0;
  };

  // Accounts for a record that starts at `position`.
  void AddRecord(const LogRecord& record, LogPosition position) {
    if (record.type == RecordType::kIdentity) return;
    if (record.bucket < is_pinned_.size()) {
      if (record.type == RecordType::kEntry && is_pinned_[record.bucket]) return;
      is_pinned_[record.bucket] = record.type != RecordType::kDrop;
    }
    if (const auto found = positions_.find(record.bucket); found != positions_.end()) {
      if (record.type == RecordType::kEntry) return;
      buckets_.erase(found->second);
      positions_.erase(found);
    }
    if (record.type == RecordType::kDrop) return;
    positions_.emplace(record.bucket, position);
    buckets_.emplace(position, record.bucket);
  }

  LogPosition GetOldestPosition(LogPosition default_position) const {
    return buckets_.empty() ? default_position : buckets_.begin()->first;
  }
  // Returns the oldest pin at or after `position`.
  std::optional<Pin> FindFirst(LogPosition position) const {
    const auto found = buckets_.lower_bound(position);
    if (found == buckets_.end()) return std::nullopt;
    return Pin{found->first, found->second};
  }
  // Accounts for a batch at `position`, whose own pins are `batch_pins`.
  void AddBatch(const BucketPins& batch_pins, LogPosition position) {
    for (const auto& [offset, bucket] : batch_pins.buckets_) {
      AddRecord({RecordType::kImage, bucket}, position + offset);
    }
  }

 private:
  // Small enough to stay in the cache, unlike `positions_`. Its size is fixed, because a bucket ID
  // from a log is not validated yet.
  std::vector<bool> is_pinned_ = std::vector<bool>(kMaxBucketCount);
  absl::flat_hash_map<BucketId, LogPosition> positions_;
  absl::btree_map<LogPosition, BucketId> buckets_;
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_BUCKET_PINS_H_
