#include "replication/entry_window.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace pairkv {

EntryWindow::Offset EntryWindow::AddRecord(Offset previous_offset, std::string_view entry,
                                           absl::Cord undo_prefix, std::string_view undo_suffix) {
  const Offset offset = end_offset();
  if (!undo_prefix.empty()) [[unlikely]] {
    undo_prefixes_[offset] = std::move(undo_prefix);
  }
  records_.AppendObject(Header{previous_offset, entry.size(), undo_suffix.size()});
  records_.Append(entry);
  records_.Append(undo_suffix);
  return offset;
}

size_t EntryWindow::TrimRecords(Offset offset) {
  if (offset <= start_offset_) return 0;
  const size_t byte_count = offset - std::exchange(start_offset_, offset);
  records_.Consume(byte_count);
  if (!undo_prefixes_.empty()) [[unlikely]] {
    undo_prefixes_.erase(undo_prefixes_.begin(), undo_prefixes_.lower_bound(offset));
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
    const auto prefix = undo_prefixes_.find(header.previous_offset);
    std::memcpy(&header, bytes.data(), sizeof(header));
    bytes.remove_prefix(sizeof(header));
    absl::Cord undo_record = prefix != undo_prefixes_.end() ? prefix->second : absl::Cord();
    undo_record.Append(absl::string_view(bytes.data() + header.entry_bytes, header.undo_bytes));
    chain.push_back({bytes.substr(0, header.entry_bytes), std::move(undo_record)});
  }
  std::reverse(chain.begin(), chain.end());
  return chain;
}

}  // namespace pairkv
