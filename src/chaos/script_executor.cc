#include "chaos/script_executor.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_split.h"
#include "common/check.h"
#include "common/integer_text.h"
#include "pairkv/script_reply.h"
#include "protocol/script_request.h"

namespace pairkv {
namespace {

// ARGV has a command for each key: its name, the count of its other arguments, and those. The reply
// has two elements for each: whether the key existed, and the command's reply.
constexpr std::string_view kInterpreterSource = R"(
local replies, position = {}, 1
for index, key in ipairs(KEYS) do
  local name, last = ARGV[position], position + 1 + ARGV[position + 1]
  replies[2 * index - 1] = redis.call('EXISTS', key)
  if name == 'MIN' then
    local value = redis.call('GET', key)
    if tonumber(value or 0) < tonumber(ARGV[last]) then
      return redis.error_reply('CHECKFAILED ' .. (index - 1) .. ' ' .. (value or ''))
    end
    replies[2 * index] = 0
  else
    replies[2 * index] = redis.call(name, key, unpack(ARGV, position + 2, last))
  end
  position = last + 1
end
return replies
)";

// Returns the name and the arguments after the key, or nothing if no command matches `operation`.
std::vector<std::string> DescribeScriptCommand(const Operation& operation) {
  const std::string number = std::to_string(operation.number);
  if (operation.code == OpCode::kExpire && operation.flags == kAbsoluteTime) {
    return {"PEXPIREAT", number};
  }
  if (operation.flags != 0) return {};
  switch (operation.code) {
    case OpCode::kGet:
      return {"GET"};
    case OpCode::kGetLength:
      return {"STRLEN"};
    case OpCode::kHashGet:
      return {"HGET", operation.field};
    case OpCode::kCheckMin:
      return {"MIN", number};
    case OpCode::kSet:
      if (operation.number == 0) return {"SET", operation.value};
      return {"SET", operation.value, "PX", number};
    case OpCode::kDelete:
      return {"DEL"};
    case OpCode::kIncrement:
      return {"INCRBY", number};
    case OpCode::kAppend:
      return {"APPEND", operation.value};
    case OpCode::kHashSet:
      return {"HSET", operation.field, operation.value};
    case OpCode::kHashDelete:
      return {"HDEL", operation.field};
    default:
      return {};
  }
}

OperationResult ConvertCommandReply(OpCode code, bool has_existed, const ScriptReply& reply) {
  switch (code) {
    case OpCode::kGet:
    case OpCode::kHashGet:
      return {.found = reply.type == ScriptReply::Type::kString, .value = reply.text};
    case OpCode::kSet:
      return {.found = has_existed, .number = 1};
    case OpCode::kHashSet:
      return {.found = reply.integer == 0, .number = 1};
    case OpCode::kDelete:
    case OpCode::kHashDelete:
      return {.found = reply.integer == 1};
    default:
      return {.found = has_existed, .number = reply.integer};
  }
}

Result ConvertScriptResult(const std::vector<Operation>& operations, Result result) {
  const ScriptReply reply = ParseScriptReply(result);
  if (result.error == ErrorCode::kScriptFailed) {
    const std::vector<std::string> words = absl::StrSplit(reply.text, ' ');
    PAIRKV_CHECK(words.size() == 3 && words[0] == "CHECKFAILED", "script error={}", reply.text);
    return {.outcome = Outcome::kCheckFailed,
            .failed_index = static_cast<size_t>(ParseInteger(words[1]).value_or(0)),
            .current = {.found = !words[2].empty(), .value = words[2]}};
  }
  if (!result.is_committed()) return result;
  result.results.pop_back();
  for (size_t index = 0; index < operations.size(); ++index) {
    OperationResult& converted = result.results[index];
    const uint64_t final_version = converted.version;
    converted =
        ConvertCommandReply(operations[index].code, reply.elements.at(2 * index).integer != 0,
                            reply.elements.at(2 * index + 1));
    const auto writes_key = [&](const Operation& other) {
      return IsWrite(other.code) && other.key == operations[index].key;
    };
    const bool precedes_write =
        std::ranges::any_of(std::span(operations).subspan(index + 1), writes_key);
    if (!precedes_write) converted.version = final_version;
  }
  return result;
}

}  // namespace

bool CanRunAsScript(const std::vector<Operation>& operations) {
  return operations.size() <= kMaxScriptKeyCount &&
         std::ranges::none_of(operations, [](const Operation& operation) {
           return DescribeScriptCommand(operation).empty();
         });
}

TransactionExecutor MakeScriptExecutor(TransactionExecutor executor) {
  return [executor = std::move(executor)](std::vector<Operation> operations, CallOptions options,
                                          ClientCore::ResultCallback done) {
    std::vector<std::string> keys;
    std::vector<std::string> arguments;
    for (const Operation& operation : operations) {
      keys.push_back(operation.key);
      const std::vector<std::string> command = DescribeScriptCommand(operation);
      arguments.push_back(command.at(0));
      arguments.push_back(std::to_string(command.size() - 1));
      arguments.insert(arguments.end(), command.begin() + 1, command.end());
    }
    const ScriptAccess access = std::ranges::any_of(operations, IsWrite, &Operation::code)
                                    ? ScriptAccess::kReadWrite
                                    : ScriptAccess::kReadOnly;
    executor(BuildScriptOperations(kInterpreterSource, std::move(keys), arguments, access),
             std::move(options),
             [operations = std::move(operations), done = std::move(done)](Result result) mutable {
               done(ConvertScriptResult(operations, std::move(result)));
             });
  };
}

}  // namespace pairkv
