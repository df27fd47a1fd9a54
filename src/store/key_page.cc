#include "store/key_page.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "protocol/keys.h"

namespace pairkv {

KeyPage BuildKeyPage(const KeyTable& table, uint32_t min_hash) {
  // A page is a fixed share of the bucket, so that a whole scan reads the table a bounded number
  // of times.
  constexpr size_t kMaxPageCount = 16;
  constexpr size_t kMinPageBytes = size_t{4} << 20U;
  const uint64_t page_count =
      std::clamp<size_t>(table.byte_count() / kMinPageBytes, 1, kMaxPageCount);
  constexpr uint64_t kHashCount = uint64_t{std::numeric_limits<uint32_t>::max()} + 1;
  const uint64_t end_hash = std::min(kHashCount, min_hash + kHashCount / page_count + 1);

  KeyPage page{{}, static_cast<uint32_t>(end_hash % kHashCount)};
  table.records().VisitAll([&](const Record& record) {
    const std::string_view key = record.GetKey();
    const auto hash = static_cast<uint32_t>(HashBytes(key));
    if (hash >= min_hash && hash < end_hash && !IsTokenKey(key)) {
      page.items.push_back({std::string(UnescapeKey(key)), record.GetView().type});
    }
  });
  std::sort(page.items.begin(), page.items.end(),
            [](const auto& left, const auto& right) { return left.key < right.key; });
  return page;
}

}  // namespace pairkv
