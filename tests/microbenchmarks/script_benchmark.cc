// Prints the time of one call of the script engine, for ordinary scripts and for the slowest ones.
// See journal/lua-sandbox.md.
#include <fmt/core.h>

#include <chrono>
#include <string>
#include <vector>

#include "script/script_engine.h"

namespace pairkv::script {
namespace {

constexpr std::string_view kCounterTrade = R"(
local price = tonumber(ARGV[1])
if tonumber(redis.call('GET', KEYS[1])) < price then return redis.error_reply('NOFUNDS no gold') end
redis.call('DECRBY', KEYS[1], price)
return redis.call('INCRBY', KEYS[2], price))";

constexpr std::string_view kJsonTrade = R"(
local bank = cjson.decode(redis.call('GET', KEYS[3]))
bank.gold = bank.gold + ARGV[1]
redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('SET', KEYS[3], cjson.encode(bank))
return bank.gold)";

constexpr std::string_view kStructTrade = R"(
local record = redis.call('GET', KEYS[3])
local balance, trade_count = struct.unpack('<i8I8', record, 17)
local holding = struct.pack('<i8I8', balance + ARGV[1], trade_count + 1)
redis.call('DECRBY', KEYS[1], ARGV[1])
return redis.call('SET', KEYS[3], record:sub(1, 16) .. holding .. record:sub(33)))";

void MeasureScript(std::string_view name, std::string_view body, int run_count) {
  std::string bank = R"({"gold":123456,"items":{"sword":1)";
  for (int index = 0; bank.size() < 590; ++index)
    bank += fmt::format(",\"item{}\":{}", index, index);
  bank += "}}";
  const std::vector<ScriptKey> keys = {{"buyer", {ValueType::kString, 1, 0, "1000"}},
                                       {"seller", {ValueType::kString, 1, 0, "1000"}},
                                       {"bank", {ValueType::kString, 1, 0, bank}}};
  const std::vector<std::string_view> arguments = {"30"};
  static ScriptEngine engine;
  const ScriptInput input{name, body, keys, arguments};
  ScriptOutput output = engine.RunScript(input);
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < run_count; ++index) output = engine.RunScript(input);
  const std::chrono::duration<double, std::micro> time =
      std::chrono::steady_clock::now() - start_time;
  fmt::print("{:<24}{:>10.2f} us{:>8} steps  {}\n", name, time.count() / run_count,
             output.step_count, output.status == ScriptStatus::kReturned ? "returned" : "failed");
}

}  // namespace
}  // namespace pairkv::script

int main() {
  using namespace pairkv::script;  // NOLINT(google-build-using-namespace)
  MeasureScript("empty", "return 1", 100'000);
  MeasureScript("counter trade", kCounterTrade, 100'000);
  MeasureScript("struct trade", kStructTrade, 100'000);
  MeasureScript("600-byte JSON trade", kJsonTrade, 20'000);
  MeasureScript("endless loop", "while true do end", 20);
  MeasureScript("endless allocation", "local t while true do t = {t} end", 20);
  MeasureScript("endless commands", "while true do redis.call('GET', KEYS[1]) end", 20);
  MeasureScript("backtracking pattern", "('a'):rep(999):find('.-.-.-.-x')", 20);
  MeasureScript("long number", "local s = ('1'):rep(1e6) while true do local x = s + 0 end", 20);
  MeasureScript("few long numbers", "local s = ('1'):rep(2e5) for i = 1, 30 do local x = s + 0 end",
                20);
  MeasureScript("long upper case", "local s = ('a'):rep(5e5) while true do s:upper() end", 20);
  MeasureScript("quadratic parse", "loadstring('return ' .. ('x and '):rep(5e4) .. 'x')", 20);
}
