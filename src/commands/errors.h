// The error replies of data commands. See docs/commands.md.
#ifndef PAIRKV_COMMANDS_ERRORS_H_
#define PAIRKV_COMMANDS_ERRORS_H_

#include <string>
#include <string_view>

#include "pairkv/operation.h"

namespace pairkv::commands {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotIntegerError = "ERR value is not an integer or out of range";
inline constexpr std::string_view kKeyTooLargeError =
    "ERR key, field or token is too large: the limit is 1024 bytes";
inline constexpr std::string_view kValueTooLargeError =
    "ERR value is too large: the limit is 4 MiB";
inline constexpr std::string_view kTransactionTooLargeError =
    "ERR transaction is too large: the limits are 1000 commands, 100000 keys or fields and 16 MiB";

// For Outcome::kInvalid. `command_name` is that of the failed operation's command, or empty.
std::string_view DescribeError(ErrorCode error, std::string_view command_name);
// Returns a prefix of `text` that is safe to quote in an error.
std::string QuoteArgument(std::string_view text);

}  // namespace pairkv::commands

#endif  // PAIRKV_COMMANDS_ERRORS_H_
