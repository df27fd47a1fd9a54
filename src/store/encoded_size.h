// The sizes of what Encoder writes.
#ifndef PAIRKV_STORE_ENCODED_SIZE_H_
#define PAIRKV_STORE_ENCODED_SIZE_H_

#include <bit>
#include <cstddef>
#include <cstdint>

namespace pairkv {

// For up to 64 bits, 9/64 is as good as 1/7.
constexpr size_t GetVarintBytes(uint64_t value) { return std::bit_width(value | 1U) * 9 / 64 + 1; }
constexpr size_t GetStringBytes(size_t length) { return GetVarintBytes(length) + length; }

}  // namespace pairkv

#endif  // PAIRKV_STORE_ENCODED_SIZE_H_
