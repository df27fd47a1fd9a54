// What differs from Redis or is invisible over RESP. test_script_differential.py has the rest.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/script/script_runner.h"

namespace pairkv::script {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ScriptEngineTest : public testing::Test, public ScriptRunner {
 public:
  using ScriptRunner::Run;
};

TEST_F(ScriptEngineTest, CommandsSeeEarlierWrites) {
  EXPECT_EQ(Run("redis.call('SET', KEYS[1], ARGV[1], 'PX', 500) redis.call('APPEND', KEYS[1], 0) "
                "redis.call('HSET', KEYS[2], 'f', 1.5) "
                "return {redis.call('INCR', KEYS[1]), redis.call('HGETALL', KEYS[2])}",
                {"a", "h"}, {"4"}),
            "*2 :41 *2 $f $1.5");
  EXPECT_EQ(table.Find("a").value, "41");
  EXPECT_EQ(table.Find("a").expiry_ms, now_ms + 500);
  EXPECT_EQ(table.Find("h").FindField("f"), "1.5");
}

TEST_F(ScriptEngineTest, FailureHasNoMutations) {
  for (const char* ending : {"error('no')", "return redis.error_reply('NO funds')",
                             "redis.call('HGET', KEYS[1], 'f')", "while true do end"}) {
    EXPECT_THAT(Run(fmt::format("redis.call('SET', KEYS[1], 1) {}", ending), {"a"}),
                StartsWith("-"));
    EXPECT_EQ(output.status, ScriptStatus::kFailed);
    EXPECT_EQ(table.Find("a").type, ValueType::kNone) << ending;
  }
}

TEST_F(ScriptEngineTest, CommandWithUndeclaredKeyNamesItAndHasNoEffect) {
  EXPECT_EQ(Run("return redis.pcall('MSET', KEYS[1], 1, 'other', 2).err", {"a"}),
            "$ERR Script attempted to access a key that is not in KEYS: 'other'");
  EXPECT_EQ(table.Find("a").type, ValueType::kNone);
}

TEST_F(ScriptEngineTest, RepeatedKeyHasOneState) {
  EXPECT_EQ(Run("redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])", {"a", "a"}),
            ":2");
  EXPECT_EQ(output.mutations[1], "");
}

TEST_F(ScriptEngineTest, ScriptSeesUserKeysAndWritesStoredKeys) {
  EXPECT_EQ(Run("redis.call('SET', KEYS[1], 1) return #KEYS[1]", {"\xFF\xFFt"}), ":2");
  EXPECT_EQ(table.Find("\xFF\xFFt").value, "1");
}

TEST_F(ScriptEngineTest, WholeValueReplacesPartialMutations) {
  Run("redis.call('HSET', KEYS[1], 'f', 1) redis.call('MSET', KEYS[2], 'x', KEYS[3], 'y')",
      {"h", "s", "d"});
  needs_whole_value = true;
  Run("redis.call('HINCRBY', KEYS[1], 'g', 2) redis.call('PEXPIRE', KEYS[1], 9) "
      "redis.call('APPEND', KEYS[2], 'z') redis.call('DEL', KEYS[3]) redis.call('GET', KEYS[4])",
      {"h", "s", "d", "r"});
  using enum MutationType;
  EXPECT_THAT(output.mutations,
              testing::ElementsAre(
                  EncodeToString(Mutation{kPutHash, "h", "", "\1f\0011\1g\0012", now_ms + 9}),
                  EncodeToString(Mutation{kPut, "s", "", "xz"}),
                  EncodeToString(Mutation{kDelete, "d"}), ""));
}

TEST_F(ScriptEngineTest, RefusedGrowthCannotBeCaught) {
  Run("redis.call('SET', KEYS[1], 'ab')", {"a"});
  growth_error = ErrorCode::kBucketFull;
  EXPECT_THAT(Run("redis.pcall('APPEND', KEYS[1], 'c') return 1", {"a"}), StartsWith("-OOM"));
  EXPECT_EQ(Run("return redis.call('SET', KEYS[1], 'c')", {"a"}), "+OK");
}

TEST_F(ScriptEngineTest, ReadOnlyScriptCannotWrite) {
  EXPECT_THAT(Run("#!lua flags=no-writes\nredis.call('DEL', KEYS[1])", {"a"}),
              HasSubstr("not allowed from read-only scripts"));
  is_read_only = true;
  EXPECT_THAT(Run("redis.call('DEL', KEYS[1])", {"a"}), HasSubstr("not allowed from read-only"));
}

TEST_F(ScriptEngineTest, TimeAndRandomNumbersComeFromTheInput) {
  EXPECT_EQ(Run("return redis.call('TIME')"), "*2 $1700000000 $123000");
  const char* body = "return {math.random(1e9), tostring({})}";
  const std::string first_reply = Run(body);
  EXPECT_EQ(ScriptRunner().Run(body), first_reply);
  random_seed = 2;
  EXPECT_NE(Run(body), first_reply);
}

TEST_F(ScriptEngineTest, CacheEvictsTheLeastRecentlyUsedScript) {
  EXPECT_EQ(engine.RunScript({.digest = "return 'used'"}).status, ScriptStatus::kBodyMissing);
  Run("return 'used'");
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(Run(fmt::format("return {}", index)), fmt::format(":{}", index));
    ASSERT_EQ(engine.RunScript({.digest = "return 'used'"}).status, ScriptStatus::kReturned);
  }
  EXPECT_FALSE(engine.HasScript("return 0"));
}

TEST_F(ScriptEngineTest, FailedCompilationIsNotKept) {
  EXPECT_THAT(Run("return +"), HasSubstr("Error compiling script"));
  EXPECT_FALSE(engine.HasScript("return +"));
}

TEST_F(ScriptEngineTest, ScriptLeavesNoState) {
  const char* body =
      "local seen = {rawget(_G, 'x') or 0, string.x or 0, ('a'):upper(), cjson.encode(1 / 3)} "
      "rawset(_G, 'x', 1) string.x = 1 getmetatable('').__index = {} "
      "cjson.encode_number_precision(2) redis.call = nil redis.setresp(3) return seen";
  for (int run_index = 0; run_index < 2; ++run_index) {
    EXPECT_EQ(Run(body), "*4 :0 :0 $A $0.33333333333333");
  }
  EXPECT_EQ(Run("return redis.call('GET', KEYS[1]) == false", {"a"}), ":1");
}

TEST_F(ScriptEngineTest, ScriptReachesNeitherFilesNorBytecode) {
  for (const char* name : {"io", "os", "debug", "package", "require", "dofile", "loadfile", "load",
                           "print", "newproxy", "module"}) {
    EXPECT_THAT(Run(fmt::format("return {}", name)), HasSubstr("nonexistent global variable"));
  }
  EXPECT_EQ(Run("return select(2, loadstring(string.dump(function() end)))"),
            "$attempt to load a binary chunk");
  EXPECT_THAT(Run("\x1bLua"), HasSubstr("attempt to load a binary chunk"));
}

// Each of these is a single call or instruction of Lua, which no hook interrupts.
TEST_F(ScriptEngineTest, ConversionsAndComparisonsOfLongStringsAreCharged) {
  const std::string prelude =
      "local s = ('0'):rep(500000) .. '1' local t = {} for i = 1, 7000 do t[i] = s end ";
  for (const char* call :
       {"math.max(unpack(t))", "bit.bor(unpack(t))", "string.char(unpack(t))",
        "string.format(('%d'):rep(7000), unpack(t))", "struct.pack(('b'):rep(7000), unpack(t))",
        "('\\0'):rep(500000) < ('\\0'):rep(500001)"}) {
    const std::string reply = Run(prelude + "return " + call);
    EXPECT_NE(reply.find("exceeded the limit of 400000 steps"), std::string::npos) << call;
  }
  EXPECT_EQ(Run(prelude + "return {math.max(s, '0x10'), tonumber(s, 2), 'a\\0b' < 'a\\0c'}"),
            "*3 :16 :1 :1");
}

// Without its limit, each of these would run for hours, exhaust the memory or crash.
TEST_F(ScriptEngineTest, NoLimitCanBeCaughtOrAvoided) {
  const std::string prelude =
      "local s = ('1'):rep(500000) local dag = {} for i = 1, 60 do dag = {dag, dag} end "
      "local function make_sparse() local text = '' for i = 1, 29 do "
      "text = text .. '[' .. 2 ^ i .. ']=1,' end "
      "return loadstring('return {1,[3]=1,' .. text .. '}')() end ";
  for (const char* body : {
           "while true do end",
           "while true do pcall(function() while true do end end) end",
           "while true do xpcall(error, function() while true do end end) end",
           "while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
           "local function f() return f() end f()",
           "while true do pcall(string.rep, 'x', 2 ^ 30) end",
           "while true do s = s .. s end",
           "local t = {} while true do t = {t} end",
           "while true do local x = s .. 'x' end",
           "while true do local x = s + 0 end",
           "local t = s .. 'x' while true do local x = s < t end",
           "while true do s:upper() end",
           "s:find('.-.-.-.-.-x')",
           "s:gsub('1*2', '')",
           "for _ in s:gmatch('%b12') do end",
           "s:match('(.*)%1%1x')",
           "s:find('[' .. ('x'):rep(50000) .. ']')",
           "s:gsub('', s)",
           "table.insert({}, -2 ^ 31, 1)",
           "table.foreachi(make_sparse(), function() end)",
           "table.remove(make_sparse(), 1)",
           "local t = {} for i = 1, 20000 do t[i] = s end table.sort(t)",
           "local t = {} for i = 1, 20000 do t[i] = s end table.concat(t)",
           "loadstring('return ' .. ('x and '):rep(150000) .. 'x')",
           "cjson.encode(dag)",
           "cjson.encode_sparse_array(false, 0) cjson.encode({[2 ^ 30] = 1})",
           "while true do cjson.decode('[' .. ('[],'):rep(100000) .. '1]') end",
           "local t = {} for i = 1, 16 do t[i] = t end cmsgpack.pack(t)",
           "while true do redis.sha1hex(s) end",
           "while true do redis.call('GET', KEYS[1]) end",
           "while true do redis.pcall('APPEND', KEYS[1], s) end",
           "return dag",
           "local t = {} t[1] = t return t",
           "return s",
       }) {
    EXPECT_THAT(Run(prelude + body, {"a"}), StartsWith("-ERR script exceeded the ")) << body;
    EXPECT_EQ(Run("return 1"), ":1");
  }
}

TEST_F(ScriptEngineTest, DeepRecursionAndExtremeArgumentsAreErrors) {
  for (const char* body : {
           "local function f() return 1 + f() end f()",
           "local function f() ('a'):gsub('a', f) end f()",
           "local function f() coroutine.wrap(f)() end f()",
           "('a'):rep(30000):find(('a?'):rep(30000))",
           "assert(loadstring(('('):rep(50000)))",
           "cjson.decode(('['):rep(100000))",
           "cjson.decode_max_depth(2 ^ 30) cjson.decode(('['):rep(500000))",
           "cjson.encode_max_depth(2 ^ 30) local t = {} t[1] = t cjson.encode(t)",
           "cmsgpack.unpack(('\\145'):rep(100000))",
           "cmsgpack.unpack('\\219\\255\\255\\255\\255')",
           "unpack({}, -2 ^ 31, 2 ^ 31 - 1)",
           "struct.unpack('bc0', '\\255')",
           "struct.pack('i99999999999', 1)",
       }) {
    EXPECT_THAT(Run(body), StartsWith("-ERR ")) << body;
  }
  EXPECT_EQ(Run("return bit.tohex(255, -2 ^ 31)"), "$000000FF");
  EXPECT_EQ(Run("return (''):rep(2 ^ 31 - 1)"), "$");
}

}  // namespace
}  // namespace pairkv::script
