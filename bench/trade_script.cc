#include "bench/trade_script.h"

#include <cstring>

#include "pairkv/script_reply.h"
#include "protocol/script_request.h"

namespace pairkv::bench {
namespace {

// For each key, ARGV has three 64-bit integers: the amount, the write ID, and 1 for a JSON record.
// The reply has each written Holding.
constexpr std::string_view kTradeScript = R"(local holdings = ''
for index, key in ipairs(KEYS) do
  local record, holding = redis.call('GET', key), nil
  local amount, write_id, is_json = struct.unpack('<i8I8I8', ARGV[index])
  local balance, trade_count
  if is_json == 1 then
    local bank = cjson.decode(record)
    balance, trade_count = bank.balance + amount, bank.trade_count + 1
    bank.balance, bank.trade_count, bank.write_id = balance, trade_count, write_id
    holding = struct.pack('<i8I8I8', balance, trade_count, write_id)
    record = cjson.encode(bank)
  else
    balance, trade_count = struct.unpack('<i8I8', record, 17)
    balance = balance + amount
    holding = struct.pack('<i8I8I8', balance, trade_count + 1, write_id)
    record = record:sub(1, 16) .. holding .. record:sub(41)
  end
  if balance < 0 then return redis.error_reply('NOFUNDS ' .. key) end
  redis.call('SET', key, record)
  holdings = holdings .. holding
end
return holdings)";

}  // namespace

std::vector<Operation> BuildScriptedTrade(const ValueFormat& format, const PlannedOperation& trade,
                                          uint64_t first_write_id) {
  std::vector<std::string> names;
  std::vector<std::string> arguments;
  for (const Transfer& transfer : trade.transfers) {
    const std::array<uint64_t, 3> numbers = {static_cast<uint64_t>(transfer.amount),
                                             first_write_id + names.size(),
                                             format.IsJson(transfer.key) ? 1U : 0U};
    arguments.emplace_back(reinterpret_cast<const char*>(numbers.data()), sizeof(numbers));
    names.push_back(format.keys().FormatKey(transfer.key));
  }
  return BuildScriptOperations(kTradeScript, std::move(names), arguments);
}

std::optional<std::array<Holding, kMaxTradeKeyCount>> ParseScriptedTrade(const Result& result,
                                                                         size_t key_count) {
  const ScriptReply reply = ParseScriptReply(result);
  if (reply.type != ScriptReply::Type::kString ||
      reply.text.size() != key_count * sizeof(Holding)) {
    return std::nullopt;
  }
  std::array<Holding, kMaxTradeKeyCount> holdings;
  std::memcpy(holdings.data(), reply.text.data(), reply.text.size());
  return holdings;
}

}  // namespace pairkv::bench
