// A script as the operations of a transaction. See journal/script-protocol.md.
//
// After those of a token, it has a kDeclareKey or kDeclareReadKey for each of its keys, and then a
// kRunScript. That operation belongs to the home, whichever bucket that is:
//
//   key     The first declared key, or empty. Only the client uses it.
//   field   ComputeLongDigest of the source.
//   value   The encoded sequence of arguments, and then the source. A request omits the source
//           until the home has replied ErrorCode::kScriptNotCached.
//   number  The size of the encoded arguments.
//   flags   A ScriptAccess.
#ifndef PAIRKV_PROTOCOL_SCRIPT_REQUEST_H_
#define PAIRKV_PROTOCOL_SCRIPT_REQUEST_H_

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/operation_traits.h"

namespace pairkv {

using ScriptArgumentList = absl::InlinedVector<std::string_view, 8>;

// `keys` are user keys.
std::vector<Operation> BuildScriptOperations(std::string_view source, std::vector<std::string> keys,
                                             std::span<const std::string> arguments,
                                             ScriptAccess access = ScriptAccess::kReadWrite);

// `operations` have passed FindScriptViolation.
bool HasScript(const auto& operations) {
  return !operations.empty() && operations.back().code == OpCode::kRunScript;
}

// In these three, `script` is a valid kRunScript.
inline std::string_view GetScriptSource(const OperationView& script) {
  return script.value.substr(static_cast<size_t>(script.number));
}
inline void RemoveScriptSource(OperationView& script) {
  script.value = script.value.substr(0, static_cast<size_t>(script.number));
}
ScriptArgumentList DecodeScriptArguments(const OperationView& script);

// `value` and `argument_bytes` are the fields of a kRunScript.
ErrorCode ValidateScriptValue(std::string_view value, int64_t argument_bytes);

struct ScriptViolation {
  ErrorCode error = ErrorCode::kInvalidOperation;
  size_t index = 0;
};

// Returns nullopt if `operations` are exactly one script, or contain no part of one.
template <typename OperationType>
std::optional<ScriptViolation> FindScriptViolation(std::span<const OperationType> operations) {
  if (std::ranges::none_of(operations, [](const OperationType& operation) {
        return operation.code >= OpCode::kDeclareKey;
      })) [[likely]] {
    return std::nullopt;
  }
  const OperationType& script = operations.back();
  const size_t key_count = operations.size() - 1;
  const auto access = static_cast<ScriptAccess>(script.flags);
  const OpCode code =
      access == ScriptAccess::kReadOnly ? OpCode::kDeclareReadKey : OpCode::kDeclareKey;
  if (script.code != OpCode::kRunScript || access > ScriptAccess::kReadOnly) {
    return ScriptViolation{.index = key_count};
  }
  for (size_t index = 0; index < key_count; ++index) {
    const OperationType& declaration = operations[index];
    if (index == kMaxScriptKeyCount) return ScriptViolation{ErrorCode::kTransactionTooLarge, index};
    if (declaration.code != code || declaration.flags != 0 || declaration.number != 0 ||
        !declaration.value.empty()) {
      return ScriptViolation{.index = index};
    }
  }
  const ErrorCode error = ValidateScriptValue(script.value, script.number);
  if (error == ErrorCode::kNone) return std::nullopt;
  return ScriptViolation{error, key_count};
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_SCRIPT_REQUEST_H_
