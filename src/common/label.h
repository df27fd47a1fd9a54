// The comparison of labels that name a failure domain, such as a host.
#ifndef PAIRKV_COMMON_LABEL_H_
#define PAIRKV_COMMON_LABEL_H_

#include <string>
#include <string_view>

#include "absl/strings/ascii.h"

namespace pairkv {

// Two labels name the same domain if their results are equal. As in a host name, letter case and a
// final dot have no meaning, nor has surrounding white space. Labels are stored as they were typed.
inline std::string NormalizeLabel(std::string_view label) {
  std::string result(label);
  absl::StripAsciiWhitespace(&result);
  if (result.ends_with('.')) result.pop_back();
  absl::AsciiStrToLower(&result);
  return result;
}

inline bool AreLabelsEqual(std::string_view first, std::string_view second) {
  return NormalizeLabel(first) == NormalizeLabel(second);
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_LABEL_H_
