// The text form of integers in stored values and in RESP arguments.
#ifndef PAIRKV_COMMON_INTEGER_TEXT_H_
#define PAIRKV_COMMON_INTEGER_TEXT_H_

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace pairkv {

// Accepts only the canonical decimal form, as Redis does: no '+', spaces or leading zeros.
inline std::optional<int64_t> ParseInteger(std::string_view text) {
  if ((text.size() > 1 && text[0] == '0') || text.starts_with("-0")) return std::nullopt;
  int64_t number = 0;
  const char* const end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, number);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return number;
}

}  // namespace pairkv

#endif  // PAIRKV_COMMON_INTEGER_TEXT_H_
