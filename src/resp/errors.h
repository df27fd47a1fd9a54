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
inline constexpr std::string_view kBlockRemainderError =
    "UNKNOWN part of a block without MULTI; if it was sent on a broken connection before, it may "
    "have been applied";

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_ERRORS_H_
