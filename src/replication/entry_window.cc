#include "replication/entry_window.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pairkv {

EntryWindow::Offset EntryWindow::AddRecord(Offset previous_offset, std::string_view entry,
                                           ByteBuffer& undo_record) {
  const Offset offset = end_offset();
  if (undo_record.size() > kMaxIdleBufferBytes) [[unlikely]] {
    large_undo_records_[offset] = std::exchange(undo_record, {});
  }
  records_.AppendObject(Header{previous_offset, entry.size(), undo_record.size()});
  records_.Append(entry);
  records_.Append(undo_record.view());
  return offset;
}

size_t EntryWindow::TrimRecords(Offset offset) {
  if (offset <= start_offset_) return 0;
  const size_t byte_count = offset - std::exchange(start_offset_, offset);
  records_.Consume(byte_count);
  if (!large_undo_records_.empty()) [[unlikely]] {
    large_undo_records_.erase(large_undo_records_.begin(), large_undo_records_.lower_bound(offset));
  }
  if (records_.capacity() > std::max(kMaxIdleBufferBytes, 8 * records_.size())) {
    records_.Reallocate(records_.size());
  }
  return byte_count;
}

std::vector<EntryWindow::Record> EntryWindow::ListRecords(Offset last_offset) const {
  std::vector<Record> chain;
  for (Header header{last_offset}; Contains(header.previous_offset);) {
    std::string_view bytes = records_.view().substr(header.previous_offset - start_offset_);
    const auto large = large_undo_records_.find(header.previous_offset);
    std::memcpy(&header, bytes.data(), sizeof(header));
    bytes.remove_prefix(sizeof(header));
    chain.push_back({bytes.substr(0, header.entry_bytes),
                     large != large_undo_records_.end()
                         ? large->second.view()
                         : bytes.substr(header.entry_bytes, header.undo_bytes)});
  }
  std::reverse(chain.begin(), chain.end());
  return chain;
}

}  // namespace pairkv
