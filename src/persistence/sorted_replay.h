// Passes the records of the log to its delegate, grouped by bucket.
#ifndef PAIRKV_PERSISTENCE_SORTED_REPLAY_H_
#define PAIRKV_PERSISTENCE_SORTED_REPLAY_H_

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "persistence/log_format.h"
#include "persistence/write_ahead_log.h"

namespace pairkv {

absl::Status MakeRecordError(BucketId bucket, LogPosition position);

// In the order of the log, each entry would find its bucket outside the cache. See
// journal/restart.md.
class SortedReplay {
 public:
  explicit SortedReplay(WriteAheadLog::Delegate& delegate) : delegate_(delegate) {}

  // `record` is an entry, an image or a drop. Its bytes stay valid until ReplayAddedRecords.
  void AddRecord(const LogRecord& record, LogPosition position);
  void ReplayAddedRecords();
  void DropAllBuckets();

  // Reports a malformed record that no image or drop has superseded. The entries of a bucket whose
  // image was in a released segment are such records until its next image.
  absl::Status GetFirstError() const;

 private:
  struct BucketProgress {
    BucketId bucket = 0;
    uint32_t added_count = 0;    // Of its elements of `added_` that are not superseded.
    uint32_t first_index = 0;    // Its earlier elements of `added_` are superseded.
    uint32_t sorted_offset = 0;  // Of its next element of `sorted_entries_`.
    std::optional<LogPosition> malformed_position;
  };
  struct AddedEntry {
    std::string_view bytes;
    LogPosition position = 0;
    uint32_t bucket_index = 0;  // In `buckets_`.
  };

  WriteAheadLog::Delegate& delegate_;
  absl::flat_hash_map<BucketId, uint32_t> bucket_indexes_;
  std::vector<BucketProgress> buckets_;
  std::vector<AddedEntry> added_;
  std::vector<std::string_view> sorted_entries_;
  std::vector<LogPosition> sorted_positions_;
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_SORTED_REPLAY_H_
