// How a node's event loop thread gets its memory. See journal/memory.md.
#ifndef PAIRKV_CLI_HEAP_H_
#define PAIRKV_CLI_HEAP_H_

#include <cstddef>

namespace pairkv {

// Puts the later allocations of the calling thread in transparent huge pages, which another thread
// touches first. Those never return to the system, so short-lived bytes get a heap of their own.
// Call it once. It does nothing in a build with a sanitizer.
void EnableHugePages();

// Gives later threads smaller stacks if untouched memory counts against a limit. It does nothing in
// a build with a sanitizer.
void LimitThreadStacks();

inline constexpr size_t kCodeAndStackBytes = size_t{32} << 20U;

// A ProcessMemoryMeter for the calling thread's heap, plus kCodeAndStackBytes. Returns 0 under a
// sanitizer.
size_t MeasureProcessMemory(size_t min_resident_bytes);

}  // namespace pairkv

#endif  // PAIRKV_CLI_HEAP_H_
