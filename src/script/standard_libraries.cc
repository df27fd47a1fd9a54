// Lua's own libraries, less the functions that reach outside the sandbox. A function whose time is
// not linear in the size of one string or table charges its steps first.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <cstring>

#include "script/libraries.h"
#include "script/lua_values.h"
#include "script/sandbox.h"

extern "C" {
#include <lua5.1/lua-bitop.h>
}

namespace pairkv::script {
namespace {

constexpr size_t kParsedBytesPerStep = 8;

constinit thread_local std::array<uint16_t, 3> random_state{};

// Calls the function that the running one has replaced, in the same frame, so that its errors name
// the same function and line. It must have no upvalues.
int CallOriginal(lua_State* state) { return lua_tocfunction(state, lua_upvalueindex(1))(state); }

void WrapFunction(lua_State* state, const char* library, const char* name, lua_CFunction wrapper) {
  lua_getglobal(state, library);
  lua_getfield(state, -1, name);
  lua_pushcclosure(state, wrapper, 1);
  lua_setfield(state, -2, name);
  lua_pop(state, 1);
}

int64_t GetTableLength(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  return static_cast<int>(lua_objlen(state, 1));
}

void ChargeRange(int64_t first_index, int64_t last_index) {
  ChargeSteps(static_cast<uint64_t>(std::max<int64_t>(last_index - first_index, 0)));
}

// The charge also prevents the overflow of CVE-2025-46817.
int Unpack(lua_State* state) {
  const int64_t length = GetTableLength(state);
  const int64_t first_index = luaL_optint(state, 2, 1);
  const int64_t last_index = luaL_optint(state, 3, length);
  if (last_index - first_index >= LUAI_MAXCSTACK || last_index == INT32_MAX) {
    RaiseError(state, "too many results to unpack");
  }
  ChargeRange(first_index, last_index);
  return CallOriginal(state);
}

int InsertElement(lua_State* state) {
  if (lua_gettop(state) == 3) {
    const int64_t length = GetTableLength(state);
    ChargeRange(luaL_checkint(state, 2), length);
  }
  return CallOriginal(state);
}

int RemoveElement(lua_State* state) {
  const int64_t length = GetTableLength(state);
  ChargeRange(std::clamp<int64_t>(luaL_optint(state, 2, length), 0, std::max<int64_t>(length, 0)),
              length);
  return CallOriginal(state);
}

// Calls its upvalue, or compares its arguments if that is nil. No hook counts a C function's calls.
int CallMetered(lua_State* state) {
  ChargeSteps(8);
  for (int index = 1; index <= 2; ++index) {
    if (lua_type(state, index) == LUA_TSTRING) ChargeBytes(lua_objlen(state, index));
  }
  if (lua_isnil(state, lua_upvalueindex(1))) {
    lua_pushboolean(state, lua_lessthan(state, 1, 2));
  } else {
    lua_pushvalue(state, lua_upvalueindex(1));
    lua_insert(state, 1);
    lua_call(state, 2, 1);
  }
  return 1;
}

template <bool kIsCallbackOptional>
int MeterCallback(lua_State* state) {
  lua_settop(state, 2);
  if (lua_iscfunction(state, 2) != 0 || (kIsCallbackOptional && lua_isnil(state, 2))) {
    lua_pushcclosure(state, CallMetered, 1);
  }
  return CallOriginal(state);
}

int RepeatString(lua_State* state) {
  const std::string_view text = CheckString(state, 1);
  const auto count = static_cast<size_t>(std::max(luaL_checkint(state, 2), 0));
  const size_t byte_count = text.size() * count;
  char* const bytes = Sandbox::GetCurrent().Reallocate(nullptr, 0, byte_count);
  for (size_t offset = 0; offset < byte_count;) {
    const std::string_view part = offset == 0 ? text : std::string_view(bytes, offset);
    offset += part.copy(bytes + offset, byte_count - offset);
  }
  PushString(state, {bytes, byte_count});
  return 1;
}

// Shows an offset in place of an address.
int ConvertToString(lua_State* state) {
  const void* address = lua_topointer(state, 1);
  if (address == nullptr || luaL_getmetafield(state, 1, "__tostring") != 0) {
    return CallOriginal(state);
  }
  std::array<char, 32> text{};
  const char* end = fmt::format_to(text.data(), "{}: {:#010x}", luaL_typename(state, 1),
                                   Sandbox::GetCurrent().GetOffset(address));
  PushString(state, {text.data(), end});
  return 1;
}

// Lua's bitop negates the digit count, which overflows for INT32_MIN (CVE-2024-31449).
int ConvertToHex(lua_State* state) {
  if (lua_isnumber(state, 2) != 0) {
    const double digit_count = lua_tonumber(state, 2);
    lua_pushnumber(state, std::isnan(digit_count) ? 0 : std::clamp(digit_count, -8.0, 8.0));
    lua_replace(state, 2);
  }
  return CallOriginal(state);
}

int LoadString(lua_State* state) {
  const std::string_view source = CheckString(state, 1);
  if (LoadSource(state, source, luaL_optstring(state, 2, lua_tostring(state, 1))) == 0) return 1;
  lua_pushnil(state);
  lua_insert(state, -2);
  return 2;
}

// A collection would free nothing, and a use after free in Lua's parser (CVE-2025-49844) needs one.
int CollectGarbage(lua_State* state) {
  const bool is_count = std::string_view(luaL_optstring(state, 1, "")) == "count";
  lua_pushnumber(state,
                 is_count ? static_cast<double>(Sandbox::GetCurrent().GetUsedBytes()) / 1024 : 0);
  return 1;
}

// As in Redis, pcall returns the text of an error reply instead of its table.
int CallProtected(lua_State* state) {
  const int result_count = CallOriginal(state);
  if (lua_toboolean(state, 1) == 0 && lua_istable(state, 2)) {
    PushRawField(state, "err") == LUA_TSTRING ? lua_replace(state, 2) : lua_pop(state, 1);
  }
  return result_count;
}

int GenerateRandomNumber(lua_State* state) {
  const double fraction = static_cast<double>(nrand48(random_state.data()) % INT32_MAX) / INT32_MAX;
  const int argument_count = lua_gettop(state);
  if (argument_count > 2) RaiseError(state, "wrong number of arguments");
  if (argument_count == 0) {
    lua_pushnumber(state, fraction);
    return 1;
  }
  const double low = argument_count == 2 ? luaL_checkint(state, 1) : 1;
  const double high = luaL_checkint(state, argument_count);
  luaL_argcheck(state, low <= high, argument_count, "interval is empty");
  lua_pushnumber(state, std::floor(fraction * (high - low + 1)) + low);
  return 1;
}

int SetRandomSeed(lua_State* state) {
  SeedRandomNumbers(static_cast<uint32_t>(luaL_checkint(state, 1)));
  return 0;
}

}  // namespace

// Lua calls these three in place of the C library's functions; see CMakeLists.txt.
extern "C" {

double pairkv_lua_strtod(const char* text, char** end) {
  ChargeSteps(std::strlen(text) / kParsedBytesPerStep);
  return std::strtod(text, end);
}

uint64_t pairkv_lua_strtoul(const char* text, char** end, int base) {
  ChargeSteps(std::strlen(text) / kParsedBytesPerStep);
  return std::strtoull(text, end, base);
}

// A comparison calls it once for each zero byte of the common prefix.
int pairkv_lua_strcoll(const char* left, const char* right) {
  ChargeBytes(std::strlen(left));
  return std::strcoll(left, right);
}

}  // extern "C"

void OpenStandardLibraries(lua_State* state) {
  for (const lua_CFunction open :
       {luaopen_base, luaopen_table, luaopen_string, luaopen_math, luaopen_bit}) {
    lua_pushcfunction(state, open);
    lua_call(state, 0, 0);
  }
  for (const char* name : {"dofile", "load", "loadfile", "newproxy", "print"}) {
    lua_pushnil(state);
    lua_setglobal(state, name);
  }
  lua_register(state, "collectgarbage", CollectGarbage);
  lua_register(state, "loadstring", LoadString);
  WrapFunction(state, "_G", "pcall", CallProtected);
  WrapFunction(state, "_G", "tostring", ConvertToString);
  WrapFunction(state, "_G", "unpack", Unpack);
  WrapFunction(state, "bit", "tohex", ConvertToHex);
  WrapFunction(state, "table", "foreach", MeterCallback<false>);
  WrapFunction(state, "table", "foreachi", MeterCallback<false>);
  WrapFunction(state, "table", "insert", InsertElement);
  WrapFunction(state, "table", "remove", RemoveElement);
  WrapFunction(state, "table", "sort", MeterCallback<true>);
  lua_getglobal(state, "string");
  SetFunctions(state, {{{"rep", RepeatString}}});
  lua_getglobal(state, "math");
  SetFunctions(state, {{{"random", GenerateRandomNumber}, {"randomseed", SetRandomSeed}}});
}

int LoadSource(lua_State* state, std::string_view source, const char* chunk_name) {
  if (source.starts_with(LUA_SIGNATURE[0])) {
    lua_pushliteral(state, "attempt to load a binary chunk");
    return LUA_ERRSYNTAX;
  }
  // The parser takes quadratic time for some expressions, so it gets its input in small parts.
  const lua_Reader read_part = [](lua_State* /*state*/, void* context, size_t* byte_count) {
    constexpr size_t kPartBytes = 128;
    auto& remaining = *static_cast<std::string_view*>(context);
    const std::string_view part = remaining.substr(0, kPartBytes);
    remaining.remove_prefix(part.size());
    ChargeSteps(part.size());
    *byte_count = part.size();
    return part.data();
  };
  return lua_load(state, read_part, &source, chunk_name);
}

void SeedRandomNumbers(uint64_t seed) {
  // As srand48, for a seed of 32 bits.
  random_state = {static_cast<uint16_t>(0x330EU ^ seed >> 32U), static_cast<uint16_t>(seed),
                  static_cast<uint16_t>(seed >> 16U)};
}

}  // namespace pairkv::script
