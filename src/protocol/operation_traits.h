// Classes of operation codes.
#ifndef PAIRKV_PROTOCOL_OPERATION_TRAITS_H_
#define PAIRKV_PROTOCOL_OPERATION_TRAITS_H_

#include "pairkv/operation.h"

namespace pairkv {

inline constexpr OpCode kLastOpCode = OpCode::kExpireIfEarlier;

// No key has this version.
inline constexpr int64_t kImpossibleVersion = INT64_MAX;

constexpr bool StoresResults(OpCode code) {
  return code == OpCode::kStoreResults || code == OpCode::kStoreSelectedResults;
}

constexpr bool IsExpire(OpCode code) {
  return code == OpCode::kExpire || (code >= OpCode::kExpireIf && code <= OpCode::kExpireIfEarlier);
}

// A node of an earlier format takes a prepare with such a code for a protocol error.
constexpr bool NeedsFormat3(OpCode code) { return code > OpCode::kStoreResults; }

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_OPERATION_TRAITS_H_
