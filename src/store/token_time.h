// The replicated part of a bucket's token clock. See transaction/token_clock.h.
#ifndef PAIRKV_STORE_TOKEN_TIME_H_
#define PAIRKV_STORE_TOKEN_TIME_H_

#include <optional>
#include <string_view>

#include "common/codec.h"

namespace pairkv {

// The key of a token that no transaction may use. Every bucket with tokens has
// it.
inline constexpr std::string_view kTokenTimeKey = "\xFFt\xFF\xFFtime";

// The value of kTokenTimeKey. Both fields are lower bounds, so an old value only prolongs tokens.
struct TokenTime {
  uint64_t time_ms = 0;
  // No token that is prepared now or later has an earlier prepare time.
  uint64_t min_prepare_time_ms = 0;
  PAIRKV_FIELDS(time_ms, min_prepare_time_ms)
};

inline std::optional<TokenTime> DecodeTokenTime(std::string_view value) {
  TokenTime time;
  return Decode(value, time) ? std::optional(time) : std::nullopt;
}

}  // namespace pairkv

#endif  // PAIRKV_STORE_TOKEN_TIME_H_
