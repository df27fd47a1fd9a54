#include "replication/entry_window.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pairkv {

EntryWindow::Offset EntryWindow::AddRecord(Offset previous_offset, const Record& record) {
  const Offset offset = end_offset();
  records_.AppendObject(Header{previous_offset, record.entry.size(), record.undo_record.size()});
  records_.Append(record.entry);
  records_.Append(record.undo_record);
  return offset;
}

size_t EntryWindow::TrimRecords(Offset offset) {
  if (offset <= start_offset_) return 0;
  const size_t byte_count = offset - std::exchange(start_offset_, offset);
  records_.Consume(byte_count);
  if (records_.capacity() > std::max(kMaxIdleBufferBytes, 8 * records_.size())) {
    records_.Reallocate(records_.size());
  }
  return byte_count;
}

std::vector<EntryWindow::Record> EntryWindow::ListRecords(Offset last_offset) const {
  std::vector<Record> chain;
  for (Header header{last_offset}; Contains(header.previous_offset);) {
    std::string_view bytes = records_.view().substr(header.previous_offset - start_offset_);
    std::memcpy(&header, bytes.data(), sizeof(header));
    bytes.remove_prefix(sizeof(header));
    chain.push_back(
        {bytes.substr(0, header.entry_bytes), bytes.substr(header.entry_bytes, header.undo_bytes)});
  }
  std::reverse(chain.begin(), chain.end());
  return chain;
}

}  // namespace pairkv
