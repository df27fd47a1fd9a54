#include "store/key_page.h"

#include <algorithm>
#include <limits>

#include "protocol/keys.h"

namespace pairkv {

KeyPageBuilder::KeyPageBuilder(const KeyTable& table, uint32_t min_hash) : min_hash_(min_hash) {
  // A page is a fixed share of the bucket, so that a whole scan reads the table a bounded number
  // of times.
  constexpr size_t kMaxPageCount = 16;
  constexpr size_t kMinPageBytes = size_t{4} << 20U;
  const uint64_t page_count =
      std::clamp<size_t>(table.byte_count() / kMinPageBytes, 1, kMaxPageCount);
  constexpr uint64_t kHashCount = uint64_t{std::numeric_limits<uint32_t>::max()} + 1;
  end_hash_ = std::min(kHashCount, min_hash + kHashCount / page_count + 1);
  page_.next_hash = static_cast<uint32_t>(end_hash_ % kHashCount);
}

bool KeyPageBuilder::Advance(const KeyTable& table) {
  // The keys of a bucket may have any distribution of hashes.
  constexpr size_t kMaxPageBytes = size_t{8} << 20U;
  constexpr size_t kSliceRecordCount = 8192;
  for (size_t record_count = 0; record_count < kSliceRecordCount && !cursor_.is_at_end;) {
    table.records().Scan(cursor_, [&](const Record& record) {
      const std::string_view key = record.GetKey();
      const auto hash = static_cast<uint32_t>(HashBytes(key));
      if (hash >= min_hash_ && hash < end_hash_ && !IsTokenKey(key)) {
        page_.items.push_back({std::string(UnescapeKey(key)), record.GetView().type});
        key_bytes_ += key.size();
        while (key_bytes_ > kMaxPageBytes && end_hash_ > min_hash_ + 1) HalveRange();
      }
      return ++record_count < kSliceRecordCount;
    });
  }
  return cursor_.is_at_end;
}

void KeyPageBuilder::HalveRange() {
  end_hash_ = (min_hash_ + end_hash_) / 2;
  page_.next_hash = static_cast<uint32_t>(end_hash_);
  std::erase_if(page_.items, [&](const KeyPage::Item& item) {
    std::string key = item.key;
    EscapeKey(key);
    if (static_cast<uint32_t>(HashBytes(key)) < end_hash_) return false;
    key_bytes_ -= key.size();
    return true;
  });
}

KeyPage BuildKeyPage(const KeyTable& table, uint32_t min_hash) {
  KeyPageBuilder builder(table, min_hash);
  while (!builder.Advance(table)) {
  }
  return builder.page();
}

}  // namespace pairkv
