// MULTI, EXEC, WATCH, and the commands that identify a transaction.
#include <array>

#include "protocol/absence_stamp.h"
#include "resp/command.h"
#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxWatchedKeyCount = 10'000;
constexpr size_t kInitialBlockCapacity = 4;  // One write, and what a token adds.
constexpr auto kMaxRetention = std::chrono::duration_cast<std::chrono::seconds>(kMaxTokenRetention);
constexpr int64_t kMinIssueTimeMs = 100'000'000'000;  // In 1973. A lower one is a time in seconds.
constexpr std::string_view kStrayExecError =
    "UNKNOWN EXEC without MULTI; a block that was sent on a broken connection may have been "
    "applied";

void HandleMulti(CommandContext& context) {
  if (context.session.transaction) return context.Fail("ERR MULTI calls can not be nested");
  Plan& plan = context.session.transaction.emplace();
  plan.is_multi = true;
  plan.operations.reserve(kInitialBlockCapacity);
  plan.steps.reserve(kInitialBlockCapacity);
  context.session.has_seen_multi = true;
  context.session.is_inside_block_remainder = false;
  context.reply.WriteOk();
}

void HandleDiscard(CommandContext& context) {
  if (!context.session.transaction) return context.Fail("ERR DISCARD without MULTI");
  context.session.EndTransaction();
  context.reply.WriteOk();
}

void HandleExec(CommandContext& context) {
  SessionState& session = context.session;
  if (!session.transaction) {
    return context.Fail(session.has_seen_multi ? "ERR EXEC without MULTI" : kStrayExecError);
  }
  // A WATCH that has failed may be left from another user of a pooled connection. The block then
  // applies nothing either, but still returns the outcome of an earlier send.
  const WatchList* watch_list = session.watch_list.get();
  const bool has_watch =
      watch_list != nullptr && (watch_list->is_acknowledged || !watch_list->has_failed);
  if (session.is_transaction_aborted) {
    context.Fail("EXECABORT Transaction discarded because of previous errors.");
  } else if (has_watch && !session.transaction->token.empty()) {
    context.Fail(
        "EXECABORT Transaction discarded because WATCH cannot be combined with TXN.ID: a resend "
        "would lose it. Use GETV or HGETV, and CHECK key VERSION n");
  } else {
    Plan& plan = context.task.plan;
    plan = std::move(*session.transaction);
    plan.prefixes_check_failure = session.NeedsExecAbort();
    plan.watch_list = session.watch_list;
    if (plan.watch_list) PrependWatchChecks(plan);
    if (plan.operations.empty()) context.task.ordering = Ordering::kConnection;
    if (!plan.NeedsCall()) WriteCommittedReply(plan, {}, context.reply);
  }
  session.EndTransaction();
}

void HandleWatch(CommandContext& context) {
  SessionState& session = context.session;
  if (session.transaction) return context.Fail("ERR WATCH inside MULTI is not allowed");
  if (!session.watch_list) session.watch_list = std::make_shared<WatchList>();
  WatchList& watch_list = *session.watch_list;
  context.AddOperationPerKey(OpCode::kGetType, kReturnAbsenceStamp);
  if (watch_list.keys.size() + context.plan.operations.size() > kMaxWatchedKeyCount) {
    context.Fail("ERR too many watched keys: the limit is 10000");
  }
  for (const Operation& operation : context.plan.operations) {
    if (context.server.options.IsTokenlessKey(operation.key)) continue;
    return context.FailWithServerFlags(fmt::format(
        "WATCH of {}, whose writes need a token: use GETV or HGETV, and CHECK key VERSION n",
        QuoteArgument(operation.key)));
  }
  if (!context.error.empty()) return;
  context.reads_versions = true;
  context.plan.watch_list = session.watch_list;
  context.plan.watch_offset = watch_list.keys.size();
  for (const Operation& operation : context.plan.operations) {
    watch_list.keys.push_back(operation.key);
    watch_list.key_bytes += operation.key.size();
  }
  watch_list.versions.resize(watch_list.keys.size());
  watch_list.stamps.resize(watch_list.keys.size());
  context.formatter = commands::FormatOk;
}

void HandleUnwatch(CommandContext& context) {
  // A queued UNWATCH would run after the checks of EXEC, so it has no effect.
  if (!context.session.transaction) context.session.watch_list.reset();
  context.reply.WriteOk();
}

// Reads `token [ISSUED unix-ms] [RETAIN seconds]`. Returns the index of the next argument.
size_t ReadToken(CommandContext& context) {
  Plan& plan = context.plan;
  if (!plan.token.empty()) context.Fail("ERR the transaction already has a TXN.ID");
  if (context.arguments[1].empty()) context.Fail("ERR the token is empty");
  if (context.arguments[1].size() > kMaxKeyBytes) context.Fail(kKeyTooLargeError);
  plan.token = context.TakeArgument(1);
  TokenOptions& options = plan.token_options;
  size_t index = 2;
  for (; index + 1 < context.arguments.size(); index += 2) {
    if (context.IsArgument(index, "issued") && options.issue_time_ms == 0) {
      options.issue_time_ms = context.ReadInteger(index + 1);
      if (options.issue_time_ms < kMinIssueTimeMs)
        context.Fail("ERR ISSUED must be a Unix time in milliseconds");
    } else if (context.IsArgument(index, "retain") && options.retention.count() == 0) {
      const std::chrono::seconds retention(context.ReadInteger(index + 1));
      if (retention.count() > 0 && retention <= kMaxRetention) {
        options.retention = retention;
      } else {
        context.Fail(fmt::format("ERR RETAIN must be from 1 to {} seconds", kMaxRetention.count()));
      }
    } else {
      break;
    }
  }
  return index;
}

void ReadFinalToken(CommandContext& context) {
  if (ReadToken(context) == context.arguments.size()) return;
  context.Fail("ERR syntax error: expected token [ISSUED unix-ms] [RETAIN seconds]");
}

void HandleTxnId(CommandContext& context) {
  ReadFinalToken(context);
  context.reply.WriteOk();
}

void HandleTxnResult(CommandContext& context) {
  ReadFinalToken(context);
  context.plan.looks_up_token = true;
  context.task.ordering = Ordering::kConnection;  // It has no key.
}

void HandleTxnRun(CommandContext& context) {
  Arguments& arguments = context.arguments;
  const size_t name_index = ReadToken(context);
  if (name_index == arguments.size()) return context.FailArity();
  arguments.erase(arguments.begin(), arguments.begin() + static_cast<ptrdiff_t>(name_index));
  const CommandSpec* spec = context.server.table.FindCommand(arguments[0]);
  if (spec == nullptr || (spec->data_handler == nullptr && (spec->flags & kRunsScript) == 0)) {
    return context.Fail("ERR TXN.RUN needs a command that reads or writes keys, not " +
                        QuoteArgument(arguments[0]));
  }
  context.spec = spec;
}

void HandleTxnNoretry(CommandContext& context) {
  context.plan.retry_conflicts = false;
  context.reply.WriteOk();
}

constexpr auto kTransactionCommands = std::to_array<CommandSpec>({
    {"multi", HandleMulti, 1, kNeverQueued},
    {"exec", HandleExec, 1, kNeverQueued},
    {"discard", HandleDiscard, 1, kNeverQueued},
    {"watch", HandleWatch, -2, kNeverQueued, 1, -1, 1},
    {"unwatch", HandleUnwatch, 1},
    {"txn.id", HandleTxnId, -2, kOnlyInMulti},
    {"txn.result", HandleTxnResult, -2, kReadOnlyCommand | kNotInMulti},
    {"txn.run", HandleTxnRun, -3, kWriteCommand | kNotInMulti},
    {"txn.noretry", HandleTxnNoretry, 1, kOnlyInMulti},
});

}  // namespace

absl::Span<const CommandSpec> GetTransactionCommands() { return kTransactionCommands; }

}  // namespace pairkv::resp
