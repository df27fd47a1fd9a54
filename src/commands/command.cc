#include "commands/command.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "commands/errors.h"
#include "common/integer_text.h"

namespace pairkv::commands {

void CommandContext::Fail(std::string_view message) {
  if (error.empty()) error = message;
}

void CommandContext::FailArity() {
  Fail(fmt::format("ERR wrong number of arguments for '{}' command", name));
}

void CommandContext::CheckArity(int arity) {
  const auto argument_count = static_cast<int>(arguments.size());
  if (arity >= 0 ? argument_count != arity : argument_count < -arity) FailArity();
}

void CommandContext::FailOnlyIfKeyExists(OpCode lookup_code, size_t first_index) {
  if (is_queued) return;
  formatter = [format_absent = std::move(formatter), message = std::exchange(error, "")](
                  Results results, ReplyBuilder& reply) {
    results[0].found ? reply.WriteError(message) : format_absent(results, reply);
  };
  operations.resize(first_index);
  AddOperation(lookup_code);
}

Operation& CommandContext::AddOperation(OpCode code, size_t key_index) {
  Operation& operation = operations.emplace_back();
  operation.code = code;
  // An oversized key is not copied, because a hash command repeats it for every field.
  if (arguments[key_index].size() > kMaxKeyBytes) {
    Fail(kKeyTooLargeError);
  } else {
    operation.key = arguments[key_index];
  }
  return operation;
}

Operation& CommandContext::AddFieldOperation(OpCode code, size_t field_index) {
  Operation& operation = AddOperation(code);
  operation.field = TakeArgument(field_index);
  if (operation.field.size() > kMaxKeyBytes) Fail(kKeyTooLargeError);
  return operation;
}

void CommandContext::AddOperationPerKey(OpCode code, uint8_t flags) {
  ReserveOperations(arguments.size() - 1);
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (arguments[index].size() > kMaxKeyBytes) Fail(kKeyTooLargeError);
    operations.push_back({.code = code, .flags = flags, .key = TakeArgument(index)});
  }
}

void CommandContext::ReserveOperations(size_t count) {
  // An exact capacity for each command of a MULTI block would make its growth quadratic.
  if (operations.empty()) operations.reserve(count);
}

bool CommandContext::IsArgument(size_t index, std::string_view keyword) const {
  return index < arguments.size() && EqualsIgnoreCase(arguments[index], keyword);
}

int64_t CommandContext::ReadInteger(size_t index) {
  const std::optional<int64_t> number = ParseInteger(arguments[index]);
  if (!number) Fail(kNotIntegerError);
  return number.value_or(0);
}

int64_t CommandContext::ReadExpiryMs(size_t index, int64_t unit_ms, bool is_absolute,
                                     bool must_be_positive) {
  const int64_t base_ms = is_absolute ? 0 : unix_time_ms;
  int64_t expiry_ms = 0;
  int64_t expiry_time_ms = 0;
  if (__builtin_mul_overflow(ReadInteger(index), unit_ms, &expiry_ms) ||
      __builtin_add_overflow(expiry_ms, base_ms, &expiry_time_ms) ||
      (must_be_positive && expiry_ms <= 0)) {
    Fail(fmt::format("ERR invalid expire time in '{}' command", name));
  }
  return expiry_ms;
}

std::vector<CommandSpec> ListDataCommands() {
  std::vector<CommandSpec> commands;
  for (const auto group :
       {GetStringCommands(), GetKeyCommands(), GetHashCommands(), GetCheckCommands()}) {
    commands.insert(commands.end(), group.begin(), group.end());
  }
  return commands;
}

bool EqualsIgnoreCase(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

}  // namespace pairkv::commands
