// Cache prefetches.
#ifndef PAIRKV_COMMON_PREFETCH_H_
#define PAIRKV_COMMON_PREFETCH_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace pairkv {

inline constexpr size_t kCacheLineBytes = 64;
// The hardware follows on in a longer run of bytes.
inline constexpr size_t kMaxPrefetchBytes = 2048;

// Starts to load each cache line that overlaps the `byte_count` bytes at `address`, which need not
// be valid. Use this instead of __builtin_prefetch: GCC considers a function that only prefetches
// to have no effect, and removes the calls to it.
inline void PrefetchBytes(const void* address, size_t byte_count) {
  // Integers, because pointer arithmetic on null or beyond an object is undefined.
  const auto begin = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = begin & ~(kCacheLineBytes - 1); line < begin + byte_count;
       line += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");                                   // The effect that keeps the call.
  }
}

inline void PrefetchString(std::string_view bytes) {
  PrefetchBytes(bytes.data(), std::min(bytes.size(), kMaxPrefetchBytes));
}

template <typename T>
void PrefetchObject(const T* object) {
  PrefetchBytes(object, sizeof(T));
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_PREFETCH_H_
