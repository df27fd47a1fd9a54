#include "resp/command.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "absl/strings/str_split.h"
#include "common/integer_text.h"
#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kRetainedScratchBytes = size_t{64} << 10U;

}  // namespace

std::vector<CommandSpec> ListCommands() {
  std::vector<CommandSpec> specs;
  for (const commands::CommandSpec& data : commands::ListDataCommands()) {
    specs.push_back({data.name, nullptr, data.arity, data.flags, data.first_key, data.last_key,
                     data.key_step, data.handler});
  }
  for (const auto group : {GetTransactionCommands(), GetConnectionCommands(), GetServerCommands(),
                           GetScriptCommands()}) {
    specs.insert(specs.end(), group.begin(), group.end());
  }
  return specs;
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
  if (scratch.empty()) return {};
  std::string content(scratch.view());
  scratch.Reset(kRetainedScratchBytes);
  return content;
}

void CommandContext::FailSubcommand() {
  Fail(fmt::format("ERR unknown subcommand or wrong number of arguments for {} of '{}'",
                   QuoteArgument(arguments[1]), name));
}

void CommandContext::FailWithServerFlags(std::string_view problem) {
  Fail(fmt::format(
      "ERR {}. Or start the server with --tokenless-prefix PREFIX or --require-tokens=false, which "
      "allow it but let a reconnecting client repeat a write or lose a WATCH",
      problem));
}

}  // namespace pairkv::resp
