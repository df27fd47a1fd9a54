// Remembers which keys nodes reported as hot. See journal/home-selection.md.
#ifndef PAIRKV_CLIENT_HEAT_CACHE_H_
#define PAIRKV_CLIENT_HEAT_CACHE_H_

#include <array>
#include <string_view>

#include "common/types.h"

namespace pairkv {

// A direct-mapped table. A wrong answer costs only speed.
class HeatCache {
 public:
  // A client among thousands touches each hot key only every few seconds, so the decay is slow.
  static constexpr std::chrono::seconds kDecayPerLevel{30};

  void RecordHeat(std::string_view key, uint8_t heat, Time now);
  uint8_t GetHeat(std::string_view key, Time now) const;

 private:
  struct Entry {
    uint32_t fingerprint = 0;
    uint32_t cold_period = 0;  // The decay period in which the heat reaches 0.
  };
  std::array<Entry, 2048> entries_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_HEAT_CACHE_H_
