// A safe token time for a bucket that stores none, as before format 4.
#ifndef PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_
#define PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_

#include "store/bucket_state.h"
#include "store/token_time.h"

namespace pairkv {

// A record has no TTL, only an expiry time. This exceeds the default TTL.
inline constexpr uint64_t kMinAssumedTokenTtlMs = 700'000;

struct TokenTimeEstimate {
  // At this time, each token has `ttl_ms` left, less the serving time that later tokens prove.
  TokenTime time;
  uint64_t ttl_ms = 0;
};

// `known_ttl_ms` is the longest TTL that the caller has seen, or 0. The estimate is at most
// `max_time_ms`.
TokenTimeEstimate EstimateTokenTime(const BucketState& state, uint64_t max_time_ms,
                                    uint64_t known_ttl_ms);

}  // namespace pairkv

#endif  // PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_
