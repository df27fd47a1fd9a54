// Where the records of keys get their memory.
#ifndef PAIRKV_COMMON_RECORD_MEMORY_H_
#define PAIRKV_COMMON_RECORD_MEMORY_H_

#include <cstddef>
#include <memory>

namespace pairkv {

// A program may replace both functions, so that short-lived objects do not fill the gaps between
// millions of records, where each would need a TLB entry of its own. Either `free` takes the blocks
// of either `allocate`. `byte_count` is the size of a SizeClass.
struct RecordMemory {
  char* (*allocate)(size_t byte_count) = [](size_t byte_count) {
    return std::allocator<char>().allocate(byte_count);
  };
  void (*free)(char* block, size_t byte_count) = [](char* block, size_t byte_count) {
    std::allocator<char>().deallocate(block, byte_count);
  };
};

constinit inline thread_local RecordMemory record_memory;

}  // namespace pairkv

#endif  // PAIRKV_COMMON_RECORD_MEMORY_H_
