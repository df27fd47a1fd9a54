#include "common/codec.h"

#include <bit>
#include <cstring>

namespace pairkv {

Decoder::Varint Decoder::ParseLongVarint(const char* next, const char* end) {
  static_assert(std::endian::native == std::endian::little);
  uint64_t value = 0;
  unsigned shift = 0;
  if (end - next >= static_cast<ptrdiff_t>(sizeof(value))) {
    std::memcpy(&value, next, sizeof(value));
    if ((value & 0x8000U) == 0) return {(value & 0x7FU) | (value & 0x7F00U) >> 1U, next + 2};
    // Joins the 7-bit groups of up to 8 bytes without a branch for each.
    const uint64_t stop_bits = ~value & 0x8080'8080'8080'8080U;
    value &= stop_bits ^ (stop_bits - 1);
    value = (value & 0x007F'007F'007F'007FU) | (value & 0x7F00'7F00'7F00'7F00U) >> 1U;
    value = (value & 0x0000'3FFF'0000'3FFFU) | (value & 0x3FFF'0000'3FFF'0000U) >> 2U;
    value = (value & 0x0000'0000'0FFF'FFFFU) | (value & 0x0FFF'FFFF'0000'0000U) >> 4U;
    if (stop_bits != 0) return {value, next + std::countr_zero(stop_bits) / 8 + 1};
    next += sizeof(value);
    shift = 7 * sizeof(value);
  }
  for (; shift < 64 && next != end; shift += 7) {
    const auto byte = static_cast<uint8_t>(*next++);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return {value, next};
  }
  return {};
}

}  // namespace pairkv
