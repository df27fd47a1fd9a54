// Converts between the public operations and results and their wire form.
#ifndef PAIRKV_CLIENT_OPERATION_CODEC_H_
#define PAIRKV_CLIENT_OPERATION_CODEC_H_

#include <optional>
#include <span>

#include "pairkv/operation.h"
#include "protocol/client_messages.h"
#include "protocol/result_conversion.h"

namespace pairkv {

inline Result MakeInvalidResult(ErrorCode error, size_t failed_index = 0) {
  return {.outcome = Outcome::kInvalid, .failed_index = failed_index, .error = error};
}

// Returns the kInvalid result of a transaction that exceeds a limit or uses an internal code.
std::optional<Result> FindViolation(std::span<const Operation> operations);

inline OperationView ToView(const Operation& operation) {
  return {operation.code,  operation.flags, operation.key,
          operation.field, operation.value, operation.number};
}

// Converts a kCheckFailed or kInvalid reply. Returns nullopt if it is malformed.
std::optional<Result> ConvertFailure(const Reply& reply, size_t failed_index);

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_OPERATION_CODEC_H_
