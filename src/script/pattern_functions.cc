// string.find, match, gmatch and gsub.
#include <algorithm>
#include <cstring>

#include "script/libraries.h"
#include "script/lua_values.h"
#include "script/pattern_matcher.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

constexpr size_t kNoMatch = PatternMatcher::kNoMatch;

int PushRange(lua_State* state, size_t start, size_t end) {
  lua_pushnumber(state, static_cast<double>(start + 1));
  lua_pushnumber(state, static_cast<double>(end));
  return 2;
}

template <bool kReturnsRange>
int FindPattern(lua_State* state) {
  const std::string_view subject = CheckString(state, 1);
  const std::string_view text = CheckString(state, 2);
  const char* const pattern = lua_tostring(state, 2);
  const auto size = static_cast<lua_Integer>(subject.size());
  const lua_Integer position = luaL_optinteger(state, 3, 1);
  auto offset = static_cast<size_t>(
      std::clamp<lua_Integer>(position < 0 ? size + position : position - 1, 0, size));
  if (kReturnsRange &&
      (lua_toboolean(state, 4) != 0 || std::strpbrk(pattern, "^$*+?.([%-") == nullptr)) {
    const auto* found = static_cast<const char*>(
        memmem(subject.data() + offset, subject.size() - offset, text.data(), text.size()));
    if (found != nullptr) {
      offset = static_cast<size_t>(found - subject.data());
      return PushRange(state, offset, offset + text.size());
    }
  } else {
    const bool is_anchored = *pattern == '^';
    PatternMatcher matcher(state, subject, pattern + (is_anchored ? 1 : 0));
    for (const size_t last = is_anchored ? offset : subject.size(); offset <= last; ++offset) {
      const size_t end = matcher.MatchAt(offset);
      if (end == kNoMatch) continue;
      const int range_count = kReturnsRange ? PushRange(state, offset, end) : 0;
      return range_count +
             (kReturnsRange && matcher.capture_count() == 0 ? 0 : matcher.PushCaptures());
    }
  }
  lua_pushnil(state);
  return 1;
}

// Its upvalues are the subject, the pattern and the next offset.
int PushNextMatch(lua_State* state) {
  const std::string_view subject = GetString(state, lua_upvalueindex(1));
  PatternMatcher matcher(state, subject, lua_tostring(state, lua_upvalueindex(2)));
  for (auto offset = static_cast<size_t>(lua_tointeger(state, lua_upvalueindex(3)));
       offset <= subject.size(); ++offset) {
    const size_t end = matcher.MatchAt(offset);
    if (end == kNoMatch) continue;
    lua_pushinteger(state, static_cast<lua_Integer>(std::max(end, offset + 1)));
    lua_replace(state, lua_upvalueindex(3));
    return matcher.PushCaptures();
  }
  return 0;
}

int IterateMatches(lua_State* state) {
  CheckString(state, 1);
  CheckString(state, 2);
  lua_settop(state, 2);
  lua_pushinteger(state, 0);
  lua_pushcclosure(state, PushNextMatch, 3);
  return 1;
}

void AppendTemplate(lua_State* state, const PatternMatcher& matcher, std::string_view match,
                    HeapString& output) {
  const std::string_view text = GetString(state, 3);
  for (size_t index = 0; index < text.size(); ++index) {
    ChargeSteps(1);
    const bool is_escape = text[index] == '%';
    if (is_escape) ++index;
    const char byte = index < text.size() ? text[index] : '\0';
    if (!is_escape || byte < '0' || byte > '9') {
      output.Append(byte);
    } else if (byte == '0') {
      output.Append(match);
    } else {
      matcher.PushCapture(byte - '1');
      output.Append(GetString(state, -1));
      lua_pop(state, 1);
    }
  }
}

// Argument 3 is the replacement.
void AppendReplacement(lua_State* state, const PatternMatcher& matcher, std::string_view match,
                       HeapString& output) {
  if (lua_isstring(state, 3) != 0) return AppendTemplate(state, matcher, match, output);
  ChargeSteps(16);
  if (lua_isfunction(state, 3)) {
    lua_pushvalue(state, 3);
    lua_call(state, matcher.PushCaptures(), 1);
  } else {
    matcher.PushCapture(0);
    lua_gettable(state, 3);
  }
  const bool keeps_match = lua_toboolean(state, -1) == 0;
  if (!keeps_match && lua_isstring(state, -1) == 0) {
    RaiseError(state, "invalid replacement value (a %s)", luaL_typename(state, -1));
  }
  output.Append(keeps_match ? match : GetString(state, -1));
  lua_pop(state, 1);
}

int ReplaceMatches(lua_State* state) {
  const std::string_view subject = CheckString(state, 1);
  const char* const pattern = luaL_checkstring(state, 2);
  const int max_count = luaL_optint(state, 4, INT32_MAX);
  luaL_argcheck(state, lua_isstring(state, 3) || lua_isfunction(state, 3) || lua_istable(state, 3),
                3, "string/function/table expected");
  const bool is_anchored = *pattern == '^';
  PatternMatcher matcher(state, subject, pattern + (is_anchored ? 1 : 0));
  HeapString output;
  size_t copied_bytes = 0;
  int count = 0;
  const size_t last = is_anchored ? 0 : subject.size();
  for (size_t offset = 0; offset <= last && count < max_count;) {
    ChargeSteps(1);
    const size_t end = matcher.MatchAt(offset);
    if (end != kNoMatch) {
      ++count;
      output.Append(subject.substr(copied_bytes, offset - copied_bytes));
      AppendReplacement(state, matcher, subject.substr(offset, end - offset), output);
      copied_bytes = end;
    }
    offset = std::max(copied_bytes, offset + 1);
  }
  output.Append(subject.substr(copied_bytes));
  PushString(state, output.view());
  lua_pushinteger(state, count);
  return 2;
}

}  // namespace

void OpenPatternFunctions(lua_State* state) {
  lua_getglobal(state, "string");
  SetFunctions(state, {{{"find", FindPattern<true>},
                        {"match", FindPattern<false>},
                        {"gmatch", IterateMatches},
                        {"gfind", IterateMatches},
                        {"gsub", ReplaceMatches}}});
}

}  // namespace pairkv::script
