#include "client/heat_cache.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv {
namespace {

uint32_t ComputePeriod(Time now) { return static_cast<uint32_t>(now / HeatCache::kDecayPerLevel); }
uint32_t ComputeFingerprint(uint64_t hash) { return static_cast<uint32_t>(hash >> 32U); }

}  // namespace

void HeatCache::RecordHeat(std::string_view key, uint8_t heat, Time now) {
  const uint64_t hash = HashBytes(key);
  Set& set = sets_[hash % sets_.size()];
  const Entry update{ComputeFingerprint(hash), ComputePeriod(now) + heat};
  auto* entry = std::ranges::find(set, update.fingerprint, &Entry::fingerprint);
  if (entry == set.end()) {
    entry = std::ranges::min_element(set, {}, &Entry::cold_period);
    if (entry->cold_period > update.cold_period) return;
  }
  *entry = update;
}

uint8_t HeatCache::GetHeat(std::string_view key, Time now) const {
  const uint64_t hash = HashBytes(key);
  const Set& set = sets_[hash % sets_.size()];
  const auto* entry = std::ranges::find(set, ComputeFingerprint(hash), &Entry::fingerprint);
  const uint32_t period = ComputePeriod(now);
  if (entry == set.end() || entry->cold_period <= period) return 0;
  return static_cast<uint8_t>(entry->cold_period - period);
}

}  // namespace pairkv
