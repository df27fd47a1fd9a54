// The entries of one replication link that are not known to be stable, which means synced on both
// members. A failover needs them, and the primary's undo records for them.
#ifndef PAIRKV_REPLICATION_ENTRY_WINDOW_H_
#define PAIRKV_REPLICATION_ENTRY_WINDOW_H_

#include <map>
#include <string_view>
#include <vector>

#include "absl/strings/cord.h"
#include "common/byte_buffer.h"

namespace pairkv {

// One queue for all buckets of the link, so that a write touches no memory of its own bucket. The
// records of each bucket form a chain from the newest to the oldest.
class EntryWindow {
 public:
  using Offset = uint64_t;  // Counts all bytes ever added, from 1. 0 refers to no record.
  struct Record {
    std::string_view entry;
    absl::Cord undo_record;  // Empty if the entry is not revocable.
  };

  Offset end_offset() const { return start_offset_ + records_.size(); }
  bool Contains(Offset offset) const { return offset >= start_offset_; }

  // Returns the offset of the new record. `previous_offset` is that of its bucket's last one.
  // The undo record is `undo_prefix` followed by `undo_suffix`.
  Offset AddRecord(Offset previous_offset, std::string_view entry, absl::Cord undo_prefix,
                   std::string_view undo_suffix);
  // Drops the records before `offset`, which was once end_offset(). Returns their size.
  size_t TrimRecords(Offset offset);
  // Returns the chain that ends at `last_offset`, oldest first. It is valid until the next change.
  std::vector<Record> ListRecords(Offset last_offset) const;

 private:
  struct Header {
    Offset previous_offset = 0;
    size_t entry_bytes = 0;
    size_t undo_bytes = 0;
  };

  ByteBuffer records_;
  std::map<Offset, absl::Cord> undo_prefixes_;  // `undo_bytes` does not count them.
  Offset start_offset_ = 1;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_ENTRY_WINDOW_H_
