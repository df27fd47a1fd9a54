#include "client/home_selector.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kMaxReservationCount = 4096;

uint32_t ComputePeriod(Time now) {
  return static_cast<uint32_t>(now / HomeSelector::kWriteRateHalfLife);
}
uint32_t ComputeFingerprint(uint64_t hash) { return static_cast<uint32_t>(hash >> 32U); }

}  // namespace

void HomeSelector::RecordWriteRate(std::string_view key, uint8_t log2_write_rate, Time now) {
  const uint64_t hash = HashBytes(key);
  Set& set = sets_[hash % sets_.size()];
  const Entry update{ComputeFingerprint(hash), ComputePeriod(now) + log2_write_rate};
  auto* entry = std::ranges::find(set, update.fingerprint, &Entry::fingerprint);
  if (entry == set.end()) {
    entry = std::ranges::min_element(set, {}, &Entry::cold_period);
    if (entry->cold_period > update.cold_period) return;
  }
  *entry = update;
}

uint8_t HomeSelector::GetLog2WriteRate(std::string_view key, Time now) const {
  const uint64_t hash = HashBytes(key);
  const Set& set = sets_[hash % sets_.size()];
  const auto* entry = std::ranges::find(set, ComputeFingerprint(hash), &Entry::fingerprint);
  const uint32_t period = ComputePeriod(now);
  if (entry == set.end() || entry->cold_period <= period) return 0;
  return static_cast<uint8_t>(entry->cold_period - period);
}

HomeSelector::Choice HomeSelector::FindHottestKey(std::span<const Operation> operations,
                                                  size_t default_index, Time now) const {
  Choice choice{default_index};
  if (operations.size() == 1) return choice;
  for (size_t index = 0; index < operations.size(); ++index) {
    const uint8_t rate = GetLog2WriteRate(operations[index].key, now);
    if (rate > choice.log2_write_rate ||
        (rate == choice.log2_write_rate && index == default_index)) {
      choice = {index, rate};
    }
  }
  return choice;
}

void HomeSelector::RecordReservation(std::string_view key) {
  // Entries remain only where a caller gave up.
  if (reservation_counts_.size() >= kMaxReservationCount) reservation_counts_.clear();
  ++reservation_counts_[HashBytes(key)];
}

std::optional<size_t> HomeSelector::ClaimReservation(std::span<const Operation> operations) {
  for (size_t index = 0; !reservation_counts_.empty() && index < operations.size(); ++index) {
    if (operations[index].code != OpCode::kCheckVersion) continue;
    const auto entry = reservation_counts_.find(HashBytes(operations[index].key));
    if (entry == reservation_counts_.end()) continue;
    if (--entry->second == 0) reservation_counts_.erase(entry);
    return index;
  }
  return std::nullopt;
}

}  // namespace pairkv
