#include "resp/script_replies.h"

#include "commands/errors.h"
#include "protocol/script_reply.h"

namespace pairkv::resp {
namespace {

// Returns the number of values that belong to `item` and follow it.
size_t WriteScriptItem(const ScriptReplyItem& item, commands::ReplyBuilder& reply) {
  const auto count = static_cast<size_t>(item.number);
  switch (item.type) {
    case ScriptReplyType::kArray:
      reply.WriteArrayHeader(count);
      return count;
    case ScriptReplyType::kSet:
      reply.WriteSetHeader(count);
      return count;
    case ScriptReplyType::kMap:
      reply.WriteMapHeader(count);
      return 2 * count;
    case ScriptReplyType::kNull:
      reply.WriteNull();
      break;
    case ScriptReplyType::kInteger:
      reply.WriteInteger(item.number);
      break;
    case ScriptReplyType::kBoolean:
      reply.WriteBoolean(item.number != 0);
      break;
    case ScriptReplyType::kString:
      reply.WriteString(item.text);
      break;
    case ScriptReplyType::kStatus:
      reply.WriteStatus(item.text);
      break;
    case ScriptReplyType::kError:
      reply.WriteError(item.text);
      break;
    case ScriptReplyType::kDouble:
      reply.WriteDouble(item.text);
  }
  return 0;
}

// Clients test only the start of an error, and a script's own error is final.
bool AsksForResend(std::string_view error) {
  return error.starts_with("UNKNOWN") || error.starts_with("TRYAGAIN") ||
         error.starts_with("NOSCRIPT");
}

}  // namespace

void WriteScriptReply(std::string_view encoded, commands::ReplyBuilder& reply) {
  Decoder decoder(encoded);
  for (size_t pending_count = 1; pending_count > 0; --pending_count) {
    ScriptReplyItem item;
    const bool is_valid =
        decoder.Read(item) && item.type <= ScriptReplyType::kMax &&
        (item.type < ScriptReplyType::kArray ||
         (item.number >= 0 && pending_count + item.number <= decoder.remaining().size() + 1));
    if (!is_valid) item = {ScriptReplyType::kError, 0, "ERR the script's reply is malformed"};
    pending_count += WriteScriptItem(item, reply);
  }
}

void WriteScriptFailure(const Result& result, commands::ReplyBuilder& reply) {
  switch (result.error) {
    case ErrorCode::kScriptFailed:
      if (ScriptReplyItem error; Decode(result.current.value, error) && AsksForResend(error.text)) {
        return reply.WriteError("ERR " + std::string(error.text));
      }
      return WriteScriptReply(result.current.value, reply);
    case ErrorCode::kScriptsDisabled:
      return reply.WriteError("ERR scripts are disabled until the cluster's upgrade has finished");
    case ErrorCode::kValueTooLarge:
    case ErrorCode::kTransactionTooLarge:
      return reply.WriteError(kScriptTooLargeError);
    case ErrorCode::kResultTooLarge:
      return reply.WriteError(
          "ERR the script's reply is too large: with a token the limit is 64 KiB");
    default:
      return reply.WriteError(commands::DescribeError(result.error, ""));
  }
}

}  // namespace pairkv::resp
