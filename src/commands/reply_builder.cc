#include "commands/reply_builder.h"

#include <algorithm>

#include "commands/errors.h"

namespace pairkv::commands {

void FormatOk(Results /*results*/, ReplyBuilder& reply) { reply.WriteStatus("OK"); }

void FormatNumber(Results results, ReplyBuilder& reply) { reply.WriteInteger(results[0].number); }

void FormatValue(Results results, ReplyBuilder& reply) {
  if (!results[0].found) return reply.WriteNull();
  reply.WriteString(results[0].value);
}

void FormatValueArray(Results results, ReplyBuilder& reply) {
  reply.WriteArrayHeader(results.size());
  for (; !results.empty(); results.remove_prefix(1)) FormatValue(results, reply);
}

void FormatFoundCount(Results results, ReplyBuilder& reply) {
  reply.WriteInteger(std::count_if(results.begin(), results.end(),
                                   [](const OperationResult& result) { return result.found; }));
}

void FormatFailure(std::string_view command_name, const Result& result, ReplyBuilder& reply) {
  if (result.outcome == Outcome::kCheckFailed) return reply.WriteInteger(0);
  reply.WriteError(DescribeError(result.error, command_name));
}

}  // namespace pairkv::commands
