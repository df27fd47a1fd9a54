#include "store/packed_hash.h"

#include <algorithm>

#include "store/encoded_size.h"

namespace pairkv {

std::optional<std::string_view> PackedHash::Parse(std::string_view input, size_t field_count) {
  if (field_count > kMaxFieldCount) return std::nullopt;
  input = input.substr(0, kMaxBytes);
  Decoder decoder(input);
  std::optional<std::string_view> previous_field;
  for (size_t index = 0; index < field_count; ++index) {
    std::string_view field;
    std::string_view value;
    if (!decoder.Read(field, value) || field <= previous_field) return std::nullopt;
    previous_field = field;
  }
  return input.substr(0, input.size() - decoder.remaining().size());
}

size_t PackedHash::CountFields() const {
  size_t field_count = 0;
  ForEach([&](std::string_view /*field*/, std::string_view /*value*/) { ++field_count; });
  return field_count;
}

std::optional<PackedHash::Edit> PackedHash::Change(std::string_view field,
                                                   std::optional<std::string_view> value,
                                                   Buffer& buffer) const {
  const Location location = Locate(field);
  char* next = buffer.data();
  if (value) {
    const size_t byte_count = location.before.size() + GetStringBytes(field.size()) +
                              GetStringBytes(value->size()) + location.after.size();
    if (byte_count > kMaxBytes || (!location.value && CountFields() == kMaxFieldCount)) {
      return std::nullopt;
    }
    next = WriteString(WriteString(next, field), *value);
  }
  next = std::copy(location.after.begin(), location.after.end(), next);
  return Edit{location.before, {buffer.data(), next}};
}

PackedHash::Location PackedHash::Locate(std::string_view field) const {
  for (Decoder decoder(bytes_); !decoder.empty();) {
    const std::string_view remainder = decoder.remaining();
    std::string_view each_field;
    std::string_view value;
    decoder.Read(each_field, value);
    const int order = each_field.compare(field);
    if (order < 0) continue;
    const std::string_view before = bytes_.substr(0, bytes_.size() - remainder.size());
    return order == 0 ? Location{before, value, decoder.remaining()}
                      : Location{before, std::nullopt, remainder};
  }
  return {.before = bytes_};
}

}  // namespace pairkv
