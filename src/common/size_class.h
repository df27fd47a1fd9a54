// The block sizes of mimalloc, so that rounding an allocation up to one wastes nothing: multiples
// of 16 bytes up to 128, and then four sizes for each power of two.
#ifndef PAIRKV_COMMON_SIZE_CLASS_H_
#define PAIRKV_COMMON_SIZE_CLASS_H_

#include <algorithm>
#include <bit>
#include <cstddef>

namespace pairkv {

struct SizeClass {
  size_t index = 0;  // Consecutive from 0.
  size_t block_bytes = 0;
};

// Returns the smallest class whose blocks hold `byte_count` bytes.
constexpr SizeClass GetSizeClass(size_t byte_count) {
  const size_t last_offset = std::max<size_t>(byte_count, 1) - 1;
  const auto step_shift = static_cast<size_t>(std::bit_width(last_offset | 127U)) - 3;
  const size_t step_index = last_offset >> step_shift;
  return {4 * (step_shift - 4) + step_index, (step_index + 1) << step_shift};
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_SIZE_CLASS_H_
