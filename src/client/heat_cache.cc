#include "client/heat_cache.h"

#include "protocol/keys.h"

namespace pairkv {
namespace {

uint32_t ComputePeriod(Time now) { return static_cast<uint32_t>(now / HeatCache::kDecayPerLevel); }
uint32_t ComputeFingerprint(uint64_t hash) { return static_cast<uint32_t>(hash >> 32U); }

}  // namespace

void HeatCache::RecordHeat(std::string_view key, uint8_t heat, Time now) {
  const uint64_t hash = HashBytes(key);
  Entry& entry = entries_[hash % entries_.size()];
  const Entry update{ComputeFingerprint(hash), ComputePeriod(now) + heat};
  if (entry.fingerprint == update.fingerprint || entry.cold_period < update.cold_period) {
    entry = update;
  }
}

uint8_t HeatCache::GetHeat(std::string_view key, Time now) const {
  const uint64_t hash = HashBytes(key);
  const Entry& entry = entries_[hash % entries_.size()];
  const uint32_t period = ComputePeriod(now);
  if (entry.fingerprint != ComputeFingerprint(hash) || entry.cold_period <= period) return 0;
  return static_cast<uint8_t>(entry.cold_period - period);
}

}  // namespace pairkv
