// Checks a history against the promises in docs/guarantees.md, in O(n log n) time.
//
// Every reported violation is real. Where a history is ambiguous (equal values, deletes without a
// preceding read, unknown increments) a violation can be missed; see journal/history-checker.md.
#ifndef PAIRKV_CHECKER_CHECKER_H_
#define PAIRKV_CHECKER_CHECKER_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checker/history.h"
#include "common/types.h"

namespace pairkv::checker {

struct CheckOptions {
  // The largest difference between two clocks with different IDs.
  Duration max_clock_skew{};
  // If false, keys may have any value before the history, such as one from a bulk load.
  bool keys_start_absent = true;
  // How long after its call ended a transaction may still hold a lock. Unset: without limit.
  std::optional<Duration> max_lock_retention;
  // A call that took at least this long may have met the locks of its own earlier attempt.
  Duration min_self_conflict_latency = std::chrono::milliseconds(50);
  // If set, a call may only end as unavailable or unknown if it overlaps a FaultPeriod that is
  // extended by this much.
  std::optional<Duration> max_outage;
};

enum class Anomaly {
  kDependencyCycle,     // No serial order respects both the reads and real time.
  kFailedWriteVisible,  // A value that only a failed call wrote.
  kUnexplainedValue,    // A value, version or absence that no call produced.
  kDuplicateWrite,      // One write applied twice.
  kDivergentValues,     // One version with two values or writers, or lists that are not prefixes.
  kInternalRead,        // A transaction's reads contradict each other or its own writes.
  kWrongCheckResult,    // A check passed or failed against the value that it saw.
  kWrongIncrement,      // An increment was lost or applied twice.
  kReplayMismatch,      // Two calls with one token had different results.
  kNotConserved,        // Transaction::expected_sum did not hold.
  kFalseConflict,       // A conflict without a transaction on any of the same keys.
  kOutage,              // See CheckOptions::max_outage.
  kProvisionalResult,   // A provisional version in a result that is not the input of a retry.
};

std::string_view GetAnomalyName(Anomaly anomaly);

struct Violation {
  Anomaly anomaly = Anomaly::kDependencyCycle;
  std::string explanation;  // Several lines, with the transactions involved.
};

struct CheckReport {
  static constexpr size_t kMaxViolationsPerAnomaly = 3;

  size_t call_count = 0;
  size_t committed_count = 0;
  size_t unknown_count = 0;
  size_t dependency_count = 0;  // Edges between transactions, apart from real-time order.
  size_t violation_count = 0;
  std::vector<Violation> violations;  // The first few of each anomaly.

  bool ok() const { return violation_count == 0; }
  void AddViolation(Anomaly anomaly, std::string explanation);
  std::string ToString() const;
};

CheckReport CheckHistory(const History& history, const CheckOptions& options = {});

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_CHECKER_H_
