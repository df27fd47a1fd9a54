// The error replies that more than one file sends. See docs/commands.md.
#ifndef PAIRKV_RESP_ERRORS_H_
#define PAIRKV_RESP_ERRORS_H_

#include <string_view>

#include "commands/errors.h"

namespace pairkv::resp {

using commands::DescribeError;
using commands::kKeyTooLargeError;
using commands::kSyntaxError;
using commands::kTransactionTooLargeError;
using commands::kValueTooLargeError;
using commands::QuoteArgument;

// It has no text: go-redis resends a whole pipeline, applied writes included, if its first reply
// starts with "TRYAGAIN" and a space. See journal/stock-clients.md.
inline constexpr std::string_view kTryAgainError = "TRYAGAIN";
inline constexpr std::string_view kUnknownError =
    "UNKNOWN the write may have been applied, or may still be";
// Only after CLIENT OVERLOAD REFUSE. It says nothing about an earlier send of the same token.
inline constexpr std::string_view kOverloadedError = "OVERLOADED this send had no effect";
inline constexpr std::string_view kBlockRemainderError =
    "UNKNOWN part of a block without MULTI; if it was sent on a broken connection before, it may "
    "have been applied";

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_ERRORS_H_
