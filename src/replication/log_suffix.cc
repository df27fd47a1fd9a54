#include "replication/log_suffix.h"

#include "replication/local_record.h"
#include "store/log_entry.h"

namespace pairkv {
namespace {

// Moves `position` past `entry`. Returns false, and changes nothing, if a suffix cannot hold it.
bool AdvancePosition(CopyPosition& position, std::string_view entry) {
  if (entry.empty() || IsLocalRecord(entry)) return false;
  if (static_cast<EntryType>(entry.front()) == EntryType::kMarker) {
    MarkerEntry marker;
    if (!Decode(entry.substr(1), marker) || marker.is_forced) return false;
    position.marker_epoch = marker.epoch;
  }
  ++position.index;
  return true;
}

}  // namespace

std::optional<std::string_view> SuffixView::PopEntry() {
  Decoder decoder(entries);
  std::string_view entry;
  if (!decoder.Read(entry) || !AdvancePosition(start, entry)) return std::nullopt;
  entries = decoder.remaining();
  return entry;
}

std::optional<SuffixView> SuffixView::FindPartAfter(CopyPosition position) const {
  SuffixView part = *this;
  while (part.start != position) {
    if (!part.PopEntry()) return std::nullopt;
  }
  return part;
}

SuffixView SuffixView::GetLastPart(size_t max_bytes) const {
  SuffixView part = *this;
  while (part.entries.size() > max_bytes && part.PopEntry()) continue;
  return part;
}

std::optional<CopyPosition> SuffixView::ComputeEnd() const {
  SuffixView part = *this;
  while (!part.entries.empty()) {
    if (!part.PopEntry()) return std::nullopt;
  }
  return part.start;
}

bool LogSuffix::AppendEntry(std::string_view entry) {
  if (!AdvancePosition(end_, entry)) return false;
  Encoder(entries_).Write(entry);
  return true;
}

bool LogSuffix::TrimEntries(CopyPosition position) {
  const std::optional<SuffixView> part = view().FindPartAfter(position);
  if (!part) return false;
  entries_.Consume(entries_.size() - part->entries.size());
  start_ = position;
  return true;
}

}  // namespace pairkv
