// The value of a hash key that is too large for a PackedHash.
#ifndef PAIRKV_STORE_HASH_VALUE_H_
#define PAIRKV_STORE_HASH_VALUE_H_

#include <optional>
#include <string>
#include <string_view>

#include "absl/container/btree_map.h"
#include "store/encoded_size.h"

namespace pairkv {

class HashValue {
 public:
  // absl::string_view is not std::string_view in Debian's build, so the comparator is explicit.
  using Fields = absl::btree_map<std::string, std::string, std::less<>>;

  // What one field counts against kMaxValueBytes.
  static size_t ComputeFieldBytes(std::string_view field, std::string_view value) {
    return field.size() + value.size() + 2;
  }

  const Fields& fields() const { return fields_; }
  size_t byte_count() const { return byte_count_; }
  // The size of the fields in an image.
  size_t encoded_byte_count() const { return encoded_byte_count_; }

  std::optional<std::string_view> Find(std::string_view field) const {
    const auto iterator = fields_.find(field);
    if (iterator == fields_.end()) return std::nullopt;
    return iterator->second;
  }

  void Put(std::string_view field, std::string_view value) {
    const auto [iterator, is_new] = fields_.try_emplace(std::string(field));
    if (!is_new) SubtractField(field, iterator->second);
    iterator->second = std::string(value);
    AddField(field, value);
  }

  // Ignores an existing `field`. Takes constant time if `field` follows all others.
  void Append(std::string_view field, std::string_view value) {
    const size_t field_count = fields_.size();
    fields_.try_emplace(fields_.end(), std::string(field), value);
    if (fields_.size() > field_count) AddField(field, value);
  }

  void Erase(std::string_view field) {
    const auto iterator = fields_.find(field);
    if (iterator == fields_.end()) return;
    SubtractField(field, iterator->second);
    fields_.erase(iterator);
  }

 private:
  void AddField(std::string_view field, std::string_view value) {
    byte_count_ += ComputeFieldBytes(field, value);
    encoded_byte_count_ += GetStringBytes(field.size()) + GetStringBytes(value.size());
  }
  void SubtractField(std::string_view field, std::string_view value) {
    byte_count_ -= ComputeFieldBytes(field, value);
    encoded_byte_count_ -= GetStringBytes(field.size()) + GetStringBytes(value.size());
  }

  Fields fields_;
  size_t byte_count_ = 0;
  size_t encoded_byte_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_HASH_VALUE_H_
