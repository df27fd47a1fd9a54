// The error replies that more than one file sends. See docs/commands.md.
#ifndef PAIRKV_RESP_ERRORS_H_
#define PAIRKV_RESP_ERRORS_H_

#include <string_view>

namespace pairkv::resp {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotIntegerError = "ERR value is not an integer or out of range";
inline constexpr std::string_view kKeyTooLargeError =
    "ERR key, field or token is too large: the limit is 1024 bytes";
inline constexpr std::string_view kValueTooLargeError =
    "ERR value is too large: the limit is 4 MiB";
inline constexpr std::string_view kTransactionTooLargeError =
    "ERR transaction is too large: the limits are 1000 commands, 100000 keys or fields and 16 MiB";
// It has no text: go-redis resends a whole pipeline, applied writes included, if its first reply
// starts with "TRYAGAIN" and a space. See journal/stock-clients.md.
inline constexpr std::string_view kTryAgainError = "TRYAGAIN";
inline constexpr std::string_view kUnknownError =
    "UNKNOWN the write may have been applied, or may still be";
// Ends the output to a client that may be inside a pipeline. Libraries that resend a whole pipeline
// after a closed connection reject it as malformed, and resend nothing. For those that resend only
// unanswered commands it is an incomplete reply. It is nested because a reader of strings accepts
// the last line. See journal/bug-w4-close-repeats-writes.md.
inline constexpr std::string_view kAbortedReply =
    "*2\r\n*2\r\n:the server closed the connection\r\n";

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_ERRORS_H_
