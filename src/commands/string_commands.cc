// Commands on string values.
#include <array>
#include <limits>

#include "commands/command.h"
#include "commands/errors.h"

namespace pairkv::commands {
namespace {

struct ExpiryOption {
  std::string_view keyword;
  int64_t unit_ms = 0;
  bool is_absolute = false;
};

constexpr std::array<ExpiryOption, 4> kExpiryOptions = {
    {{"ex", 1000, false}, {"px", 1, false}, {"exat", 1000, true}, {"pxat", 1, true}}};

// Returns the option at argument `index`, or null unless there is one and a time follows it.
const ExpiryOption* FindExpiryOption(const CommandContext& context, size_t index) {
  if (index + 1 >= context.arguments.size()) return nullptr;
  for (const ExpiryOption& option : kExpiryOptions) {
    if (context.IsArgument(index, option.keyword)) return &option;
  }
  return nullptr;
}

void ApplyExpiry(CommandContext& context, const ExpiryOption& option, size_t time_index,
                 Operation& operation) {
  operation.number = context.ReadExpiryMs(time_index, option.unit_ms, option.is_absolute,
                                          /*must_be_positive=*/true);
  if (option.is_absolute) operation.flags |= kAbsoluteTime;
}

Operation& AddSet(CommandContext& context, size_t key_index, size_t value_index) {
  Operation& operation = context.AddOperation(OpCode::kSet, key_index);
  operation.value = context.TakeArgument(value_index);
  return operation;
}

void FormatOkIfSet(Results results, ReplyBuilder& reply) {
  if (results[0].number == 0) return reply.WriteNull();
  reply.WriteStatus("OK");
}

void HandleGet(CommandContext& context) {
  context.AddOperationPerKey(OpCode::kGet);
  context.formatter = FormatValue;
}

void HandleGetv(CommandContext& context) {
  context.AddOperation(OpCode::kGet);
  context.reads_versions = true;
  context.formatter = FormatWithVersion<FormatValue>;
}

void HandleSet(CommandContext& context) {
  Operation& operation = AddSet(context, 1, 2);
  const ExpiryOption* expiry = nullptr;
  size_t time_index = 0;
  for (size_t index = 3; index < context.arguments.size(); ++index) {
    if (context.IsArgument(index, "nx")) {
      operation.flags |= kIfAbsent;
    } else if (context.IsArgument(index, "xx")) {
      operation.flags |= kIfPresent;
    } else if (context.IsArgument(index, "get")) {
      operation.flags |= kReturnPrevious;
    } else if (context.IsArgument(index, "keepttl")) {
      operation.flags |= kKeepTtl;
    } else {
      const ExpiryOption* option = FindExpiryOption(context, index);
      if (option == nullptr || (expiry != nullptr && expiry != option)) {
        return context.Fail(kSyntaxError);
      }
      expiry = option;
      time_index = ++index;
    }
  }
  const auto has_flag = [&](OpFlag flag) { return (operation.flags & flag) != 0; };
  if ((has_flag(kIfAbsent) && has_flag(kIfPresent)) || (has_flag(kKeepTtl) && expiry != nullptr)) {
    return context.Fail(kSyntaxError);
  }
  if (expiry != nullptr) ApplyExpiry(context, *expiry, time_index, operation);
  context.formatter = has_flag(kReturnPrevious) ? FormatValue : FormatOkIfSet;
}

void HandleSetnx(CommandContext& context) {
  AddSet(context, 1, 2).flags = kIfAbsent;
  context.formatter = FormatNumber;
}

template <int64_t kUnitMs>
void HandleSetex(CommandContext& context) {
  ApplyExpiry(context, {.unit_ms = kUnitMs}, 2, AddSet(context, 1, 3));
  context.formatter = FormatOk;
}

void HandleGetset(CommandContext& context) {
  AddSet(context, 1, 2).flags = kReturnPrevious;
  context.formatter = FormatValue;
}

void HandleGetdel(CommandContext& context) {
  context.AddOperation(OpCode::kDelete).flags = kReturnPrevious;
  context.formatter = FormatValue;
}

void HandleGetex(CommandContext& context) {
  const size_t first_index = context.operations.size();
  context.AddOperation(OpCode::kGet);
  context.formatter = FormatValue;
  const ExpiryOption* expiry = FindExpiryOption(context, 2);
  // The one option may be repeated, and its last time counts.
  for (size_t index = 2; index < context.arguments.size(); ++index) {
    const bool is_same_option = expiry != nullptr ? FindExpiryOption(context, index++) == expiry
                                                  : context.IsArgument(index, "persist");
    if (!is_same_option) return context.Fail(kSyntaxError);
  }
  if (expiry != nullptr) {
    ApplyExpiry(context, *expiry, context.arguments.size() - 1,
                context.AddOperation(OpCode::kExpire));
    if (!context.error.empty()) context.FailOnlyIfKeyExists(OpCode::kGetLength, first_index);
  } else if (context.arguments.size() > 2) {
    context.AddOperation(OpCode::kPersist);
  }
}

template <int64_t kSign>
void HandleIncrement(CommandContext& context) {
  const int64_t amount = context.arguments.size() == 3 ? context.ReadInteger(2) : 1;
  if (kSign < 0 && amount == std::numeric_limits<int64_t>::min()) {
    return context.Fail("ERR decrement would overflow");
  }
  context.AddOperation(OpCode::kIncrement).number = kSign * amount;
  context.formatter = FormatNumber;
}

void HandleAppend(CommandContext& context) {
  context.AddOperation(OpCode::kAppend).value = context.TakeArgument(2);
  context.formatter = FormatNumber;
}

void HandleStrlen(CommandContext& context) {
  context.AddOperation(OpCode::kGetLength);
  context.formatter = FormatNumber;
}

void HandleMget(CommandContext& context) {
  context.AddOperationPerKey(OpCode::kGet, kIgnoreWrongType);
  context.formatter = FormatValueArray;
}

void HandleMset(CommandContext& context) {
  if (context.arguments.size() % 2 == 0) return context.FailArity();
  context.ReserveOperations(context.arguments.size() / 2);
  for (size_t index = 1; index < context.arguments.size(); index += 2) {
    AddSet(context, index, index + 1);
  }
  context.formatter = FormatOk;
}

void HandleMsetnx(CommandContext& context) {
  for (size_t index = 1; index < context.arguments.size(); index += 2) {
    context.AddOperation(OpCode::kCheckAbsent, index);
  }
  HandleMset(context);
  context.formatter = [](Results /*results*/, ReplyBuilder& reply) { reply.WriteInteger(1); };
}

constexpr auto kStringCommands = std::to_array<CommandSpec>({
    {"get", HandleGet, 2, kReadOnlyCommand, 1, 1, 1},
    {"getv", HandleGetv, 2, kReadOnlyCommand, 1, 1, 1},
    {"set", HandleSet, -3, kWriteCommand, 1, 1, 1},
    {"setnx", HandleSetnx, 3, kWriteCommand, 1, 1, 1},
    {"setex", HandleSetex<1000>, 4, kWriteCommand, 1, 1, 1},
    {"psetex", HandleSetex<1>, 4, kWriteCommand, 1, 1, 1},
    {"getset", HandleGetset, 3, kWriteCommand, 1, 1, 1},
    {"getdel", HandleGetdel, 2, kWriteCommand, 1, 1, 1},
    {"getex", HandleGetex, -2, kWriteCommand, 1, 1, 1},
    {"incr", HandleIncrement<1>, 2, kWriteCommand, 1, 1, 1},
    {"decr", HandleIncrement<-1>, 2, kWriteCommand, 1, 1, 1},
    {"incrby", HandleIncrement<1>, 3, kWriteCommand, 1, 1, 1},
    {"decrby", HandleIncrement<-1>, 3, kWriteCommand, 1, 1, 1},
    {"append", HandleAppend, 3, kWriteCommand, 1, 1, 1},
    {"strlen", HandleStrlen, 2, kReadOnlyCommand, 1, 1, 1},
    {"mget", HandleMget, -2, kReadOnlyCommand, 1, -1, 1},
    {"mset", HandleMset, -3, kWriteCommand, 1, -1, 2},
    {"msetnx", HandleMsetnx, -3, kWriteCommand, 1, -1, 2},
});

}  // namespace

absl::Span<const CommandSpec> GetStringCommands() { return kStringCommands; }

}  // namespace pairkv::commands
