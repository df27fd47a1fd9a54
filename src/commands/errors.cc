#include "commands/errors.h"

#include <algorithm>

#include "absl/strings/escaping.h"

namespace pairkv::commands {

std::string_view DescribeError(ErrorCode error, std::string_view command_name) {
  switch (error) {
    case ErrorCode::kWrongType:
      return "WRONGTYPE Operation against a key holding the wrong kind of value";
    case ErrorCode::kNotInteger:
      return command_name.starts_with('h') ? "ERR hash value is not an integer" : kNotIntegerError;
    case ErrorCode::kOverflow:
      return "ERR increment or decrement would overflow";
    case ErrorCode::kKeyTooLarge:
      return kKeyTooLargeError;
    case ErrorCode::kValueTooLarge:
      return kValueTooLargeError;
    case ErrorCode::kTransactionTooLarge:
      return kTransactionTooLargeError;
    case ErrorCode::kResultTooLarge:
      return "ERR reply is too large: the limit is 32 MiB";
    case ErrorCode::kBucketFull:
      return "OOM the key's bucket is full, or one of its nodes is at its memory limit";
    case ErrorCode::kTokenReused:
      return "ERR the TXN.ID token was already used by a different transaction";
    case ErrorCode::kPermissionDenied:
      return "NOPERM the cluster refused this server's password";
    case ErrorCode::kReadOnly:
      return "READONLY the cluster is a standby, and refuses writes until it is promoted";
    default:
      return "ERR invalid operation; during an upgrade, some nodes may not support it yet";
  }
}

std::string QuoteArgument(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 64;
  return "'" + absl::CHexEscape({text.data(), std::min(text.size(), kMaxQuotedBytes)}) + "'";
}

}  // namespace pairkv::commands
