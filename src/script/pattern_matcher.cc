#include "script/pattern_matcher.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "script/lua_values.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

constexpr int kMaxMatchDepth = 200;

// `name` follows a '%'.
bool MatchesEscape(unsigned char byte, unsigned char name) {
  const bool is_complement = absl::ascii_isupper(name);
  switch (absl::ascii_tolower(name)) {
    case 'a':
      return absl::ascii_isalpha(byte) != is_complement;
    case 'c':
      return absl::ascii_iscntrl(byte) != is_complement;
    case 'd':
      return absl::ascii_isdigit(byte) != is_complement;
    case 'l':
      return absl::ascii_islower(byte) != is_complement;
    case 'p':
      return absl::ascii_ispunct(byte) != is_complement;
    case 's':
      return absl::ascii_isspace(byte) != is_complement;
    case 'u':
      return absl::ascii_isupper(byte) != is_complement;
    case 'w':
      return absl::ascii_isalnum(byte) != is_complement;
    case 'x':
      return absl::ascii_isxdigit(byte) != is_complement;
    case 'z':
      return (byte == 0) != is_complement;
    default:
      return byte == name;
  }
}

// `set` includes its brackets.
bool MatchesSet(unsigned char byte, std::string_view set) {
  const bool is_complement = set[1] == '^';
  const auto get_byte = [&](size_t index) { return static_cast<unsigned char>(set[index]); };
  for (size_t index = is_complement ? 2 : 1; index + 1 < set.size(); ++index) {
    bool is_member = byte == get_byte(index);
    if (set[index] == '%') {
      is_member = MatchesEscape(byte, get_byte(++index));
    } else if (set[index + 1] == '-' && index + 3 < set.size()) {
      is_member = get_byte(index) <= byte && byte <= get_byte(index + 2);
      index += 2;
    }
    if (is_member) return !is_complement;
  }
  return is_complement;
}

}  // namespace

size_t PatternMatcher::MatchAt(size_t offset) {
  capture_count_ = 0;
  const size_t end = Match(offset, pattern_, 0);
  if (end != kNoMatch) match_ = subject_.substr(offset, end - offset);
  return end;
}

void PatternMatcher::PushCapture(int index) const {
  if (index == 0 && capture_count_ == 0) return PushString(state_, match_);
  if (index >= capture_count_) RaiseError(state_, "invalid capture index");
  const Capture& capture = captures_[index];
  if (capture.kind == Capture::kOpen) RaiseError(state_, "unfinished capture");
  if (capture.kind == Capture::kPosition) {
    return lua_pushnumber(state_, static_cast<double>(capture.start + 1));
  }
  ChargeBytes(capture.end - capture.start);
  PushString(state_, subject_.substr(capture.start, capture.end - capture.start));
}

int PatternMatcher::PushCaptures() const {
  const int count = std::max(capture_count_, 1);
  luaL_checkstack(state_, count, "too many captures");
  for (int index = 0; index < count; ++index) PushCapture(index);
  return count;
}

size_t PatternMatcher::Match(size_t offset, const char* pattern, int depth) {
  if (depth > kMaxMatchDepth) RaiseError(state_, "pattern too complex");
  while (offset != kNoMatch && *pattern != '\0') {
    ChargeSteps(1);
    if (*pattern == '(') return MatchCaptureStart(offset, pattern + 1, depth + 1);
    if (*pattern == ')') return MatchCaptureEnd(offset, pattern + 1, depth + 1);
    if (*pattern == '$' && pattern[1] == '\0') return offset == subject_.size() ? offset : kNoMatch;
    const char escaped = *pattern == '%' ? pattern[1] : '\0';
    if (escaped == 'b') {
      offset = MatchBalanced(offset, pattern + 2);
      pattern += 4;
      continue;
    }
    if (escaped == 'f') {
      if (pattern[2] != '[') RaiseError(state_, "missing '[' after '%%f' in pattern");
      const std::string_view set = ReadItem(pattern + 2);
      offset = MatchFrontier(offset, set);
      pattern += 2 + set.size();
      continue;
    }
    if (absl::ascii_isdigit(static_cast<unsigned char>(escaped))) {
      offset = MatchBackReference(offset, escaped - '1');
      pattern += 2;
      continue;
    }
    const std::string_view item = ReadItem(pattern);
    pattern += item.size();
    const char quantifier = *pattern;
    if (quantifier != '?' && quantifier != '*' && quantifier != '+' && quantifier != '-') {
      offset = MatchesItem(offset, item) ? offset + 1 : kNoMatch;
      continue;
    }
    ++pattern;
    if (quantifier == '-') {
      for (;; ++offset) {
        const size_t end = Match(offset, pattern, depth + 1);
        if (end != kNoMatch || !MatchesItem(offset, item)) return end;
      }
    }
    const size_t min_count = quantifier == '+' ? 1 : 0;
    size_t count = 0;
    while ((quantifier != '?' || count == 0) && MatchesItem(offset + count, item)) ++count;
    if (count < min_count) return kNoMatch;
    for (; count > min_count; --count) {
      const size_t end = Match(offset + count, pattern, depth + 1);
      if (end != kNoMatch) return end;
    }
    offset += min_count;
  }
  return offset;
}

size_t PatternMatcher::MatchCaptureStart(size_t offset, const char* pattern, int depth) {
  if (capture_count_ == LUA_MAXCAPTURES) RaiseError(state_, "too many captures");
  const bool is_position = *pattern == ')';
  captures_[capture_count_++] = {is_position ? Capture::kPosition : Capture::kOpen, offset, offset};
  const size_t end = Match(offset, pattern + (is_position ? 1 : 0), depth);
  if (end == kNoMatch) --capture_count_;
  return end;
}

size_t PatternMatcher::MatchCaptureEnd(size_t offset, const char* pattern, int depth) {
  int index = capture_count_ - 1;
  while (index >= 0 && captures_[index].kind != Capture::kOpen) --index;
  if (index < 0) RaiseError(state_, "invalid pattern capture");
  captures_[index].kind = Capture::kClosed;
  captures_[index].end = offset;
  const size_t end = Match(offset, pattern, depth);
  if (end == kNoMatch) captures_[index].kind = Capture::kOpen;
  return end;
}

size_t PatternMatcher::MatchBalanced(size_t offset, const char* delimiters) const {
  if (delimiters[0] == '\0' || delimiters[1] == '\0') RaiseError(state_, "unbalanced pattern");
  if (offset == subject_.size() || subject_[offset] != delimiters[0]) return kNoMatch;
  size_t open_count = 1;
  while (++offset < subject_.size()) {
    ChargeSteps(1);
    if (subject_[offset] == delimiters[1]) {
      if (--open_count == 0) return offset + 1;
    } else if (subject_[offset] == delimiters[0]) {
      ++open_count;
    }
  }
  return kNoMatch;
}

size_t PatternMatcher::MatchFrontier(size_t offset, std::string_view set) const {
  const auto is_member = [&](size_t index) {
    return MatchesSet(index < subject_.size() ? subject_[index] : '\0', set);
  };
  return !is_member(offset - 1) && is_member(offset) ? offset : kNoMatch;
}

size_t PatternMatcher::MatchBackReference(size_t offset, int index) const {
  if (index < 0 || index >= capture_count_ || captures_[index].kind == Capture::kOpen) {
    RaiseError(state_, "invalid capture index");
  }
  const Capture& capture = captures_[index];
  const std::string_view text = subject_.substr(capture.start, capture.end - capture.start);
  ChargeBytes(text.size());
  return capture.kind == Capture::kClosed && subject_.substr(offset).starts_with(text)
             ? offset + text.size()
             : kNoMatch;
}

std::string_view PatternMatcher::ReadItem(const char* pattern) const {
  if (*pattern == '%') {
    if (pattern[1] == '\0') RaiseError(state_, "malformed pattern (ends with '%%')");
    return {pattern, 2};
  }
  if (*pattern != '[') return {pattern, 1};
  // The first member may be a ']'.
  size_t size = pattern[1] == '^' ? 2 : 1;
  do {
    if (pattern[size] == '\0') RaiseError(state_, "malformed pattern (missing ']')");
    size += pattern[size] == '%' && pattern[size + 1] != '\0' ? 2 : 1;
  } while (pattern[size] != ']');
  ChargeSteps(size / 4);
  return {pattern, size + 1};
}

bool PatternMatcher::MatchesItem(size_t offset, std::string_view item) const {
  if (offset == subject_.size()) return false;
  ChargeSteps(1 + item.size() / 4);
  if (item[0] == '%') return MatchesEscape(subject_[offset], item[1]);
  if (item[0] == '[') return MatchesSet(subject_[offset], item);
  return item[0] == '.' || item[0] == subject_[offset];
}

}  // namespace pairkv::script
