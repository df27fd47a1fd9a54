// Chooses the bucket that coordinates a transaction. See journal/home-selection.md.
#ifndef PAIRKV_CLIENT_HOME_SELECTOR_H_
#define PAIRKV_CLIENT_HOME_SELECTOR_H_

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "common/types.h"
#include "pairkv/operation.h"

namespace pairkv {

// A wrong choice costs only speed. Write rates are log2 of the writes per second, and 0 for a cold
// key, as nodes report them.
class HomeSelector {
 public:
  // A client among thousands touches each hot key only every few seconds, so the decay is slow.
  static constexpr std::chrono::seconds kWriteRateHalfLife{30};

  struct Choice {
    size_t operation_index = 0;
    uint8_t log2_write_rate = 0;
  };

  // Replaces the coldest entry of the set of `key`, unless that one is hotter.
  void RecordWriteRate(std::string_view key, uint8_t log2_write_rate, Time now);
  uint8_t GetLog2WriteRate(std::string_view key, Time now) const;
  // Chooses the operation of the hottest key, or that at `default_index` if none is hotter.
  Choice FindHottestKey(std::span<const Operation> operations, size_t default_index,
                        Time now) const;

  // The home of `key` has reported a failed version check, and awaits the retry.
  void RecordReservation(std::string_view key);
  // Returns the index of a version check whose key has a reservation, and removes that.
  std::optional<size_t> ClaimReservation(std::span<const Operation> operations);

 private:
  struct Entry {
    uint32_t fingerprint = 0;
    uint32_t cold_period = 0;  // The half-life in which the rate reaches 0.
  };
  // The table is set-associative, because every client hashes alike: two hot keys that competed for
  // one entry would do so in all of them.
  using Set = std::array<Entry, 8>;

  std::array<Set, 256> sets_;
  absl::flat_hash_map<uint64_t, size_t> reservation_counts_;  // By the hash of the key.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_HOME_SELECTOR_H_
