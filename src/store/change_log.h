// The changes that a bucket has applied and the feed's reader has not acknowledged.
#ifndef PAIRKV_STORE_CHANGE_LOG_H_
#define PAIRKV_STORE_CHANGE_LOG_H_

#include <string_view>

#include "store/block_queue.h"
#include "store/change_record.h"

namespace pairkv {

// A queue of ChangeRecords. It is part of the replicated state. Its first cache line has all that
// an append reads.
struct alignas(kCacheLineBytes) ChangeLog {
  struct Header {
    FeedSettings settings;
    FeedCursor start;  // Of the first record.
    // While the feed is on, every change that was applied above this client version has a record.
    uint64_t dropped_version = 0;
    PAIRKV_FIELDS(settings, start, dropped_version)
  };

  FeedCursor GetEnd() const { return {header.start.stream_id, header.start.offset + bytes.size()}; }
  void AppendRecord(ChangeRecord record);
  // Returns the entry that drops the records which begin within the first `byte_count` bytes.
  TrimChangesEntry BuildTrim(size_t byte_count) const;
  // Returns the time of the first record, or 0.
  uint64_t GetOldestTimeMs() const;

  Header header;
  BlockQueue bytes;  // Whole records. The encoder of an image shares their memory.
};

// Collects the mutations of the next record. It is empty between two entries. An allocation for
// each record would miss the cache.
inline thread_local ByteBuffer changed_keys_buffer;

// Steps through the records of a ChangeLog, which must not change meanwhile.
class ChangeScanner {
 public:
  // `offset` is a FeedCursor::offset within `log`. If no record begins there, the times and sizes
  // are arbitrary.
  ChangeScanner(const ChangeLog& log, uint64_t offset);

  // These two describe the current record. At the end of the log, they stay as they are.
  uint64_t end_offset() const { return end_offset_; }
  uint64_t time_ms() const { return time_ms_; }  // The highest so far.
  // Returns false at the end of the log.
  bool Advance();

 private:
  const ChangeLog* log_;
  uint64_t end_offset_;
  uint64_t time_ms_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_CHANGE_LOG_H_
