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

// Use this instead of __builtin_prefetch: GCC considers a function that only prefetches to have no
// effect, and removes the calls to it.
inline void PrefetchLine(uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<void*>(address));  // NOLINT(performance-no-int-to-ptr)
  asm volatile("");                                      // The effect that keeps the call.
}

// Starts to load each cache line that overlaps the `byte_count` bytes at `address`, which need not
// be valid.
inline void PrefetchBytes(const void* address, size_t byte_count) {
  // Integers, because pointer arithmetic on null or beyond an object is undefined.
  const auto begin = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = begin & ~(kCacheLineBytes - 1); line < begin + byte_count;
       line += kCacheLineBytes) {
    PrefetchLine(line);
  }
}

inline void PrefetchString(std::string_view bytes) {
  PrefetchBytes(bytes.data(), std::min(bytes.size(), kMaxPrefetchBytes));
}

// As PrefetchBytes, with one instruction for each line.
template <typename T>
void PrefetchObject(const T* object) {
  constexpr size_t kLastOffset = sizeof(T) - std::min(alignof(T), kCacheLineBytes);
  const auto begin = reinterpret_cast<uintptr_t>(object);
#pragma GCC unroll 16
  for (size_t offset = 0; offset < kLastOffset + kCacheLineBytes; offset += kCacheLineBytes) {
    PrefetchLine(begin + std::min(offset, kLastOffset));
  }
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_PREFETCH_H_
