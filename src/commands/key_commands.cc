// Commands on keys of any type.
#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "absl/strings/ascii.h"
#include "commands/command.h"
#include "commands/errors.h"

namespace pairkv::commands {
namespace {

constexpr std::array<std::string_view, 3> kTypeNames = {"none", "string", "hash"};  // By ValueType.
constexpr size_t kMaxScanCount = 10'000;

void HandleDel(CommandContext& context) {
  context.AddOperationPerKey(OpCode::kDelete);
  context.formatter = FormatFoundCount;
}

void HandleExists(CommandContext& context) {
  context.AddOperationPerKey(OpCode::kGetType);
  context.formatter = FormatFoundCount;
}

void HandleType(CommandContext& context) {
  context.AddOperation(OpCode::kGetType);
  context.formatter = [](Results results, ReplyBuilder& reply) {
    const auto type = static_cast<size_t>(results[0].number);
    reply.WriteStatus(kTypeNames[type < kTypeNames.size() ? type : 0]);
  };
}

void ReadExpireConditions(CommandContext& context, Operation& operation) {
  bool has_gt = false;
  bool has_lt = false;
  for (size_t index = 3; index < context.arguments.size(); ++index) {
    if (context.IsArgument(index, "nx")) {
      operation.flags |= kIfAbsent;
    } else if (context.IsArgument(index, "xx")) {
      operation.flags |= kIfPresent;
    } else if (context.IsArgument(index, "gt")) {
      has_gt = true;
    } else if (context.IsArgument(index, "lt")) {
      has_lt = true;
    } else {
      return context.Fail("ERR Unsupported option " + QuoteArgument(context.arguments[index]));
    }
  }
  if ((operation.flags & kIfAbsent) != 0 && (operation.flags != kIfAbsent || has_gt || has_lt)) {
    context.Fail("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (has_gt && has_lt) context.Fail("ERR GT and LT options at the same time are not compatible");
  if (operation.flags != 0) operation.code = OpCode::kExpireIf;
  if (has_gt) operation.code = OpCode::kExpireIfLater;
  if (has_lt) operation.code = OpCode::kExpireIfEarlier;
}

template <int64_t kUnitMs, bool kIsAbsolute>
void HandleExpire(CommandContext& context) {
  Operation& operation = context.AddOperation(OpCode::kExpire);
  ReadExpireConditions(context, operation);
  operation.number = context.ReadExpiryMs(2, kUnitMs, kIsAbsolute, /*must_be_positive=*/false);
  if (kIsAbsolute) operation.flags |= kAbsoluteTime;
  context.formatter = FormatNumber;
}

template <int64_t kUnitMs>
void HandleTtl(CommandContext& context) {
  context.AddOperation(OpCode::kGetTtl);
  context.formatter = [](Results results, ReplyBuilder& reply) {
    const int64_t remaining_ms = results[0].found ? results[0].number : -2;
    reply.WriteInteger(remaining_ms < 0 ? remaining_ms : (remaining_ms + kUnitMs / 2) / kUnitMs);
  };
}

void HandlePersist(CommandContext& context) {
  context.AddOperation(OpCode::kPersist);
  context.formatter = FormatNumber;
}

// Returns kNone, which matches no key, for a type that pairkv does not have.
ValueType ReadType(const CommandContext& context, size_t index) {
  for (size_t type = 0; type < kTypeNames.size(); ++type) {
    if (context.IsArgument(index, kTypeNames[type])) return static_cast<ValueType>(type);
  }
  return ValueType::kNone;
}

constexpr auto kKeyCommands = std::to_array<CommandSpec>({
    {"del", HandleDel, -2, kWriteCommand, 1, -1, 1},
    {"unlink", HandleDel, -2, kWriteCommand, 1, -1, 1},
    {"exists", HandleExists, -2, kReadOnlyCommand, 1, -1, 1},
    {"type", HandleType, 2, kReadOnlyCommand, 1, 1, 1},
    {"expire", HandleExpire<1000, false>, -3, kWriteCommand, 1, 1, 1},
    {"pexpire", HandleExpire<1, false>, -3, kWriteCommand, 1, 1, 1},
    {"expireat", HandleExpire<1000, true>, -3, kWriteCommand, 1, 1, 1},
    {"pexpireat", HandleExpire<1, true>, -3, kWriteCommand, 1, 1, 1},
    {"ttl", HandleTtl<1000>, 2, kReadOnlyCommand, 1, 1, 1},
    {"pttl", HandleTtl<1>, 2, kReadOnlyCommand, 1, 1, 1},
    {"persist", HandlePersist, 2, kWriteCommand, 1, 1, 1},
});

}  // namespace

// Redis accepts whatever strtoul does, apart from leading space.
uint64_t ReadScanCursor(CommandContext& context, size_t cursor_index) {
  const std::string& text = context.arguments[cursor_index];
  char* end = nullptr;
  errno = 0;
  const uint64_t cursor = std::strtoull(text.c_str(), &end, 10);
  if (absl::ascii_isspace(static_cast<unsigned char>(text[0])) || *end != '\0' || errno == ERANGE) {
    context.Fail("ERR invalid cursor");
  }
  return cursor;
}

ScanOptions ReadScanOptions(CommandContext& context, size_t cursor_index) {
  ScanOptions query;
  const bool has_key = cursor_index > 1;
  for (size_t index = cursor_index + 1; index + 1 < context.arguments.size(); index += 2) {
    if (context.IsArgument(index, "match")) {
      query.pattern = context.TakeArgument(index + 1);
      if (query.pattern->size() > kMaxKeyBytes) context.Fail(kKeyTooLargeError);
    } else if (context.IsArgument(index, "type") && !has_key) {
      query.type = ReadType(context, index + 1);
    } else if (context.IsArgument(index, "count") && context.ReadInteger(index + 1) > 0) {
      query.count_hint =
          std::min(static_cast<size_t>(context.ReadInteger(index + 1)), kMaxScanCount);
    } else {
      context.Fail(kSyntaxError);
    }
  }
  if ((context.arguments.size() - cursor_index) % 2 == 0) context.Fail(kSyntaxError);
  return query;
}

absl::Span<const CommandSpec> GetKeyCommands() { return kKeyCommands; }

}  // namespace pairkv::commands
