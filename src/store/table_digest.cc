#include "store/table_digest.h"

#include <limits>

#include "protocol/keys.h"

namespace pairkv {

bool TableDigest::Advance(const KeyTable& table, size_t byte_count) {
  const RecordSet& records = table.records();
  for (const std::string& key : changed_keys_) {
    if (const Record* record = records.Find(key, records.HashKey(key))) sum_ += HashRecord(*record);
  }
  changed_keys_.clear();
  for (size_t added_bytes = 0; added_bytes < byte_count && !cursor_.is_at_end;) {
    records.Scan(cursor_, [&](const Record& record) {
      sum_ += HashRecord(record);
      added_bytes += buffer_.size();
      return added_bytes < byte_count;
    });
  }
  return cursor_.is_at_end;
}

uint64_t TableDigest::Finish(const KeyTable& table) {
  Advance(table, std::numeric_limits<size_t>::max());
  return sum_ + table.last_delete_version();
}

void TableDigest::RemoveRecord(const KeyTable& table, std::string_view key) {
  const uint64_t hash = table.records().HashKey(key);
  if (!cursor_.HasPassed(hash) || !changed_keys_.emplace(key).second) return;
  if (const Record* record = table.records().Find(key, hash)) sum_ -= HashRecord(*record);
}

uint64_t TableDigest::HashRecord(const Record& record) {
  buffer_.Clear();
  EncodeRecord(record, buffer_);
  return HashBytes(buffer_.view());
}

}  // namespace pairkv
