// Classes of operation codes.
#ifndef PAIRKV_PROTOCOL_OPERATION_TRAITS_H_
#define PAIRKV_PROTOCOL_OPERATION_TRAITS_H_

#include "pairkv/operation.h"

namespace pairkv {

// Of a RequestKind::kExecute.
inline constexpr OpCode kLastOpCode = OpCode::kRunScript;

// No key has this version.
inline constexpr int64_t kImpossibleVersion = INT64_MAX;

constexpr bool StoresResults(OpCode code) {
  return code == OpCode::kStoreResults || code == OpCode::kStoreResultRange;
}

constexpr bool IsDeclaration(OpCode code) {
  return code == OpCode::kDeclareKey || code == OpCode::kDeclareReadKey;
}

// The lengths in an encoded hash may take more bytes than its fields count against kMaxValueBytes.
constexpr size_t GetMaxValueBytes(OpCode code) {
  return kMaxValueBytes + (code == OpCode::kHashReplace ? kMaxValueBytes / 64 : 0);
}

constexpr bool IsExpire(OpCode code) {
  return code == OpCode::kExpire || (code >= OpCode::kExpireIf && code <= OpCode::kExpireIfEarlier);
}

// Returns the type that an existing key must have for an operation, or kNone for any.
constexpr ValueType GetRequiredType(OpCode code, uint8_t flags) {
  if (IsCheck(code) && (flags & kOnField) != 0) return ValueType::kHash;
  switch (code) {
    case OpCode::kGet:
      return (flags & kIgnoreWrongType) != 0 ? ValueType::kNone : ValueType::kString;
    case OpCode::kSet:
    case OpCode::kDelete:
      return (flags & kReturnPrevious) != 0 ? ValueType::kString : ValueType::kNone;
    case OpCode::kGetLength:
    case OpCode::kCheckEqual:
    case OpCode::kCheckMin:
    case OpCode::kCheckMax:
    case OpCode::kIncrement:
    case OpCode::kAppend:
      return ValueType::kString;
    case OpCode::kHashGet:
    case OpCode::kHashExists:
    case OpCode::kHashGetAll:
    case OpCode::kHashLength:
    case OpCode::kHashSet:
    case OpCode::kHashDelete:
    case OpCode::kHashIncrement:
      return ValueType::kHash;
    default:
      return ValueType::kNone;
  }
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_OPERATION_TRAITS_H_
