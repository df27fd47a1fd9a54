#include "store/write_rate_tracker.h"

#include <algorithm>
#include <bit>

#include "common/prefetch.h"
#include "protocol/keys.h"

namespace pairkv {

void WriteRateTracker::Slot::AdvanceTo(uint64_t now_ms) {
  const auto current_second = static_cast<uint32_t>(now_ms / 1000);
  if (current_second == second) return;
  previous_write_count = current_second == second + 1 ? write_count : 0;
  write_count = 0;
  second = current_second;
}

uint8_t WriteRateTracker::Observe(std::string_view key, bool is_write, uint64_t now_ms) {
  const uint64_t hash = HashBytes(key);
  const size_t slot_index = hash % kSlotCount;
  const auto tag = static_cast<uint32_t>(hash >> 32U);
  Slot& slot = slots_[slot_index];
  if (slot.tag != tag && !is_write) return 0;
  slot.AdvanceTo(now_ms);
  if (slot.tag != tag) {
    if (slot.previous_write_count > 0) {
      --slot.previous_write_count;
    } else if (slot.write_count > 0) {
      --slot.write_count;
    } else {
      slot.tag = tag;
      slot.write_count = 1;
    }
    return 0;
  }
  if (is_write && ++slot.write_count == kMinHotRate) hot_key_by_slot_[slot_index] = key;
  return slot.GetRate() < kMinHotRate ? 0
                                      : static_cast<uint8_t>(std::bit_width(slot.GetRate()) - 1);
}

void WriteRateTracker::Prefetch(std::string_view key) const {
  PrefetchObject(&slots_[HashBytes(key) % kSlotCount]);
}

std::vector<NodeStatus::Metric> WriteRateTracker::ListHotKeys(size_t max_count, uint64_t now_ms) {
  std::vector<NodeStatus::Metric> hot_keys;
  for (const auto& [slot_index, key] : hot_key_by_slot_) {
    Slot& slot = slots_[slot_index];
    slot.AdvanceTo(now_ms);
    if (slot.GetRate() >= kMinHotRate && !IsTokenKey(key)) {
      hot_keys.push_back({std::string(UnescapeKey(key)), slot.GetRate()});
    }
  }
  std::stable_sort(hot_keys.begin(), hot_keys.end(),
                   [](const auto& left, const auto& right) { return left.value > right.value; });
  hot_keys.resize(std::min(hot_keys.size(), max_count));
  return hot_keys;
}

}  // namespace pairkv
