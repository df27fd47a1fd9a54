// Settings of an experiment, which a script changes while the processes run.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

namespace pairkv {
inline int32_t GetKnob(int index) {
  static const volatile int32_t* const knobs = [] {
    static const int32_t defaults[16] = {24, 2000, 1, 2000, 1, 0, 16, 0, 5};
    const char* path = std::getenv("PAIRKV_KNOBS");
    if (path == nullptr) return defaults;
    return static_cast<const int32_t*>(mmap(nullptr, 64, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return knobs[index];
}
}  // namespace pairkv
