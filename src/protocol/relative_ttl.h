// Operations whose effect or result depends on the time of their evaluation.
#ifndef PAIRKV_PROTOCOL_RELATIVE_TTL_H_
#define PAIRKV_PROTOCOL_RELATIVE_TTL_H_

#include <algorithm>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv {

// In the flags of a kGetTtl. Its result then has the Unix time of the evaluation in milliseconds as
// its value, a varint, unless the same transaction has set a relative TTL of the key.
inline constexpr uint8_t kReturnEvaluationTime = 1U << 5U;

// Returns the number of a kGetTtl that is evaluated `delay_ms` later than one with `ttl_ms`. The
// key exists at both times or at neither.
constexpr int64_t AdvanceTtl(int64_t ttl_ms, int64_t delay_ms) {
  return ttl_ms <= 0 ? ttl_ms : std::max<int64_t>(ttl_ms - delay_ms, 1);
}

// Returns true if `operation` may give a user key a TTL that counts from its transaction.
bool SetsRelativeTtl(const auto& operation) {
  return (operation.code == OpCode::kSet || IsExpire(operation.code)) && operation.number > 0 &&
         (operation.flags & kAbsoluteTime) == 0 && !IsTokenKey(operation.key);
}

bool DependsOnTime(const auto& operation) {
  return IsExpire(operation.code) || operation.code == OpCode::kGetTtl ||
         (operation.code == OpCode::kSet && operation.number != 0);
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_RELATIVE_TTL_H_
