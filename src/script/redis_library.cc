#include "script/redis_library.h"

#include "protocol/script_digest.h"
#include "script/lua_values.h"
#include "script/reply_conversion.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

RedisContext& GetContext(lua_State* state) {
  return *static_cast<RedisContext*>(lua_touserdata(state, lua_upvalueindex(1)));
}

int ReturnErrorReply(lua_State* state, std::string_view text) {
  PushString(state, text);
  WrapInTable(state, "err");
  return 1;
}

int RaiseErrorReply(lua_State* state, std::string_view text) {
  ReturnErrorReply(state, text);
  return lua_error(state);
}

// Returns an error reply, or an empty string.
std::string_view ReadArguments(lua_State* state, commands::Arguments& arguments) {
  arguments.clear();
  if (lua_gettop(state) == 0) return "ERR Please specify at least one argument for this call";
  for (int index = 1; index <= lua_gettop(state); ++index) {
    const int type = lua_type(state, index);
    if (type != LUA_TNUMBER && type != LUA_TSTRING) {
      return "ERR Command arguments must be strings or integers";
    }
    NumberBuffer buffer;
    const std::string_view text = type == LUA_TNUMBER
                                      ? FormatNumber(lua_tonumber(state, index), buffer)
                                      : GetString(state, index);
    ChargeSteps(4 + text.size() / (kCopiedBytesPerStep / 4));
    arguments.emplace_back(text);
  }
  return {};
}

void WriteTime(uint64_t now_ms, commands::ReplyBuilder& reply) {
  reply.WriteArrayHeader(2);
  for (const uint64_t part : {now_ms / 1000, now_ms % 1000 * 1000}) {
    NumberBuffer buffer;
    reply.WriteString(FormatNumber(static_cast<double>(part), buffer));
  }
}

template <bool kRaisesError>
int CallCommand(lua_State* state) {
  RedisContext& context = GetContext(state);
  commands::Arguments& arguments = context.arguments;
  LuaReplyBuilder reply(state, context.is_resp3);
  if (const std::string_view error = ReadArguments(state, arguments); !error.empty()) {
    reply.WriteError(error);
  } else if (arguments.size() == 1 && commands::EqualsIgnoreCase(arguments[0], "time")) {
    WriteTime(context.now_ms, reply);
  } else {
    context.keys.RunCommand(arguments, reply);
  }
  return kRaisesError && reply.is_error() ? lua_error(state) : 1;
}

bool HasOneString(lua_State* state) {
  return lua_gettop(state) == 1 && lua_type(state, 1) == LUA_TSTRING;
}

constexpr std::string_view kReplyArgumentError = "ERR wrong number or type of arguments";

// A text of one word gets the code ERR.
int MakeErrorReply(lua_State* state) {
  if (!HasOneString(state)) return ReturnErrorReply(state, kReplyArgumentError);
  std::string_view text = lua_tostring(state, 1);
  if (text.starts_with('-')) text.remove_prefix(1);
  while (text.ends_with('\n') || text.ends_with('\r')) text.remove_suffix(1);
  HeapString reply;
  if (text.find(' ') == std::string_view::npos) reply.Append("ERR ");
  reply.Append(text);
  return ReturnErrorReply(state, reply.view());
}

int MakeStatusReply(lua_State* state) {
  if (!HasOneString(state)) return ReturnErrorReply(state, kReplyArgumentError);
  WrapInTable(state, "ok");
  return 1;
}

int ComputeSha1(lua_State* state) {
  if (lua_gettop(state) != 1) return RaiseErrorReply(state, "ERR wrong number of arguments");
  const std::string_view text = lua_isstring(state, 1) != 0 ? GetString(state, 1) : "";
  ChargeSteps(128 + text.size() / 4);
  std::array<char, kScriptDigestBytes> digest{};
  ComputeScriptDigest(text).copy(digest.data(), digest.size());
  PushString(state, {digest.data(), digest.size()});
  return 1;
}

int SetRespVersion(lua_State* state) {
  const double version = lua_tonumber(state, 1);
  if (lua_gettop(state) != 1 || (version != 2 && version != 3)) {
    return RaiseErrorReply(state, "ERR RESP version must be 2 or 3.");
  }
  GetContext(state).is_resp3 = version == 3;
  return 0;
}

// A script cannot write to the node's log.
int DiscardLogMessage(lua_State* /*state*/) { return 0; }

// Effects are all that is ever replicated.
int ReplicateCommands(lua_State* state) {
  lua_pushboolean(state, 1);
  return 1;
}

}  // namespace

void OpenRedisLibrary(lua_State* state, RedisContext& context) {
  lua_createtable(state, 0, 16);
  for (const luaL_Reg& function :
       {luaL_Reg{"call", CallCommand<true>}, luaL_Reg{"pcall", CallCommand<false>},
        luaL_Reg{"setresp", SetRespVersion}}) {
    lua_pushlightuserdata(state, &context);
    lua_pushcclosure(state, function.func, 1);
    lua_setfield(state, -2, function.name);
  }
  SetFunctions(state, {{{"error_reply", MakeErrorReply},
                        {"status_reply", MakeStatusReply},
                        {"sha1hex", ComputeSha1},
                        {"log", DiscardLogMessage},
                        {"replicate_commands", ReplicateCommands}}});
  int level = 0;
  for (const char* name : {"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}) {
    lua_pushinteger(state, level++);
    lua_setfield(state, -2, name);
  }
  lua_pushvalue(state, -1);
  lua_setglobal(state, "redis");
  lua_setglobal(state, "server");
}

}  // namespace pairkv::script
