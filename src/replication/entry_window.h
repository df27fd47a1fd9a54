// The entries of one replication link that are not known to be stable, which means synced on both
// members. A failover needs them, and the primary's undo records for them.
#ifndef PAIRKV_REPLICATION_ENTRY_WINDOW_H_
#define PAIRKV_REPLICATION_ENTRY_WINDOW_H_

#include <deque>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "absl/strings/cord.h"
#include "common/byte_buffer.h"
#include "common/memory_pool.h"
#include "replication/messages.h"

namespace pairkv {

// One queue for all buckets of the link, so that a write touches no memory of its own bucket. The
// records of each bucket form a chain from the newest to the oldest.
//
// The queue has one block for each batch. A block holds the batch's items as they are sent, so the
// window and the batch share the only copy of an entry.
class EntryWindow {
 public:
  using Offset = uint64_t;  // Counts the bytes of all records, from 1. 0 refers to no record.
  struct Record {
    std::string_view entry;
    absl::Cord undo_record;  // Empty if the entry is not revocable.
  };
  class Block {
   public:
    std::string_view items() const { return items_.view(); }
    Offset end_offset() const { return start_offset_ + records_.size(); }

   private:
    friend class EntryWindow;
    size_t GetAllocatedBytes() const {
      return items_.capacity() + records_.capacity() + undo_prefix_bytes_;
    }

    Offset start_offset_ = 1;
    ByteBuffer items_;
    ByteBuffer records_;                          // Each is a Header, and an undo record's suffix.
    std::map<Offset, absl::Cord> undo_prefixes_;  // By the offset of their records.
    size_t undo_prefix_bytes_ = 0;
  };

  explicit EntryWindow(MemoryPool& pool) : account_(pool) {}

  Offset end_offset() const { return open_->end_offset(); }
  bool Contains(Offset offset) const { return offset >= start_offset_; }
  size_t open_item_bytes() const { return open_->items_.size(); }

  // Adds an item without an entry to the open block.
  void AddItem(const BatchItem& item) { Encoder(open_->items_).Write(item); }
  // Adds an item with an entry, and returns the offset of its record. `previous_offset` is that of
  // its bucket's last one. The undo record is `undo_prefix` followed by `undo_suffix`.
  Offset AddRecord(Offset previous_offset, const BatchItem& item, absl::Cord undo_prefix,
                   std::string_view undo_suffix);
  // Ends the open block, and returns it. It is charged until the caller has passed it to
  // ReleaseBlock and its records are trimmed.
  [[nodiscard]] std::shared_ptr<Block> SealBlock();
  void ReleaseBlock(std::shared_ptr<Block> block);
  // Drops the blocks up to `offset`, which is the end of a sealed one. Returns their size.
  size_t TrimRecords(Offset offset);
  // Returns the chain that ends at `last_offset`, oldest first. It is valid until the next change.
  std::vector<Record> ListRecords(Offset last_offset) const;

 private:
  struct Header {
    Offset previous_offset = 0;
    size_t entry_end = 0;  // In Block::items_.
    size_t entry_bytes = 0;
    size_t undo_bytes = 0;  // Without the prefix.
  };

  const Block& FindBlock(Offset offset) const;
  void UpdateCharge() { account_.SetBytes(sealed_bytes_ + open_->GetAllocatedBytes()); }

  std::shared_ptr<Block> open_ = std::make_shared<Block>();
  Offset start_offset_ = 1;  // Of the first of `sealed_`, or else of `open_`.
  size_t sealed_bytes_ = 0;  // Allocated by `sealed_`, and by the blocks that only batches hold.
  MemoryAccount account_;
  std::deque<std::shared_ptr<Block>> sealed_;  // Each has records.
  std::vector<std::shared_ptr<Block>> free_blocks_;
  size_t free_bytes_ = 0;  // Allocated by `free_blocks_`.
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_ENTRY_WINDOW_H_
