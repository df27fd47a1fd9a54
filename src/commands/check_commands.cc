// Commands that abort their transaction unless a condition holds.
#include <algorithm>
#include <array>

#include "commands/command.h"
#include "commands/errors.h"

namespace pairkv::commands {
namespace {

template <bool kIsOnField>
void HandleCheck(CommandContext& context) {
  struct Condition {
    std::string_view keyword;
    OpCode code;
    size_t operand_count;
  };
  static constexpr std::array<Condition, 6> kConditions = {{{"version", OpCode::kCheckVersion, 1},
                                                            {"eq", OpCode::kCheckEqual, 1},
                                                            {"exists", OpCode::kCheckExists, 0},
                                                            {"absent", OpCode::kCheckAbsent, 0},
                                                            {"min", OpCode::kCheckMin, 1},
                                                            {"max", OpCode::kCheckMax, 1}}};
  constexpr size_t kKeywordIndex = kIsOnField ? 3 : 2;
  const auto* condition =
      std::find_if(kConditions.begin(), kConditions.end(), [&](const Condition& candidate) {
        return context.IsArgument(kKeywordIndex, candidate.keyword) &&
               context.arguments.size() == kKeywordIndex + 1 + candidate.operand_count;
      });
  if (condition == kConditions.end()) {
    return context.Fail(
        "ERR syntax error: expected VERSION n, EQ v, EXISTS, ABSENT, MIN n or MAX n");
  }
  Operation& operation = kIsOnField ? context.AddFieldOperation(condition->code, 2)
                                    : context.AddOperation(condition->code);
  if (kIsOnField) operation.flags = kOnField;
  if (condition->code == OpCode::kCheckEqual) {
    operation.value = context.TakeArgument(kKeywordIndex + 1);
  } else if (condition->operand_count == 1) {
    operation.number = context.ReadInteger(kKeywordIndex + 1);
  }
  if (condition->code == OpCode::kCheckVersion && operation.number < 0) {
    context.Fail(kNotIntegerError);
  }
  context.formatter = FormatOk;
}

constexpr auto kCheckCommands = std::to_array<CommandSpec>({
    {"check", HandleCheck<false>, -3, kReadOnlyCommand | kOnlyInMulti, 1, 1, 1},
    {"hcheck", HandleCheck<true>, -4, kReadOnlyCommand | kOnlyInMulti, 1, 1, 1},
});

}  // namespace

absl::Span<const CommandSpec> GetCheckCommands() { return kCheckCommands; }

}  // namespace pairkv::commands
