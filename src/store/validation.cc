#include "store/validation.h"

#include <algorithm>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "protocol/script_request.h"
#include "protocol/standby_marker.h"
#include "protocol/transaction_size.h"
#include "store/encoded_hash.h"
#include "store/token_horizon.h"
#include "store/token_time.h"

namespace pairkv {
namespace {

// SCAN and backups would list any other key under the name of a user key.
bool IsUserKey(std::string_view stored_key) {
  return !stored_key.starts_with(kKeyEscape) || UnescapeKey(stored_key).starts_with(kKeyEscape);
}

ErrorCode ValidateOperation(const OperationView& operation) {
  if (operation.code > kLastOpCode) return ErrorCode::kInvalidOperation;
  if (operation.key == kRestoreStateKey || operation.key == kTokenTimeKey ||
      operation.key == kTokenHorizonKey || operation.key == kStandbyKey) {
    return ErrorCode::kInvalidOperation;
  }
  const bool is_token = IsTokenKey(operation.key);
  if (!is_token && (StoresResults(operation.code) || operation.code == OpCode::kRetired ||
                    !IsUserKey(operation.key))) {
    return ErrorCode::kInvalidOperation;
  }
  const size_t key_bytes =
      is_token ? operation.key.size() - kTokenPrefix.size() : UnescapeKey(operation.key).size();
  if (key_bytes > kMaxKeyBytes || operation.field.size() > kMaxKeyBytes) {
    return ErrorCode::kKeyTooLarge;
  }
  // A token may store a failed check, whose current value has the full size.
  const size_t max_value_bytes = GetMaxValueBytes(operation.code) + (is_token ? kMaxKeyBytes : 0);
  return operation.value.size() > max_value_bytes ? ErrorCode::kValueTooLarge : ErrorCode::kNone;
}

ErrorCode ValidateHashReplacement(const OperationView& operation, size_t operation_count) {
  const std::optional<HashSize> size = MeasureEncodedHash(operation.value);
  if (!size || operation_count != 1) return ErrorCode::kInvalidOperation;
  return size->value_bytes > kMaxValueBytes ? ErrorCode::kValueTooLarge : ErrorCode::kNone;
}

// Returns nullopt unless `operation` has `code` and `flags`, and stores a record that expires.
std::optional<TokenRecord> DecodeTokenWrite(const OperationView& operation, OpCode code,
                                            uint8_t flags = 0) {
  const std::optional<TokenRecord> record = TokenRecord::Parse(operation.value);
  if (operation.code != code || operation.flags != flags || !IsTokenKey(operation.key) ||
      operation.number <= 0 || !record || record->issue.time_ms != 0) {
    return std::nullopt;
  }
  return record;
}

bool StoresFailure(const OperationView& operation) {
  const auto record = DecodeTokenWrite(operation, OpCode::kSet, kIfAbsent | kReturnPrevious);
  return record &&
         (record->outcome == Outcome::kConflict || record->outcome == Outcome::kCheckFailed ||
          record->outcome == Outcome::kInvalid);
}

// The record of Client::Update lists the codes of the operations.
bool GuardsToken(const OperationView& check, const OperationView& write) {
  const auto record = DecodeTokenWrite(write, OpCode::kStoreResults);
  std::vector<OpCode> codes;
  return record && record->outcome == Outcome::kCommitted && check.code == OpCode::kCheckAbsent &&
         check.flags == 0 && check.key == write.key &&
         (record->details.empty() || Decode(record->details, codes));
}

size_t CountRangeTokens(OperationSpan operations) {
  size_t token_count = 0;
  size_t end_index = 0;
  for (const OperationView& operation : operations) {
    const auto record = DecodeTokenWrite(operation, OpCode::kStoreResultRange);
    const auto request = record ? TokenRequest::Parse(operation.field) : std::nullopt;
    if (!request || record->outcome != Outcome::kCommitted || !record->details.empty() ||
        request->first_index < end_index) {
      break;
    }
    end_index = size_t{request->first_index} + request->operation_count;
    ++token_count;
  }
  return end_index <= operations.size() ? token_count : 0;
}

// Returns the number of leading operations that use tokens in one of the allowed ways.
size_t CountTokenOperations(OperationSpan operations) {
  if (operations.empty() || !IsTokenKey(operations[0].key)) return 0;
  if (operations.size() == 1) {
    return operations[0].code == OpCode::kGet || StoresFailure(operations[0]) ? 1 : 0;
  }
  return GuardsToken(operations[0], operations[1]) ? 2 : CountRangeTokens(operations);
}

}  // namespace

Verdict ValidateOperations(OperationSpan operations) {
  TransactionSize size;
  size_t token_operation_count = 0;
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const OperationView& operation = operations[index];
    ErrorCode error = ValidateOperation(operation);
    if (error == ErrorCode::kNone && operation.code == OpCode::kHashReplace) [[unlikely]] {
      error = ValidateHashReplacement(operation, operations.size());
    }
    // The two operations that the client adds for a token do not count against the limits.
    if (IsTokenKey(operation.key) && token_operation_count < 2) {
      ++token_operation_count;
    } else if (error == ErrorCode::kNone &&
               !size.AddOperation(operation.code, UnescapeKey(operation.key).size() +
                                                      operation.field.size() +
                                                      operation.value.size())) {
      error = ErrorCode::kTransactionTooLarge;
    }
    if (error != ErrorCode::kNone) return {ReplyCode::kInvalid, error, index};
  }
  return {};
}

Verdict ValidateRequest(OperationSpan operations) {
  if (const Verdict verdict = ValidateOperations(operations); !verdict.ok()) return verdict;
  const size_t token_operation_count = CountTokenOperations(operations);
  if (const auto violation = FindScriptViolation(operations.subspan(token_operation_count))) {
    return {ReplyCode::kInvalid, violation->error,
            static_cast<uint32_t>(token_operation_count + violation->index)};
  }
  for (size_t index = token_operation_count; index < operations.size(); ++index) {
    if (IsTokenKey(operations[index].key)) {
      return {ReplyCode::kInvalid, ErrorCode::kInvalidOperation, static_cast<uint32_t>(index)};
    }
  }
  return {};
}

}  // namespace pairkv
