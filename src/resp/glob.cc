#include "resp/glob.h"

#include <algorithm>
#include <cstdint>
#include <optional>

namespace pairkv::resp {
namespace {

// Consumes one possibly escaped byte of `pattern`, which is not empty.
uint8_t TakeLiteral(std::string_view& pattern) {
  if (pattern[0] == '\\' && pattern.size() > 1) pattern.remove_prefix(1);
  const auto literal = static_cast<uint8_t>(pattern[0]);
  pattern.remove_prefix(1);
  return literal;
}

bool TakeIfNext(std::string_view& pattern, char expected) {
  if (!pattern.starts_with(expected)) return false;
  pattern.remove_prefix(1);
  return true;
}

// Consumes the first element of `pattern`, which is not '*', and returns whether `byte` matches.
bool MatchElement(std::string_view& pattern, uint8_t byte) {
  if (pattern.empty()) return false;
  if (TakeIfNext(pattern, '?')) return true;
  if (!TakeIfNext(pattern, '[')) return TakeLiteral(pattern) == byte;
  const bool is_negated = TakeIfNext(pattern, '^');
  bool is_member = false;
  while (!pattern.empty() && !TakeIfNext(pattern, ']')) {
    const uint8_t first = TakeLiteral(pattern);
    const bool is_range = pattern.size() > 1 && TakeIfNext(pattern, '-');
    const uint8_t last = is_range ? TakeLiteral(pattern) : first;
    is_member |= std::min(first, last) <= byte && byte <= std::max(first, last);
  }
  return is_member != is_negated;
}

}  // namespace

bool MatchGlob(std::string_view pattern, std::string_view text) {
  // Only the latest '*' is ever extended: a match by an earlier one can be moved to it.
  std::optional<std::string_view> pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (TakeIfNext(pattern, '*')) {
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (MatchElement(pattern, static_cast<uint8_t>(text[0]))) {
      text.remove_prefix(1);
    } else if (pattern_after_star) {
      pattern = *pattern_after_star;
      text_after_star.remove_prefix(1);
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace pairkv::resp
