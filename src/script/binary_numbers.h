// Integers of any width and byte order, for cmsgpack and struct.
#ifndef PAIRKV_SCRIPT_BINARY_NUMBERS_H_
#define PAIRKV_SCRIPT_BINARY_NUMBERS_H_

#include <bit>
#include <cstdint>
#include <string_view>

#include "script/sandbox.h"

namespace pairkv::script {

// Bytes beyond the eighth are zero.
inline void AppendInteger(uint64_t bits, size_t byte_count, std::endian order, HeapString& output) {
  for (size_t index = 0; index < byte_count; ++index) {
    const size_t rank = order == std::endian::little ? index : byte_count - 1 - index;
    output.Append(static_cast<char>(rank < 8 ? bits >> (8 * rank) : 0));
  }
}

// Returns the low 64 bits.
inline uint64_t ReadUnsigned(std::string_view bytes, std::endian order) {
  uint64_t bits = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[order == std::endian::big ? index : bytes.size() - 1 - index];
    bits = bits << 8U | static_cast<uint8_t>(byte);
  }
  return bits;
}

inline double ReadInteger(std::string_view bytes, std::endian order, bool is_signed) {
  const uint64_t bits = ReadUnsigned(bytes, order);
  if (!is_signed) return static_cast<double>(bits);
  const size_t shift = bytes.empty() || bytes.size() >= 8 ? 0 : 64 - 8 * bytes.size();
  return static_cast<double>(static_cast<int64_t>(bits << shift) >> shift);
}

// `byte_count` is that of a float or a double.
inline void AppendFloat(double number, size_t byte_count, std::endian order, HeapString& output) {
  AppendInteger(byte_count == sizeof(float) ? std::bit_cast<uint32_t>(static_cast<float>(number))
                                            : std::bit_cast<uint64_t>(number),
                byte_count, order, output);
}

inline double ReadFloat(std::string_view bytes, std::endian order) {
  const uint64_t bits = ReadUnsigned(bytes, order);
  return bytes.size() == sizeof(float) ? std::bit_cast<float>(static_cast<uint32_t>(bits))
                                       : std::bit_cast<double>(bits);
}

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_BINARY_NUMBERS_H_
