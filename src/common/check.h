// Invariant checks, enabled in every build.
#ifndef PAIRKV_COMMON_CHECK_H_
#define PAIRKV_COMMON_CHECK_H_

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace pairkv {

// Sets the text that a failed check prints for this thread, such as the node or the seed.
void SetCheckContext(std::string context);

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view details);

}  // namespace pairkv

// Aborts with a formatted message unless `condition` holds. Not for validating input.
#define PAIRKV_CHECK(condition, ...)                                                          \
  do {                                                                                        \
    if (!(condition)) [[unlikely]] {                                                          \
      ::pairkv::AbortOnFailedCheck(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                         \
  } while (false)

#endif  // PAIRKV_COMMON_CHECK_H_
