// Commands on hashes.
#include <algorithm>
#include <array>

#include "commands/command.h"
#include "commands/errors.h"

namespace pairkv::commands {
namespace {

// Each operation has a copy of the key, so the limits are checked before any is built.
bool TryReserveFieldOperations(CommandContext& context, size_t field_count) {
  const size_t key_bytes = context.arguments[1].size();
  if (key_bytes > kMaxKeyBytes) context.Fail(kKeyTooLargeError);
  if (context.operations.size() + field_count > kMaxOperationCount ||
      field_count * key_bytes > kMaxTransactionBytes) {
    context.Fail(kTransactionTooLargeError);
  }
  if (context.error.empty()) context.ReserveOperations(field_count);
  return context.error.empty();
}

void FormatAddedCount(Results results, ReplyBuilder& reply) {
  reply.WriteInteger(std::count_if(results.begin(), results.end(),
                                   [](const OperationResult& result) { return !result.found; }));
}

void FormatValueLength(Results results, ReplyBuilder& reply) {
  reply.WriteInteger(static_cast<int64_t>(results[0].value.size()));
}

void FormatItemMap(Results results, ReplyBuilder& reply) {
  reply.WriteMapHeader(results[0].items.size() / 2);
  for (const std::string& item : results[0].items) reply.WriteString(item);
}

// Writes the fields for a `kOffset` of 0, and the values for 1.
template <size_t kOffset>
void FormatAlternateItems(Results results, ReplyBuilder& reply) {
  const std::vector<std::string>& items = results[0].items;
  reply.WriteArrayHeader(items.size() / 2);
  for (size_t index = kOffset; index < items.size(); index += 2) reply.WriteString(items[index]);
}

template <OpCode kCode, FormatFunction* kFormatter>
void HandleWholeHash(CommandContext& context) {
  context.AddOperation(kCode);
  context.formatter = kFormatter;
}

template <OpCode kCode, FormatFunction* kFormatter>
void HandleEachField(CommandContext& context) {
  if (!TryReserveFieldOperations(context, context.arguments.size() - 2)) return;
  for (size_t index = 2; index < context.arguments.size(); ++index) {
    context.AddFieldOperation(kCode, index);
  }
  context.formatter = kFormatter;
}

template <uint8_t kFlags, FormatFunction* kFormatter>
void HandleHset(CommandContext& context) {
  if (context.arguments.size() % 2 != 0) return context.FailArity();
  if (!TryReserveFieldOperations(context, context.arguments.size() / 2 - 1)) return;
  for (size_t index = 2; index < context.arguments.size(); index += 2) {
    Operation& operation = context.AddFieldOperation(OpCode::kHashSet, index);
    operation.flags = kFlags;
    operation.value = context.TakeArgument(index + 1);
  }
  context.formatter = kFormatter;
}

// The version is the key's, for CHECK key VERSION n, also if a field is absent.
void HandleHgetv(CommandContext& context) {
  context.AddFieldOperation(OpCode::kHashGet, 2);
  context.reads_versions = true;
  context.formatter = FormatWithVersion<FormatValue>;
}

void HandleHgetallv(CommandContext& context) {
  HandleWholeHash<OpCode::kHashGetAll, FormatWithVersion<FormatItemMap>>(context);
  context.reads_versions = true;
}

void HandleHincrby(CommandContext& context) {
  context.AddFieldOperation(OpCode::kHashIncrement, 2).number = context.ReadInteger(3);
  context.formatter = FormatNumber;
}

// A hash is at most one value large, so one page has all its fields, whatever the cursor.
void HandleHscan(CommandContext& context) {
  const size_t first_index = context.operations.size();
  context.AddOperation(OpCode::kHashGetAll);
  ReadScanCursor(context, 2);
  if (!context.error.empty()) return;
  context.formatter = [](Results results, ReplyBuilder& reply) {
    reply.WriteArrayHeader(2);
    reply.WriteString("0");
    reply.WriteArrayHeader(results[0].items.size());
    for (const std::string& item : results[0].items) reply.WriteString(item);
  };
  std::string pattern = ReadScanOptions(context, 2).pattern.value_or("*");
  if (!context.error.empty()) return context.FailOnlyIfKeyExists(OpCode::kHashLength, first_index);
  if (pattern != "*") context.field_pattern = std::move(pattern);
}

constexpr OpCode kGetAll = OpCode::kHashGetAll;

constexpr auto kHashCommands = std::to_array<CommandSpec>({
    {"hset", HandleHset<0, FormatAddedCount>, -4, kWriteCommand, 1, 1, 1},
    {"hmset", HandleHset<0, FormatOk>, -4, kWriteCommand, 1, 1, 1},
    {"hsetnx", HandleHset<kIfAbsent, FormatNumber>, 4, kWriteCommand, 1, 1, 1},
    {"hincrby", HandleHincrby, 4, kWriteCommand, 1, 1, 1},
    {"hdel", HandleEachField<OpCode::kHashDelete, FormatFoundCount>, -3, kWriteCommand, 1, 1, 1},
    {"hget", HandleEachField<OpCode::kHashGet, FormatValue>, 3, kReadOnlyCommand, 1, 1, 1},
    {"hmget", HandleEachField<OpCode::kHashGet, FormatValueArray>, -3, kReadOnlyCommand, 1, 1, 1},
    {"hstrlen", HandleEachField<OpCode::kHashGet, FormatValueLength>, 3, kReadOnlyCommand, 1, 1, 1},
    {"hexists", HandleEachField<OpCode::kHashExists, FormatFoundCount>, 3, kReadOnlyCommand, 1, 1,
     1},
    {"hlen", HandleWholeHash<OpCode::kHashLength, FormatNumber>, 2, kReadOnlyCommand, 1, 1, 1},
    {"hgetall", HandleWholeHash<kGetAll, FormatItemMap>, 2, kReadOnlyCommand, 1, 1, 1},
    {"hgetv", HandleHgetv, 3, kReadOnlyCommand, 1, 1, 1},
    {"hgetallv", HandleHgetallv, 2, kReadOnlyCommand, 1, 1, 1},
    {"hscan", HandleHscan, -3, kReadOnlyCommand, 1, 1, 1},
    {"hkeys", HandleWholeHash<kGetAll, FormatAlternateItems<0>>, 2, kReadOnlyCommand, 1, 1, 1},
    {"hvals", HandleWholeHash<kGetAll, FormatAlternateItems<1>>, 2, kReadOnlyCommand, 1, 1, 1},
});

}  // namespace

absl::Span<const CommandSpec> GetHashCommands() { return kHashCommands; }

}  // namespace pairkv::commands
