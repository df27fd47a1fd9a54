// Debian's cjson, and the functions that CMakeLists.txt substitutes in it.
#include <charconv>
#include <cmath>
#include <cstdio>
#include <cstring>

#include "script/libraries.h"
#include "script/lua_values.h"
#include "script/sandbox.h"

extern "C" {
#include <lua5.1/lua-cjson.h>
}

namespace pairkv::script {

void OpenJsonLibrary(lua_State* state) {
  lua_pushcfunction(state, luaopen_cjson);
  lua_call(state, 0, 1);
  lua_setglobal(state, "cjson");
}

extern "C" {

// A block starts with its size, which the sandbox needs and these callers do not pass.
void* pairkv_cjson_realloc(void* memory, size_t byte_count) {
  char* block = memory == nullptr ? nullptr : static_cast<char*>(memory) - sizeof(size_t);
  size_t old_bytes = 0;
  if (block != nullptr) std::memcpy(&old_bytes, block, sizeof(size_t));
  const size_t new_bytes = sizeof(size_t) + std::min(byte_count, kMaxAllocationBytes);
  block = Sandbox::GetCurrent().Reallocate(block, old_bytes, new_bytes);
  std::memcpy(block, &new_bytes, sizeof(size_t));
  return block + sizeof(size_t);
}

void* pairkv_cjson_malloc(size_t byte_count) { return pairkv_cjson_realloc(nullptr, byte_count); }

void pairkv_cjson_free(void* /*memory*/) {}

int pairkv_cjson_lua_next(lua_State* state, int index) {
  ChargeSteps(4);
  return lua_next(state, index);
}

void pairkv_cjson_lua_pushlstring(lua_State* state, const char* bytes, size_t byte_count) {
  ChargeSteps(4);
  lua_pushlstring(state, bytes, byte_count);
}

void fpconv_init() {}

// As "%.*g". `precision` is at most 14, and `output` has 32 bytes.
int fpconv_g_fmt(char* output, double number, int precision) {
  constexpr int kOutputBytes = 32;
  char* const limit = output + kOutputBytes - 1;
  const bool is_short_integer = precision == 14 && std::abs(number) < 1e14 &&
                                std::trunc(number) == number &&
                                (number != 0 || !std::signbit(number));
  ChargeSteps(is_short_integer ? 2 : 20);
  char* const end =
      is_short_integer
          ? std::to_chars(output, limit, static_cast<int64_t>(number)).ptr
          : std::to_chars(output, limit, number, std::chars_format::general, precision).ptr;
  *end = '\0';
  return static_cast<int>(end - output);
}

// As strtod, which takes ten times as long for an integer.
double fpconv_strtod(const char* text, char** end) {
  constexpr int kMaxExactDigitCount = 15;
  int64_t integer = 0;
  int index = 0;
  for (; index < kMaxExactDigitCount && text[index] >= '0' && text[index] <= '9'; ++index) {
    integer = 10 * integer + (text[index] - '0');
  }
  if (index > 0 && (text[index] == ',' || text[index] == '}' || text[index] == ']')) {
    ChargeSteps(2);
    *end = const_cast<char*>(text + index);
    return static_cast<double>(integer);
  }
  ChargeSteps(20);
  return std::strtod(text, end);
}

}  // extern "C"

}  // namespace pairkv::script
