// Remembers which keys nodes reported as hot. See journal/home-selection.md.
#ifndef PAIRKV_CLIENT_HEAT_CACHE_H_
#define PAIRKV_CLIENT_HEAT_CACHE_H_

#include <array>
#include <string_view>

#include "common/types.h"

namespace pairkv {

// A wrong answer costs only speed. The table is set-associative, because every client hashes alike:
// two hot keys that competed for one entry would do so in all of them.
class HeatCache {
 public:
  // A client among thousands touches each hot key only every few seconds, so the decay is slow.
  static constexpr std::chrono::seconds kDecayPerLevel{30};

  // Replaces the coldest entry of the key's set, unless that one is hotter.
  void RecordHeat(std::string_view key, uint8_t heat, Time now);
  uint8_t GetHeat(std::string_view key, Time now) const;

 private:
  struct Entry {
    uint32_t fingerprint = 0;
    uint32_t cold_period = 0;  // The decay period in which the heat reaches 0.
  };
  using Set = std::array<Entry, 8>;

  std::array<Set, 256> sets_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_HEAT_CACHE_H_
