#include "script/script_engine.h"

#include <algorithm>
#include <map>

#include "common/check.h"
#include "protocol/keys.h"
#include "protocol/script_digest.h"
#include "protocol/script_reply.h"
#include "script/libraries.h"
#include "script/lua_values.h"
#include "script/redis_library.h"
#include "script/reply_conversion.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

constexpr size_t kMaxCachedBytes = size_t{16} << 20U;
constexpr size_t kMaxErrorBytes = 4096;
// The Lua stack of an image.
constexpr int kErrorHandlerIndex = 1;
constexpr int kScriptIndex = 2;

int RefuseGlobalRead(lua_State* state) {
  RaiseError(state, "Script attempted to access nonexistent global variable '%s'",
             luaL_checkstring(state, 2));
}

int RefuseGlobalWrite(lua_State* state) { RaiseError(state, "Attempt to modify a readonly table"); }

// Converts an error to its reply text, and stores the number of its line in the upvalue.
int HandleError(lua_State* state) {
  constexpr int kMaxSearchedFrameCount = 8;  // C functions and tail calls have no line.
  lua_Debug frame{};
  for (int level = 1; level <= kMaxSearchedFrameCount && frame.currentline <= 0; ++level) {
    if (lua_getstack(state, level, &frame) != 0) lua_getinfo(state, "l", &frame);
  }
  *static_cast<int*>(lua_touserdata(state, lua_upvalueindex(1))) = frame.currentline;
  if (lua_istable(state, 1)) {
    if (PushRawField(state, "err") != LUA_TSTRING) lua_pushliteral(state, "ERR unknown error");
  } else if (lua_isboolean(state, 1)) {
    lua_pushstring(state, lua_toboolean(state, 1) != 0 ? "ERR true" : "ERR false");
  } else {
    const char* text = lua_tostring(state, 1);
    lua_pushfstring(state, "ERR %s", text != nullptr ? text : luaL_typename(state, 1));
  }
  return 1;
}

// The global variable `name` exists already.
template <typename Element, typename GetText>
void SetStringArray(lua_State* state, const char* name, std::span<Element> elements,
                    const GetText& get_text) {
  lua_createtable(state, static_cast<int>(elements.size()), 0);
  int index = 0;
  for (const Element& element : elements) {
    ChargeSteps(4);
    PushString(state, get_text(element));
    lua_rawseti(state, -2, ++index);
  }
  lua_setglobal(state, name);
}

}  // namespace

class ScriptEngine::Implementation {
 public:
  Implementation() {
    const bool has_opened = sandbox_.Execute([&](lua_State* state) { OpenLibraries(state); });
    PAIRKV_CHECK(has_opened, "cannot open Lua's libraries: {}", sandbox_.abort_message());
    empty_image_ = sandbox_.SaveImage();
  }

  bool HasScript(std::string_view digest) const { return scripts_.contains(digest); }

  void LoadScript(std::string_view digest, std::string_view body) {
    if (HasScript(digest)) return;
    CachedScript script{.sha1 = ComputeScriptDigest(body),
                        .is_read_only = DeclaresNoWrites(body),
                        .last_use = ++use_count_};
    if (CompileScript(body)) script.image = sandbox_.SaveImage();
    script.error = error_;
    RecordWork();
    cached_bytes_ += GetCachedBytes(script);
    while (cached_bytes_ > kMaxCachedBytes) EvictScript(FindOldestScript());
    scripts_.emplace(digest, std::move(script));
  }

  ScriptOutput RunScript(const ScriptInput& input) {
    if (!input.body.empty()) LoadScript(input.digest, input.body);
    const auto entry = scripts_.find(input.digest);
    if (entry == scripts_.end()) return {ScriptStatus::kBodyMissing};
    CachedScript& script = entry->second;
    script.last_use = ++use_count_;
    ScriptOutput output;
    if (script.error.empty()) {
      input_ = input;
      input_.is_read_only |= script.is_read_only;
      sandbox_.RestoreImage(script.image);
      if (!sandbox_.Execute([&](lua_State* state) { output = CallScript(state, script.sha1); })) {
        output = Fail(sandbox_.abort_message());
      }
      RecordWork();
    } else {
      output = Fail(script.error);
      EvictScript(entry);  // The cause may have been the CPU limit, which the next try can meet.
    }
    output.step_count = std::exchange(step_count_, 0);
    output.cpu_time = TakeCpuTime();
    return output;
  }

  Duration TakeCpuTime() { return std::exchange(cpu_time_, {}); }

  std::string CheckSyntax(std::string_view body) {
    CompileScript(body);
    return error_;
  }

 private:
  struct CachedScript {
    std::string sha1;   // For error replies.
    std::string image;  // The libraries and the compiled body.
    std::string error;  // If not empty, there is no image.
    bool is_read_only = false;
    uint64_t last_use = 0;
  };
  using ScriptMap = std::map<std::string, CachedScript, std::less<>>;

  // Returns the first line if it is like "#!lua flags=no-writes".
  static std::string_view GetShebang(std::string_view body) {
    return body.starts_with("#!lua") ? body.substr(0, body.find('\n')) : "";
  }

  static bool DeclaresNoWrites(std::string_view body) {
    return GetShebang(body).find("no-writes") != std::string_view::npos;
  }

  void RecordWork() {
    step_count_ += sandbox_.step_count();
    cpu_time_ += std::chrono::duration_cast<Duration>(sandbox_.cpu_time());
  }

  void OpenLibraries(lua_State* state) {
    OpenStandardLibraries(state);
    OpenPatternFunctions(state);
    OpenJsonLibrary(state);
    OpenMessagePackLibrary(state);
    OpenStructLibrary(state);
    OpenRedisLibrary(state, context_);
    for (const char* name : {"KEYS", "ARGV"}) {
      lua_pushboolean(state, 0);
      lua_setglobal(state, name);
    }
    lua_createtable(state, 0, 2);
    SetFunctions(state, {{{"__index", RefuseGlobalRead}, {"__newindex", RefuseGlobalWrite}}});
    lua_setmetatable(state, LUA_GLOBALSINDEX);
    lua_settop(state, 0);
    lua_pushlightuserdata(state, &error_line_);
    lua_pushcclosure(state, HandleError, 1);
  }

  // Leaves the script's image in the sandbox, or sets `error_` and returns false.
  bool CompileScript(std::string_view body) {
    body.remove_prefix(GetShebang(body).size());
    sandbox_.RestoreImage(empty_image_);
    error_.clear();
    const bool has_ended = sandbox_.Execute([&](lua_State* state) {
      if (LoadSource(state, body, "@user_script") == 0) return;
      error_ = "ERR Error compiling script (new function): ";
      error_ += GetString(state, -1).substr(0, kMaxErrorBytes);
    });
    if (!has_ended) error_ = sandbox_.abort_message();
    return error_.empty();
  }

  // An error counts as an image, which limits the number of scripts.
  size_t GetCachedBytes(const CachedScript& script) const {
    return std::max(script.image.size(), empty_image_.size());
  }

  ScriptMap::iterator FindOldestScript() {
    return std::min_element(scripts_.begin(), scripts_.end(),
                            [](const auto& left, const auto& right) {
                              return left.second.last_use < right.second.last_use;
                            });
  }

  void EvictScript(ScriptMap::iterator entry) {
    cached_bytes_ -= GetCachedBytes(entry->second);
    scripts_.erase(entry);
  }

  ScriptOutput CallScript(lua_State* state, std::string_view sha1) {
    context_.keys.StartScript(input_);
    context_.now_ms = input_.now_ms;
    context_.is_resp3 = false;
    SeedRandomNumbers(input_.random_seed);
    SetStringArray(state, "KEYS", input_.keys,
                   [](const ScriptKey& key) { return UnescapeKey(key.key); });
    SetStringArray(state, "ARGV", input_.arguments, std::identity());
    error_line_ = 0;
    lua_pushvalue(state, kScriptIndex);
    if (lua_pcall(state, 0, 1, kErrorHandlerIndex) != 0) {
      const std::string_view text = GetString(state, -1).substr(0, kMaxErrorBytes);
      return Fail(fmt::format("{} script: {}, on @user_script:{}.", text, sha1, error_line_));
    }
    reply_.Clear();
    if (EncodeReply(state, context_.is_resp3, reply_))
      return {ScriptStatus::kFailed, reply_.view()};
    return {ScriptStatus::kReturned, reply_.view(), context_.keys.CollectMutations()};
  }

  ScriptOutput Fail(std::string_view error) {
    reply_.Clear();
    Encoder(reply_).Write(ScriptReplyItem{ScriptReplyType::kError, 0, error});
    return {ScriptStatus::kFailed, reply_.view()};
  }

  Sandbox sandbox_;
  std::string empty_image_;  // Only the libraries.
  ScriptMap scripts_;        // By digest.
  size_t cached_bytes_ = 0;  // Of `scripts_`. At most kMaxCachedBytes.
  uint64_t use_count_ = 0;
  // Of compilations and runs that no ScriptOutput has reported yet.
  uint64_t step_count_ = 0;
  Duration cpu_time_{};

  // Of the current call.
  ScriptInput input_;
  RedisContext context_;
  int error_line_ = 0;
  std::string error_;
  ByteBuffer reply_;
};

ScriptEngine::ScriptEngine() = default;
ScriptEngine::~ScriptEngine() = default;

ScriptOutput ScriptEngine::RunScript(const ScriptInput& input) {
  return GetImplementation().RunScript(input);
}

bool ScriptEngine::HasScript(std::string_view digest) {
  return GetImplementation().HasScript(digest);
}

void ScriptEngine::LoadScript(std::string_view digest, std::string_view body) {
  GetImplementation().LoadScript(digest, body);
}

Duration ScriptEngine::TakeCpuTime() { return GetImplementation().TakeCpuTime(); }

std::string ScriptEngine::CheckSyntax(std::string_view body) {
  return GetImplementation().CheckSyntax(body);
}

ScriptEngine::Implementation& ScriptEngine::GetImplementation() {
  if (implementation_ == nullptr) implementation_ = std::make_unique<Implementation>();
  return *implementation_;
}

}  // namespace pairkv::script
