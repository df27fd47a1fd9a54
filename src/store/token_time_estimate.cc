#include "store/token_time_estimate.h"

#include <algorithm>

#include "protocol/keys.h"
#include "store/mutation_list.h"

namespace pairkv {

TokenTime EstimateTokenTime(const BucketState& state, uint64_t now_ms) {
  const auto subtract = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  const KeyTable::Expiries& expiries = state.table().token_expiries();
  uint64_t ttl_ms = kMinAssumedTokenTtlMs;
  uint64_t min_expiry_ms = UINT64_MAX;
  if (!expiries.empty()) {
    const uint64_t write_time_ms = state.results().GetNewestStamp().node_time_ms;
    ttl_ms = std::max(
        ttl_ms, subtract(expiries.rbegin()->first, write_time_ms != 0 ? write_time_ms : now_ms));
    min_expiry_ms = expiries.begin()->first;
  }
  for (const auto& [attempt, prepared] : state.prepared_writes()) {
    for (const Mutation& put : DecodeMutations(prepared.entry.mutations)) {
      if (IsTokenKey(put.key) && put.expiry_ms != 0)
        min_expiry_ms = std::min(min_expiry_ms, put.expiry_ms);
    }
  }
  const uint64_t time_ms = std::min(now_ms, subtract(min_expiry_ms, ttl_ms));
  return {time_ms, time_ms};
}

}  // namespace pairkv
