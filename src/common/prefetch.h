// A cache prefetch of a range of bytes.
#ifndef PAIRKV_COMMON_PREFETCH_H_
#define PAIRKV_COMMON_PREFETCH_H_

#include <cstddef>

namespace pairkv {

inline constexpr size_t kCacheLineBytes = 64;

// `address` need not be valid.
inline void PrefetchBytes(const void* address, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_PREFETCH_H_
