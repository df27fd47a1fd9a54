// What a benchmark measures. Results of threads, phases and processes all merge the same way.
#ifndef PAIRKV_BENCH_RESULTS_H_
#define PAIRKV_BENCH_RESULTS_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "bench/histogram.h"
#include "bench/workload.h"
#include "common/codec.h"
#include "pairkv/operation.h"

namespace pairkv::bench {

inline constexpr Duration kLateThreshold = std::chrono::milliseconds(100);
inline constexpr Duration kSlowRefusalThreshold = std::chrono::milliseconds(20);
inline constexpr Duration kTimelineBinWidth = std::chrono::milliseconds(100);
inline constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kInvalid) + 1;

std::string_view GetKindName(OperationKind kind);

// Failed checks: all are counted, and the first few are described.
struct Violations {
  uint64_t count = 0;
  std::vector<std::string> examples;
  PAIRKV_FIELDS(count, examples)

  void Add(std::string description);
  void Merge(const Violations& other);
};

struct KindStatistics {
  // An operation that did not commit is recorded as having taken at least the timeout.
  Histogram latency;
  uint64_t late_count = 0;
  PAIRKV_FIELDS(latency, late_count)

  void Merge(const KindStatistics& other);
};

struct TimelineBin {
  // By intended send time.
  uint64_t operation_count = 0;
  uint64_t late_operation_count = 0;
  uint64_t trade_count = 0;
  uint64_t late_trade_count = 0;
  uint64_t max_latency_us = 0;
  uint64_t max_single_key_latency_us = 0;  // Unlike trades, these never wait for contention.
  uint64_t refusal_count = 0;              // See RunResult::refusal_latency.
  uint64_t slow_refusal_count = 0;
  // By completion time.
  uint64_t committed_count = 0;
  PAIRKV_FIELDS(operation_count, late_operation_count, trade_count, late_trade_count,
                max_latency_us, max_single_key_latency_us, refusal_count, slow_refusal_count,
                committed_count)

  void Merge(const TimelineBin& other);
};

// A late operation has the first cause that applies.
enum class LateCause : uint8_t {
  kRouteChange,   // A failover or a planned move of one of its buckets.
  kGeneratorLag,  // It spent most of its latency before it was sent.
  kRetries,       // A version check failed.
  kSlowHops,      // The network, a node, or a lock.
};
inline constexpr size_t kLateCauseCount = static_cast<size_t>(LateCause::kSlowHops) + 1;

// The operations of one node or load process that had neither a route change nor a retry.
struct SourceStatistics {
  uint64_t single_key_count = 0;
  uint64_t single_key_latency_sum_us = 0;  // Each counts as at most kLateThreshold.
  uint64_t trade_count = 0;
  uint64_t late_trade_count = 0;
  PAIRKV_FIELDS(single_key_count, single_key_latency_sum_us, trade_count, late_trade_count)

  void Merge(const SourceStatistics& other);
};

// Only an open loop fills this in.
struct Attribution {
  std::vector<uint64_t> late_counts = std::vector<uint64_t>(kOperationKindCount * kLateCauseCount);
  SourceStatistics total;
  std::vector<SourceStatistics> nodes;      // By ID.
  std::vector<SourceStatistics> processes;  // By index.
  PAIRKV_FIELDS(late_counts, total, nodes, processes)

  void AddLateOperation(OperationKind kind, LateCause cause);
  uint64_t GetLateCount(OperationKind kind, LateCause cause) const;
  void AddNodeSample(NodeId node, const SourceStatistics& sample);
  void Merge(const Attribution& other);
};

struct FaultRecord {
  std::string kind;
  uint32_t node = 0;
  uint64_t start_ms = 0;  // Since the end of the warm-up.
  PAIRKV_FIELDS(kind, node, start_ms)
};

// Keys written by versioned trades, including those of the warm-up.
struct TradeLedger {
  uint64_t committed_write_count = 0;
  uint64_t unknown_write_count = 0;
  PAIRKV_FIELDS(committed_write_count, unknown_write_count)
};

struct NamedCount {
  std::string name;
  uint64_t value = 0;
  PAIRKV_FIELDS(name, value)
};

struct LoadResult {
  uint64_t key_count = 0;
  uint64_t elapsed_us = 0;
  PAIRKV_FIELDS(key_count, elapsed_us)

  void Merge(const LoadResult& other);
};

struct RunResult {
  int64_t start_unix_ms = 0;
  uint64_t duration_us = 0;
  std::vector<KindStatistics> kinds = std::vector<KindStatistics>(kOperationKindCount);
  std::vector<uint64_t> outcome_counts = std::vector<uint64_t>(kOutcomeCount);
  uint64_t refused_count = 0;  // Never sent: the generator was at its limit. Also kUnavailable.
  uint64_t trade_retry_count = 0;
  TradeLedger ledger;
  Histogram generator_lag;  // From the intended to the actual send time.
  Histogram round_trip;     // Of a read that only its primary answers.
  // From the actual send time, of the operations of an open loop that end as unavailable or
  // unknown.
  Histogram refusal_latency;
  Attribution attribution;
  std::vector<TimelineBin> timeline;
  std::vector<FaultRecord> faults;
  // The client library's counters since it started, including the load phase and the warm-up.
  std::vector<NamedCount> client_counters;
  uint64_t client_cpu_us = 0;
  uint64_t server_cpu_us = 0;
  uint64_t server_rss_bytes = 0;
  PAIRKV_FIELDS(start_unix_ms, duration_us, kinds, outcome_counts, refused_count, trade_retry_count,
                ledger, generator_lag, round_trip, refusal_latency, attribution, timeline, faults,
                client_counters, client_cpu_us, server_cpu_us, server_rss_bytes)

  void AddClientCounter(const NamedCount& counter);
  void Merge(const RunResult& other);
};

struct AuditResult {
  uint64_t key_count = 0;
  // The sums of the balances, minus the sums that were loaded.
  int64_t coin_surplus = 0;
  int64_t item_surplus = 0;
  uint64_t trade_write_count = 0;  // The sum of Holding::trade_count.
  uint64_t equal_partition_count = 0;
  PAIRKV_FIELDS(key_count, coin_surplus, item_surplus, trade_write_count, equal_partition_count)

  void Merge(const AuditResult& other);
};

template <typename T>
struct PhaseResult {
  std::vector<uint32_t> process_indexes;  // Of the processes included; empty if it did not run.
  T value;
  PAIRKV_FIELDS(process_indexes, value)

  bool has_run() const { return !process_indexes.empty(); }
};

struct BenchResult {
  // Results merge only if these two are equal.
  std::string data_set;
  uint32_t process_count = 1;
  std::string load_description;
  PhaseResult<LoadResult> load;
  PhaseResult<RunResult> run;
  PhaseResult<AuditResult> audit;
  Violations violations;
  PAIRKV_FIELDS(data_set, process_count, load_description, load, run, audit, violations)

  template <typename T>
  bool IsComplete(const PhaseResult<T>& phase) const {
    return phase.process_indexes.size() == process_count;
  }
  // Fails if `other` is from a different benchmark, or repeats a phase of a process.
  absl::Status Merge(const BenchResult& other);
};

// Returns the violations of `result` together with those that only its totals reveal.
Violations FindViolations(const BenchResult& result);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_RESULTS_H_
