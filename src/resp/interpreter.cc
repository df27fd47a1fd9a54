#include "resp/interpreter.h"

#include <fmt/core.h>

#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kInitialCheckCapacity = 4;

void RunHandler(CommandContext& context) {
  const CommandSpec& spec = *context.spec;
  const bool is_in_multi = context.session.transaction.has_value();
  context.name = spec.name;
  context.CheckArity(spec.arity);
  if (context.session.role == Role::kNone && (spec.flags & kAllowedBeforeAuth) == 0) {
    context.Fail("NOAUTH Authentication required.");
  } else if ((spec.flags & (is_in_multi ? kNotInMulti : kOnlyInMulti)) != 0) {
    context.Fail(fmt::format("ERR '{}' is not allowed {} MULTI", spec.name,
                             is_in_multi ? "inside" : "outside"));
  }
  if (!context.error.empty()) return;
  spec.handler != nullptr ? spec.handler(context) : spec.data_handler(context);
  if (context.spec != &spec) RunHandler(context);
}

bool ReturnsValue(const Operation& operation) {
  return operation.code == OpCode::kGet || operation.code == OpCode::kHashGet ||
         operation.code == OpCode::kHashGetAll || operation.code == OpCode::kRunScript ||
         (operation.flags & kReturnPrevious) != 0;
}

// Adds a step for the operations from `first_operation` on, and checks the plan's limits.
void AddStep(CommandContext& context, size_t first_operation) {
  Plan& plan = context.plan;
  plan.steps.push_back({.command_name = context.name,
                        .operation_count = plan.operations.size() - first_operation,
                        .formatter = std::move(context.formatter),
                        .encoded_reply = context.server.TakeScratch()});
  plan.reads_versions |= context.reads_versions;
  if (context.field_pattern) {
    plan.field_patterns.push_back({plan.operations.size() - 1, std::move(*context.field_pattern)});
  }
  plan.byte_count += plan.steps.back().encoded_reply.size();
  for (const Operation& operation : absl::MakeSpan(plan.operations).subspan(first_operation)) {
    const size_t byte_count =
        operation.key.size() + operation.field.size() + operation.value.size();
    plan.byte_count += byte_count;
    if (!plan.size.AddOperation(operation.code, byte_count))
      context.Fail(kTransactionTooLargeError);
    plan.value_count += ReturnsValue(operation) ? 1 : 0;
    plan.has_writes |= IsWrite(operation.code) && operation.code != OpCode::kRunScript;
    if (!plan.is_multi || !IsCheck(operation.code)) continue;
    if (plan.check_targets.empty()) plan.check_targets.reserve(kInitialCheckCapacity);
    CheckTarget& target = plan.check_targets.emplace_back(
        CheckTarget{static_cast<size_t>(&operation - plan.operations.data()), operation.key});
    if ((operation.flags & kOnField) != 0) target.field = operation.field;
  }
  if (plan.steps.size() > kMaxTransactionCommandCount ||
      plan.byte_count - plan.size.absence_check_bytes() > kMaxTransactionBytes) {
    context.Fail(kTransactionTooLargeError);
  }
}

// Returns true if `spec` shows that the client resends the rest of a block, without its MULTI.
bool DetectBlockRemainder(SessionState& session, const CommandSpec& spec) {
  if (session.has_seen_multi || session.transaction) return false;
  const bool is_block_end = spec.name == "exec" || spec.name == "discard";
  if (!is_block_end && (spec.flags & kOnlyInMulti) == 0) return false;
  session.is_inside_block_remainder = !is_block_end;
  return true;
}

void CheckTokenlessWrites(CommandContext& context) {
  const Plan& plan = context.task.plan;
  if (!plan.has_writes || !plan.token.empty()) return;
  if (context.session.is_inside_block_remainder) return context.Fail(kBlockRemainderError);
  for (const Operation& operation : plan.operations) {
    if (!IsWrite(operation.code) || context.server.options.IsTokenlessKey(operation.key)) continue;
    return context.FailWithServerFlags(fmt::format(
        "a write of {} needs a token: send TXN.RUN token COMMAND ..., or TXN.ID token inside MULTI",
        QuoteArgument(operation.key)));
  }
}

void AbortTransaction(SessionState& session) {
  session.is_transaction_aborted = true;
  session.transaction.emplace();
}

void FailWatch(SessionState& session) {
  if (!session.watch_list) session.watch_list = std::make_shared<WatchList>();
  session.watch_list->has_failed = true;
}

}  // namespace

SessionState CreateSessionState(const ServerState& server, uint64_t id) {
  return {.id = id,
          .start_time = server.runtime.GetTime(),
          .last_command_time = server.runtime.GetTime(),
          .role = server.options.credentials.Authenticate(""),
          .ordering = server.options.order_by_key ? Ordering::kKey : Ordering::kConnection};
}

Task RejectCommand(ServerState& server, SessionState& session, std::string_view error) {
  if (session.transaction) AbortTransaction(session);
  server.scratch.Clear();
  ReplyWriter(server.scratch, session.protocol).WriteError(error);
  return {.encoded_reply = server.TakeScratch()};
}

void SkipCommand(SessionState& session, std::string_view command_name) {
  const auto is_command = [&](std::string_view name) {
    return EqualsIgnoreCase(command_name, name);
  };
  if (session.transaction && (is_command("exec") || is_command("discard"))) {
    // The client gets -TRYAGAIN, and may resend the block without its WATCH.
    const bool keeps_guard = session.watch_list && is_command("exec");
    session.EndTransaction();
    if (keeps_guard) FailWatch(session);
  } else if (session.transaction || is_command("multi")) {
    AbortTransaction(session);
  } else if (is_command("watch")) {
    FailWatch(session);
  }
}

Task InterpretCommand(ServerState& server, SessionState& session, Arguments& arguments) {
  ++server.command_count;
  session.last_command_time = server.runtime.GetTime();
  const CommandSpec* spec = server.table.FindCommand(arguments[0]);
  if (spec == nullptr) {
    // A web page can make a browser post a body of inline commands to this port.
    session.is_quitting =
        EqualsIgnoreCase(arguments[0], "post") || EqualsIgnoreCase(arguments[0], "host:");
    return RejectCommand(server, session, "ERR unknown command " + QuoteArgument(arguments[0]));
  }

  Task task{.protocol = session.protocol, .ordering = session.ordering};
  const bool is_queued = session.transaction && (spec->flags & kNeverQueued) == 0;
  Plan& plan = is_queued ? *session.transaction : task.plan;
  // Reads save the cost of the clock.
  const int64_t unix_time_ms =
      (spec->flags & kWriteCommand) != 0 ? server.runtime.GetUnixTimeMs() : 0;
  CommandContext context{{spec->name, arguments, plan.operations, unix_time_ms, is_queued},
                         server,
                         session,
                         spec,
                         task,
                         plan,
                         ReplyWriter(server.scratch, session.protocol)};
  const size_t first_operation = context.plan.operations.size();
  if (spec->name == "exec" && arguments.size() > 1) {
    session.EndTransaction();
    context.Fail(
        "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command");
  }
  const bool is_block_remainder = DetectBlockRemainder(session, *spec);
  RunHandler(context);
  if (is_queued || context.formatter != nullptr) AddStep(context, first_operation);
  CheckTokenlessWrites(context);
  // The connection stays open until the WATCH ends, so a client would resend -TRYAGAIN forever.
  if (session.is_revoked && session.watch_list && session.watch_list->is_acknowledged &&
      (task.plan.NeedsCall() || task.query)) {
    context.Fail("NOPERM the password of this connection was removed; send AUTH or UNWATCH");
  }
  if (!context.error.empty()) {
    if (spec->name == "watch") FailWatch(session);
    Task rejection = RejectCommand(server, session, context.error);
    rejection.is_block_remainder = is_block_remainder;
    return rejection;
  }
  if (is_queued) context.reply.WriteEncoded("+QUEUED\r\n");
  task.encoded_reply = server.TakeScratch();
  task.is_inside_block = session.transaction.has_value();
  return task;
}

}  // namespace pairkv::resp
