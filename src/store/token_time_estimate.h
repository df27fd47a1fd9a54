// A safe token time for a bucket that stores none, as before format 4.
#ifndef PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_
#define PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_

#include "store/bucket_state.h"
#include "store/token_time.h"

namespace pairkv {

// A record has no TTL, only an expiry time. This exceeds the default TTL.
inline constexpr uint64_t kMinAssumedTokenTtlMs = 700'000;

// Returns a time of at most `now_ms` at which even the oldest token of `state` has a whole TTL
// left.
TokenTime EstimateTokenTime(const BucketState& state, uint64_t now_ms);

}  // namespace pairkv

#endif  // PAIRKV_STORE_TOKEN_TIME_ESTIMATE_H_
