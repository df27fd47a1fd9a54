// Redis's cmsgpack, which Debian does not package.
#include <algorithm>

#include "script/binary_numbers.h"
#include "script/libraries.h"
#include "script/lua_values.h"

namespace pairkv::script {
namespace {

constexpr int kMaxPackedDepth = 16;  // A deeper table becomes nil, which ends cycles.
constexpr int kMaxUnpackedDepth = 1000;

// The first bytes of values. Each "16" is followed by a "32", and each "8" by a "16".
enum Marker : uint8_t {
  kFixMap = 0x80,
  kFixArray = 0x90,
  kFixString = 0xA0,
  kNil = 0xC0,
  kFalse = 0xC2,
  kTrue = 0xC3,
  kFloat = 0xCA,
  kDouble = 0xCB,
  kUnsigned8 = 0xCC,
  kSigned8 = 0xD0,
  kSigned64 = 0xD3,
  kString8 = 0xD9,
  kArray16 = 0xDC,
  kMap16 = 0xDE,
  kNegativeFixInteger = 0xE0,
};

// Appends `bits` with the first width from `byte_count` on that holds `bit_count` bits. `marker` is
// that of `byte_count`.
void PackSized(uint8_t marker, size_t byte_count, uint64_t bits, size_t bit_count,
               HeapString& output) {
  for (; 8 * byte_count < bit_count; byte_count *= 2) ++marker;
  output.Append(static_cast<char>(marker));
  AppendInteger(bits, byte_count, std::endian::big, output);
}

void PackLength(Marker fixed_marker, Marker sized_marker, size_t length, HeapString& output) {
  const bool is_string = fixed_marker == kFixString;
  if (length < (is_string ? 32 : 16))
    return output.Append(static_cast<char>(fixed_marker + length));
  PackSized(sized_marker, is_string ? 1 : 2, length, std::bit_width(length), output);
}

void PackNumber(double number, HeapString& output) {
  const std::optional<int64_t> integer = ToExactInteger(number);
  if (!integer) {
    const bool is_float = static_cast<float>(number) == number;
    output.Append(static_cast<char>(is_float ? kFloat : kDouble));
    return AppendFloat(number, is_float ? 4 : 8, std::endian::big, output);
  }
  const auto bits = static_cast<uint64_t>(*integer);
  if (*integer >= -32 && *integer < 128) return output.Append(static_cast<char>(bits));
  if (*integer > 0) return PackSized(kUnsigned8, 1, bits, std::bit_width(bits), output);
  PackSized(kSigned8, 1, bits, std::bit_width(~bits) + 1, output);
}

void PackValue(lua_State* state, int depth, HeapString& output);

// The table is an array if its keys are 1 to n.
void PackTable(lua_State* state, int depth, HeapString& output) {
  luaL_checkstack(state, 3, "in cmsgpack.pack");
  int64_t count = 0;
  int64_t max_index = 0;
  for (lua_pushnil(state); lua_next(state, -2) != 0; lua_pop(state, 1)) {
    ChargeSteps(4);
    ++count;
    const int64_t index = lua_type(state, -2) == LUA_TNUMBER
                              ? ToExactInteger(lua_tonumber(state, -2)).value_or(0)
                              : 0;
    max_index = std::max(max_index, index > 0 ? index : INT64_MAX);
  }
  if (max_index == count) {
    PackLength(kFixArray, kArray16, count, output);
    for (int index = 1; index <= count; ++index) {
      lua_rawgeti(state, -1, index);
      PackValue(state, depth + 1, output);
    }
    return;
  }
  PackLength(kFixMap, kMap16, count, output);
  for (lua_pushnil(state); lua_next(state, -2) != 0;) {
    lua_pushvalue(state, -2);
    PackValue(state, depth + 1, output);
    PackValue(state, depth + 1, output);
  }
}

// Pops the value.
void PackValue(lua_State* state, int depth, HeapString& output) {
  ChargeSteps(4);
  const int type = lua_type(state, -1);
  if (type == LUA_TSTRING) {
    PackLength(kFixString, kString8, lua_objlen(state, -1), output);
    output.Append(GetString(state, -1));
  } else if (type == LUA_TNUMBER) {
    PackNumber(lua_tonumber(state, -1), output);
  } else if (type == LUA_TBOOLEAN) {
    output.Append(static_cast<char>(lua_toboolean(state, -1) != 0 ? kTrue : kFalse));
  } else if (type == LUA_TTABLE && depth < kMaxPackedDepth) {
    PackTable(state, depth, output);
  } else {
    output.Append(static_cast<char>(kNil));
  }
  lua_pop(state, 1);
}

int PackMessages(lua_State* state) {
  const int argument_count = lua_gettop(state);
  luaL_argcheck(state, argument_count > 0, 0, "MessagePack pack needs input.");
  HeapString output;
  for (int index = 1; index <= argument_count; ++index) {
    lua_pushvalue(state, index);
    PackValue(state, 0, output);
  }
  PushString(state, output.view());
  return 1;
}

std::string_view TakeBytes(lua_State* state, std::string_view& input, size_t byte_count) {
  if (input.size() < byte_count) RaiseError(state, "Missing bytes in input.");
  input.remove_prefix(byte_count);
  return {input.data() - byte_count, byte_count};
}

void UnpackValue(lua_State* state, std::string_view& input, int depth);

void UnpackTable(lua_State* state, std::string_view& input, size_t count, bool is_map, int depth) {
  if (depth == kMaxUnpackedDepth) RaiseError(state, "MessagePack input is nested too deeply.");
  lua_newtable(state);
  for (size_t index = 1; index <= count; ++index) {
    is_map ? UnpackValue(state, input, depth + 1)
           : lua_pushnumber(state, static_cast<double>(index));
    UnpackValue(state, input, depth + 1);
    lua_rawset(state, -3);
  }
}

void UnpackValue(lua_State* state, std::string_view& input, int depth) {
  ChargeSteps(8);
  luaL_checkstack(state, 3, "too many return values at once; use unpack_one or unpack_limit.");
  const auto take = [&](size_t byte_count) { return TakeBytes(state, input, byte_count); };
  const auto take_length = [&](size_t bytes) {
    return ReadUnsigned(take(bytes), std::endian::big);
  };
  const auto marker = static_cast<uint8_t>(take(1)[0]);
  if (marker < kFixMap || marker >= kNegativeFixInteger) {
    lua_pushnumber(state, static_cast<int8_t>(marker));
  } else if (marker < kFixString) {
    UnpackTable(state, input, marker & 0x0FU, marker < kFixArray, depth);
  } else if (marker < kNil) {
    PushString(state, take(marker - kFixString));
  } else if (marker == kNil) {
    lua_pushnil(state);
  } else if (marker == kFalse || marker == kTrue) {
    lua_pushboolean(state, marker - kFalse);
  } else if (marker == kFloat || marker == kDouble) {
    lua_pushnumber(state, ReadFloat(take(marker == kFloat ? 4 : 8), std::endian::big));
  } else if (marker >= kUnsigned8 && marker <= kSigned64) {
    lua_pushnumber(state,
                   ReadInteger(take(1U << (marker & 3U)), std::endian::big, marker >= kSigned8));
  } else if (marker >= kArray16) {
    UnpackTable(state, input, take_length(2U << (marker & 1U)), marker >= kMap16, depth);
  } else if (marker >= kString8) {
    PushString(state, take(take_length(1U << (marker - kString8))));
  } else {
    RaiseError(state, "Bad data format in input.");
  }
}

// Without a limit or an offset it returns all values. Otherwise it first returns the offset of the
// next value, or -1 at the end.
int UnpackMessages(lua_State* state, int max_count, int offset) {
  const std::string_view message = CheckString(state, 1);
  const bool returns_all = max_count == 0 && offset == 0;
  if (offset < 0 || max_count < 0) {
    RaiseError(state, "Invalid request to unpack with offset of %d and limit of %d.", offset,
               max_count);
  }
  if (static_cast<size_t>(offset) > message.size()) {
    RaiseError(state, "Start offset %d greater than input length %d.", offset,
               static_cast<int>(message.size()));
  }
  std::string_view input = message.substr(offset);
  int count = 0;
  for (; !input.empty() && (returns_all || count < max_count); ++count) {
    UnpackValue(state, input, 0);
  }
  if (returns_all) return count;
  lua_pushnumber(state, input.empty() ? -1 : static_cast<double>(message.size() - input.size()));
  lua_insert(state, -count - 1);
  return count + 1;
}

int UnpackAll(lua_State* state) { return UnpackMessages(state, 0, 0); }
int UnpackOne(lua_State* state) { return UnpackMessages(state, 1, luaL_optint(state, 2, 0)); }
int UnpackLimit(lua_State* state) {
  const int max_count = luaL_checkint(state, 2);
  return UnpackMessages(state, max_count, luaL_optint(state, 3, 0));
}

}  // namespace

void OpenMessagePackLibrary(lua_State* state) {
  lua_createtable(state, 0, 4);
  SetFunctions(state, {{{"pack", PackMessages},
                        {"unpack", UnpackAll},
                        {"unpack_one", UnpackOne},
                        {"unpack_limit", UnpackLimit}}});
  lua_setglobal(state, "cmsgpack");
}

}  // namespace pairkv::script
