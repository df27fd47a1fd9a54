// The changes that a bucket has applied and the feed's reader has not acknowledged.
#ifndef PAIRKV_STORE_CHANGE_LOG_H_
#define PAIRKV_STORE_CHANGE_LOG_H_

#include <string_view>

#include "absl/strings/cord.h"
#include "store/change_record.h"

namespace pairkv {

// A queue of ChangeRecords. It is part of the replicated state.
struct ChangeLog {
  struct Header {
    FeedSettings settings;
    FeedCursor start;  // Of the first record.
    // While the feed is on, every change that was applied above this client version has a record.
    uint64_t dropped_version = 0;
    PAIRKV_FIELDS(settings, start, dropped_version)
  };

  FeedCursor GetEnd() const { return {header.start.stream_id, header.start.offset + bytes.size()}; }
  void AppendRecord(const ChangeRecord& record);
  // Returns the entry that drops the records which begin within the first `byte_count` bytes.
  TrimChangesEntry BuildTrim(size_t byte_count) const;
  // Returns the time of the first record, or 0.
  uint64_t GetOldestTimeMs() const;

  Header header;
  absl::Cord bytes;  // Whole records. The encoder of an image shares their memory.
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_CHANGE_LOG_H_
