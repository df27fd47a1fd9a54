// Limits the read reservations of a key to those that its version checks justify.
#ifndef PAIRKV_RESP_RESERVATION_CREDITS_H_
#define PAIRKV_RESP_RESERVATION_CREDITS_H_

#include <algorithm>
#include <array>
#include <string_view>

#include "protocol/keys.h"

namespace pairkv::resp {

// A reservation that no write follows only delays the key's other users. A key gets one such
// reservation for each failed check, and one for every two that were used. Keys may share a
// counter.
class ReservationCredits {
 public:
  void RecordFailedCheck(std::string_view key) { AddCredit(key, kReservationCost); }
  void RecordUsedReservation(std::string_view key) { AddCredit(key, kReservationCost + 1); }
  bool HasCredit(std::string_view key) const { return credits_[GetIndex(key)] >= kReservationCost; }
  // Requires HasCredit(key).
  void ChargeReservation(std::string_view key) { AddCredit(key, -kReservationCost); }

 private:
  static constexpr size_t kCounterCount = 1024;
  static constexpr int kReservationCost = 2;
  static constexpr int kMaxCredit = 32 * kReservationCost;

  static size_t GetIndex(std::string_view key) { return HashBytes(key) % kCounterCount; }
  void AddCredit(std::string_view key, int amount) {
    int& credit = credits_[GetIndex(key)];
    credit = std::min(credit + amount, kMaxCredit);
  }

  std::array<int, kCounterCount> credits_{};
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_RESERVATION_CREDITS_H_
