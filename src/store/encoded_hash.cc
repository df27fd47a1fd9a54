#include "store/encoded_hash.h"

#include "common/codec.h"
#include "pairkv/operation.h"

namespace pairkv {

std::optional<HashSize> MeasureEncodedHash(std::string_view encoded) {
  if (encoded.empty()) return std::nullopt;
  HashSize size;
  Decoder decoder(encoded);
  for (std::string_view previous_field, field, value; !decoder.empty(); previous_field = field) {
    if (!decoder.Read(field, value) || field.size() > kMaxKeyBytes ||
        (size.field_count > 0 && field <= previous_field)) {
      return std::nullopt;
    }
    ++size.field_count;
    size.value_bytes += HashValue::ComputeFieldBytes(field, value);
  }
  return size;
}

std::unique_ptr<HashValue> DecodeHash(std::string_view encoded) {
  auto hash = std::make_unique<HashValue>();
  Decoder decoder(encoded);
  for (std::string_view field, value; decoder.Read(field, value);) hash->Append(field, value);
  return hash;
}

}  // namespace pairkv
