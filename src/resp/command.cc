#include "resp/command.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_split.h"
#include "common/integer_text.h"
#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxCommandNameBytes = 16;
constexpr size_t kMaxQuotedBytes = 64;
constexpr size_t kRetainedScratchBytes = size_t{64} << 10U;

char ToLower(char byte) { return absl::ascii_tolower(static_cast<unsigned char>(byte)); }

}  // namespace

CommandTable::CommandTable() {
  for (const auto group :
       {GetStringCommands(), GetKeyCommands(), GetHashCommands(), GetTransactionCommands(),
        GetConnectionCommands(), GetServerCommands()}) {
    for (const CommandSpec& spec : group) {
      commands_.push_back(&spec);
      commands_by_name_[spec.name] = &spec;
    }
  }
}

const CommandSpec* CommandTable::FindCommand(std::string_view name) const {
  std::array<char, kMaxCommandNameBytes> lower_name{};
  if (name.size() > lower_name.size()) return nullptr;
  std::transform(name.begin(), name.end(), lower_name.begin(), ToLower);
  const auto iterator = commands_by_name_.find(std::string_view(lower_name.data(), name.size()));
  return iterator == commands_by_name_.end() ? nullptr : iterator->second;
}

bool SessionState::NeedsExecAbort() const {
  if (!library_name.starts_with("go-redis")) return false;
  const std::pair<std::string, std::string> numbers = absl::StrSplit(library_version, '.');
  return std::pair(ParseInteger(numbers.first).value_or(0),
                   ParseInteger(numbers.second).value_or(0)) >= std::pair<int64_t, int64_t>(9, 24);
}

bool ServerState::NeedsSuspectBucket(const Plan& plan) const {
  return std::ranges::any_of(
      plan.operations, [this](const Operation& each) { return client.IsKeySuspect(each.key); });
}

std::string ServerState::TakeScratch() {
  std::string content(scratch.view());
  scratch.Reset(kRetainedScratchBytes);
  return content;
}

void CommandContext::Fail(std::string_view message) {
  if (error.empty()) error = message;
}

void CommandContext::FailArity() {
  Fail(fmt::format("ERR wrong number of arguments for '{}' command", spec->name));
}

void CommandContext::FailSubcommand() {
  Fail(fmt::format("ERR unknown subcommand or wrong number of arguments for {} of '{}'",
                   QuoteArgument(arguments[1]), spec->name));
}

void CommandContext::FailWithServerFlags(std::string_view problem) {
  Fail(fmt::format(
      "ERR {}. Or start the server with --tokenless-prefix PREFIX or --require-tokens=false, which "
      "allow it but let a reconnecting client repeat a write or lose a WATCH",
      problem));
}

void CommandContext::FailOnlyIfKeyExists(OpCode lookup_code) {
  if (session.transaction) return;
  formatter = [format_absent = std::move(formatter), message = std::exchange(error, "")](
                  Results results, ReplyWriter& writer) {
    results[0].found ? writer.WriteError(message) : format_absent(results, writer);
  };
  plan.operations.clear();
  AddOperation(lookup_code);
}

Operation& CommandContext::AddOperation(OpCode code, size_t key_index) {
  Operation& operation = plan.operations.emplace_back();
  operation.code = code;
  // An oversized key is not copied, because a hash command repeats it for every field.
  if (arguments[key_index].size() > kMaxKeyBytes) {
    Fail(kKeyTooLargeError);
  } else {
    operation.key = arguments[key_index];
  }
  return operation;
}

void CommandContext::AddOperationPerKey(OpCode code, uint8_t flags) {
  ReserveOperations(arguments.size() - 1);
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (arguments[index].size() > kMaxKeyBytes) Fail(kKeyTooLargeError);
    plan.operations.push_back({.code = code, .flags = flags, .key = TakeArgument(index)});
  }
}

void CommandContext::ReserveOperations(size_t count) {
  // An exact capacity for each command of a MULTI block would make its growth quadratic.
  if (plan.operations.empty()) plan.operations.reserve(count);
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
  const int64_t base_ms = is_absolute ? 0 : server.runtime.GetUnixTimeMs();
  int64_t expiry_ms = 0;
  int64_t unix_time_ms = 0;
  if (__builtin_mul_overflow(ReadInteger(index), unit_ms, &expiry_ms) ||
      __builtin_add_overflow(expiry_ms, base_ms, &unix_time_ms) ||
      (must_be_positive && expiry_ms <= 0)) {
    Fail(fmt::format("ERR invalid expire time in '{}' command", spec->name));
  }
  return expiry_ms;
}

void FormatOk(Results /*results*/, ReplyWriter& writer) { writer.WriteOk(); }

void FormatNumber(Results results, ReplyWriter& writer) { writer.WriteInteger(results[0].number); }

void FormatValue(Results results, ReplyWriter& writer) {
  if (!results[0].found) return writer.WriteNull();
  writer.WriteString(results[0].value);
}

void FormatValueArray(Results results, ReplyWriter& writer) {
  writer.WriteArrayHeader(results.size());
  for (; !results.empty(); results.remove_prefix(1)) FormatValue(results, writer);
}

void FormatFoundCount(Results results, ReplyWriter& writer) {
  writer.WriteInteger(std::count_if(results.begin(), results.end(),
                                    [](const OperationResult& result) { return result.found; }));
}

std::string QuoteArgument(std::string_view text) {
  return "'" + absl::CHexEscape({text.data(), std::min(text.size(), kMaxQuotedBytes)}) + "'";
}

bool EqualsIgnoreCase(std::string_view left, std::string_view right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [](char first, char second) { return ToLower(first) == ToLower(second); });
}

}  // namespace pairkv::resp
