#include "client/operation_codec.h"

#include "protocol/operation_traits.h"
#include "protocol/script_request.h"
#include "protocol/transaction_size.h"

namespace pairkv {

std::optional<Result> FindViolation(std::span<const Operation> operations) {
  TransactionSize size;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if (operation.code > kLastOpCode || operation.code == OpCode::kRetired ||
        StoresResults(operation.code)) {
      return MakeInvalidResult(ErrorCode::kInvalidOperation, index);
    }
    if (operation.key.size() > kMaxKeyBytes || operation.field.size() > kMaxKeyBytes) {
      return MakeInvalidResult(ErrorCode::kKeyTooLarge, index);
    }
    if (operation.value.size() > GetMaxValueBytes(operation.code)) {
      return MakeInvalidResult(ErrorCode::kValueTooLarge, index);
    }
    if (!size.AddOperation(operation.code, operation.key.size() + operation.field.size() +
                                               operation.value.size())) {
      return MakeInvalidResult(ErrorCode::kTransactionTooLarge, index);
    }
  }
  if (const auto violation = FindScriptViolation(operations)) {
    return MakeInvalidResult(violation->error, violation->index);
  }
  return std::nullopt;
}

std::optional<Result> ConvertFailure(const Reply& reply, size_t failed_index) {
  if (reply.code == ReplyCode::kInvalid) {
    Result result = MakeInvalidResult(reply.error, failed_index);
    if (reply.error == ErrorCode::kScriptFailed) result.current.value = reply.body;
    return result;
  }
  ResultView view;
  if (!Decode(reply.body, view)) return std::nullopt;
  Result result{.outcome = Outcome::kCheckFailed, .failed_index = failed_index};
  ConvertResult(OpCode::kGet, view, result.current);
  return result;
}

}  // namespace pairkv
