// The value of an OpCode::kHashReplace: each field and its value, in ascending order of the fields.
#ifndef PAIRKV_STORE_ENCODED_HASH_H_
#define PAIRKV_STORE_ENCODED_HASH_H_

#include <memory>
#include <optional>
#include <string_view>

#include "store/hash_value.h"

namespace pairkv {

struct HashSize {
  size_t field_count = 0;
  size_t value_bytes = 0;  // What counts against kMaxValueBytes.

  // The figures are in journal/memory-limit.md.
  size_t EstimateMemoryBytes() const {
    constexpr size_t kFieldEntryBytes = 96;
    return field_count * kFieldEntryBytes + value_bytes / 8 * 9;
  }
};

// Returns nullopt if `encoded` is empty, malformed or not in order.
std::optional<HashSize> MeasureEncodedHash(std::string_view encoded);
std::unique_ptr<HashValue> DecodeHash(std::string_view encoded);

}  // namespace pairkv

#endif  // PAIRKV_STORE_ENCODED_HASH_H_
