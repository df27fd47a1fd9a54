#include "store/token_time_estimate.h"

#include <algorithm>
#include <vector>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr uint64_t kSamplesPerTtl = 256;

struct TokenSample {
  uint64_t expiry_ms = 0;
  uint64_t version = 0;
  uint64_t served_ms = 0;  // Since the token was written.
};

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// A bucket served whenever it got a token. So a short interval between two expiry times counts as
// serving time, and a long one as an outage.
uint64_t EstimateFromCommittedTokens(const KeyTable& table, uint64_t ttl_ms) {
  const KeyTable::Expiries& expiries = table.token_expiries();
  const uint64_t step_ms = ttl_ms / kSamplesPerTtl;
  uint64_t time_ms = UINT64_MAX;
  std::vector<TokenSample> later_samples;
  for (auto end = expiries.end(); end != expiries.begin();) {
    const auto& [expiry_ms, key] = *std::prev(end);
    TokenSample sample{expiry_ms, table.Find(key).version};
    // An earlier token with a longer TTL proves nothing about this one.
    while (!later_samples.empty() && later_samples.back().version <= sample.version) {
      later_samples.pop_back();
    }
    if (!later_samples.empty()) {
      const TokenSample& next = later_samples.back();
      sample.served_ms = next.served_ms + std::min(next.expiry_ms - expiry_ms, 2 * step_ms);
    }
    later_samples.push_back(sample);
    const uint64_t min_expiry_ms = SubtractSaturating(expiry_ms, step_ms);
    if (sample.served_ms < ttl_ms) {
      time_ms = std::min(time_ms, SubtractSaturating(min_expiry_ms, ttl_ms - sample.served_ms));
    }
    end = expiries.lower_bound({min_expiry_ms, {}});
  }
  return time_ms;
}

}  // namespace

TokenTimeEstimate EstimateTokenTime(const BucketState& state, uint64_t max_time_ms,
                                    uint64_t known_ttl_ms) {
  const KeyTable::Expiries& expiries = state.table().token_expiries();
  uint64_t ttl_ms = std::max(known_ttl_ms, kMinAssumedTokenTtlMs);
  if (!expiries.empty()) {
    const uint64_t write_time_ms = state.results().GetNewestStamp().node_time_ms;
    ttl_ms = std::max(ttl_ms, SubtractSaturating(expiries.rbegin()->first,
                                                 write_time_ms != 0 ? write_time_ms : max_time_ms));
  }
  const uint64_t time_ms =
      std::min(max_time_ms, EstimateFromCommittedTokens(state.table(), ttl_ms));
  uint64_t prepare_time_ms = time_ms;
  for (const auto& [attempt, prepared] : state.prepared_writes()) {
    Decoder decoder(prepared.entry.mutations);
    for (Mutation put; !decoder.empty() && decoder.Read(put);) {
      if (!IsTokenKey(put.key) || put.expiry_ms == 0) continue;
      prepare_time_ms = std::min(prepare_time_ms, SubtractSaturating(put.expiry_ms, ttl_ms));
    }
  }
  return {{time_ms, prepare_time_ms}, ttl_ms};
}

}  // namespace pairkv
