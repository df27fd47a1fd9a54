// A cache prefetch of a range of bytes.
#ifndef PAIRKV_COMMON_PREFETCH_H_
#define PAIRKV_COMMON_PREFETCH_H_

#include <cstddef>
#include <cstdint>

namespace pairkv {

inline constexpr size_t kCacheLineBytes = 64;

// `address` need not be valid. The offsets are added as integers, because pointer arithmetic on
// null or beyond an object is undefined.
inline void PrefetchBytes(const void* address, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(address) + offset));
  }
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_PREFETCH_H_
