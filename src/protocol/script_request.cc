#include "protocol/script_request.h"

#include <utility>

#include "protocol/keys.h"

namespace pairkv {

std::vector<Operation> BuildScriptOperations(std::string_view source, std::vector<std::string> keys,
                                             std::span<const std::string> arguments,
                                             ScriptAccess access) {
  Operation script{.code = OpCode::kRunScript,
                   .flags = static_cast<uint8_t>(access),
                   .key = keys.empty() ? "" : keys.front(),
                   .field = ComputeLongDigest(source),
                   .value = EncodeToString(ScriptArgumentList(arguments.begin(), arguments.end()))};
  script.number = std::ssize(script.value);
  script.value += source;
  const OpCode code =
      access == ScriptAccess::kReadOnly ? OpCode::kDeclareReadKey : OpCode::kDeclareKey;
  std::vector<Operation> operations;
  operations.reserve(keys.size() + 1);
  for (std::string& key : keys) operations.push_back({.code = code, .key = std::move(key)});
  operations.push_back(std::move(script));
  return operations;
}

ScriptArgumentList DecodeScriptArguments(const OperationView& script) {
  ScriptArgumentList arguments;
  Decoder(script.value).Read(arguments);
  return arguments;
}

ErrorCode ValidateScriptValue(std::string_view value, int64_t argument_bytes) {
  const auto byte_count = static_cast<size_t>(argument_bytes);
  if (byte_count > value.size()) return ErrorCode::kInvalidOperation;
  if (std::max(byte_count, value.size() - byte_count) > kMaxScriptBytes) {
    return ErrorCode::kTransactionTooLarge;
  }
  ScriptArgumentList arguments;
  return Decode(value.substr(0, byte_count), arguments) ? ErrorCode::kNone
                                                        : ErrorCode::kInvalidOperation;
}

}  // namespace pairkv
