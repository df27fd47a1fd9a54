// EVAL, EVALSHA and SCRIPT. See docs/scripts.md.
#include <algorithm>
#include <array>
#include <iterator>

#include "absl/strings/ascii.h"
#include "protocol/script_digest.h"
#include "protocol/script_request.h"
#include "resp/command.h"
#include "resp/errors.h"
#include "resp/script_replies.h"

namespace pairkv::resp {
namespace {

// A body can take 10 ms to compile. Under a flood of those, only the nodes report syntax errors.
void CheckSyntax(CommandContext& context, std::string_view body) {
  ServerState& server = context.server;
  const Time start_time = server.runtime.ReadPreciseTime();
  if (!server.compile_throttle.IsAdmitted("", start_time)) return;
  context.Fail(server.script_compiler.CheckSyntax(body));
  // A preemption must not count. The runtime's clock keeps a simulation deterministic.
  server.compile_throttle.RecordRun("", std::min(server.script_compiler.TakeCpuTime(),
                                                 server.runtime.ReadPreciseTime() - start_time));
}

// Caches `body` and returns its SHA-1, or calls Fail.
std::string LoadScript(CommandContext& context, std::string_view body) {
  if (body.size() > kMaxScriptBytes) {
    context.Fail(kScriptTooLargeError);
    return "";
  }
  std::string sha1 = ComputeScriptDigest(body);
  ScriptCache& cache = *context.server.options.script_cache;
  if (cache.FindScript(sha1) != nullptr) return sha1;
  CheckSyntax(context, body);
  if (context.error.empty()) cache.AddScript(sha1, body);
  return sha1;
}

ScriptCache::Body FindScript(const CommandContext& context, size_t sha1_index) {
  std::string& sha1 = context.arguments[sha1_index];
  absl::AsciiStrToLower(&sha1);
  return context.server.options.script_cache->FindScript(sha1);
}

void FormatScriptReply(Results results, commands::ReplyBuilder& reply) {
  WriteScriptReply(results.back().value, reply);
}

template <bool kHasBody, ScriptAccess kAccess>
void HandleEval(CommandContext& context) {
  constexpr size_t kFirstKeyIndex = 3;
  const std::span rest = std::span(context.arguments).subspan(kFirstKeyIndex);
  const int64_t key_count = context.ReadInteger(2);
  if (key_count < 0) context.Fail("ERR Number of keys can't be negative");
  if (std::cmp_greater(key_count, rest.size())) {
    context.Fail("ERR Number of keys can't be greater than number of args");
  }
  if (std::cmp_greater(key_count, kMaxScriptKeyCount)) context.Fail(kScriptTooLargeError);
  if (!context.error.empty()) return;

  const ScriptCache::Body cached_body = kHasBody ? nullptr : FindScript(context, 1);
  if (!kHasBody && cached_body == nullptr) {
    return context.Fail("NOSCRIPT No matching script. Please use EVAL.");
  }
  const std::string_view body = kHasBody ? context.arguments[1] : *cached_body;
  if (kHasBody) LoadScript(context, body);
  if (!context.error.empty()) return;
  // To a node, an empty body means that the request has none.
  context.operations = BuildScriptOperations(
      body.empty() ? " " : body,
      {std::make_move_iterator(rest.begin()), std::make_move_iterator(rest.begin() + key_count)},
      rest.subspan(static_cast<size_t>(key_count)), kAccess);
  context.plan.is_script = true;
  context.formatter = FormatScriptReply;
}

void HandleScript(CommandContext& context) {
  const size_t argument_count = context.arguments.size();
  if (context.IsArgument(1, "load") && argument_count == 3) {
    context.reply.WriteString(LoadScript(context, context.arguments[2]));
  } else if (context.IsArgument(1, "exists") && argument_count > 2) {
    context.reply.WriteArrayHeader(argument_count - 2);
    for (size_t index = 2; index < argument_count; ++index) {
      context.reply.WriteInteger(FindScript(context, index) != nullptr ? 1 : 0);
    }
  } else if (context.IsArgument(1, "flush") &&
             argument_count ==
                 (context.IsArgument(2, "sync") || context.IsArgument(2, "async") ? 3 : 2)) {
    context.server.options.script_cache->Clear();
    context.reply.WriteOk();
  } else {
    context.FailSubcommand();
  }
}

constexpr unsigned kEvalFlags = kRunsScript | kNotInMulti;

constexpr auto kScriptCommands = std::to_array<CommandSpec>({
    {"eval", HandleEval<true, ScriptAccess::kReadWrite>, -3, kEvalFlags | kWriteCommand},
    {"evalsha", HandleEval<false, ScriptAccess::kReadWrite>, -3, kEvalFlags | kWriteCommand},
    {"eval_ro", HandleEval<true, ScriptAccess::kReadOnly>, -3, kEvalFlags | kReadOnlyCommand},
    {"evalsha_ro", HandleEval<false, ScriptAccess::kReadOnly>, -3, kEvalFlags | kReadOnlyCommand},
    {"script", HandleScript, -2, kNotInMulti},
});

}  // namespace

absl::Span<const CommandSpec> GetScriptCommands() { return kScriptCommands; }

}  // namespace pairkv::resp
