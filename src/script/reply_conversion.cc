#include "script/reply_conversion.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "protocol/script_reply.h"
#include "script/lua_values.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

class ReplyEncoder {
 public:
  ReplyEncoder(lua_State* state, bool is_resp3, ByteBuffer& output)
      : state_(state), is_resp3_(is_resp3), output_(output) {}

  // Pops the value.
  void EncodeValue(int depth) {
    using enum ScriptReplyType;
    const int type = lua_type(state_, -1);
    const bool is_true = lua_toboolean(state_, -1) != 0;
    if (type == LUA_TTABLE) {
      EncodeTable(depth);
    } else if (type == LUA_TSTRING) {
      AppendItem({kString, 0, GetString(state_, -1)});
    } else if (type == LUA_TNUMBER) {
      AppendItem({kInteger, TruncateNumber(lua_tonumber(state_, -1))});
    } else if (type == LUA_TBOOLEAN && (is_resp3_ || is_true)) {
      AppendItem({is_resp3_ ? kBoolean : kInteger, is_true ? 1 : 0});
    } else {
      AppendItem({kNull});
    }
    lua_pop(state_, 1);
  }

 private:
  void AppendItem(const ScriptReplyItem& item) {
    ChargeSteps(8);
    if (output_.size() + item.text.size() > kMaxScriptBytes) {
      Sandbox::GetCurrent().Abort("ERR script exceeded the limit of 256 KiB for its reply");
    }
    Encoder(output_).Write(item);
  }

  // Pushes the field `name` of the table at the top, if it has `type`.
  bool TryPushField(std::string_view name, int type) {
    if (PushRawField(state_, name) == type) return true;
    lua_pop(state_, 1);
    return false;
  }

  void EncodeTable(int depth) {
    using enum ScriptReplyType;
    if (depth == kMaxScriptReplyDepth || lua_checkstack(state_, 5) == 0) {
      Sandbox::GetCurrent().Abort("ERR script exceeded the limit of 64 nested tables in its reply");
    }
    ChargeSteps(16);
    NumberBuffer buffer;
    if (TryPushField("err", LUA_TSTRING)) {
      AppendItem({kError, 0, lua_tostring(state_, -1)});
    } else if (TryPushField("ok", LUA_TSTRING)) {
      AppendItem({kStatus, 0, lua_tostring(state_, -1)});
    } else if (TryPushField("double", LUA_TNUMBER)) {
      AppendItem({kDouble, 0, FormatNumber(lua_tonumber(state_, -1), buffer)});
    } else if (TryPushField("map", LUA_TTABLE)) {
      EncodeEntries(kMap, depth);
    } else if (TryPushField("set", LUA_TTABLE)) {
      EncodeEntries(kSet, depth);
    } else {
      return EncodeArray(depth);
    }
    lua_pop(state_, 1);
  }

  void EncodeArray(int depth) {
    int count = 0;
    for (lua_rawgeti(state_, -1, 1); !lua_isnil(state_, -1); lua_rawgeti(state_, -1, count + 1)) {
      ChargeSteps(1);
      lua_pop(state_, 1);
      ++count;
    }
    lua_pop(state_, 1);
    AppendItem({ScriptReplyType::kArray, count});
    for (int index = 1; index <= count; ++index) {
      lua_rawgeti(state_, -1, index);
      EncodeValue(depth + 1);
    }
  }

  void EncodeEntries(ScriptReplyType type, int depth) {
    int count = 0;
    for (lua_pushnil(state_); lua_next(state_, -2) != 0; lua_pop(state_, 1)) ++count;
    AppendItem({type, count});
    for (lua_pushnil(state_); lua_next(state_, -2) != 0;) {
      lua_pushvalue(state_, -2);
      EncodeValue(depth + 1);
      type == ScriptReplyType::kMap ? EncodeValue(depth + 1) : lua_pop(state_, 1);
    }
  }

  lua_State* const state_;
  const bool is_resp3_;
  ByteBuffer& output_;
};

}  // namespace

void LuaReplyBuilder::WriteStatus(std::string_view text) {
  PushString(state_, text);
  WrapInTable(state_, "ok");
  FinishValue();
}

void LuaReplyBuilder::WriteError(std::string_view text) {
  is_error_ = true;
  PushString(state_, text);
  WrapInTable(state_, "err");
}

void LuaReplyBuilder::WriteInteger(int64_t number) {
  lua_pushnumber(state_, static_cast<double>(number));
  FinishValue();
}

void LuaReplyBuilder::WriteString(std::string_view bytes) {
  ChargeSteps(4);
  PushString(state_, bytes);
  FinishValue();
}

void LuaReplyBuilder::WriteNull() {
  is_resp3_ ? lua_pushnil(state_) : lua_pushboolean(state_, 0);
  FinishValue();
}

void LuaReplyBuilder::StartTable(size_t element_count, bool is_map) {
  const auto count = static_cast<int>(element_count);
  lua_createtable(state_, is_map ? 0 : count, 0);
  if (count > 0) {
    tables_.at(depth_++) = {0, count, is_map};
    return;
  }
  if (is_map) WrapInTable(state_, "map");
  FinishValue();
}

void LuaReplyBuilder::FinishValue() {
  for (; depth_ > 0; --depth_) {
    OpenTable& table = tables_[depth_ - 1];
    ++table.added_count;
    if (!table.is_map) {
      lua_rawseti(state_, -2, table.added_count);
    } else if (table.added_count % 2 == 0) {
      lua_rawset(state_, -3);
    }
    if (table.added_count < table.element_count) return;
    if (table.is_map) WrapInTable(state_, "map");
  }
}

void WrapInTable(lua_State* state, const char* name) {
  lua_createtable(state, 0, 1);
  lua_insert(state, -2);
  lua_setfield(state, -2, name);
}

bool EncodeReply(lua_State* state, bool is_resp3, ByteBuffer& output) {
  const size_t offset = output.size();
  ReplyEncoder(state, is_resp3, output).EncodeValue(0);
  return output.view()[offset] == static_cast<char>(ScriptReplyType::kError);
}

std::string_view FormatNumber(double number, NumberBuffer& buffer) {
  char* const start = buffer.data();
  char* const limit = start + buffer.size();
  if (const std::optional<int64_t> integer = ToExactInteger(number);
      integer && std::abs(number) <= 0x1p62) {
    return {start, std::to_chars(start, limit, *integer).ptr};
  }
  if (std::isnan(number)) return "nan";
  char* const end = std::to_chars(start, limit, number, std::chars_format::scientific).ptr;
  char* const marker = std::find(start, end, 'e');
  if (marker == end) return {start, end};  // An infinity.
  *end = '\0';
  const auto exponent = static_cast<int>(std::strtol(marker + 1, nullptr, 10));
  char* const digits = start + (number < 0 ? 1 : 0);
  const int digit_count = std::max(static_cast<int>(marker - digits) - 1, 1);
  const int scale = exponent - digit_count + 1;  // Of the last digit.
  if (scale >= 0 && exponent < digit_count + 7) {
    return {start, std::fill_n(std::remove(digits, marker, '.'), scale, '0')};
  }
  if (scale < 0 && (scale > -7 || std::abs(exponent) < 4)) {
    return {start, std::to_chars(start, limit, number, std::chars_format::fixed).ptr};
  }
  return {start, fmt::format_to(marker, "e{:+}", exponent)};
}

}  // namespace pairkv::script
