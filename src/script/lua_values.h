// Conversions between Lua's stack and C++ values.
#ifndef PAIRKV_SCRIPT_LUA_VALUES_H_
#define PAIRKV_SCRIPT_LUA_VALUES_H_

#include <cstdint>
#include <cstdlib>
#include <lua5.1/lua.hpp>
#include <optional>
#include <span>
#include <string_view>

namespace pairkv::script {

// The value at `index` is a string or a number. A number becomes a string in place.
inline std::string_view GetString(lua_State* state, int index) {
  size_t byte_count = 0;
  const char* bytes = lua_tolstring(state, index, &byte_count);
  return {bytes, byte_count};
}

// As GetString, but raises an error for any other type.
inline std::string_view CheckString(lua_State* state, int index) {
  size_t byte_count = 0;
  const char* bytes = luaL_checklstring(state, index, &byte_count);
  return {bytes, byte_count};
}

inline void PushString(lua_State* state, std::string_view bytes) {
  lua_pushlstring(state, bytes.empty() ? "" : bytes.data(), bytes.size());
}

// Pushes field `name` of the table at the top, without metamethods, and returns its type.
inline int PushRawField(lua_State* state, std::string_view name) {
  PushString(state, name);
  lua_rawget(state, -2);
  return lua_type(state, -1);
}

// Rounds towards zero. Returns INT64_MIN if `number` is out of range, as Redis does on x86-64.
inline int64_t TruncateNumber(double number) {
  return number > -0x1p63 && number < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
}

inline std::optional<int64_t> ToExactInteger(double number) {
  const int64_t integer = TruncateNumber(number);
  return static_cast<double>(integer) == number ? std::optional(integer) : std::nullopt;
}

// Adds `functions` to the table at the top.
inline void SetFunctions(lua_State* state, std::span<const luaL_Reg> functions) {
  for (const luaL_Reg& function : functions) {
    lua_pushcfunction(state, function.func);
    lua_setfield(state, -2, function.name);
  }
}

// Raises a Lua error with the script's position. `format` is as for lua_pushfstring.
template <typename... Arguments>
[[noreturn]] void RaiseError(lua_State* state, const char* format, Arguments... arguments) {
  luaL_error(state, format, arguments...);
  std::abort();
}

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_LUA_VALUES_H_
