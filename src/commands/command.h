// The Redis commands on keys, each as the operations of a transaction and a formatter of their
// results. They know no connection, client or encoding; the caller runs the operations.
#ifndef PAIRKV_COMMANDS_COMMAND_H_
#define PAIRKV_COMMANDS_COMMAND_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/reply_builder.h"

namespace pairkv::commands {

using Arguments = std::vector<std::string>;  // The command's name comes first.

// The input and the output of one command's handler, which either adds operations and sets
// `formatter`, or calls Fail.
struct CommandContext {
  std::string_view name;               // Lower case.
  Arguments& arguments;                // The handler moves from them.
  std::vector<Operation>& operations;  // May start with those of earlier commands.
  int64_t unix_time_ms = 0;            // Only to refuse a TTL that overflows.
  bool is_queued = false;              // Its errors must show before its transaction runs.

  ReplyFormatter formatter;
  // If set, the caller removes the fields that do not match this GlobPattern from the items of the
  // last result, before `formatter` runs. That can take a second, so it may need time slices.
  std::optional<std::string> field_pattern;
  bool reads_versions = false;  // The reply has the versions of the results.
  std::string error;            // If not empty, the caller discards the other output.

  // Keeps the first error.
  void Fail(std::string_view message);
  void FailArity();
  // Calls FailArity unless the arguments fit `arity`; see CommandSpec.
  void CheckArity(int arity);
  // Unless `is_queued`, replaces the command's operations, which start at `first_index`, with a
  // `lookup_code` of the key. If that is absent the reply comes from `formatter`, and otherwise it
  // is `error`. Redis validates in that order.
  void FailOnlyIfKeyExists(OpCode lookup_code, size_t first_index);
  Operation& AddOperation(OpCode code, size_t key_index = 1);
  Operation& AddFieldOperation(OpCode code, size_t field_index);
  // Adds one operation for each argument after the name.
  void AddOperationPerKey(OpCode code, uint8_t flags = 0);
  void ReserveOperations(size_t count);
  std::string TakeArgument(size_t index) { return std::move(arguments[index]); }
  // Ignores case. False if there is no such argument.
  bool IsArgument(size_t index, std::string_view keyword) const;
  // Calls Fail and returns 0 unless the argument is an integer.
  int64_t ReadInteger(size_t index);
  // Reads a time in units of `unit_ms` and returns it in milliseconds, or calls Fail.
  int64_t ReadExpiryMs(size_t index, int64_t unit_ms, bool is_absolute, bool must_be_positive);
};

// Bits of CommandSpec::flags.
inline constexpr unsigned kReadOnlyCommand = 1U << 0U;
inline constexpr unsigned kWriteCommand = 1U << 1U;
inline constexpr unsigned kOnlyInMulti = 1U << 2U;  // It only guards other commands.

// The fields after `handler` are in the form that COMMAND reports.
struct CommandSpec {
  std::string_view name;                               // Lower case.
  void (*handler)(CommandContext& context) = nullptr;  // Only for arguments that fit `arity`.
  int arity = 0;                                       // Counts the name. -n means at least n.
  unsigned flags = 0;
  int first_key = 0;
  int last_key = 0;  // -1 means the last argument.
  int key_step = 0;
};

absl::Span<const CommandSpec> GetStringCommands();
absl::Span<const CommandSpec> GetKeyCommands();
absl::Span<const CommandSpec> GetHashCommands();
absl::Span<const CommandSpec> GetCheckCommands();
// Returns the commands of all those groups.
std::vector<CommandSpec> ListDataCommands();

struct ScanOptions {
  size_t count_hint = 10;
  std::optional<std::string> pattern;
  std::optional<ValueType> type;
};

// These read the cursor of SCAN or HSCAN and the options after it, or call Fail.
uint64_t ReadScanCursor(CommandContext& context, size_t cursor_index);
ScanOptions ReadScanOptions(CommandContext& context, size_t cursor_index);

bool EqualsIgnoreCase(std::string_view left, std::string_view right);

}  // namespace pairkv::commands

#endif  // PAIRKV_COMMANDS_COMMAND_H_
