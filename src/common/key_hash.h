// Lets an Abseil hash table with std::string keys be searched by std::string_view.
#ifndef PAIRKV_COMMON_KEY_HASH_H_
#define PAIRKV_COMMON_KEY_HASH_H_

#include <functional>
#include <string_view>

namespace pairkv {

// Debian's absl::string_view is a type of its own, so the default hash does not take the other.
struct KeyHash : std::hash<std::string_view> {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_KEY_HASH_H_
