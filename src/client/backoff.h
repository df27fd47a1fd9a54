// Retry delays and the retry budget. See journal/conflict-backoff.md.
#ifndef PAIRKV_CLIENT_BACKOFF_H_
#define PAIRKV_CLIENT_BACKOFF_H_

#include <algorithm>

#include "client/client_core.h"

namespace pairkv {

// Returns a uniform delay from 0 to min(`base` * 2^`retry_count`, `limit`).
Duration DrawBackoff(Runtime& runtime, Duration base, uint32_t retry_count, Duration limit);

// Returns the delay before a write that has conflicted `retry_count` times before is retried.
Duration DrawConflictBackoff(Runtime& runtime, BackoffPolicy policy, Duration round_trip,
                             uint32_t retry_count);

// Limits the retries of requests that a node refused as overloaded to a share of new calls.
class RetryBudget {
 public:
  void RecordCall() { balance_ = std::min(balance_ + 1, kMaxBalance); }
  bool TrySpendRetry() {
    if (balance_ < kCallsPerRetry) return false;
    balance_ -= kCallsPerRetry;
    return true;
  }

 private:
  static constexpr int kCallsPerRetry = 10;
  static constexpr int kMaxBalance = 256 * kCallsPerRetry;
  int balance_ = kMaxBalance;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_BACKOFF_H_
