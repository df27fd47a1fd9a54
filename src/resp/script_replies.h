// Converts what a script has returned to RESP.
#ifndef PAIRKV_RESP_SCRIPT_REPLIES_H_
#define PAIRKV_RESP_SCRIPT_REPLIES_H_

#include <string_view>

#include "commands/reply_builder.h"

namespace pairkv::resp {

inline constexpr std::string_view kScriptTooLargeError =
    "ERR script call is too large: the limits are 256 keys, and 256 KiB for each of the body, the "
    "arguments, and the values of the keys in one bucket";

// `encoded` is as in protocol/script_reply.h. Writes exactly one value, even if it is malformed.
void WriteScriptReply(std::string_view encoded, commands::ReplyBuilder& reply);
// `result` has Outcome::kInvalid.
void WriteScriptFailure(const Result& result, commands::ReplyBuilder& reply);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SCRIPT_REPLIES_H_
