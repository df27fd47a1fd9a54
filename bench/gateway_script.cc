#include "bench/gateway_script.h"

#include "client/operation_codec.h"
#include "protocol/script_digest.h"
#include "protocol/script_reply.h"
#include "protocol/script_request.h"

namespace pairkv::bench {
namespace {

struct ScriptCall {
  absl::Span<const Operation> operations;
  std::string token;
  std::string issue_time;
};

// As an application does, it hashes a source only once.
std::string_view GetCachedDigest(std::string_view source) {
  thread_local std::string cached_source;
  thread_local std::string digest;
  if (source != cached_source) digest = ComputeScriptDigest(cached_source = source);
  return digest;
}

void SendScriptCall(RespPipeline& pipeline, const ScriptCall& call, bool has_source,
                    RespPipeline::ReplyCallback done) {
  const OperationView script = ToView(call.operations.back());
  const std::string_view source = GetScriptSource(script);
  const std::string key_count = std::to_string(call.operations.size() - 1);
  absl::InlinedVector<std::string_view, 16> command = {
      "TXN.RUN",
      call.token,
      "ISSUED",
      call.issue_time,
      has_source ? "EVAL" : "EVALSHA",
      has_source ? source : GetCachedDigest(source),
      key_count};
  for (const Operation& declaration : call.operations.first(call.operations.size() - 1)) {
    command.push_back(declaration.key);
  }
  for (const std::string_view argument : DecodeScriptArguments(script)) command.push_back(argument);
  pipeline.Send(command, true, std::move(done));
}

}  // namespace

void SendScript(RespPipeline& pipeline, absl::Span<const Operation> operations, std::string token,
                int64_t issue_time_ms, RespPipeline::ReplyCallback done) {
  const ScriptCall call{operations, std::move(token), std::to_string(issue_time_ms)};
  SendScriptCall(pipeline, call, /*has_source=*/false,
                 [&pipeline, call, done = std::move(done)](resp::Value& reply) mutable {
                   const bool is_missing = reply.type == resp::Value::Type::kError &&
                                           reply.text.starts_with("NOSCRIPT");
                   if (!is_missing) return done(reply);
                   SendScriptCall(pipeline, call, /*has_source=*/true, std::move(done));
                 });
}

Result MakeScriptResult(size_t operation_count, std::string_view text) {
  Result result{Outcome::kCommitted, std::vector<OperationResult>(operation_count)};
  result.results.back().value = EncodeToString(ScriptReplyItem{ScriptReplyType::kString, 0, text});
  return result;
}

}  // namespace pairkv::bench
