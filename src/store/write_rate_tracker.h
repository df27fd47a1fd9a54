// Finds the most frequently written keys of a node in fixed memory.
#ifndef PAIRKV_STORE_WRITE_RATE_TRACKER_H_
#define PAIRKV_STORE_WRITE_RATE_TRACKER_H_

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/client_messages.h"

namespace pairkv {

// Each slot keeps the majority key among those that hash to it (Boyer-Moore voting), so rates
// are lower bounds.
class WriteRateTracker {
 public:
  // Counts a write if `is_write`, and returns ResultView::log2_write_rate for `key`.
  uint8_t Observe(std::string_view key, bool is_write, uint64_t now_ms);
  // Starts to load the memory that Observe reads.
  void Prefetch(std::string_view key) const;
  // Returns user keys and their writes per second, hottest first.
  std::vector<NodeStatus::Metric> ListHotKeys(size_t max_count, uint64_t now_ms);

 private:
  struct Slot {
    uint32_t tag = 0;
    uint32_t second = 0;
    uint32_t write_count = 0;           // In `second`.
    uint32_t previous_write_count = 0;  // In the second before.

    void AdvanceTo(uint64_t now_ms);
    uint32_t GetRate() const { return std::max(write_count, previous_write_count); }
  };
  static constexpr size_t kSlotCount = 1024;
  static constexpr uint32_t kMinHotRate = 8;

  std::array<Slot, kSlotCount> slots_{};
  std::map<size_t, std::string> hot_key_by_slot_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_WRITE_RATE_TRACKER_H_
