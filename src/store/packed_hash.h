// A small hash inside its record, which saves three dependent cache misses and their allocations.
// See journal/small-hashes.md.
#ifndef PAIRKV_STORE_PACKED_HASH_H_
#define PAIRKV_STORE_PACKED_HASH_H_

#include <array>
#include <optional>
#include <string_view>

#include "common/codec.h"

namespace pairkv {

// Refers to encoded pairs of a field and its value, in the order of the fields, as in an image.
class PackedHash {
 public:
  // A lookup is linear in the first, and a write in the second.
  static constexpr size_t kMaxFieldCount = 16;
  static constexpr size_t kMaxBytes = 4096;

  using Buffer = std::array<char, kMaxBytes>;
  // The bytes after a change are `prefix`, which is the start of the old ones, and then `suffix`.
  struct Edit {
    std::string_view prefix;
    std::string_view suffix;
  };

  explicit PackedHash(std::string_view bytes) : bytes_(bytes) {}
  // Returns the first `field_count` pairs of `input`, unless they are incomplete, out of order or
  // beyond the limits.
  static std::optional<std::string_view> Parse(std::string_view input, size_t field_count);
  // `encoded` is a valid hash as in encoded_hash.h.
  static bool CanHold(std::string_view encoded) {
    return encoded.size() <= kMaxBytes && PackedHash(encoded).CountFields() <= kMaxFieldCount;
  }

  void ForEach(const auto& visit) const {
    std::string_view field;
    std::string_view value;
    for (Decoder decoder(bytes_); !decoder.empty() && decoder.Read(field, value);) {
      visit(field, value);
    }
  }
  size_t CountFields() const;
  std::optional<std::string_view> Find(std::string_view field) const { return Locate(field).value; }
  // Sets `field`, or erases it without a `value`. The suffix is in `buffer`. Returns nullopt if the
  // hash would exceed the limits.
  std::optional<Edit> Change(std::string_view field, std::optional<std::string_view> value,
                             Buffer& buffer) const;

 private:
  struct Location {
    std::string_view before;  // The pairs of the lesser fields.
    std::optional<std::string_view> value;
    std::string_view after;
  };

  Location Locate(std::string_view field) const;

  std::string_view bytes_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_PACKED_HASH_H_
