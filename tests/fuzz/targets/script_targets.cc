// Scripts, the input of their libraries, and the conversion of their replies to RESP.
#include <algorithm>

#include "common/check.h"
#include "protocol/script_reply.h"
#include "resp/reply_parser.h"
#include "resp/reply_writer.h"
#include "resp/script_replies.h"
#include "script/script_engine.h"
#include "store/key_table.h"
#include "store/mutation_list.h"
#include "tests/fuzz/targets/fuzz_target.h"

namespace pairkv::fuzz {
namespace {

// Every library gets the arguments. Whatever decodes must encode to an equal value.
constexpr std::string_view kLibraryScript = R"(
local first, second, third = ARGV[1], ARGV[2] or '', ARGV[3] or ''
local function is_equal(left, right)
  if type(left) ~= 'table' or type(right) ~= 'table' then return left == right or left ~= left end
  for key, value in pairs(left) do
    if type(key) ~= 'table' and not is_equal(value, right[key]) then return false end
  end
  return true
end
local function count_levels(value)
  local count = 0
  for _, each in pairs(type(value) == 'table' and value or {}) do
    count = math.max(count, 1 + count_levels(each))
  end
  return count
end
local is_message, message = pcall(cmsgpack.unpack, first)
if is_message and count_levels(message) < 15 then
  assert(is_equal(message, cmsgpack.unpack(cmsgpack.pack(message))), 'cmsgpack differs')
end
local is_json, json = pcall(cjson.decode, first)
return {{is_json and json}, {pcall(cjson.encode, json)}, {pcall(cjson.encode, message)}, {message},
        {pcall(struct.unpack, first, second)}, {pcall(struct.pack, first, second, third, second)},
        {pcall(string.find, second, first)}, {pcall(string.gsub, second, first, third)},
        {pcall(string.format, first, second, third)}, {redis.pcall(unpack(ARGV))},
        {redis.pcall('SET', KEYS[1], tonumber(first) or message)}})";

void CheckRespConversion(std::string_view encoded) {
  ByteBuffer output;
  resp::ReplyWriter writer(output, resp::Protocol::kResp2);
  resp::WriteScriptReply(encoded, writer);
  constexpr ptrdiff_t kMaxParsedDepth = 16;
  if (std::ranges::count(output.view(), '*') > kMaxParsedDepth) return;
  resp::Value value;
  const absl::StatusOr<size_t> size = resp::ParseReply(output.view(), value);
  PAIRKV_CHECK(size.ok() && *size == output.size(), "not one RESP value: {}", output.view());
}

// Returns the reply. The script's keys are a string, a hash of another bucket, and an absent one.
std::string RunOnSampleKeys(std::string_view body, std::span<const std::string_view> arguments) {
  static script::ScriptEngine engine;
  KeyTable table;
  table.Apply({MutationType::kPut, "a", "", "1"}, 1, {});
  table.Apply({MutationType::kHashPut, "h", "f", "2"}, 2, {});
  const std::vector<script::ScriptKey> keys = {
      {"a", table.Find("a")}, {"h", table.Find("h"), ErrorCode::kNone, true}, {"c"}};
  const script::ScriptOutput output = engine.RunScript({body, body, keys, arguments, 1000});
  PAIRKV_CHECK(output.status == script::ScriptStatus::kReturned || output.mutations.empty(),
               "a failed script has mutations");
  for (size_t index = 0; index < output.mutations.size(); ++index) {
    for (const Mutation& mutation : DecodeMutations(output.mutations[index])) {
      PAIRKV_CHECK(mutation.key == keys[index].key, "a script wrote the key {}", mutation.key);
      table.Apply(mutation, 3, {});
    }
  }
  CheckRespConversion(output.reply);
  return std::string(output.reply);
}

void RunScriptSource(std::string_view input) {
  const std::vector<std::string_view> parts = SplitParts(input);
  RunOnSampleKeys(parts[0], std::span(parts).subspan(1));
}

void RunScriptLibraries(std::string_view input) {
  const std::vector<std::string_view> parts = SplitParts(input);
  const std::string reply = RunOnSampleKeys(kLibraryScript, parts);
  const bool is_error = reply.starts_with(static_cast<char>(ScriptReplyType::kError));
  PAIRKV_CHECK(!is_error || reply.find("cmsgpack differs") == std::string::npos, "{}", reply);
}

Inputs GenerateSourceSeeds() {
  return {"return {1.5, true, 'a', {ok = 'b'}, {err = 'c'}, {double = 2}, {set = {x = 1}}}",
          "redis.setresp(3) return {redis.call('HGETALL', KEYS[2]), false, {map = {[{}] = {}}}}",
          "local t = {3, 1, 2} table.sort(t) table.insert(t, 2, 0) return {unpack(t, 1, 9)}",
          "return coroutine.wrap(function() error({err = ('ab'):rep(3):gsub('(b)', '%1')}) end)()",
          JoinParts({"return redis.call(unpack(ARGV))", "HINCRBY", "h", "g", "4"}),
          JoinParts({std::string(kLibraryScript), "[1]"})};
}

Inputs GenerateLibrarySeeds() {
  return {R"({"a": [1, -2.5e3, null, true], "b": {"c": "\u00e9\ud83d\ude00"}})",
          "\x93\x01\x82\xA1x\xCB\x3F\xF1\x11\x11\x11\x11\x11\x11\x02\xD1\x80\x01\xD9\x02xy",
          "1.25e-7",
          JoinParts({"!4>bI3c0sdx", "\x01\x02\x03\x04 0123456789", "7"}),
          JoinParts({"(%a+)%f[%W].-%b()%1[^%d-]?$", "ab (c)ab", "%1%0"}),
          JoinParts({"%5.2f %q", "1", "text"}),
          JoinParts({"SET", "a", "5", "PX", "100", "GET"}),
          JoinParts({"HSCAN", "h", "0", "MATCH", "[f-g]*"})};
}

Inputs GenerateScriptReplySeeds() {
  Inputs seeds;
  for (const std::string& source : GenerateSourceSeeds()) {
    seeds.push_back(RunOnSampleKeys(SplitParts(source)[0], {}));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> ListScriptTargets() {
  return {{"script_source", RunScriptSource, GenerateSourceSeeds},
          {"script_libraries", RunScriptLibraries, GenerateLibrarySeeds},
          {"script_reply", CheckRespConversion, GenerateScriptReplySeeds}};
}

}  // namespace pairkv::fuzz
