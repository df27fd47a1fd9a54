// Lua 5.1's patterns. Its own matcher cannot be interrupted, and can overflow the stack.
#ifndef PAIRKV_SCRIPT_PATTERN_MATCHER_H_
#define PAIRKV_SCRIPT_PATTERN_MATCHER_H_

#include <array>
#include <lua5.1/lua.hpp>
#include <string_view>

namespace pairkv::script {

// Charges a step for each byte that it tests, and raises a Lua error for a malformed pattern.
class PatternMatcher {
 public:
  static constexpr size_t kNoMatch = std::string_view::npos;

  // `pattern` ends at its first NUL byte, and has no leading anchor.
  PatternMatcher(lua_State* state, std::string_view subject, const char* pattern)
      : state_(state), subject_(subject), pattern_(pattern) {}

  // Returns the end of a match that starts at `offset`, or kNoMatch.
  size_t MatchAt(size_t offset);

  // The rest is about the last match.
  int capture_count() const { return capture_count_; }
  // Capture 0 of a pattern without captures is the whole match.
  void PushCapture(int index) const;
  // Pushes all captures or else the whole match, and returns their count.
  int PushCaptures() const;

 private:
  struct Capture {
    enum Kind : uint8_t { kOpen, kClosed, kPosition };
    Kind kind;
    size_t start;
    size_t end;  // Only if kClosed.
  };

  size_t Match(size_t offset, const char* pattern, int depth);
  size_t MatchCaptureStart(size_t offset, const char* pattern, int depth);
  size_t MatchCaptureEnd(size_t offset, const char* pattern, int depth);
  size_t MatchBalanced(size_t offset, const char* delimiters) const;
  size_t MatchFrontier(size_t offset, std::string_view set) const;
  size_t MatchBackReference(size_t offset, int index) const;
  // Returns the single-byte item at the start of `pattern`: a byte, '.', an escape or a set.
  std::string_view ReadItem(const char* pattern) const;
  bool MatchesItem(size_t offset, std::string_view item) const;

  lua_State* const state_;
  const std::string_view subject_;
  const char* const pattern_;
  std::string_view match_;
  int capture_count_ = 0;
  std::array<Capture, LUA_MAXCAPTURES> captures_;
};

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_PATTERN_MATCHER_H_
